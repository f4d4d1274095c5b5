package joblog

import "wattlease/internal/protocol/wire"

// step is a jump of the roots' clocks, with the book's time of it and its Stepped before it.
type step struct{ at, before int64 }

// setStepped takes the sum of the steps at a date, and returns the book's time.
func (b *Book) setStepped(date, stepped int64) (now int64) {
	if stepped != b.Stepped {
		b.lastStep, b.Stepped = step{date - stepped, b.Stepped}, stepped
	}
	return date - stepped
}

// predatesStep reports whether an entry was dated before the last step, and is applied only after it, as during an election.
func (b *Book) predatesStep(now, date int64) bool {
	before := date - b.lastStep.before
	return date != 0 && before <= b.lastStep.at && abs(now-before) < abs(now-b.timeOf(date))
}

// weighStep compares a tally with any step forwards since its job's start. A root whose machine
// was paused may see a step where there was none, and the tally then seems that much older than the job.
func (b *Book) weighStep(now int64, r *run, t *wire.Tally) {
	if step := b.Stepped - r.StartStep; step > 0 {
		r.StepHeard, r.StepRefuted = true, r.StepRefuted || now-int64(t.Age) < r.Started-step/2
	}
}
