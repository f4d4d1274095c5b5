package audit

import (
	"slices"

	"wattlease/internal/base/power"
	"wattlease/internal/verify/record"
	"wattlease/internal/verify/reuse"
	"wattlease/internal/verify/scenario"
)

// restartTime is how long a root that kept its disk may take to work again.
const restartTime = second

// unhealthyFor returns the times that are unhealthy for one job, or for the machine's sums, though
// the cluster is sound: those of faults on its nodes and, for a job, of their moves.
func (a *auditor) unhealthyFor(job int) (all []interval) {
	nodes := a.theCap().nodes
	if job != reuse.Machine {
		nodes = a.Scenario.Jobs[job].Nodes
		isOwn := func(node int) bool { _, own := slices.BinarySearch(nodes, node); return own }
		for _, c := range a.saved {
			if c.do == scenario.Move && slices.ContainsFunc(c.nodes, isOwn) {
				all = append(all, interval{c.sent, c.done})
			}
		}
	}
	for _, f := range a.faults {
		if slices.ContainsFunc(nodes, func(node int) bool { return f.hit.nodes[node] }) {
			all = append(all, f.interval)
		}
	}
	return all
}

// unhealthy returns the times that are unhealthy for every job and for the machine's sums.
// They may overlap, and come in any order.
func (a *auditor) unhealthy() []interval {
	var all []interval
	for _, p := range a.rampPeriods() { // watts that a ramp holds back are not freed
		all = append(all, p.interval)
	}
	for _, e := range a.ledgerSignal(0, func(line *record.Ledger) power.Watts { return line.SetAside }).over(0, a.judged()) {
		all = append(all, e.interval)
	}
	var times []int64
	for _, f := range a.faults {
		times = append(times, f.from, f.to, f.to+restartTime)
		if f.hampers() && anyOf(f.hit.managers) {
			all = append(all, f.interval)
		}
	}
	slices.Sort(times)
	times = append(slices.Compact(times), never)
	lostDisk := make([]bool, a.machine.Roots+1)
	for i, at := range times[:len(times)-1] {
		rootsWork := a.rootsWork(at, lostDisk)
		if !rootsWork || !a.aManagerWorks(at) {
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

// rootsWork reports whether a majority of roots work at a time. It keeps lostDisk: the roots
// that were killed with their disks, and have not since been up with enough others.
func (a *auditor) rootsWork(at int64, lostDisk []bool) bool {
	out, starting := make([]bool, len(lostDisk)), make([]bool, len(lostDisk))
	for i := range a.faults {
		f := &a.faults[i]
		killed := f.do == scenario.Kill && interval{f.from, f.to + restartTime}.holds(at)
		for n, hit := range f.hit.roots {
			if !hit {
				continue
			}
			out[n] = out[n] || f.disables(at)
			starting[n] = starting[n] || killed && !f.losesDisk[n]
			lostDisk[n] = lostDisk[n] || f.losesDisk[n] && f.holds(at)
		}
	}
	hasMajority := func() bool {
		working := 0
		for n := 1; n <= a.machine.Roots; n++ {
			if !out[n] && !starting[n] && !lostDisk[n] {
				working++
			}
		}
		return working > a.machine.Roots/2
	}
	if hasMajority() || !anyOf(out) { // then every root that is up can repair its disk
		for n := range lostDisk {
			lostDisk[n] = lostDisk[n] && out[n]
		}
	}
	return hasMajority()
}
