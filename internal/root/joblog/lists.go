package joblog

import (
	"cmp"

	"wattlease/internal/root/state"
)

// A scheduler's list tells afterwards when a job stopped running, if no notice did at the time.

// rounding is by how many milliseconds the difference of two of a scheduler's times may be wrong.
const rounding = 1500

// endByList returns when a run ended that was over at some time, going by how long a list says that its job has run.
// That cannot take back what the list before has shown, but for the pause that it may have let pass in a resumed run.
func (b *Book) endByList(r *run, list *state.ListTimes, over int64) int64 {
	ran, timed := list.Ran[r.ID]
	end, running := b.countedFrom(r, list)+ran-r.RanBefore, max(b.Listed, r.Started)
	oneTurn := list.Turn == 0 || end-running < list.Turn-rounding // only the rest of one, and not a whole one after another job's
	if r.RanBefore != 0 {
		running = min(running, max(end, b.Listed-state.UnnoticedPause, r.Started))
	}
	switch {
	case !timed || r.Revived != nil:
		return over
	case list.Suspended[r.ID] && oneTurn:
	case end < over-state.UnnoticedPause:
		r.Counted = running // it ran again, and nobody knows which part of the time since was its own
	case !list.Suspended[r.ID]:
		return over
	}
	return min(max(end, running), over)
}

// countedFrom returns when the scheduler began to count a run's time. Slurm begins once the nodes have booted, and a
// run whose start notice was lost begins only with a list. Its dates are in whole seconds, so the run's own start is better where the two agree.
func (b *Book) countedFrom(r *run, list *state.ListTimes) int64 {
	if began := b.timeOf(list.Began[r.ID]); began != 0 && r.RanBefore == 0 && abs(began-r.Started) > state.UnnoticedPause {
		return began
	}
	return r.Started
}

// addEarlierTurns follows the first list after an end notice has resumed a job. If that has run for longer than since
// then, it had turns in a gang before, which become a run that nobody measured. A root that missed part of the run cannot tell.
func (b *Book) addEarlierTurns(now, at int64, r *run, ran int64) {
	turns := min(ran-r.RanBefore-(cmp.Or(r.Ended, at)-r.Started), r.Started-b.Listed)
	if turns <= rounding || r.RanBefore == 0 || b.Listed == 0 || r.Unseen != 0 || r.Revived != nil {
		return
	}
	r.RanBefore += turns
	line, until := state.ListedJob{Name: r.ID, Title: r.Title, Nodes: r.Members, Priority: r.Priority, Owner: r.Owner}, r.Started+b.Stepped
	b.addUnseen(now, state.UnseenRun{Line: line, Size: r.Nodes, From: until - turns, Until: until})
}

// awaitsList reports whether a scheduler's next list may yet shorten an ended run, so that the book must keep it.
func (b *Book) awaitsList(r *run) bool { return b.Listed != 0 && r.Ended > b.Listed }

// correctEnds shortens the runs that notices have ended since the last list, if this one shows that they had been suspended.
func (b *Book) correctEnds(now, at int64, list *state.ListTimes) {
	newest := map[string]*run{}
	for _, r := range b.Runs {
		named := list.Ran[r.ID] != 0 || list.Ends[r.ID] != 0
		if other := newest[r.ID]; named && (other == nil || other.Started < r.Started) {
			newest[r.ID] = r
		}
	}
	for _, r := range newest {
		b.addEarlierTurns(now, at, r, list.Ran[r.ID])
		if r.Ended <= b.Listed || r.Ended > at || r.EndGuessed {
			continue
		}
		before := r.record(now)
		over := min(cmp.Or(b.timeOf(list.Ends[r.ID]), r.Ended), r.Ended)
		if end := max(b.endByList(r, list, over), b.Listed, r.Started, r.Grown, r.Shrunk); end < r.Ended-state.UnnoticedPause {
			r.Corrected = (before.Measured+before.Excess)*105/100 + 1
			r.Sums.Had -= int64(r.LastSize) * (r.Ended - end)
			r.Ended, r.Resized, r.archived = end, end, false
		}
	}
}

// addMissedStarts records what the jobs that a list is about to start had run before it, as runs that nobody measured.
// It takes only jobs that began since the last list, and only if it is sure that no other run has any of that time.
func (b *Book) addMissedStarts(now, at int64, c *Changes) {
	if b.Listed == 0 || c.skipped || len(c.times.Began) == 0 {
		return
	}
	recordedUntil := map[string]int64{}
	for _, r := range b.Runs {
		recordedUntil[r.ID] = max(recordedUntil[r.ID], cmp.Or(r.Ended, never))
	}
	for _, j := range c.jobs {
		began := c.times.Began[j.Name]
		if j.size == 0 || j.At != c.at || began == 0 || c.times.Ran[j.Name] != 0 {
			continue
		}
		if from := b.timeOf(began); from < at-rounding && from >= max(b.Listed-rounding, b.Known, recordedUntil[j.Name]) {
			line := state.ListedJob{Name: j.Name, Title: j.Title, Nodes: j.hostlist(), Priority: j.Priority, Owner: j.Owner}
			b.addUnseen(now, state.UnseenRun{Line: line, Size: j.size, From: began, Until: c.at})
			recordedUntil[j.Name] = never
		}
	}
}
