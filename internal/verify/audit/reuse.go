package audit

import (
	"slices"

	"wattlease/internal/verify/scenario"
)

// The most that may go unused for 10 s on end.
const (
	shortfallShare = 0.005 // of the cap
	jobShortfall   = 150   // watts a node
)

// checkReuse checks that a healthy cluster leaves nobody waiting for free watts.
func (a *auditor) checkReuse(scored *Analysis) {
	unhealthy := a.unhealthy()
	excuses := func(hits func(nodes []bool) bool) []interval {
		all := slices.Clone(unhealthy)
		for _, f := range a.faults {
			if hits(f.hit.nodes) {
				all = append(all, f.interval)
			}
		}
		return all
	}
	short := make([]bool, len(scored.Series))
	for i, s := range scored.Series {
		short[i] = float64(s.Ideal-s.Draw) > shortfallShare*float64(s.Cap)
	}
	for _, during := range a.longRuns(0, short, excuses(anyOf)) {
		a.exceed(Reuse, excess{interval: during, certain: true}, "the machine", "the shortfall stays above %.1f%% of the cap", 100*shortfallShare)
	}
	for i, job := range a.Scenario.Jobs {
		samples := &scored.jobs[i]
		if len(a.longRuns(samples.first, samples.short, nil)) == 0 {
			continue
		}
		own := excuses(func(nodes []bool) bool { return slices.ContainsFunc(job.Nodes, func(n int) bool { return nodes[n] }) })
		for _, during := range a.longRuns(samples.first, samples.short, own) {
			a.exceed(Reuse, excess{interval: during, certain: true}, "job "+job.ID, "stays more than %d W a node under its ideal", jobShortfall)
		}
	}
}

// longRuns finds the runs of bad samples that touch no excuse and outlast the
// promise. bad starts at sample number first.
func (a *auditor) longRuns(first int, bad []bool, excuses []interval) []interval {
	var runs []interval
	start := 0
	for i := 0; i <= len(bad); i++ {
		sample := interval{a.sampleTime(first + i), a.sampleTime(first + i + 1)}
		if i < len(bad) && bad[i] && !slices.ContainsFunc(excuses, func(e interval) bool { return !e.within(sample).empty() }) {
			continue
		}
		// Watts that arrive on the last instant are in time; at the end none did.
		run := interval{a.sampleTime(first + start), sample.from}
		if length := run.to - run.from; length > reuseWithin || length == reuseWithin && run.to >= a.end {
			runs = append(runs, run)
		}
		start = i + 1
	}
	return runs
}

// unhealthy returns the times that no healthy window may touch.
func (a *auditor) unhealthy() []interval {
	var all []interval
	var times []int64
	for _, f := range a.faults {
		times = append(times, f.from, f.to)
		if f.hampers() && anyOf(f.hit.managers) {
			all = append(all, f.interval)
		}
	}
	slices.Sort(times)
	times = append(slices.Compact(times), never)
	restarted := make([]bool, a.machine.Roots+1)
	for i, at := range times[:len(times)-1] {
		if !a.works(at, restarted) {
			all = append(all, interval{at, times[i+1]})
		}
	}
	return all
}

// works reports whether a manager and a majority of roots work at a time. It
// keeps restarted: the roots that have not yet been up with enough others.
func (a *auditor) works(at int64, restarted []bool) bool {
	out, _ := a.side(nil)
	for _, f := range a.faults {
		if !f.holds(at) || !f.halts() && !f.hampers() {
			continue
		}
		for n, hit := range f.hit.roots {
			out.roots[n] = out.roots[n] || hit
			restarted[n] = restarted[n] || hit && f.do == scenario.Kill
		}
		for n, hit := range f.hit.managers {
			out.managers[n] = out.managers[n] || hit
		}
	}
	working := 0
	for n := 1; n <= a.machine.Roots; n++ {
		if !out.roots[n] && !restarted[n] {
			working++
		}
	}
	if working <= a.machine.Roots/2 && anyOf(out.roots) {
		return false
	}
	for n := range restarted {
		restarted[n] = restarted[n] && out.roots[n]
	}
	return slices.Contains(out.managers[1:], false)
}
