package audit

import (
	"fmt"
	"slices"

	"wattlease/internal/base/power"
	"wattlease/internal/verify/record"
	"wattlease/internal/verify/scenario"
)

// A hall is a whole cluster with a ledger and revisions of its own. So each gets an auditor of its own, which
// checks the four exact promises as for any cluster. The site's auditor checks the cap, the loans and reuse, and takes the scores.

// hall is one hall's auditor, with its place in the site.
type hall struct {
	*auditor
	scenario.Hall
}

// readHalls gives each hall its part of the record, and returns the requests that are left for the site.
func (a *auditor) readHalls() (own []record.Request, err error) {
	requests := make([][]record.Request, a.machine.Clusters())
	for _, r := range a.Requests {
		nodes, _ := a.machine.ParseNodes(orElse(r.Nodes, "")) // the hall's auditor refuses wrong ones
		cluster := a.machine.ClusterFor(r.Do, nodes, orElse(r.Circuit, ""))
		if r.Do == scenario.SetLimit && a.machine.IsHall(orElse(r.Circuit, "")) {
			r.Do, r.Cap = scenario.SetCap, r.Limit
		}
		requests[cluster] = append(requests[cluster], r)
	}
	for i, h := range a.machine.Halls {
		first, last, cluster := h.Nodes[0], h.Nodes[len(h.Nodes)-1], i+1
		part := newBareAuditor(&record.Record{
			Scenario: a.Scenario.Cluster(cluster), Run: a.Run, Ledger: a.HallLedgers[i], Requests: requests[cluster],
			Settings: &record.Settings{Rows: a.Settings.Rows[first-1 : last], Enclaves: a.Settings.Enclaves},
		})
		part.findings, part.prefix, part.base, part.unhealthyTimes = a.findings, "hall "+h.Name+": ", h.Base, a.unhealthyTimes
		part.levels = a.levels[first-1 : last]
		for _, f := range a.faults {
			part.faults = append(part.faults, a.faultIn(cluster, f))
		}
		if err := part.readHistory(part.Requests); err != nil {
			return nil, fmt.Errorf("hall %s: %w", h.Name, err)
		}
		a.halls = append(a.halls, hall{part, h})
	}
	return requests[scenario.Top], nil
}

// faultIn returns a fault as one of the machine's clusters sees it.
func (a *auditor) faultIn(cluster int, f fault) fault {
	for _, s := range []*side{&f.target, &f.other, &f.hit} {
		*s = a.sideIn(cluster, *s)
	}
	f.losesDisk = subset(f.losesDisk, cluster*a.machine.Roots, a.machine.Roots)
	return f
}

func (a *auditor) sideIn(cluster int, s side) side {
	m := a.machine
	nodes := m.Halls[cluster-1].Nodes
	return side{subset(s.roots, cluster*m.Roots, m.Roots), subset(s.managers, (cluster-1)*m.Managers, m.Managers), subset(s.nodes, nodes[0]-1, len(nodes))}
}

// subset returns count members of a set, those after the first few, numbered from 1 again.
func subset(set []bool, before, count int) []bool {
	return slices.Concat([]bool{false}, set[1+before:1+before+count])
}

// adoptHallsChanges adds the halls' changes to the site's, under the whole machine's numbers, since the ideal follows them all.
func (a *auditor) adoptHallsChanges() {
	for i, h := range a.halls {
		inSite := func(own *change) *change {
			c := *own
			c.nodes = nil
			for _, node := range own.nodes {
				c.nodes = append(c.nodes, h.Nodes[node-1])
			}
			if own.circuit == scenario.WholeMachine {
				c.do, c.circuit, c.circuitName = scenario.SetLimit, i+1, h.Name
			} else if own.setsLimit() {
				c.circuit = a.circuitNumbers[own.circuitName]
			}
			return &c
		}
		for _, own := range h.saved {
			c := inSite(own)
			if a.adopted = append(a.adopted, c); c.setsLimit() {
				a.limits[c.circuit].changes = append(a.limits[c.circuit].changes, c)
			}
		}
		for _, own := range h.shownFloors() {
			a.adopted = append(a.adopted, inSite(own))
		}
	}
}

// siteChecks returns the exact checks of a site and of all its halls.
func (a *auditor) siteChecks() []func() {
	checks := []func(){
		a.checkLedgerFits, a.checkBasesReserved, a.checkRequests, a.checkReplicas, a.checkFeed,
		func() { a.checkLimit(scenario.WholeMachine, a.machine.Slowest().Settle) },
	}
	for _, h := range a.halls {
		checks = append(append(checks, h.clusterChecks()...), func() { a.checkLoanCovers(h) })
	}
	return checks
}

// takeHallsMargins follows the checks.
func (a *auditor) takeHallsMargins() {
	for i, h := range a.halls {
		a.margins[i].Least = h.capMargin
		for _, m := range h.margins {
			a.margins[a.circuitNumbers[m.Name]-1].Least = m.Least
		}
	}
}

func (a *auditor) checkBasesReserved() {
	bases := a.machine.Bases()
	lacking := a.ledgerSignal(bases, func(line *record.Ledger) power.Watts { return bases - line.Floors })
	for _, e := range a.excesses(interval{a.zero, a.end + 1}, lacking) {
		a.violatedDuring(Cap, e, "the ledger", "floors_w is as much as %v under the sum of the bases", e.peak)
	}
}

// checkLoanCovers checks that a hall's floors fit its base, and that its bounds pass that by no more than the site holds for it.
func (a *auditor) checkLoanCovers(h hall) {
	allowed := a.ledgerSignal(-h.Base, func(line *record.Ledger) power.Watts { return -h.Base - line.Held[h.Name] })
	for _, e := range a.excessesOf(a.sumLevels(h.Nodes, level.boundOf).plus(allowed), a.judged()) {
		a.violatedDuring(Cap, e, "hall "+h.Name, "its nodes are as much as %v further above its base than its held_w", e.peak)
	}
	for _, e := range h.excesses(a.judged(), append(h.floorSums(), signal{{longAgo, -h.Base}})...) {
		a.violatedDuring(Cap, e, "hall "+h.Name, "its nodes' floors sum to as much as %v over its base", e.peak)
	}
}
