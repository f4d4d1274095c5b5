package bookkeeping

import (
	"cmp"
	"math"
	"slices"

	"wattlease/internal/base/ranges"
	"wattlease/internal/root/billing"
)

const (
	dateSlack = billing.DateSlack

	// youngRun is for how many milliseconds the start of a run may still be moved. That prices its time anew, from
	// what its agents remember. An older run stays as it is, and the earlier time becomes another.
	youngRun = 60_000

	// stillRuns is the end, in a timeline, of the run that has none yet.
	stillRuns = math.MaxInt64
)

// Interval is the time between two dates, in Unix milliseconds.
type Interval struct {
	_           struct{} `cbor:",toarray"`
	From, Until int64
}

func between(from, until int64) Interval { return Interval{From: from, Until: until} }

func (p Interval) length() int64 { return max(p.Until-p.From, 0) }

// within returns the part of p that lies in other. If there is none, it returns the zero Interval.
func (p Interval) within(other Interval) Interval {
	if part := between(max(p.From, other.From), min(p.Until, other.Until)); part.length() > 0 {
		return part
	}
	return Interval{}
}

// timeline is a working copy of the runs of one job id. A scheduler's word is applied to it by cutting out time in which
// the job did not run, and filling in time in which it did. Both leave alone what is right already, so any word may be repeated.
// save then passes the differences to the book of bills.
type timeline struct {
	*Dater
	line   Line      // describes the runs that are added; with no nodes, they are like the job's newest
	booked []stretch // as the book had them before this entry
	runs   []stretch // as they should be, the oldest first

	known       []KnownRun // those of booked
	datedUntil  int64      // the end of the dates' period, if the job ran on then
	filedUntil  int64      // the last end in the records that files have kept, if a list follows those
	shares      []Share    // as a list has them for line
	allocations []allocation
	numbers     map[string]ranges.Set        // by hostlist
	named       map[string]func() namedNodes // likewise
}

// stretch is one run in a timeline. Its start tells it from the others.
type stretch struct {
	Interval
	key               int64    // of a booked run, or of the one that it was cut from: its KnownRun.Started
	undated           Interval // the part that has the right length, but may have been at another time
	resumed           bool     // it follows a suspension, and not a start or a requeue
	guessed           bool     // a recovery has lost its end, and nothing has dated that
	late              bool     // it was added after a recovery, perhaps from as early as the book then allowed
	kept              bool     // it has a sum from a file, which no other run can take over
	lateStart         bool     // as in billing.Label
	lateEnd           bool     // a file's record of it has a gap, as when a list has ended it with no date
	recorded          int64    // as in KnownRun
	carriedFrom       int64    // as in KnownRun
	final, unfinished bool     // as in billing.Run
	line              *Line    // is set if fill has added it
}

// timelineOf is called once the entry has started or ended the job.
func (d *Dater) timelineOf(line Line) *timeline {
	t, j := &timeline{Dater: d, line: line, known: RunsOf(d.Book, line.Name)}, d.Cluster.Job(line.Name)
	for _, known := range t.known {
		run := stretch{key: known.Started, undated: between(known.UndatedFrom, known.UndatedUntil), resumed: known.Resumed, guessed: known.EndGuessed, final: known.Final, late: known.Late, kept: known.Kept, unfinished: known.Unfinished, carriedFrom: known.CarriedFrom}
		run.lateStart, run.lateEnd, run.recorded = known.LateStart, known.LateEnd, known.Recorded
		run.Interval = between(known.Started+known.Stepped, cmp.Or(known.Ended, stillRuns))
		t.booked = append(t.booked, run)
		if run.isOpen() && (j == nil || j.Started != run.key) {
			run.Until = max(t.At, run.From)
		}
		if run.length() > 0 {
			t.runs = append(t.runs, run)
		}
	}
	if j != nil && !t.runsNow() {
		t.runs = append(t.runs, stretch{Interval: between(j.Started, stillRuns), resumed: j.RanBefore != 0})
	}
	return t
}

// startOf returns when a job's run began by the present clocks, which may have been stepped since.
func (t *timeline) startOf(j *Job) int64 {
	if i := slices.IndexFunc(t.booked, func(run stretch) bool { return run.key == j.Started }); i >= 0 {
		return t.booked[i].From
	}
	return j.Started
}

func (t *timeline) runsNow() bool { return slices.ContainsFunc(t.runs, stretch.isOpen) }

func (r stretch) isOpen() bool { return r.Until == stillRuns }

func (t *timeline) runsAt(date int64) bool { return t.timeWithin(between(date, date+1)) > 0 }

// timeWithin returns for how long the job runs in a period.
func (t *timeline) timeWithin(p Interval) (sum int64) {
	for _, run := range t.runs {
		sum += run.within(p).length()
	}
	return sum
}

func (t *timeline) isBooked(run stretch) bool { return startingAt(t.booked, run.From) >= 0 }

func startingAt(runs []stretch, date int64) int {
	return slices.IndexFunc(runs, func(run stretch) bool { return run.From == date })
}

// asStart returns the booked start that a scheduler's date stands for, or else that date. A notice's date is the more exact.
func (t *timeline) asStart(date int64) int64 {
	return t.nearest(date, func(run stretch) int64 {
		if t.Format7 && t.knownSince() <= date && (run.lateStart || run.late && date < run.From) {
			return 0 // near no date
		}
		return run.From
	})
}

// asEnd is asStart for an end. A guess is no notice, so it moves no date; in format 5 it could make one earlier.
func (t *timeline) asEnd(date int64) int64 {
	return t.nearest(date, func(run stretch) int64 {
		switch {
		case run.recorded != 0 && !run.unfinished && max(run.recorded-date, date-run.recorded) <= dateSlack:
			return run.recorded
		case run.unfinished && run.Until < date, t.Format7 && (run.undated.Until == run.Until || run.lateEnd) && date < run.Until: // no notice has dated either
			return 0
		case slices.ContainsFunc(t.booked, func(next stretch) bool { return next.lateStart && next.From == run.Until }): // a list has ended it, for that
			return 0
		case !run.guessed || !t.Format5:
			return run.Until
		case run.Until < date && t.Format6:
			return 0 // near no date
		}
		return min(run.Until, date)
	})
}

func (t *timeline) nearest(date int64, edgeOf func(stretch) int64) int64 {
	best, least := date, int64(dateSlack)
	for _, run := range t.booked {
		edge := edgeOf(run)
		if distance := max(edge-date, date-edge); distance <= least && (run.length() > 0 || run.guessed && t.Format7) && !t.isCut(edge) {
			best, least = edge, distance
		}
	}
	return best
}

// isCut reports whether an edge is a month's end, which no notice has dated.
func (t *timeline) isCut(edge int64) bool { return t.Format7 && billing.IsMonthsEnd(edge) }

// cut says that the job did not run in a period. What a run had after that becomes a resumed run.
func (t *timeline) cut(p Interval) {
	for i, run := range slices.Backward(t.runs) {
		if run.within(p).length() == 0 {
			continue
		}
		var kept []stretch
		before, after := run, run
		before.Until, before.final, after.From, after.resumed = p.From, false, p.Until, true
		for _, part := range []stretch{before, after} {
			if part.undated = part.undated.within(part.Interval); part.length() > 0 {
				kept = append(kept, part)
			}
		}
		t.runs = slices.Replace(t.runs, i, i+1, kept...)
	}
}

// replaceGuess takes a scheduler's start, or 0, and end of a run. If a recovery has left that run with a guessed end, it gets this one.
func (t *timeline) replaceGuess(started, ended int64) {
	for i, run := range slices.Backward(t.runs) {
		if run.From >= ended {
			continue
		}
		if run.guessed && started < run.Until && run.Until <= ended && t.Format5 {
			t.runs[i].Until, t.runs[i].guessed, t.runs[i].undated = ended, false, run.undated.within(between(run.From, ended))
		}
		return
	}
}

// dateGuessAt takes the date of a suspension for the end that was guessed just there. It stretches no earlier guess, which may hide another suspension.
func (t *timeline) dateGuessAt(date int64) {
	earliest := date
	if t.Format6 {
		earliest -= dateSlack
	}
	t.replaceGuess(earliest-1, date)
}

// end says that the job ended or was requeued, and did not start again before restart, which may be stillRuns.
// A job that has ended cannot be resumed, so this cuts all up to the next run that began with a start of its own.
func (t *timeline) end(date, restart int64) {
	for _, run := range t.runs {
		if run.From > date && !run.resumed {
			restart = min(restart, run.From)
		}
	}
	for _, run := range t.runs {
		if t.isCut(run.From) && date < run.From && run.From < restart {
			t.correctRun(t.line.Name, run.key, func(piece *billing.Run) { t.Book.DoubtEarlierPiece(piece, date) })
		}
	}
	t.cut(between(date, restart))
	if i := startingAt(t.runs, restart); i >= 0 {
		t.runs[i].resumed = false
	}
	for i, run := range t.runs {
		if run.Until == date && !run.guessed && t.Format5 {
			t.runs[i].final = true
		}
	}
}

// endWithin returns the first date well inside a period at which the job is known to have ended or been requeued, or 0.
func (t *timeline) endWithin(p Interval) int64 {
	for i, run := range t.runs {
		wentOn := i+1 < len(t.runs) && t.runs[i+1].resumed
		if run.final && !wentOn && run.Until > p.From+dateSlack && run.Until < p.Until-dateSlack {
			return run.Until
		}
	}
	return 0
}

// fill says that the job ran throughout a period.
func (t *timeline) fill(p Interval, resumed bool) {
	for i := range t.runs {
		undated := &t.runs[i].undated
		switch {
		case undated.within(p).length() == 0:
		case undated.From < p.From-dateSlack: // a run has one such period, so its middle cannot be taken out
			if undated.Until <= p.Until+dateSlack {
				undated.Until = p.From
			}
		case undated.Until > p.Until+dateSlack:
			undated.From = p.Until
		default:
			*undated = Interval{}
		}
	}
	t.add(stretch{Interval: p, resumed: resumed})
	for i, run := range t.runs {
		if t.Format7 && p.From < run.Until && run.Until < p.Until && run.guessed && t.runsAt(run.Until) { // the job went on as its next run, unless add has left that time out
			t.runs[i].guessed = false
		}
	}
}

// fillUndated says that the job ran for as long as a period, but perhaps at other times. That is node time with no energy.
func (t *timeline) fillUndated(p Interval, resumed bool) {
	p.From = max(p.From, t.knownSince()) // what is cut before then could not be added again
	t.cut(p)
	t.add(stretch{Interval: p, undated: p, resumed: resumed})
}

// undate says that the job may not have run in a period. Its runs there keep their node time, and get no energy.
func (t *timeline) undate(p Interval) {
	for i, run := range slices.Backward(t.runs) {
		switch part := run.within(p); {
		case part.length() == 0:
		case run.undated.length() > 0 && run.undated.From < part.From: // a run has one such period
			t.runs[i].Until, t.runs[i].undated = part.From, run.undated.within(between(run.From, part.From))
			t.runs = slices.Insert(t.runs, i+1, stretch{Interval: between(part.From, run.Until), undated: part, resumed: true})
		default:
			t.runs[i].undated = part
		}
	}
}

// add takes those parts of a run that no other has. It leaves out time that may be in a record which the book has forgotten.
func (t *timeline) add(whole stretch) {
	from := max(whole.From, t.knownSince())
	if from > whole.From && whole.Until <= from+dateSlack {
		return
	}
	addUntil := func(until int64) {
		if p := between(from, until); p.length() > 0 {
			t.runs = append(t.runs, stretch{Interval: p, undated: whole.undated.within(p), resumed: whole.resumed || from > whole.From, line: new(t.line)})
		}
	}
	for _, next := range t.runs {
		addUntil(min(next.From, whole.Until))
		from = max(from, next.Until)
	}
	addUntil(whole.Until)
	for i := 1; i < len(t.runs); i++ {
		if t.runs[i].From < t.runs[i-1].From { // thousands of suspensions add their runs in order
			slices.SortStableFunc(t.runs, func(a, b stretch) int { return cmp.Compare(a.From, b.From) })
			break
		}
	}
	for i := len(t.runs) - 1; i > 0; i-- {
		seam := t.runs[i].From
		if inside := seam > whole.From && seam <= whole.Until || seam == whole.From && whole.resumed; inside {
			t.join(i)
		}
	}
}

// join makes one run of that at i and the one before, if they touch and nothing that has been measured is lost by it.
func (t *timeline) join(i int) {
	first, second := &t.runs[i-1], t.runs[i]
	young := second.From > t.At-youngRun && (!second.kept || !t.Format7)
	revives := second.isOpen() && t.isBooked(*first) && first.key != t.Cluster.Job(t.line.Name).Started
	twoUndated := first.undated.length() > 0 && second.undated.length() > 0 && first.undated.Until != second.undated.From
	if first.Until != second.From || t.isBooked(second) && !young || revives || twoUndated || t.Format6 && billing.IsMonthsEnd(second.From) {
		return
	}
	if t.Format7 && t.hasMoved(*first, second) || first.Until == t.filedUntil { // a list cannot lengthen a kept record
		return
	}
	first.Until, first.final = second.Until, second.final
	first.undated = between(cmp.Or(first.undated.From, second.undated.From), cmp.Or(second.undated.Until, first.undated.Until))
	t.runs = slices.Delete(t.runs, i, i+1)
}

// hasMoved reports whether two booked runs have other nodes where they meet.
func (t *timeline) hasMoved(first, second stretch) bool {
	before, after := t.Book.Find(billing.Key{ID: t.line.Name, Started: first.key}), t.Book.Find(billing.Key{ID: t.line.Name, Started: second.key})
	return before != nil && after != nil && before != after && t.isBooked(second) && !after.BeginsOn(before.Placement().Nodes)
}

// save makes the running job and the book agree with the timeline.
func (t *timeline) save() {
	if !t.runsNow() {
		t.Cluster.EndJob(t.line.Name)
	}
	t.makeRoomForAllocations()
	for _, old := range t.booked {
		if old.length() > 0 && startingAt(t.runs, old.From) < 0 {
			t.redateEnd(t.line.Name, old.key, old.From)
		}
	}
	for _, run := range t.runs {
		t.saveRun(run)
	}
	t.saveAllocations()
}

func (t *timeline) saveRun(run stretch) {
	id, old := t.line.Name, stretch{key: run.From}
	if i := startingAt(t.booked, run.From); i >= 0 {
		old = t.booked[i]
	}
	switch {
	case run.isOpen():
		t.moveStart(old.key, run.resumed)
	case !t.isBooked(run):
		t.addRun(run)
	case old.isOpen() && run.Until == t.At: // the book ends it there by itself, and knows that no scheduler has dated that
	case run.Until != old.Until || run.guessed != old.guessed:
		t.redateEnd(id, old.key, run.Until)
	}
	if run.undated != old.undated {
		t.setUndated(id, old.key, run.undated.From, run.undated.Until)
	}
	if run.Until == t.datedUntil && !run.final && t.Format7 {
		t.correctRun(id, old.key, func(booked *billing.Run) { booked.Unfinished = booked.Ended != 0 })
	}
	if run.final {
		t.correctRun(id, old.key, func(booked *billing.Run) { booked.Final = booked.Ended != 0 && !booked.EndGuessed })
	}
}

// moveStart has the running job begin another run at a date, unless its run began then.
func (t *timeline) moveStart(at int64, resumed bool) {
	if at == t.Cluster.Job(t.line.Name).Started {
		return
	}
	var ranBefore int64
	if resumed {
		ranBefore = max(t.timeWithin(between(0, at)), 1) // the book may have forgotten the earlier runs
	}
	t.Cluster.MoveStart(t.line.Name, at, ranBefore)
}
