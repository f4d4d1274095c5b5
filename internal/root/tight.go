package root

import (
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/power"
	"wattlease/internal/policy/allocate"
)

// tightnessAge is how long a sum over all nodes is used.
const tightnessAge = 5 * time.Second

// tightnessLingers is how long a machine stays tight once its wants are met: a round of probes on slow devices.
// The idle nodes would otherwise all take their margins back whenever a small job had its watts for a moment.
const tightnessLingers = 16 * time.Second

// tightness says whether the machine is tight, as in wire.Grant.
type tightness struct {
	tight       bool
	under       power.Watts // the headroom under which it is
	someQuick   bool        // some node has no wide margins
	someBudget  bool        // some has a budget of writes
	nextLook    clock.Time
	scarceUntil clock.Time
}

func (e *enclave) hasWideMargins() bool {
	return e.leader.cap.someQuick && allocate.WideMargins(e.Settle())
}

func (l *leader) followTightness(now clock.Time) {
	t := &l.cap.tightness
	if now >= t.nextLook && (l.cap.Scarce || l.cap.asked != 0 || allocate.WideMargins(l.state.LongestSettle())) {
		t.under, t.someQuick, t.someBudget, t.nextLook = 0, false, false, now.Add(tightnessAge)
		for _, e := range l.enclaves {
			for _, n := range e.Members {
				t.under += allocate.TightHeadroom(n.Published, n.Timing())
				t.someQuick = t.someQuick || !allocate.WideMargins(n.Timing().Settle)
				t.someBudget = t.someBudget || n.Sheet.WritesPerMin != 0
			}
		}
	}
	if l.cap.Scarce {
		t.scarceUntil = now.Add(tightnessLingers)
	}
	t.tight = now < t.scarceUntil && l.headroom() < t.under
}

// isLoose returns the value for wire.Offer. Quicker devices would wait for the watts of nodes that stay, and ramps and reserves count on exact shares.
func (l *leader) isLoose() bool {
	return l.cap.nextLook != 0 && !l.cap.someQuick && l.state.Schedule.Ramp == 0 && !l.books.HasReserves() && l.state.Overdraws().Machines == 0
}

// mayPress reports whether raises may be told to give way. Those of nodes with budgets of writes are all due at once, and would hold the others up for good.
func (t *tightness) mayPress() bool { return !t.someBudget }
