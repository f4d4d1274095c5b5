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
	rate   power.Rate  // see wire.Offer
	binds  bool        // see wire.Offer.Ramping
	woke   clock.Time  // from a pause in which its nodes may have fallen to their floors
	fallen power.Watts // see wire.Summary
	shed   power.Watts // likewise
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

// hasFallen reports whether, under a ramp, the node's last grant has run out in silence.
func (n *member) hasFallen(now clock.Time) bool {
	if !n.enclave.ramped() || n.sent.seq == 0 || n.served(now) {
		return false
	}
	return n.anchors.Newest().Add(now.Sub(n.heard)) >= n.sent.until || now.Sub(n.lastServed()) > lease.NodeTerm
}

// giveUp has the root take a fallen node's watts off the ramp. They stay held for a while yet, and
// would otherwise be drawn again in one jump: by the node if it came back, or else by others.
func (n *member) giveUp() {
	n.account.Lower(0)
	n.enclave.ramp.fallen, n.sent.headroom = n.enclave.ramp.fallen+n.sent.headroom, 0
}

// overslept reports whether, under a ramp, a pass must come before any grant.
func (e *enclave) overslept(now clock.Time) bool {
	return e.ramped() && now.Sub(max(e.passed, e.began)) > lease.MayFall
}

// forgoStaleOffer gives up, after such a pause, every offer until the root has answered since. One from before
// a pause of 3.3 s is good for another second, and would take the nodes from their floors back up in one jump.
func (e *enclave) forgoStaleOffer(now clock.Time) {
	if e.overslept(now) {
		e.ramp.woke = now
	}
	if e.ramp.woke != 0 && e.confirmed.Sent < e.ramp.woke {
		e.accept(wire.PartOffer{Part: wire.Whole, Held: e.whole().counted, Shared: true})
	}
}
