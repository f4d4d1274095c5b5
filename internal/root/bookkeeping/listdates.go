package bookkeeping

import (
	"cmp"
	"iter"
	"maps"
	"slices"

	"wattlease/internal/root/billing"
)

// Slurm runs no hook when it suspends or resumes a job, and notices can be lost. A list then shows that something
// has happened since the list before. What it dates is billed by those dates. It dates only a job's last suspension or resumption,
// and gives a total for the rest. The job gets that node time, but no energy for it, until accounting has dated it; see dates.go.

// LastList is what is kept of a list for the next one.
type LastList struct {
	At    int64
	Epoch uint64           // a recovery may have lost later lists
	Ran   map[string]int64 `cbor:",omitempty"` // as in ListNotes; it never changes

	Departed []string `cbor:",omitzero" format:"5"` // as in List

	Dated map[string]int64 `cbor:",omitzero" format:"5"` // up to when accounting has dated jobs since, if well past At; it is replaced whole

	// Unapplied is the backup's last list, if this one came before the roots' files were read. No time could be added then, so the next list's totals go on from that.
	Unapplied *Totals `cbor:",omitzero" format:"7"`
}

// Totals is what a list said of the jobs that had ever been suspended.
type Totals struct {
	At  int64
	Ran map[string]int64 `cbor:",omitempty"`
}

// Unapplied returns LastList.Unapplied for a list. It asks for the book only after a recovery.
func (l *List) Unapplied(book func() *billing.Book) *Totals {
	kept := cmp.Or(l.Last.Unapplied, l.Kept.Unapplied)
	if kept == nil && l.Last.At != 0 || !book().AwaitsFiles || !book().Inheriting() {
		return nil
	}
	return cmp.Or(kept, &Totals{l.Kept.At, l.Kept.Ran})
}

// mostDated bounds LastList.Dated.
const mostDated = 50_000

// noteDated keeps the next list from putting time in doubt that accounting has dated, and will not date again.
func (l *LastList) noteDated(jobs []Line, period Interval, tooSoon bool) {
	if !tooSoon && !isFromSqueue(period) {
		l.Unapplied = nil
	}
	if l.At == 0 || period.Until <= l.At+dateSlack {
		return
	}
	dated := map[string]int64{}
	maps.Copy(dated, l.Dated)
	for _, j := range jobs {
		if period.From <= max(l.At, dated[j.Name]) && len(dated) < mostDated {
			dated[j.Name] = max(dated[j.Name], period.Until)
		}
	}
	l.Dated = dated
}

// List is what a scheduler's list says of times, with what it has done to the jobs. Its maps are as in the request.
type List struct {
	Last         LastList           // is zero if no earlier list is known
	Kept         LastList           // in its place after a recovery: the last that the backup had. What it said of earlier time still holds
	Over         map[string]*Job    // the jobs that this list has ended
	Newer        map[string]bool    // those that a notice has started since it was made
	WasSuspended map[string]Waiting // at the last list, and not resumed by a notice since
	Suspended    []Line
	Shares       map[string][]Share // of those
	Departed     []string           // the sorted ids of jobs that have gone on in another hall

	Ended, Ran, Began, Switched map[string]int64
	EndedHeld                   []string
	Requeued                    []Requeue
}

// Waiting is a job that was suspended.
type Waiting struct {
	Line   Line
	Shares []Share
	Ran    int64 // its total at the last list
	ByHand bool
	Ended  int64 // the date of an end notice since then
}

// ids yields those of the jobs whose times the list may correct, some of them more than once.
func (l *List) ids(yield func(string) bool) {
	for _, ids := range []iter.Seq[string]{maps.Keys(l.Over), maps.Keys(l.WasSuspended), maps.Keys(l.Ended), maps.Keys(l.Ran), maps.Keys(l.Began)} {
		for id := range ids {
			if !l.Newer[id] && !yield(id) {
				return
			}
		}
	}
}

// NeedsCluster reports whether the list's times name any node, or bear on a job that runs.
func (l *List) NeedsCluster(runs func(id string) bool) bool {
	for id := range l.ids {
		if runs(id) {
			return true
		}
	}
	return len(l.Suspended)+len(l.WasSuspended)+len(l.Requeued) > 0
}

// listDater applies the times of one list.
type listDater struct {
	*Dater
	*List
	suspended map[string]Line
	endedHeld map[string]bool
	requeued  map[string]Requeue
}

// DateList comes once a list has started and ended its jobs.
func (d *Dater) DateList(list *List) {
	l := listDater{d, list, map[string]Line{}, map[string]bool{}, map[string]Requeue{}}
	for _, line := range list.Suspended {
		l.suspended[line.Name] = line
	}
	for _, id := range list.EndedHeld {
		l.endedHeld[id] = true
	}
	for _, j := range list.Requeued {
		l.requeued[j.Line.Name] = j
	}
	for _, id := range slices.Compact(slices.Sorted(list.ids)) {
		l.dateJob(id)
		if list.Began[id] != 0 && list.Ran[id] == 0 { // it has run ever since that start
			d.attest(id, between(list.Began[id], d.At))
		}
	}
	l.doubtRequeuedRuns()
}

// hasDeparted reports whether a job has gone on elsewhere, and its runs here were over before this list.
func (d *listDater) hasDeparted(id string) bool {
	_, found := slices.BinarySearch(d.Departed, id)
	return found && d.Over[id] == nil
}

func (d *listDater) dateJob(id string) {
	until := d.At
	t := d.timelineOf(cmp.Or(d.suspended[id], d.WasSuspended[id].Line, Line{Name: id}))
	if t.shares = d.Shares[id]; len(t.shares) == 0 {
		t.shares = d.WasSuspended[id].Shares
	}
	began, end := d.Began[id], d.Ended[id]
	if began != 0 {
		began = t.asStart(began)
	}
	if d.spansLostTime(id, began, end) {
		t.followFiles(d.Switched[id])
	}
	if end != 0 {
		until = d.applyEnd(t, end, began)
	} else if run := d.Over[id]; run != nil && (d.Ran[id] == 0 || t.runsNow()) {
		d.applyUndatedEnd(t, run, began)
	}
	t.endAtRequeue(d.requeued[id].At, began)
	waited, wasSuspended := d.WasSuspended[id]
	switch {
	case d.Ran[id] != 0 && t.mayBeElsewhere(began) && !d.Cluster.HasAll(d.requeued[id].Line.Nodes):
	case d.Ran[id] != 0 && d.hasDeparted(id):
	case d.Ran[id] != 0:
		d.applyTotal(t, began, until)
	case began != 0:
		d.applyStart(t, end, began, until)
	case wasSuspended && t.runsNow(): // it has been resumed at some time since
		t.fillUndated(between(d.Last.At, until), true)
	case wasSuspended && d.mayHaveResumed(id) && (end != 0 || waited.Ended != 0): // it may have run until its end
		t.fillUndated(between(d.Last.At, min(until, cmp.Or(waited.Ended, until))), true)
	case !wasSuspended && d.endedHeld[id]: // it may have been suspended at any time since the last list
		t.undate(between(d.lastKnown(id), until))
	}
	t.save()
}

// spansLostTime reports whether a job has a total that reaches back past a recovery, and has not been requeued.
func (d *listDater) spansLostTime(id string, began, end int64) bool {
	return d.followsRecovery() && d.Ran[id] != 0 && (d.Last.At == 0 || d.Last.Unapplied != nil) && (end == 0 || end > began)
}

// applyStart is for a job that has run ever since it began. end is that of its run before, or 0.
func (d *listDater) applyStart(t *timeline, end, began, until int64) {
	id := t.line.Name
	if t.runsNow() && (d.Last.At != 0 || d.Format5 && d.Cluster.Job(id).Started == d.At) { // the second may follow a run that only a file had
		t.fill(between(began, until), false)
		d.addForgottenTime(t, began)
	}
	if _, wasSuspended := d.WasSuspended[id]; d.Format7 && d.endedHeld[id] && !wasSuspended && end < began {
		t.undate(between(d.lastKnown(id), end))
	}
}

// addForgottenTime is for a job that this list has started, and that began after the list before. No record has it, so the time that fill has left out is a gap.
func (d *listDater) addForgottenTime(t *timeline, began int64) {
	id := t.line.Name
	isNew := d.Last.At != 0 && began > max(d.Last.At, d.Last.Dated[id]) && d.Cluster.Job(id).Started == d.At && len(t.booked) == 0
	if d.Format7 && isNew && len(t.runs) == 1 && began+dateSlack < t.runs[0].From {
		t.runs[0].From, t.runs[0].resumed = began, false
		d.correctRun(id, began, d.Book.NoteLateStart)
	}
}

// lastKnown returns the date up to which a list or accounting has said what a job did.
func (d *listDater) lastKnown(id string) int64 {
	return max(d.Last.At, d.Last.Dated[id], d.Kept.At, d.Kept.Dated[id], d.knownSince())
}

// mayHaveResumed takes a job that was suspended. A scheduler that gives totals has none for a job that it has requeued. One that was still suspended by hand is then held.
func (d *listDater) mayHaveResumed(id string) bool {
	waited := d.WasSuspended[id]
	return waited.Ran == 0 || waited.ByHand && (!d.endedHeld[id] || d.requeued[id].HeldAnew)
}

// applyEnd ends a run at the list's date, and returns the latest time at which the job may have run.
func (d *listDater) applyEnd(t *timeline, end, began int64) (until int64) {
	end = t.asEnd(end)
	if _, isSuspended := d.suspended[t.line.Name]; t.runsNow() || isSuspended && began > end { // it was requeued, and has started again
		if d.followsRecovery() {
			t.giveWayToFiles(end)
		}
		t.end(end, cmp.Or(began, d.At))
		if i := startingAt(t.runs, began); i >= 0 && (!t.runsNow() || d.Format7) && !t.isBooked(t.runs[i]) && d.Format5 {
			t.runs[i].key, t.runs[i].line = 0, new(t.line) // it is no part of the old run, and may have other nodes
		}
		return d.At
	}
	if run := d.Over[t.line.Name]; run != nil && run.RanBefore == 0 {
		end = max(end, t.startOf(run))
	}
	if d.followsRecovery() {
		t.endBackupsRun(end)
	}
	if d.Ran[t.line.Name] == 0 && !d.endedHeld[t.line.Name] { // or it may have been suspended before its end
		t.replaceGuess(began, end)
	}
	t.end(end, stillRuns)
	return end
}

// applyUndatedEnd is for a run that has stopped at some time since the last list. Another job may have had its id since began.
func (d *listDater) applyUndatedEnd(t *timeline, run *Job, began int64) {
	if began > t.startOf(run) {
		t.end(began, d.At)
	}
	if next := d.Cluster.Job(run.ID); next != nil && !next.Owner.MayBe(run.Owner) && d.Last.At < t.startOf(run) {
		return // only notices have dated this run, so the other job's start ends it as its notice would have
	}
	started := t.startOf(run)
	for _, piece := range slices.Backward(t.booked) {
		if piece.Until == started && t.isCut(started) { // which shows nothing of whether it still ran
			started = piece.From
		}
	}
	known := max(d.lastKnown(run.ID), started)
	if booked := d.Book.Find(run.Key); booked != nil && booked.Listed.Until != 0 { // a file knows of a list that a recovery lost
		known = max(known, d.Book.DateOf(booked.Listed.Until))
	}
	t.undate(between(known, d.At))
}

// applyTotal gives a job the time by which its total has grown since the last list.
func (d *listDater) applyTotal(t *timeline, began, until int64) {
	id := t.line.Name
	period, ran := between(d.Last.At, until), d.Ran[id]
	for _, run := range t.booked {
		if d.Began[id] == 0 && !run.resumed {
			began = run.From
		}
	}
	last := d.Last
	if d.Kept.At != 0 && max(began, d.knownSince()) <= d.Kept.At {
		last, period.From = d.Kept, d.Kept.At
	}
	if kept := d.Last.Unapplied; kept != nil && !d.Book.AwaitsFiles && d.knownSince() <= max(began, kept.At) {
		last, period.From = LastList{At: kept.At, Ran: kept.Ran}, kept.At
	}
	switch before, listed := last.Ran[id]; {
	case began > last.At && (last.At != 0 || began >= d.knownSince()):
		period.From = began
	case listed:
		ran -= before
	case began != 0 && last.At != 0: // it had never been suspended by then
		ran -= last.At - began
	default:
		return
	}
	if dated := between(period.From, min(max(last.Dated[id], t.filedUntil), until)); dated.length() > 0 && t.timeWithin(dated) <= ran+dateSlack {
		period.From, ran = dated.Until, ran-t.timeWithin(dated)
	}
	_, isSuspended := d.suspended[id]
	resumed := period.From != began || t.runsAt(began-1)
	switch switched := min(d.Switched[id], until); {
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
