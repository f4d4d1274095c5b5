package manager

import (
	"wattlease/internal/base/clock"
	"wattlease/internal/base/power"
	"wattlease/internal/policy/allocate"
	"wattlease/internal/protocol/lease"
	"wattlease/internal/protocol/wire"
)

// ramp is the manager's part in bounding how fast the machine's draw rises.
type ramp struct {
	rate  power.Rate // see wire.Offer
	binds bool       // see wire.Offer.Ramping

	fallen, unanswered, shed, uncovered power.Watts // see wire.Summary

	gaveUp clock.Time // when fallen last rose
}

func (e *enclave) ramped() bool { return e.ramp.rate != 0 }

// trough follows one node's falls under a ramp.
//
// A job that dips from 3 kW to 1.9 kW for half a second is back before a cut can land, and the machine's draw
// jumps by 1.1 kW a node. So the node is held at 1.9 kW, and its next dip is no deeper than it has been let rise since.
type trough struct {
	drawn power.Watts // what the node was last known to draw, or less if it has been cut since
	low   power.Watts // the lowest that it has fallen to in its job; 0 if it has not
	at    clock.Time  // when it was there
}

// watchDraw takes in a report's draw.
func (n *member) watchDraw(now clock.Time, r *wire.Report) {
	if r.Fell {
		n.noteFall(now, r.Draw)
	}
	n.trough.drawn = r.Draw
}

// noteFall does nothing unless a level is well under what the node drew. The root takes the difference off the ramp.
func (n *member) noteFall(now clock.Time, level power.Watts) {
	t, level := &n.trough, max(level, n.Floor)
	t.drawn = min(t.drawn, n.Floor+n.account.Offer())
	if wire.Fell(t.drawn-level, n.Range.Span()) {
		n.enclave.ramp.shed += t.drawn - level
		*t = trough{drawn: level, low: min(level, n.regained(now)), at: now}
		n.wake()
	}
}

// regained returns how far the node's even part of the ramp has taken it from its trough.
func (n *member) regained(now clock.Time) power.Watts {
	if n.trough.low == 0 {
		return n.Range.Max
	}
	return n.trough.low + power.Watts(float64(n.enclave.ramp.rate)*now.Sub(n.trough.at).Minutes())
}

// underRamp lets a node take from others only what it has regained. The rest of its want becomes its peak,
// and so is met only out of the ramp's rise.
func (n *member) underRamp(now clock.Time, need allocate.Need) allocate.Need {
	if !n.enclave.ramped() {
		return need
	}
	n.noteFall(now, n.Floor+need.Want) // the cut that follows would hide the fall from the sensor
	need.Want, need.Peak = min(need.Want, n.regained(now)-n.Floor), need.Want
	return need
}

// hasFallen reports whether, under a ramp, the node's lease has run out.
func (n *member) hasFallen(now clock.Time) bool {
	if !n.enclave.ramped() || n.run == 0 {
		return false
	}
	return now >= n.sent.ends || n.delivery.cutOff && now.Sub(n.lastServed()) > lease.NodeTerm
}

// giveUpIfFallen has the root take a fallen node's watts off the ramp. They stay held for a while yet, and would
// otherwise be drawn again in one jump: by the node if it came back, or else by others. It must come before any grant.
func (n *member) giveUpIfFallen(now clock.Time) {
	if n.sent.headroom > 0 && n.hasFallen(now) {
		n.account.Lower(0)
		n.enclave.giveUp(now, n.sent.headroom)
		n.sent.headroom = 0
		n.wake()
	}
}

// followFloor keeps a change of a node's floor from moving the ramp, which bounds whole settings. A higher
// floor takes the place of headroom, and a lower one needs more of it for the same setting.
func (n *member) followFloor(now clock.Time, floor power.Watts) {
	if !n.enclave.ramped() {
		return
	}
	if floor < n.Floor {
		n.enclave.ramp.uncovered += n.Floor - floor
		return
	}
	covered := min(floor-n.Floor, n.account.Offer())
	n.account.Lower(n.account.Offer() - covered)
	n.enclave.giveUp(now, covered)
}

// giveUp takes watts off the ramp, if there is one.
func (e *enclave) giveUp(now clock.Time, watts power.Watts) {
	r := &e.ramp
	if !e.ramped() || watts <= 0 {
		return
	}
	r.fallen, r.unanswered, r.gaveUp, e.urgent = r.fallen+watts, r.unanswered+watts, now, true
}

// awaitsRamp reports whether watts were given up that the root's offers may still have. Nothing is raised until they have followed.
func (e *enclave) awaitsRamp() bool {
	if e.confirmed.Sent.Sub(e.ramp.gaveUp) >= lease.RootRenewal {
		e.ramp.unanswered = 0
	}
	return e.ramp.unanswered > 0
}
