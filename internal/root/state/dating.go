package state

import (
	"slices"

	"wattlease/internal/base/hostlist"
	"wattlease/internal/base/ranges"
	"wattlease/internal/root/billing"
	"wattlease/internal/root/bookkeeping"
)

// This file hands a scheduler's dates to package bookkeeping, and lets those change the running jobs.

type (
	// ListedJob is one line of a list.
	ListedJob = bookkeeping.Line
	// Owner says whose a job is.
	Owner = billing.Owner
	// Share is what a job holds of its nodes.
	Share = bookkeeping.Share
	// Dates is what a scheduler's accounting says of a period.
	Dates = bookkeeping.Dates
	// DatedRun is one of its runs.
	DatedRun = bookkeeping.DatedRun
	// Interval is the time between two dates.
	Interval = bookkeeping.Interval
	// Requeue is what a list knows of a job's last one.
	Requeue = bookkeeping.Requeue
)

// HasDates reports whether the request says when jobs ran, so that its entry may have to wait for the book.
func (r *Request) HasDates() bool {
	notes := &r.Notes
	return notes.Dates != nil || len(notes.Abridged.Over) == 0 && len(notes.Ended)+len(notes.Ran)+len(notes.Began)+len(notes.Requeued)+notes.Suspended+notes.Held > 0
}

// date waits for the book, and leaves the corrections for the end of the entry.
func (s *State) date(apply func(*bookkeeping.Dater)) {
	d := bookkeeping.Dater{Rules: s.rules(), Book: s.Book(), Cluster: datedJobs{s}, At: s.jobChanges.At}
	if apply(&d); d.Format7 {
		d.Cluster = nil // the corrections are made at the desk, which must not touch the state
	}
	s.facts.Corrections = append(s.facts.Corrections, d.Corrections...)
}

// planDateRuns corrects the runs that notices and lists have made. It starts no job, since only a list or a notice knows what runs now.
func (s *State) planDateRuns(r *Request) (func(), *Refusal) {
	dates := r.Notes.Dates
	if dates == nil || len(dates.Runs) != len(r.Jobs) {
		return nil, refuse(Invalid, "each run needs its dates")
	}
	if dates.Period.Until > r.At+billing.DateSlack {
		return nil, refuse(Invalid, "the period ends %d ms in the future by the roots' clocks", dates.Period.Until-r.At)
	}
	find := finder{state: s}
	for _, line := range r.Jobs {
		if _, refusal := find.placesOfJob(line.Name, line.Nodes); refusal != nil {
			return nil, refuse(Invalid, "job %.60q: %s", line.Name, refusal.Message)
		}
	}
	return func() {
		s.date(func(d *bookkeeping.Dater) { d.DateRuns(r.Jobs, dates, &s.Runs.LastList) })
		if dates.Bookmark != "" && !s.Book().IsTooSoonFor(dates.Period.From, dates.Period.Until) { // or its scheduler must read that time again
			s.Runs.Bookmark = dates.Bookmark
		}
	}, nil
}

// startOfListed dates a job that a list starts. The first list may start thousands, so it gives each its true date at once. Later ones leave that to dateList.
func (s *State) startOfListed(r *Request, id string) int64 {
	began, last := r.Notes.Began[id], s.Runs.LastList
	if s.Format() < Format5 || last.Epoch == s.Epoch && last.At != 0 || began == 0 || r.Notes.Ran[id] != 0 || s.Book().CountRuns(id) > 0 {
		return r.At
	}
	return min(max(began, s.book.DateOf(s.book.KnownSince)), r.At)
}

// datePart dates those of a part's jobs that startOfListed could not. The rest of the list passes them over, as it does any job that is newer than itself.
func (s *State) datePart(part *Request, started []*Job) {
	list := s.listOf(part, nil)
	list.Began = map[string]int64{}
	for _, j := range started {
		if began := part.Notes.Began[j.Name]; began != 0 && j.At == part.At {
			list.Began[j.Name] = began
		}
	}
	if len(list.Began) > 0 && s.Format() >= Format7 {
		s.dateList(list)
	}
}

// listOf describes a list, or a part of one, that has ended some jobs.
func (s *State) listOf(r *Request, ended []*Job) *bookkeeping.List {
	notes := &r.Notes
	list := &bookkeeping.List{
		Suspended: r.Jobs[len(r.Running()):], Shares: r.Shares, Over: make(map[string]*bookkeeping.Job, len(ended)),
		Ended: notes.Ended, Ran: notes.Ran, Began: notes.Began, Switched: notes.Switched, EndedHeld: notes.EndedHeld, Requeued: notes.Requeued,
	}
	if s.Runs.LastList.Epoch == s.Epoch {
		list.Last = s.Runs.LastList
	} else if s.Format() >= Format7 {
		list.Kept = s.Runs.LastList
	}
	for _, j := range ended {
		if !s.jobChanges.Crowded[j.Name] || s.jobs[j.Name] != nil {
			list.Over[j.Name] = forDates(j)
		}
	}
	return list
}

// dateListedJobs takes the jobs that a whole list has ended, and the deferred ones that it replaces.
func (s *State) dateListedJobs(r *Request, ended []*Job, replaced []deferredJob, newer map[string]bool) {
	list := s.listOf(r, ended)
	list.Newer, list.Departed, list.WasSuspended = newer, s.departedJobs(r), map[string]bookkeeping.Waiting{}
	for _, old := range replaced {
		if (old.Held != 0 || old.Behind != "") && list.Last.At != 0 {
			list.WasSuspended[old.Line.Name] = bookkeeping.Waiting{Line: old.Line, Shares: old.Shares, Ran: old.Ran, ByHand: old.Held > endedBehind, Ended: old.Ended}
		}
	}
	var unapplied *bookkeeping.Totals
	if s.Format() >= Format7 {
		unapplied = list.Unapplied(s.Book)
	}
	s.dateList(list)
	s.Runs.LastList = bookkeeping.LastList{At: r.At, Epoch: s.Epoch, Ran: r.Notes.Ran, Departed: list.Departed, Unapplied: unapplied}
}

// dateList leaves a list's dates to the desk if they can change no job.
func (s *State) dateList(list *bookkeeping.List) {
	if list.NeedsCluster(func(id string) bool { return s.jobs[id] != nil }) {
		s.date(func(d *bookkeeping.Dater) { d.DateList(list) })
	} else {
		s.facts.List = list
	}
}

// departedJobs returns the sorted ids of the jobs that have run here, and whose lines in a list name no registered node.
// Such a job has shrunk out of a hall and runs on elsewhere, so its total still grows. One that has ended
// has no line. It stays among them while lists have the total of that same run.
func (s *State) departedJobs(list *Request) (ids []string) {
	if s.Format() < Format5 {
		return nil
	}
	find := finder{state: s}
	for _, line := range list.Jobs {
		if s.jobs[line.Name] != nil {
			continue
		}
		places, _ := find.places(line.Nodes) // it was read before
		if len(places)+find.off == 0 && s.Book().CountRuns(line.Name) > 0 {
			ids = append(ids, line.Name)
		}
	}
	for _, id := range s.Runs.LastList.Departed {
		if s.jobs[id] == nil && list.Notes.Ran[id] != 0 && list.Notes.Began[id] <= s.Runs.LastList.At {
			ids = append(ids, id)
		}
	}
	slices.Sort(ids)
	return slices.Compact(ids)
}

func forDates(j *Job) *bookkeeping.Job {
	return &bookkeeping.Job{Key: billing.Key{ID: j.Name, Started: j.At}, Owner: j.Owner, RanBefore: j.RanBefore}
}

// datedJobs implements bookkeeping.Cluster.
type datedJobs struct{ *State }

func (s datedJobs) Job(id string) *bookkeeping.Job {
	if j := s.jobs[id]; j != nil {
		return forDates(j)
	}
	return nil
}

func (s datedJobs) EndJob(id string) { s.endJob(id) }

func (s datedJobs) MoveStart(id string, at, ranBefore int64) {
	old := s.jobs[id]
	j := old.Anew()
	j.At, j.Tag, j.RanBefore = at, s.nextTag(), ranBefore
	s.editJobs().Amend(old, j)
}

func (s datedJobs) Number(list string) ranges.Set {
	return s.numbersOf(list, s.numberNode) // a node may have been off since before the book was opened
}

func (s datedJobs) Registered(name string) bool { return s.registered(name) != nil }

func (s datedJobs) HasAll(list string) bool {
	named, _ := hostlist.Count(list) // a list that cannot be read names no node
	return named > 0 && named <= len(s.nodes)+len(s.off) && s.NumbersOf(list).Size() == named
}
