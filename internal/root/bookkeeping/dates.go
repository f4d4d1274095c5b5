package bookkeeping

import "cmp"

// Dates is what a scheduler's accounting says of a period.
type Dates struct {
	Period   Interval
	Runs     []DatedRun `cbor:",omitempty"` // one for each of the request's Jobs; those of one id stand together, the oldest first
	Bookmark string     `cbor:",omitempty"`

	Shares map[int][]Share `cbor:",omitzero" format:"6"` // of the runs that have any, by their places
	Unsure []string        `cbor:",omitzero" format:"7"` // for each run, the nodes that it may not have had; nil if none has any
}

// DatedRun is what a job had from one start to its end or its requeue, in Unix milliseconds.
type DatedRun struct {
	_              struct{} `cbor:",toarray"`
	Started, Ended int64    // Ended is 0 if the run outlasts the period
	Suspended      []Interval
}

// DateRuns corrects the runs that notices and lists have made. Each of the lines describes one of the dates' runs.
func (d *Dater) DateRuns(lines []Line, dates *Dates, last *LastList) {
	period := between(dates.Period.From, min(dates.Period.Until, d.At))
	var t *timeline
	resizes := d.resizesIn(lines, dates)
	for i, line := range lines {
		if t == nil {
			if t = d.timelineOf(line); d.followsRecovery() {
				t.untangle(period)
			}
			d.attest(line.Name, period)
		}
		t.line = t.withKnownOwner(line, dates.Runs[i])
		run, period, follow := dates.Runs[i], period, t.follow
		if d.Format5 {
			run, period = t.byPresentClocks(run, period)
			resized := resizes[i] || resizes[i+1] || t.mayHaveOtherNodes(run, period)
			if end := t.endWithin(between(run.Started, cmp.Or(run.Ended, period.Until))); end != 0 {
				run.Ended = end // Slurm 22.05 writes a later end and other nodes into some rows when it runs their jobs again
				resized = resizes[i] && t.shrankUnseen(lines[i-1].Nodes, line.Nodes, end)
			}
			if resized {
				had := between(t.asStart(max(run.Started, period.From)), t.asEnd(min(cmp.Or(run.Ended, stillRuns), period.Until)))
				t.allocations = append(t.allocations, allocation{had, line.Nodes, t.outdatesBackup(run, period.Until)})
			}
			if len(t.booked)+len(t.allocations) > 0 && line.Nodes != "" && len(t.numbersOf(line.Nodes)) == 0 {
				follow = func(run DatedRun, period Interval, restart int64) {
					t.followElsewhere(run, period, restart, resizes[i])
				}
			}
		}
		if i+1 < len(lines) && lines[i+1].Name == line.Name {
			next := DatedRun{Started: dates.Runs[i+1].Started}
			if d.Format5 {
				next, _ = t.byPresentClocks(next, period)
			}
			follow(run, period, t.asStart(next.Started))
			continue
		}
		follow(run, period, stillRuns)
		if d.Format5 && isFromSqueue(period) && run.Ended != 0 && line.Nodes != "" && !resizes[i] {
			t.doubtUnseenResize(run.Ended)
		}
		if d.followsRecovery() {
			t.partIfMoved(run, period.Until)
			t.dropEmptyGuesses(period)
		}
		if t.save(); d.followsRecovery() { // also the runs whose ends were guessed until now
			d.attest(line.Name, period)
			t.noteDated(period)
		}
		t = nil
	}
	d.dateShares(lines, dates, period, resizes)
	if d.dateUnsure(lines, dates, period); d.Book.LastLost.Until != 0 {
		d.correct(d.Book.Review)
	}
	if d.Format5 {
		last.noteDated(lines, period, d.Book.AwaitsFiles)
	}
}

// withKnownOwner prefers the owner that a notice gave, since accounting may have names in lower case. One job's bill would otherwise be split.
func (t *timeline) withKnownOwner(line Line, run DatedRun) Line {
	for _, known := range t.known {
		if known.Started >= run.Started-dateSlack && known.Started < cmp.Or(run.Ended, stillRuns) {
			line.Owner = known.Owner.Or(line.Owner)
		}
	}
	return line
}

// follow applies what accounting says of one run in a period. restart is when the job started next, or stillRuns.
// Time before the run's start is left as it is: a job holds its nodes while they boot, and Slurm counts only from then.
func (t *timeline) follow(run DatedRun, period Interval, restart int64) {
	until := min(cmp.Or(run.Ended, stillRuns), period.Until)
	start, end := t.asStart(run.Started), t.asEnd(until)
	if t.Format5 {
		if i := startingAt(t.runs, start); i >= 0 && !t.isBooked(t.runs[i]) && !t.runs[i].resumed { // it was cut from the run before, which may have had other nodes
			t.runs[i].key, t.runs[i].line = 0, new(t.line)
		}
		if restart != stillRuns { // in whole seconds, a brief run may seem to end before its notice
			end = max(end, start)
		}
	}
	if run.Ended != 0 {
		t.replaceGuess(run.Started, end)
		t.end(end, restart)
	} else {
		t.datedUntil = until
	}
	from, resumed := t.asStart(max(run.Started, period.From)), run.Started < period.From
	for _, p := range run.Suspended {
		pause := between(t.asEnd(min(p.From, until)), t.asStart(min(p.Until, until)))
		t.cut(pause)
		if p.From > period.From {
			t.dateGuessAt(pause.From)
			t.fill(between(from, pause.From), resumed)
		}
		if from, resumed = pause.Until, true; p.Until >= until {
			return
		}
	}
	if end = t.asEnd(until); t.Format7 && run.Ended == 0 && end < start { // that was the end of its run before
		end = until
	}
	t.fill(between(from, end), resumed)
}

// attest says that a scheduler has accounted for a job's time, so none of it is unwitnessed. It has said just when the job ran in the period.
func (d *Dater) attest(id string, period Interval) {
	if d.Book.LastLost.Until != 0 {
		d.correct(func() { d.Book.Attest(id, period.From, period.Until) })
	}
}
