package manager

import (
	"math"
	"slices"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/power"
	"wattlease/internal/protocol/wire"
)

// An agent of 0.3.0 answers no question, but sends a running count for each job. Until it is upgraded, its manager answers from those.
// Time between two counts is divided at its mean draw. A count begins and ends with its job, so what that misplaces stays in one bill.

// These are milliseconds: the most from a job's start to its first count, the most between two counts, and for how long they are kept.
const firstCountWait, countsGap, countsMemory = 1500, 7000, 90_000

// standIn has one agent's counts, by the leader's time.
type standIn struct {
	run   uint64
	steps []countStep // in the order in which they came
}

// countStep is the time from one count of a job to the next.
type countStep struct {
	from, until   int64
	before, after wire.JobCount
}

func (s *standIn) hear(at int64, count wire.JobCount) {
	s.steps = slices.DeleteFunc(s.steps, func(old countStep) bool { return at-old.until > countsMemory })
	step := countStep{from: at - count.Age, until: at - count.Age + count.Millis + count.Missed, after: count}
	for _, old := range s.steps {
		if old.after.ID == count.ID {
			step.from, step.before = old.until, old.after
		}
	}
	if !step.before.Closed && step.before.Millis <= count.Millis && at-step.until < countsGap { // or it is a repeat
		step.until = max(step.until, step.from+1)
		s.steps = append(s.steps, step)
	}
}

// tally returns false while a count may yet come for the span.
func (s *standIn) tally(at int64, span wire.Span) (t wire.Tally, ready bool) {
	var newest countStep
	for _, step := range s.steps {
		if step.until > newest.until {
			newest = step
		}
		length, shared := step.until-step.from, min(step.until, span.Until)-max(step.from, span.From)
		if shared <= 0 || length > countsGap {
			continue
		}
		part := func(before, after int64) int64 {
			return int64(math.Round(float64(after-before) * float64(shared) / float64(length)))
		}
		a, b := &step.before, &step.after
		counts := wire.Counts{Millis: part(a.Millis, b.Millis), Joules: part(a.Joules, b.Joules), Withheld: part(a.Withheld, b.Withheld)}
		for cause := range a.Throttled {
			counts.Throttled[cause] = part(a.Throttled[cause], b.Throttled[cause])
		}
		t.Add(counts, 1)
	}
	for i := range t.Draws {
		t.Draws[i] = power.Watts(1000 * t.Joules / max(span.Until-span.From, 1))
	}
	isIdle := newest.after.Closed && at > span.Until+firstCountWait
	return t, newest.until >= span.Until || isIdle || at > span.Until+countsGap
}

// standInForAgent does nothing unless the report is from an agent of 0.3.0.
func (n *member) standInForAgent(now clock.Time, r *wire.Report) {
	t, leader := &n.tallies, &n.enclave.manager.leaderTime
	if len(r.JobCounts) > 0 && (t.standIn == nil || t.standIn.run != r.Run) {
		t.standIn = &standIn{run: r.Run}
	}
	if t.standIn == nil || t.standIn.run != r.Run || leader.millis == 0 {
		t.standIn = nil
		return
	}
	at := leader.millis + now.Sub(leader.answered).Milliseconds()
	for _, count := range r.JobCounts {
		t.standIn.hear(at, count)
	}
	t.questions = slices.DeleteFunc(t.questions, func(q *question) bool {
		tally, ready := t.standIn.tally(at, q.Span)
		if ready = ready && q.Job == 0; ready { // it cannot vouch for a job after a restore
			q.hear(now, n, &tally)
		}
		return ready
	})
}
