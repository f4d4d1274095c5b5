package state

import (
	"cmp"
	"slices"
)

// Reconciliation says who sent a list of running jobs, and when.
type Reconciliation struct {
	Actor string
	At    int64 // Unix milliseconds
}

// ListNotes is what a scheduler knows of the jobs that do not run, or have not always.
type ListNotes struct {
	Suspended int              `cbor:",omitempty"` // so many lines before the held ones are of jobs that were suspended for others
	Held      int              `cbor:",omitempty"` // so many of the list's last lines are of jobs that were suspended by hand
	Ended     map[string]int64 `cbor:",omitempty"` // when some that have ended did, in Unix milliseconds
	Ran       map[string]int64 `cbor:",omitempty"` // for how many milliseconds in all those have run that were ever suspended
	Began     map[string]int64 `cbor:",omitempty"` // when the scheduler began to count those, and jobs that the roots lacked, in Unix milliseconds
	Turn      int64            `cbor:",omitempty"` // for how many milliseconds a job runs at a time, if jobs take turns in gangs; only format 3 uses it

	Switched  map[string]int64 `cbor:",omitzero" format:"4"` // when some of those in Ran were last suspended or resumed, in Unix milliseconds
	EndedHeld []string         `cbor:",omitzero" format:"4"` // those in Ended that were requeued, perhaps while suspended by hand
	Dates     *Dates           `cbor:",omitzero" format:"4"` // of DateRuns, which has no other notes
	Abridged  Abridgement      `cbor:",omitzero" format:"4"`
	Requeued  []Requeue        `cbor:",omitzero" format:"5"`

	Elsewhere bool `cbor:",omitzero" format:"5"` // another hall of the same scheduler has some of the jobs' nodes
}

// Running returns the lines of a list whose jobs run.
func (r *Request) Running() []ListedJob {
	return r.Jobs[:max(len(r.Jobs)-r.Notes.Suspended-r.Notes.Held, 0)]
}

// listPlan is what a list would change.
type listPlan struct {
	kept     map[*Job]bool     // running jobs that have the nodes of their lines
	amended  []*Job            // to replace those of them that have news, such as a name, or the QOS that Slurm's hook is not told
	starts   []*Job            // the last line first
	resized  map[*Job]bool     // running jobs whose runs go on in one of those
	crowded  map[string]string // the hostlists of lines for which some of their nodes have no room
	followed []int             // the lines that have asked for room, the last first

	asleep, suspended, held []deferredJob
	matched                 bool // a line names a registered node
}

// planReconcile makes the running jobs those of a list, and touches no job that
// already agrees with it. The list is older than the notices after r.AsOf, so
// those win; of two lines that name one node, the later is the newer job.
func (s *State) planReconcile(r *Request) (func(), *Refusal) {
	if len(r.Notes.Abridged.Over) > 0 {
		return func() { s.endInPart(r) }, nil
	}
	asOf := cmp.Or(r.AsOf, s.Revision)
	plan, refusal := s.readList(r, asOf, nil)
	if len(plan.crowded) > 0 && refusal == nil && s.Format() >= Format7 {
		plan, refusal = s.readList(r, asOf, plan.followed)
	}
	if refusal != nil {
		return nil, refusal
	}
	start := func() {
		for name := range plan.crowded {
			if s.Format() >= Format5 { // the job is no longer served there, but its bill goes on
				s.jobChanges.NoteCrowded(name)
			}
		}
		s.jobChanges.crowdedLines, s.jobChanges.listOrder = plan.crowded, make(map[string]int, len(plan.starts))
		for _, j := range plan.starts { // the last line first, so each goes behind those before it
			s.startJob(j, min(asOf, s.Revision-1))
			s.jobChanges.listOrder[j.Name] = -int(j.Tag) // tags rise, also from one part to the next
		}
	}
	if r.Notes.Abridged.Part {
		return func() {
			start()
			s.datePart(r, plan.starts)
		}, s.checkJobCount(len(s.jobs) + len(plan.starts))
	}
	over := func(j *Job) bool { return !plan.kept[j] && !plan.resized[j] && j.Started <= asOf }
	unexplained := func(j *Job) bool { return over(j) && r.Notes.Ended[j.Name] == 0 }
	if len(r.Jobs) > 0 && !plan.matched && !r.Notes.Elsewhere && slices.ContainsFunc(slices.Collect(s.Jobs()), unexplained) {
		return nil, refuse(Conflict, "the list names no registered node, but such as %.60s, so it may be another cluster's, and it ends no job", r.Jobs[0].Nodes)
	}
	return func() {
		if s.isScheduler(r.Actor) {
			s.Reconciled = Reconciliation{r.Actor, r.At}
		}
		s.jobChanges.Listed, s.jobChanges.Unlisted, s.jobChanges.Ends = true, true, r.Notes.Ended
		newer := s.startedSince(asOf)
		ended := s.endAll(over)
		if len(ended) > 0 {
			s.Runs.Relisted, s.Runs.RelistedBy = s.Revision, 0
		}
		for _, j := range plan.amended {
			s.editJobs().Amend(s.jobs[j.Name], j)
		}
		start()
		replaced := s.takeDeferred(func(d deferredJob) bool { return d.Since <= asOf })
		if s.Format() >= Format4 {
			s.dateListedJobs(r, ended, replaced, newer)
		}
		s.deferJobs(plan.asleep...)
		s.suspendJobs(plan.suspended, func(d deferredJob, _ []int) { plan.held = append(plan.held, d) }) // no end here will resume it
		s.holdJobs(plan.held)
	}, s.checkJobCount(len(plan.kept) + len(plan.starts))
}

// readList gives room to some lines by their ranks, and to the rest as they come.
func (s *State) readList(r *Request, asOf uint64, ranked []int) (plan listPlan, _ *Refusal) {
	newer := func(j *Job) bool { return j != nil && j.Started > asOf }
	room := listRoom{state: s, newer: newer}
	room.giveByRank(r, ranked)
	settled := s.settledSince(asOf) // jobs whose line is not to be followed
	overtaken := s.isOvertaken(r, asOf)
	find := finder{state: s}
	plan.crowded = map[string]string{}
	plan.kept, plan.resized = make(map[*Job]bool, len(r.Jobs)+len(r.Notes.Abridged.Kept)), map[*Job]bool{}
	for _, name := range r.Notes.Abridged.Kept {
		if j := s.jobs[name]; j != nil {
			plan.kept[j] = true
		}
		settled[name], plan.matched = true, true
	}
	for i, line := range slices.Backward(r.Jobs) {
		places, refusal := find.placesOfJob(line.Name, line.Nodes)
		if refusal != nil {
			return plan, refuse(Invalid, "job %.60q: %s", line.Name, refusal.Message)
		}
		old, deferred := s.jobs[line.Name], deferredJob{Line: line, Range: r.Ranges[line.Name], Shares: r.Shares[line.Name], Size: len(places) + find.off, Ran: r.Notes.Ran[line.Name], Epoch: s.Epoch}
		plan.matched = plan.matched || deferred.Size > 0
		if settled[line.Name] || newer(old) || old == nil && overtaken {
			continue
		}
		if i >= len(r.Jobs)-r.Notes.Held {
			plan.held, settled[line.Name] = append(plan.held, deferred), true
			continue
		}
		if i >= len(r.Running()) {
			plan.suspended, settled[line.Name] = append(plan.suspended, deferred), true
			continue
		}
		if find.off > 0 {
			plan.asleep = append(plan.asleep, deferred)
		}
		wanted := len(places)
		plan.followed = append(plan.followed, i)
		if places = room.take(i, places); len(places) < wanted {
			plan.crowded[line.Name] = line.Nodes
		}
		if len(places) == 0 {
			continue
		}
		settled[line.Name] = true
		j := s.jobOf(line, deferred.Range, deferred.Shares, places, s.startOfListed(r, line.Name), deferred.Ran, true)
		if old != nil && s.Format() < Format4 && wasPaused(old, r) {
			j.At, j.Tag, j.RanBefore = r.At, 0, deferred.Ran // it begins another run
		}
		if !j.Continues(old) {
			plan.starts, plan.resized[old] = append(plan.starts, j), j.Tag != 0
			continue
		}
		plan.kept[old] = true
		if j.HasNewsOf(old) {
			plan.amended = append(plan.amended, j)
		}
	}
	slices.Reverse(plan.suspended) // so that they resume in the order of their starts, and a node counts for the one that preempted the others
	return plan, nil
}

// endAll ends the jobs that are over and returns them in no fixed order. It changes a shared node only once.
func (s *State) endAll(over func(*Job) bool) []*Job {
	ended := slices.DeleteFunc(slices.Collect(s.Jobs()), func(j *Job) bool { return !over(j) })
	switch {
	case s.Format() >= Format4: // it leaves the rosters of other enclaves as they are
		for _, j := range ended {
			s.editJobs().EndWith(j, over)
		}
	case len(ended) > 0:
		s.editJobs().EndOn(s.memberSeats(), over)
	}
	return ended
}

// startedSince returns the names of the jobs that have been started after a revision.
func (s *State) startedSince(revision uint64) map[string]bool {
	started := map[string]bool{}
	for j := range s.Jobs() {
		if j.Started > revision {
			started[j.Name] = true
		}
	}
	return started
}

// settledSince returns the jobs that have been ended or deferred after a revision.
func (s *State) settledSince(revision uint64) map[string]bool {
	settled := map[string]bool{}
	for _, n := range slices.Backward(s.notices) {
		if n.Result.Revision <= revision {
			break
		}
		settled[n.Ended] = true
	}
	for _, d := range s.Runs.Deferred {
		if d.Since > revision && s.jobs[d.Line.Name] == nil {
			settled[d.Line.Name] = true
		}
	}
	return settled
}

func (s *State) memberSeats() (seats []*seat) {
	for n := range s.members {
		seats = append(seats, n.seat)
	}
	return seats
}
