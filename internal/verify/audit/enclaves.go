package audit

import (
	"slices"

	"wattlease/internal/verify/record"
	"wattlease/internal/verify/scenario"
)

// checkEnclaves checks that every move breaks before it makes.
func (a *auditor) checkEnclaves() {
	named := make([]bool, a.machine.Nodes)
	eachNamed(slices.Concat(a.saved, a.refused, a.doubtful), scenario.Move, func(_ *change, i int) { named[i] = true })
	names := a.Settings.Enclaves
	a.eachNode(func(_, node int, rows []record.Row) {
		stays := a.stays(rows)
		for i, s := range stays {
			if i > 0 && stays[i-1].to == s.from {
				a.violatedAt(OneEnclave, s.from, a.machine.NodeName(node), "goes from %s to %s with no time at its floor", names[stays[i-1].enclave], names[s.enclave])
			}
			if named[node-1] {
				a.checkStay(node, s)
			}
		}
	})
}

func (a *auditor) checkStay(node int, s stay) {
	claims, name := a.enclaves[node-1], a.Settings.Enclaves[s.enclave]
	a.eachUnclaimed(claims, s.interval, func(c *change) bool { return c.enclave == name }, func(e excess) {
		move := inForce(claims, e.from)
		// A root that follows jobs moves nodes unasked, even back again. Then only a
		// stay that a move never interrupted is sure to be in the old enclave.
		if !a.machine.FollowJobs || s.from < move.sent {
			a.violatedDuring(OneEnclave, e, a.machine.NodeName(node), "draws from %s, where the requests leave it in %s", name, move.enclave)
		}
	})
}
