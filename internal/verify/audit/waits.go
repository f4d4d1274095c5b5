package audit

import (
	"slices"
	"sort"
	"sync"

	"wattlease/internal/verify/scenario"
)

// What counts as freeing watts, and as having reused them.
const (
	liftShare   = 0.005 // of the cap
	reusedShare = 0.05  // of the lift, still missing
)

// IsBigJob reports whether a job has 5% of the nodes or more, so that its end is timed.
func IsBigJob(job *scenario.Job, m *scenario.Machine) bool {
	return float64(len(job.Nodes)) >= 0.05*float64(m.Nodes)
}

// Waits sums up waits, in milliseconds. All are 0 if there were none.
type Waits struct {
	N   int     `json:"n"`
	P50 float64 `json:"p50"`
	P99 float64 `json:"p99"`
	Max float64 `json:"max"`
}

// notAWait marks an event that turned out to make nobody wait.
const notAWait = -1

func summarize(waits []int64) Waits {
	waits = slices.DeleteFunc(waits, func(us int64) bool { return us == notAWait })
	if len(waits) == 0 {
		return Waits{}
	}
	slices.Sort(waits)
	ms := func(percent int) float64 { return float64(Percentile(waits, percent)) / float64(millisecond) }
	return Waits{len(waits), ms(50), ms(99), ms(100)}
}

// Percentile returns the least of some sorted values that so many percent of them do not exceed.
func Percentile[T any](sorted []T, percent int) T { return sorted[(percent*len(sorted)+99)/100-1] }

func (a *auditor) startWaits(scored *Analysis) Waits {
	var waits []int64
	for i, job := range a.Scenario.Jobs {
		if samples := scored.jobs[i]; job.Start > 0 && samples.lifted {
			until := min(a.instant(job.End), a.end)
			if k := slices.Index(samples.started, true); k >= 0 {
				until = a.sampleTime(samples.first+k, SamplePeriod)
			}
			waits = append(waits, until-a.instant(job.Start))
		}
	}
	return summarize(waits)
}

// lowerWaits sums up how long the settings took to follow the lowerings of some limits.
func (a *auditor) lowerWaits(limits []limit) Waits {
	waits := make([][]int64, len(limits))
	parallel(len(limits), func(i int) {
		l := &limits[i]
		settings := sync.OnceValue(func() signal { return a.settingsUnder(l) })
		waits[i] = make([]int64, len(l.changes)-1)
		parallel(len(waits[i]), func(k int) { waits[i][k] = a.lowerWait(l.changes[k:], settings) })
	})
	return summarize(slices.Concat(waits...))
}

// lowerWait measures the second of a limit's changes. It takes "for good" to end when a
// higher limit is asked for.
func (a *auditor) lowerWait(changes []*change, settings func() signal) int64 {
	c := changes[1]
	if c.watts >= changes[0].watts {
		return notAWait
	}
	window := interval{c.sent, a.end}
	for _, later := range changes[2:] {
		if later.watts > c.watts {
			window.to = min(window.to, later.sent)
		}
	}
	sum := settings()
	sum = sum[:sort.Search(len(sum), func(k int) bool { return sum[k].at >= window.to })]
	if over := sum.over(c.watts, window); len(over) > 0 {
		return over[len(over)-1].to - c.sent
	}
	return notAWait
}

func (w *sampler) reuseWaits() Waits {
	type freeing struct {
		at    int64
		nodes []int // of the job that ended
	}
	var events []freeing
	caps := w.theCap().changes
	for i, c := range caps[1:] {
		if c.watts > caps[i].watts {
			events = append(events, freeing{at: c.applied})
		}
	}
	for _, job := range w.Scenario.Jobs {
		if IsBigJob(&job, w.machine) {
			events = append(events, freeing{w.instant(job.End), job.Nodes})
		}
	}
	waits := make([]int64, len(events))
	parallel(len(events), func(i int) { waits[i] = w.reuseWait(events[i].at, events[i].nodes) })
	return summarize(waits)
}

// reuseWait measures how long the nodes that an event lifts wait for their watts.
func (w *sampler) reuseWait(at int64, freed []int) int64 {
	if at <= w.zero || at >= min(w.end, w.instant(w.Scenario.Duration)) {
		return notAWait
	}
	r := w.replay()
	r.advance(at - 1)
	before := make([]struct{ ideal, gap float64 }, len(r.nodes))
	for i := range r.nodes {
		before[i].ideal = r.nodes[i].Ideal
		before[i].gap = positive(before[i].ideal - r.nodes[i].Draw())
	}
	r.advance(at)
	var lifted []*nodeNow
	var lift, usualGap float64
	for i := range r.nodes {
		_, own := slices.BinarySearch(freed, i+1)
		if rise := r.nodes[i].Ideal - before[i].ideal; rise > 0 && !own {
			lifted, lift, usualGap = append(lifted, &r.nodes[i]), lift+rise, usualGap+before[i].gap
		}
	}
	if lift < liftShare*float64(r.cap()) {
		return notAWait
	}
	// A wait is timed to a millisecond at first, and to a sample once it is long.
	for now := at; now < w.end; now += min(max((now-at)/50, millisecond), SamplePeriod.Microseconds()) {
		r.advance(now)
		gap := 0.0
		for _, n := range lifted {
			gap += positive(n.Ideal - n.Draw())
		}
		if gap <= usualGap+reusedShare*lift {
			return now - at
		}
	}
	return w.end - at
}
