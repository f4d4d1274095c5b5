package audit

import (
	"wattlease/internal/base/power"
	"wattlease/internal/verify/record"
)

// checkCutoff checks that a node which cannot be reached is soon at its floor.
func (a *auditor) checkCutoff() {
	a.eachNode(func(_, node int, rows []record.Row) {
		for row := range a.tenures(rows) {
			// Even if a later row came in time: nothing promised that it would.
			if row.Cap > row.Floor && row.UntilUS > row.TimeUS+floorWithin {
				a.violatedAt(FloorOnCutoff, row.TimeUS+floorWithin, a.machine.NodeName(node),
					"a setting of %v outlasts its write by %v", power.Watts(row.Cap), duration(min(row.UntilUS-row.TimeUS, longestRun)))
			}
		}
		for i := range a.faults {
			a.checkFault(&a.faults[i], node, rows)
		}
	})
}

// checkFault checks that a node holds nothing of a manager's once a fault has kept them apart for
// 3 s. It stops at the first violation that the clock error cannot explain.
func (a *auditor) checkFault(f *fault, node int, rows []record.Row) {
	window := interval{f.from + floorWithin, f.to}
	maySeparate := f.halts() || anyOf(f.other.managers) || anyOf(f.target.managers)
	if window.empty() || !maySeparate {
		return
	}
	first := max(newestAt(rows, window.from), 0)
	for row, tenure := range a.tenures(rows[first:]) {
		if tenure.from >= window.to {
			return
		}
		during := a.leased(row, tenure).within(window)
		if during.empty() || !f.separates(node, row.Manager) {
			continue
		}
		certain := during.to > window.from+a.clockError && during.from < window.to-a.clockError
		e := excess{during, power.Watts(row.Cap - row.Floor), certain}
		a.violatedDuring(FloorOnCutoff, e, a.machine.NodeName(node), "%v above its floor on a grant from manager:%d, %v into a %s that keeps them apart",
			e.peak, row.Manager, duration(during.from-f.from), f.do)
		if e.certain {
			return
		}
	}
}
