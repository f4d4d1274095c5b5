package audit

import (
	"wattlease/internal/base/datasheet"
	"wattlease/internal/base/power"
	"wattlease/internal/verify/record"
)

// checkCutoff checks that a node which cannot be reached is soon at its floor.
func (a *auditor) checkCutoff() {
	a.eachNode(func(_, node int, rows []record.Row) {
		if a.sheets[node-1].Hold == datasheet.KeepSetting {
			return
		}
		for row := range a.tenures(rows) {
			// Even if a later row came in time: nothing promised that it would.
			if row.Cap > row.Floor && row.UntilUS > row.TimeUS+floorWithin && row.UntilUS > a.fallsBy(node, row.TimeUS) {
				a.violatedAt(FloorOnCutoff, row.TimeUS+floorWithin, a.machine.NodeName(node),
					"a setting of %v outlasts its write by %v", power.Watts(row.Cap), duration(min(row.UntilUS-row.TimeUS, longestRun)))
			}
		}
		for i := range a.faults {
			a.checkFault(&a.faults[i], node, rows)
		}
	})
}

// keptApart reports whether a fault keeps a node from the manager that a row names.
// A row that names none of the scenario's managers may have come from any of them.
func (a *auditor) keptApart(f *fault, node int, manager uint32) (surely, maybe bool) {
	known := manager >= 1 && int64(manager) <= int64(a.machine.Managers)
	surely = true
	for n := uint32(1); int64(n) <= int64(a.machine.Managers); n++ {
		if !known || n == manager {
			apart := f.separates(node, n)
			surely, maybe = surely && apart, maybe || apart
		}
	}
	return surely, maybe
}

// checkFault checks that a node holds nothing of a manager's once a fault has kept them apart for
// 3 s. It stops at the first violation that the clock error cannot explain.
func (a *auditor) checkFault(f *fault, node int, rows []record.Row) {
	window := interval{f.from + floorWithin, f.to}
	maySeparate := f.halts() || anyOf(f.other.managers) || anyOf(f.target.managers)
	if window.empty() || !maySeparate {
		return
	}
	window.from = a.fallsBy(node, f.from)
	first := max(newestAt(rows, window.from), 0)
	for row, tenure := range a.tenures(rows[first:]) {
		if tenure.from >= window.to {
			return
		}
		during := a.leased(row, tenure).within(window)
		if during.empty() {
			continue
		}
		surely, maybe := a.keptApart(f, node, row.Manager)
		if maybe && !surely {
			a.doubt("%s is above its floor during a %s, on a grant that names none of the scenario's managers", a.machine.NodeName(node), f.do)
		}
		if !surely {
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
