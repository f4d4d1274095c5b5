package audit

import (
	"cmp"

	"wattlease/internal/base/power"
	"wattlease/internal/verify/record"
)

// checkCap sweeps every change and every expiry.
func (a *auditor) checkCap() {
	checks := []func(){a.checkLedgerFits, a.checkFloorsFit, a.checkEnclavesFit}
	longestSettle := a.machine.Slowest().Settle
	for circuit := range a.limits {
		checks = append(checks, func() { a.checkLimit(circuit, longestSettle) })
	}
	parallel(len(checks), func(i int) { checks[i]() })
}

// perBatch builds one signal from each batch of nodes.
func (a *auditor) perBatch(add func(s *signal, node int, rows []record.Row)) []signal {
	parts := make([]signal, a.batches())
	a.eachNode(func(batch, node int, rows []record.Row) {
		s := parts[batch] // a copy, since neighbouring batches share a cache line
		add(&s, node, rows)
		parts[batch] = s
	})
	return parts
}

// checkLedgerFits checks the ledger's floors and held watts against the cap in force. A lowering
// counts only once it is done, with no limit of 5 s, since a new leader counts every lease as just renewed.
func (a *auditor) checkLedgerFits() {
	deadline := func(c *change) int64 { return c.done }
	promised := a.ledgerSignal(0, promisedBy)
	for _, e := range a.excesses(a.judged(), promised, a.theCap().minusInForce(deadline)) {
		a.violatedDuring(Cap, e, "the ledger", "floors_w and held_w sum to as much as %v over the cap in force", e.peak)
		if c := a.theCap().dueDuring(e, deadline); c != nil {
			a.violatedDuring(CapChange, e, a.describe(c), "called done while the ledger was over it")
		}
	}
}

func promisedBy(line *record.Ledger) power.Watts {
	sum := line.Floors
	for _, held := range line.Held {
		sum += max(held, 0)
	}
	return sum
}

// floorSums returns the sum of the floors in the nodes, in parts.
func (a *auditor) floorSums() []signal {
	return a.perBatch(func(s *signal, node int, rows []record.Row) {
		floor := a.sheets[node-1].Min
		s.add(longAgo, floor)
		for i := range rows {
			s.add(rows[i].TimeUS, power.Watts(rows[i].Floor)-floor)
			floor = power.Watts(rows[i].Floor)
		}
	})
}

// checkFloorsFit checks that the floors in the nodes sum to no more than the ledger reserves.
func (a *auditor) checkFloorsFit() {
	reserved := a.ledgerSignal(-a.machine.FirstFloors(), func(line *record.Ledger) power.Watts { return -line.Floors })
	for _, e := range a.excesses(interval{a.zero, a.end + 1}, append(a.floorSums(), reserved)...) {
		a.violatedDuring(Cap, e, "the machine", "the nodes' floors sum to as much as %v over floors_w", e.peak)
	}
}

// checkEnclavesFit checks that no enclave's nodes are further above their floors than the ledger holds for it.
func (a *auditor) checkEnclavesFit() {
	names := a.Settings.Enclaves
	used := make([][]signal, a.batches()) // by batch, then by enclave
	for batch := range used {
		used[batch] = make([]signal, len(names))
	}
	a.eachNode(func(batch, _ int, rows []record.Row) {
		for row, tenure := range a.tenures(rows) {
			used[batch][row.Enclave].hold(a.leased(row, tenure), power.Watts(row.Cap-row.Floor))
		}
	})
	parallel(len(names), func(enclave int) {
		name := names[enclave]
		parts := []signal{a.ledgerSignal(0, func(line *record.Ledger) power.Watts { return -line.Held[name] })}
		for batch := range used {
			parts = append(parts, used[batch][enclave])
		}
		for _, e := range a.excesses(a.judged(), parts...) {
			a.violatedDuring(Cap, e, "enclave "+cmp.Or(name, "(none)"), "its nodes are as much as %v further above their floors than its held_w", e.peak)
		}
	})
}
