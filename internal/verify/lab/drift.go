package lab

import (
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/verify/audit"
	"wattlease/internal/verify/lab/fault"
	"wattlease/internal/verify/lab/layout"
	"wattlease/internal/verify/player"
	"wattlease/internal/verify/scenario"
)

func namesNodes(t scenario.Target) bool { return t.Kind == scenario.TargetNodes }

// driftedNodes returns the nodes whose clocks an event bends.
func (r *run) driftedNodes(e *scenario.Event) layout.Set {
	if e.Do != scenario.Drift {
		return nil
	}
	return r.targets.Nodes(e.Target)
}

// leadTime returns how far ahead time zero must be set. A device records each
// deadline in true time as it is written, so it must know of a drift by then.
func (r *run) leadTime() time.Duration {
	landed := firstGrants + r.Scenario.Machine.Slowest().Write
	for _, e := range r.Scenario.Events {
		if len(r.driftedNodes(&e)) > 0 {
			return landed + max(0, audit.FloorWithin-e.At)
		}
	}
	return landed
}

// setZero publishes time zero, and with it the whole course of every device's clock.
func (r *run) setZero(zero clock.Time) error {
	r.zero = zero
	r.board.SetZero(zero)
	var drifts []fault.Drift
	for _, e := range r.Scenario.Events {
		nodes := r.driftedNodes(&e)
		if len(nodes) == 0 {
			continue
		}
		drift := newDrift(&e, nodes, zero.Add(e.At))
		drifts = append(drifts, drift)
		if line := r.newLine(player.Fault{Event: &e, Hit: nodes}); len(line.Target) > 0 {
			line.FromUS, line.ToUS = drift.From.Microseconds(), drift.To.Microseconds()
			r.note(func(h *history) { h.faults = append(h.faults, line) })
		}
	}
	return r.board.Change(func(rules *fault.Rules) { rules.Drifts = drifts })
}

func newDrift(e *scenario.Event, target layout.Set, from clock.Time) fault.Drift {
	return fault.Drift{Target: target, From: from, To: endOf(e, from), Rate: e.Rate}
}

// endOf returns when a fault that begins at some time ends.
func endOf(e *scenario.Event, from clock.Time) clock.Time {
	if e.For == 0 {
		return clock.Never
	}
	return from.Add(e.For)
}
