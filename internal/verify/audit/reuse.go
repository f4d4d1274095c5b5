package audit

import (
	"fmt"
	"slices"
	"time"

	"wattlease/internal/base/datasheet"
	"wattlease/internal/verify/reuse"
	"wattlease/internal/verify/scenario"
)

// The most that nodes may be owed for 10 s on end.
const (
	owedShare     = 0.005 // of the cap
	slowOwedShare = 0.04  // of the cap, if some device is slow
)

// JobOwedShare is how much of its nodes' ranges a job may be owed for 10 s on end, if none of their devices is slow.
const JobOwedShare = 0.08

// SlowSettle is the settle time from which a device is slow.
const SlowSettle = 500 * time.Millisecond

// AllowedOwed returns the share of the cap that may stay owed, given the machine's longest settle.
func AllowedOwed(settle time.Duration) float64 {
	if settle >= SlowSettle {
		return slowOwedShare
	}
	return owedShare
}

// The most that may go unused for 10 s on end, where devices are ideal and demand is calm.
const (
	shortfallShare = 0.005 // of the cap
	jobShortfall   = 150   // watts a node

	calmNoise = 0.1
)

// condition is something that must not last, sampled over some of the run.
type condition struct {
	job    int // or reuse.Machine
	what   string
	period time.Duration
	first  int // the number of the first sample
	bad    []bool
}

func marks[T any](samples []T, isBad func(T) bool) []bool {
	bad := make([]bool, len(samples))
	for i, s := range samples {
		bad[i] = isBad(s)
	}
	return bad
}

// checkOwed checks that a healthy cluster leaves nobody waiting for watts, on any device.
// Coarse samples of the ideal miss dips, and so can only find too much owed. They are a tenth of the work, and mostly settle the matter.
func (w *sampler) checkOwed() {
	lasts := func(c condition) bool { return len(w.longRuns(c)) > 0 }
	if slices.ContainsFunc(w.owedTooMuch(owedPeriod), lasts) {
		for _, c := range w.owedTooMuch(SamplePeriod) {
			w.checkDoesNotLast(c)
		}
	}
}

// owedTooMuch returns when that is so of the machine and of each job, by an ideal that is sampled at some period.
func (w *sampler) owedTooMuch(idealPeriod time.Duration) (all []condition) {
	owed, allowed := w.sampleOwed(idealPeriod), AllowedOwed(w.machine.Slowest().Settle)
	all = append(all, condition{
		job: reuse.Machine, what: fmt.Sprintf("its nodes stay owed more than %.1f%% of the cap", 100*allowed),
		period: owedPeriod, bad: marks(owed.share, func(share float64) bool { return share > allowed }),
	})
	for i := range w.Scenario.Jobs {
		job := &w.Scenario.Jobs[i]
		ranges, slow := 0.0, false
		for _, node := range job.Nodes {
			ranges += float64(w.sheets[node-1].Span())
			slow = slow || w.sheets[node-1].Settle >= SlowSettle
		}
		if slow {
			continue
		}
		all = append(all, condition{
			job: i, what: fmt.Sprintf("stays owed more than %.0f%% of its nodes' ranges", 100*JobOwedShare),
			period: owedPeriod, first: owed.jobs[i].first,
			bad: marks(owed.jobs[i].watts, func(watts float32) bool { return float64(watts) > JobOwedShare*ranges }),
		})
	}
	return all
}

// checkShortfall asks for more than checkOwed does, where nothing stands in a controller's way.
func (a *auditor) checkShortfall(scored *Analysis) {
	hasRealDevice := slices.ContainsFunc(a.sheets, func(s datasheet.Sheet) bool { return s.Device != datasheet.Ideal })
	isNoisy := slices.ContainsFunc(a.Scenario.Jobs, func(j scenario.Job) bool { return j.Noise > calmNoise })
	if hasRealDevice || isNoisy {
		return
	}
	a.checkDoesNotLast(condition{
		job: reuse.Machine, what: fmt.Sprintf("the shortfall stays above %.1f%% of the cap", 100*shortfallShare), period: SamplePeriod,
		bad: marks(scored.Series, func(s Sample) bool { return float64(s.due-s.Draw) > shortfallShare*float64(s.Cap) }),
	})
	for i, samples := range scored.jobs {
		a.checkDoesNotLast(condition{
			job: i, what: fmt.Sprintf("stays more than %d W a node under its ideal", jobShortfall),
			period: SamplePeriod, first: samples.first, bad: samples.short,
		})
	}
}

// checkDoesNotLast reports each time that a condition lasts through a healthy 10 s.
func (a *auditor) checkDoesNotLast(c condition) {
	if len(a.longRuns(c)) == 0 {
		return
	}
	excuses := slices.Concat(a.unhealthyTimes(), a.faultsOn(c.job), a.synchronousTimes(c.job))
	sampled := interval{a.sampleTime(c.first, c.period), a.sampleTime(c.first+len(c.bad), c.period)}
	for _, excuse := range excuses {
		if e := excuse.within(sampled); !e.empty() {
			first, end := int((e.from-a.zero)/c.period.Microseconds()), a.samplesBefore(e.to, c.period)
			clear(c.bad[first-c.first : end-c.first])
		}
	}
	for _, during := range a.longRuns(c) {
		a.violatedDuring(Reuse, excess{interval: during, certain: true}, a.nameOf(c.job), "%s", c.what)
	}
}

// synchronousTimes returns when a job is synchronous, or for reuse.Machine when any is. A condition
// looks at each node alone, which says nothing about nodes that wait for each other.
func (a *auditor) synchronousTimes(job int) (times []interval) {
	for i := range a.Scenario.Jobs {
		if j := &a.Scenario.Jobs[i]; j.Synchronous() && (job == i || job == reuse.Machine) {
			times = append(times, interval{a.instant(j.Start), a.instant(j.End)})
		}
	}
	return times
}

// longRuns finds the runs of bad samples that outlast the promise.
func (a *auditor) longRuns(c condition) []interval {
	var runs []interval
	start := 0
	for i := 0; i <= len(c.bad); i++ {
		if i < len(c.bad) && c.bad[i] {
			continue
		}
		// Watts that arrive on the last instant are in time; at the end none did.
		run := interval{a.sampleTime(c.first+start, c.period), min(a.sampleTime(c.first+i, c.period), a.end)}
		if length := run.to - run.from; length > reuseWithin || length == reuseWithin && run.to == a.end {
			runs = append(runs, run)
		}
		start = i + 1
	}
	return runs
}
