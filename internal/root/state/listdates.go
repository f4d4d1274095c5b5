package state

import (
	"cmp"
	"maps"
	"slices"
)

// Slurm runs no hook when it suspends or resumes a job, and notices can be lost. A list then shows that something
// has happened since the list before. What it dates is billed by those dates. It dates only a job's last suspension or resumption,
// and gives a total for the rest. The job gets that node time, but no energy for it, until accounting has dated it; see dates.go.

// lastList is what is kept of a list for the next one.
type lastList struct {
	At    int64
	Epoch uint64           // a recovery may have lost later lists
	Ran   map[string]int64 `cbor:",omitempty"` // as in ListNotes; it never changes

	Departed []string `cbor:",omitzero" format:"5"` // see departedJobs

	Dated map[string]int64 `cbor:",omitzero" format:"5"` // up to when accounting has dated jobs since, if well past At; it is replaced whole
}

// noteDated keeps the next list from putting time in doubt that accounting has dated, and will not date again.
func (l *lastList) noteDated(jobs []ListedJob, period Interval) {
	if l.At == 0 || period.Until <= l.At+dateSlack {
		return
	}
	dated := map[string]int64{}
	maps.Copy(dated, l.Dated)
	for _, j := range jobs {
		if period.From <= max(l.At, dated[j.Name]) && len(dated) < maxJobs {
			dated[j.Name] = max(dated[j.Name], period.Until)
		}
	}
	l.Dated = dated
}

// listDater applies the times of one list, once that has started and ended its jobs.
type listDater struct {
	*State
	list         *Request
	last         lastList               // is zero if no earlier list is known
	ended        map[string]*Job        // the jobs that this list has ended
	wasSuspended map[string]deferredJob // at the last list, and not resumed by a notice since
	suspended    map[string]ListedJob
	endedHeld    map[string]bool
	requeued     map[string]Requeue
	departed     []string
}

// startOfListed dates a job that a list starts. The first list may start thousands, so it gives each its true date at once. Later ones leave that to dateListedJobs.
func (s *State) startOfListed(r *Request, id string) int64 {
	began, last := r.Notes.Began[id], s.Runs.LastList
	if s.Format() < Format5 || last.Epoch == s.Epoch && last.At != 0 || began == 0 || r.Notes.Ran[id] != 0 || s.Bills.CountRuns(id) > 0 {
		return r.At
	}
	return min(max(began, s.RunsKnownSince()), r.At)
}

// dateListedJobs takes the jobs that the list has ended, and the deferred ones that it replaces.
func (s *State) dateListedJobs(r *Request, ended []*Job, replaced []deferredJob, newer map[string]bool) {
	d := listDater{State: s, list: r, ended: map[string]*Job{}, wasSuspended: map[string]deferredJob{}, suspended: map[string]ListedJob{}, endedHeld: map[string]bool{}}
	for _, id := range r.Notes.EndedHeld {
		d.endedHeld[id] = true
	}
	d.requeued, d.departed = map[string]Requeue{}, s.departedJobs(r)
	for _, j := range r.Notes.Requeued {
		d.requeued[j.Line.Name] = j
	}
	if s.Runs.LastList.Epoch == s.Epoch {
		d.last = s.Runs.LastList
	}
	for _, j := range ended {
		if !s.jobChanges.crowded[j.Name] || s.jobs[j.Name] != nil {
			d.ended[j.Name] = j
		}
	}
	for _, old := range replaced {
		if (old.Held != 0 || old.Behind != "") && d.last.At != 0 {
			d.wasSuspended[old.Line.Name] = old
		}
	}
	for _, line := range r.Jobs[len(r.Running()):] {
		d.suspended[line.Name] = line
	}
	ids := slices.AppendSeq(slices.Collect(maps.Keys(d.ended)), maps.Keys(d.wasSuspended))
	for _, times := range []map[string]int64{r.Notes.Ended, r.Notes.Ran, r.Notes.Began} {
		ids = slices.AppendSeq(ids, maps.Keys(times))
	}
	slices.Sort(ids)
	for _, id := range slices.Compact(ids) {
		if !newer[id] {
			d.dateJob(id)
			if r.Notes.Began[id] != 0 && r.Notes.Ran[id] == 0 { // it has run ever since that start
				s.attest(id)
			}
		}
	}
	d.doubtRequeuedRuns(newer)
	s.Runs.LastList = lastList{At: r.At, Epoch: s.Epoch, Ran: r.Notes.Ran, Departed: d.departed}
}

// dateEndedJobs is for a part of a list, which has nothing else to say.
func (s *State) dateEndedJobs(part *Request, ended map[string]*Job) {
	d := listDater{State: s, list: part, ended: ended}
	if s.Runs.LastList.Epoch == s.Epoch {
		d.last = s.Runs.LastList
	}
	for _, id := range slices.Sorted(maps.Keys(ended)) {
		d.dateJob(id)
	}
}

func (d *listDater) dateJob(id string) {
	notes, until := &d.list.Notes, d.list.At
	t := d.timelineOf(cmp.Or(d.suspended[id], d.wasSuspended[id].Line, ListedJob{Name: id}))
	began, end := notes.Began[id], notes.Ended[id]
	if began != 0 {
		began = t.asStart(began)
	}
	if end != 0 {
		until = d.applyEnd(t, end, began)
	} else if run := d.ended[id]; run != nil && (notes.Ran[id] == 0 || t.runsNow()) {
		d.applyUndatedEnd(t, run, began)
	}
	t.endAtRequeue(d.requeued[id].At, began)
	waited, wasSuspended := d.wasSuspended[id]
	switch {
	case notes.Ran[id] != 0 && t.mayBeElsewhere(began) && !d.hasAll(d.requeued[id].Line.Nodes):
	case notes.Ran[id] != 0 && d.hasDeparted(id):
	case notes.Ran[id] != 0:
		d.applyTotal(t, began, until)
	case began != 0:
		if t.runsNow() && (d.last.At != 0 || d.Format() >= Format5 && d.jobs[id].At == d.list.At) { // the second may follow a run that only a file had
			t.fill(between(began, until), false)
		}
	case wasSuspended && t.runsNow(): // it has been resumed at some time since
		t.fillUndated(between(d.last.At, until), true)
	case wasSuspended && d.mayHaveResumed(id) && (end != 0 || waited.Ended != 0): // it may have run until its end
		t.fillUndated(between(d.last.At, min(until, cmp.Or(waited.Ended, until))), true)
	case !wasSuspended && d.endedHeld[id]: // it may have been suspended at any time since the last list
		t.undate(between(max(d.last.At, d.last.Dated[id], d.RunsKnownSince()), until))
	}
	t.save()
}

// mayHaveResumed takes a job that was suspended. A scheduler that gives totals has none for a job that it has requeued. One that was still suspended by hand is then held.
func (d *listDater) mayHaveResumed(id string) bool {
	waited := d.wasSuspended[id]
	return waited.Ran == 0 || waited.Held > endedBehind && (!d.endedHeld[id] || d.requeued[id].HeldAnew)
}

// applyEnd ends a run at the list's date, and returns the latest time at which the job may have run.
func (d *listDater) applyEnd(t *timeline, end, began int64) (until int64) {
	end = t.asEnd(end)
	if _, isSuspended := d.suspended[t.line.Name]; t.runsNow() || isSuspended && began > end { // it was requeued, and has started again
		t.end(end, cmp.Or(began, d.list.At))
		if i := startingAt(t.runs, began); i >= 0 && !t.runsNow() && !t.isBooked(t.runs[i]) && d.Format() >= Format5 {
			t.runs[i].key, t.runs[i].line = 0, new(t.line) // it is no part of the old run, and may have other nodes
		}
		return d.list.At
	}
	if run := d.ended[t.line.Name]; run != nil && run.RanBefore == 0 {
		end = max(end, t.startOf(run))
	}
	if d.list.Notes.Ran[t.line.Name] == 0 && !d.endedHeld[t.line.Name] { // or it may have been suspended before its end
		t.replaceGuess(began, end)
	}
	t.end(end, stillRuns)
	return end
}

// applyUndatedEnd is for a run that has stopped at some time since the last list. Another job may have had its id since began.
func (d *listDater) applyUndatedEnd(t *timeline, run *Job, began int64) {
	if began > t.startOf(run) {
		t.end(began, d.list.At)
	}
	if next := d.jobs[run.Name]; next != nil && !next.Owner.MayBe(run.Owner) && d.last.At < t.startOf(run) {
		return // only notices have dated this run, so the other job's start ends it as its notice would have
	}
	known := max(d.last.At, d.last.Dated[run.Name], t.startOf(run), d.RunsKnownSince())
	if booked := d.Bills.Find(run.Label().Key); booked != nil && booked.Listed.Until != 0 { // a file knows of a list that a recovery lost
		known = max(known, d.Bills.DateOf(booked.Listed.Until))
	}
	t.undate(between(known, d.list.At))
}

// applyTotal gives a job the time by which its total has grown since the last list.
func (d *listDater) applyTotal(t *timeline, began, until int64) {
	id := t.line.Name
	period, ran := between(d.last.At, until), d.list.Notes.Ran[id]
	for _, run := range t.booked {
		if d.list.Notes.Began[id] == 0 && !run.resumed {
			began = run.From
		}
	}
	switch before, listed := d.last.Ran[id]; {
	case began > d.last.At && (d.last.At != 0 || began >= d.RunsKnownSince()):
		period.From = began
	case listed:
		ran -= before
	case began != 0 && d.last.At != 0: // it had never been suspended by then
		ran -= d.last.At - began
	default:
		return
	}
	if dated := between(period.From, min(d.last.Dated[id], until)); dated.length() > 0 && t.timeWithin(dated) <= ran+dateSlack {
		period.From, ran = dated.Until, ran-t.timeWithin(dated)
	}
	_, isSuspended := d.suspended[id]
	resumed := period.From != began || t.runsAt(began-1)
	switch switched := min(d.list.Notes.Switched[id], until); {
	case switched <= period.From-dateSlack:
		t.fit(period, ran, resumed)
	case t.runsNow() || !isSuspended && switched < until-dateSlack: // it was resumed
		since := between(max(switched, period.From), until)
		t.fit(between(period.From, since.From), ran-since.length(), resumed)
		t.fill(since, true)
	default:
		since := between(max(switched, period.From), until)
		t.cut(since)
		t.fit(between(period.From, since.From), ran, resumed)
	}
}

// fit says for how long the job ran in a period. If its runs add up to that, they stand. Otherwise nobody knows which part of the period was the job's.
func (t *timeline) fit(period Interval, ran int64, resumed bool) {
	ran = min(max(ran, 0), period.length())
	if had := t.timeWithin(period); max(had-ran, ran-had) <= dateSlack {
		return
	}
	// The time goes as early as it can, where no end that is dated later will cut it off, unless it can join the present run.
	part := between(period.From, period.From+ran)
	if resumed && t.runsNow() && !t.runsAt(period.From) {
		part = between(period.Until-ran, period.Until)
	}
	t.cut(between(period.From, part.From))
	t.cut(between(part.Until, period.Until))
	t.fillUndated(part, resumed)
}
