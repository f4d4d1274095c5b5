package audit

import (
	"slices"

	"wattlease/internal/verify/scenario"
)

// restartTime is how long a root that kept its disk may take to work again.
const restartTime = second

// unhealthy returns the times that no healthy window may touch.
func (a *auditor) unhealthy() []interval {
	all := a.outages()
	for _, h := range a.halls {
		all = append(all, h.unhealthy()...)
	}
	for _, f := range a.faults {
		if f.hampers() && anyOf(f.hit.managers) || f.do == scenario.MeterFault {
			all = append(all, f.interval)
		}
	}
	return all
}

// outages returns the times in which the cluster has no majority of working roots, or no working manager. A site's leave out its halls'.
func (a *auditor) outages() (all []interval) {
	var times []int64
	for _, f := range a.faults {
		times = append(times, f.from, f.to, f.to+restartTime)
	}
	slices.Sort(times)
	times = append(slices.Compact(times), never)
	restarted, lost := make([]bool, a.machine.Roots+1), make([]bool, a.machine.Roots+1)
	for i, at := range times[:len(times)-1] {
		rootsWork := a.rootsWork(at, restarted, lost)
		if !rootsWork || len(a.halls) == 0 && !a.aManagerWorks(at) {
			all = append(all, interval{at, times[i+1]})
		}
	}
	return all
}

// disables reports whether the processes that a fault hits cannot work at a time.
func (f *fault) disables(at int64) bool { return f.holds(at) && (f.halts() || f.hampers()) }

func (a *auditor) aManagerWorks(at int64) bool {
	out := make([]bool, a.machine.Managers+1)
	for i := range a.faults {
		if f := &a.faults[i]; f.disables(at) {
			for n, hit := range f.hit.managers {
				out[n] = out[n] || hit
			}
		}
	}
	return slices.Contains(out[1:], false)
}

// rootsWork reports whether a majority of roots work at a time. It keeps restarted: the roots
// that were killed, and have not since been up with enough others. It also keeps lost: those
// of them whose disk is empty or old.
func (a *auditor) rootsWork(at int64, restarted, lost []bool) bool {
	out, starting := make([]bool, len(restarted)), make([]bool, len(restarted))
	for i := range a.faults {
		f := &a.faults[i]
		killed := f.do == scenario.Kill && interval{f.from, f.to + restartTime}.holds(at)
		for n, hit := range f.hit.roots[:len(out)] { // a site's come before its halls'
			if !hit {
				continue
			}
			out[n] = out[n] || f.disables(at)
			starting[n] = starting[n] || killed && !f.losesDisk[n]
			restarted[n] = restarted[n] || f.do == scenario.Kill && f.holds(at)
			lost[n] = lost[n] || f.losesDisk[n] && f.holds(at)
		}
	}
	hasMajority := func() bool {
		working := 0
		for n := 1; n <= a.machine.Roots; n++ {
			if !out[n] && !starting[n] && !restarted[n] {
				working++
			}
		}
		return working > a.machine.Roots/2
	}
	// Once most disks are lost, the roots wait for an operator to accept the loss.
	disks := len(slices.DeleteFunc(slices.Clone(lost[1:]), func(isLost bool) bool { return isLost }))
	if hasMajority() || !anyOf(out) && disks > a.machine.Roots/2 { // then every root that is up can learn what it lacks
		for n := range restarted {
			restarted[n], lost[n] = restarted[n] && out[n], lost[n] && out[n]
		}
	}
	return hasMajority()
}
