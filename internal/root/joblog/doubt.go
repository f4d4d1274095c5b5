package joblog

import (
	"cmp"
	"slices"
)

// After a restore or a long outage, the state has jobs whose end notices were lost. Nobody can tell those from the
// ones that still run, so each is doubted until a scheduler's list has it. One that ends first is not billed up to then.

// doubt is what a book knew of a run before the log had a hole.
type doubt struct {
	Known    Record // as if it had ended when it was last known to run
	Unlisted bool   // a list has ended it, and that does not say when it stopped
}

// Interrupt says that the log may lack what happened after some time.
func (b *Book) Interrupt(after int64) { b.interrupted = max(b.interrupted, after) }

// doubtAll is called where the log goes on after a hole.
func (b *Book) doubtAll(now int64) {
	for _, r := range b.Runs {
		if r.Ended == 0 && r.Doubt == nil {
			r.Doubt = &doubt{Known: r.recordUntil(now, max(b.Seen, b.interrupted, r.Started), true)}
		}
	}
	b.interrupted = 0
}

// noteList is called once a list has ended the runs that it lacks, which are among those that it has changed.
func (b *Book) noteList(changed map[*run]changedJob) {
	for _, r := range b.Runs {
		if _, found := changed[r]; r.Ended == 0 {
			r.Doubt = nil
		} else if found && r.Doubt != nil {
			r.Doubt.Unlisted = true
		}
	}
}

// record returns what a run has got so far.
func (r *run) record(now int64) Record {
	if r.Doubt == nil || r.Ended == 0 || r.EndGuessed {
		return r.sumUp(now)
	}
	if told := r.toldEnd(); told < r.Ended || !r.Doubt.Unlisted {
		return r.recordUntil(now, told, false)
	}
	return Best(r.Doubt.Known, r.recordUntil(now, r.Doubt.Known.Ended, true))
}

// toldEnd returns where most nodes that have closed their tallies did so. They keep any end that they were told before the hole.
func (r *run) toldEnd() int64 {
	var ends []int64
	for _, heard := range r.Stays {
		for _, t := range heard.Tallies {
			if t.Closed && t.Through >= r.Doubt.Known.Ended {
				ends = append(ends, min(t.Through, r.Ended))
			}
		}
	}
	if len(ends) == 0 {
		return r.Ended
	}
	slices.Sort(ends)
	return ends[len(ends)/2]
}

// recordUntil returns the record that a run would have if it had ended at some time.
func (r *run) recordUntil(now, end int64, guessed bool) Record {
	cut := *r
	cut.Ended, cut.EndGuessed, cut.Size, cut.Sums.Had, cut.Placings = max(end, 1), guessed, 0, 0, nil
	for _, p := range r.Placings {
		p.Until = max(min(cmp.Or(p.Until, end), end), p.From)
		cut.Placings, cut.Sums.Had = append(cut.Placings, p), cut.Sums.Had+int64(p.Size)*(p.Until-p.From)
	}
	return cut.sumUp(now)
}
