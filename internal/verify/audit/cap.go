package audit

import (
	"cmp"
	"slices"
	"time"

	"wattlease/internal/base/power"
	"wattlease/internal/verify/record"
)

// checkCap sweeps every change and every expiry.
func (a *auditor) checkCap() {
	checks := []func(){a.checkSettingsFit, a.checkBoundsFit, a.checkLedgerFits, a.checkFloorsFit, a.checkEnclavesFit}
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

// lessCap returns the cap in force, negated: the highest that has a claim.
func (a *auditor) lessCap(replaces func(*change) int64) signal {
	claims := claimsOf(a.caps, replaces)
	var times []int64
	for _, c := range claims {
		times = append(times, c.from, c.to)
	}
	slices.Sort(times)
	var s signal
	var before power.Watts
	for _, at := range slices.Compact(times) {
		var highest power.Watts
		for _, c := range claims {
			if c.holds(at) {
				highest = max(highest, c.watts)
			}
		}
		s.add(at, before-highest)
		before = highest
	}
	return s
}

func (a *auditor) checkSettingsFit() { a.checkSumFits("settings", a.settingChanges(), LowerWithin) }

// checkBoundsFit checks that no watt is granted again before it has settled.
func (a *auditor) checkBoundsFit() {
	longest := a.machine.Slowest().Settle
	if longest > 0 { // or else the bounds are the settings
		a.checkSumFits("bounds", a.sumLevels(level.boundOf), LowerWithin+longest)
	}
}

// checkSumFits checks a sum against the cap in force, which a lowering takes over
// once it is done, or some time after it was applied.
func (a *auditor) checkSumFits(name string, sum signal, within time.Duration) {
	deadline := func(c *change) int64 { return min(c.done, c.applied+microseconds(within)) }
	for _, e := range a.excesses(a.judged(), sum, a.lessCap(deadline)) {
		a.exceed(Cap, e, "the machine", "the %s sum to as much as %v over the cap in force", name, e.peak)
		if c := a.capDue(e, deadline); c != nil && deadline(c) == c.done {
			a.exceed(CapChange, e, a.describe(c), "called done while the %s were over it", name)
		} else if c != nil {
			a.exceed(CapChange, e, a.describe(c), "the %s do not fit it %v after it was saved", name, within)
		}
	}
}

// checkLedgerFits allows more time than checkSettingsFit does, since a new
// leader counts every lease as just renewed.
func (a *auditor) checkLedgerFits() {
	deadline := func(c *change) int64 { return c.done }
	promised := a.ledgerSignal(0, func(line *record.Ledger) power.Watts {
		sum := line.Floors
		for _, held := range line.Held {
			sum += max(held, 0)
		}
		return sum
	})
	for _, e := range a.excesses(a.judged(), promised, a.lessCap(deadline)) {
		a.exceed(Cap, e, "the ledger", "floors_w and held_w sum to as much as %v over the cap in force", e.peak)
		if c := a.capDue(e, deadline); c != nil {
			a.exceed(CapChange, e, a.describe(c), "called done while the ledger was over it")
		}
	}
}

// capDue returns a request whose deadline falls within an excess, or nil.
func (a *auditor) capDue(e excess, deadline func(*change) int64) *change {
	if i := slices.IndexFunc(a.caps[1:], func(c *change) bool { return e.holds(deadline(c)) }); i >= 0 {
		return a.caps[1+i]
	}
	return nil
}

// ledgerSignal follows one figure through the revisions.
func (a *auditor) ledgerSignal(before power.Watts, figure func(*record.Ledger) power.Watts) signal {
	s := signal{{dawn, before}}
	for i := range a.revisions {
		now := figure(&a.revisions[i])
		s.add(a.revisions[i].TimeUS, now-before)
		before = now
	}
	return s
}

func (a *auditor) checkFloorsFit() {
	parts := a.perBatch(func(s *signal, node int, rows []record.Row) {
		floor := a.sheets[node-1].Min
		s.add(dawn, floor)
		for i := range rows {
			s.add(rows[i].TimeUS, power.Watts(rows[i].Floor)-floor)
			floor = power.Watts(rows[i].Floor)
		}
	})
	reserved := a.ledgerSignal(-a.machine.FirstFloors(), func(line *record.Ledger) power.Watts { return -line.Floors })
	for _, e := range a.excesses(interval{a.zero, a.end + 1}, append(parts, reserved)...) {
		a.exceed(Cap, e, "the machine", "the nodes' floors sum to as much as %v over floors_w", e.peak)
	}
}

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
			a.exceed(Cap, e, "enclave "+cmp.Or(name, "(none)"), "its nodes are as much as %v further above their floors than its held_w", e.peak)
		}
	})
}
