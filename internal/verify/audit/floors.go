package audit

import (
	"wattlease/internal/base/power"
	"wattlease/internal/verify/record"
)

// checkFloors checks that every node's rows respect their own floor, and carry
// the one that was asked for.
func (a *auditor) checkFloors() {
	a.eachNode(func(_, node int, rows []record.Row) {
		floor, since := a.sheets[node-1].Min, longAgo
		for row, tenure := range a.tenures(rows) {
			if row.Cap < row.Floor && row.TimeUS < row.UntilUS {
				a.violatedAt(CapChange, row.TimeUS, a.machine.NodeName(node), "set to %v, under its floor of %v", power.Watts(row.Cap), power.Watts(row.Floor))
			}
			if power.Watts(row.Floor) != floor {
				a.checkFloor(node, floor, interval{since, tenure.from})
				floor, since = power.Watts(row.Floor), tenure.from
			}
		}
		a.checkFloor(node, floor, interval{since, a.end + 1})
	})
}

func (a *auditor) checkFloor(node int, floor power.Watts, during interval) {
	claims := a.floors[node-1]
	a.eachUnclaimed(claims, during, func(c *change) bool { return c.watts == floor }, func(e excess) {
		a.violatedDuring(CapChange, e, a.machine.NodeName(node), "its floor is %v, where the requests leave it at %v", floor, inForce(claims, e.from).watts)
	})
}
