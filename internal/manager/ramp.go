package manager

import (
	"wattlease/internal/base/clock"
	"wattlease/internal/base/power"
	"wattlease/internal/policy/allocate"
	"wattlease/internal/protocol/lease"
	"wattlease/internal/protocol/wire"
)

// ramp is the manager's part in bounding how fast the sum of the settings rises.
type ramp struct {
	rate   power.Rate  // see wire.Offer
	binds  bool        // see wire.Offer.Ramping
	woke   clock.Time  // from a pause in which its nodes may have fallen to their floors
	fallen power.Watts // see wire.Summary
	shed   power.Watts // likewise

	// Until the claims are in:
	unclaimed power.Watts // the first offer, less the settings that nodes still have
	lapsed    power.Watts // the most that the nodes whose leases have ended can have had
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

// landing is the setting that a node last reported from its device.
type landing struct {
	headroom power.Watts
	until    clock.Time // on the device's clock
}

// unlanded returns wire.Summary.Unlanded. It follows the report of the enclave's own limit.
func (e *enclave) unlanded(now clock.Time) power.Watts {
	if !e.ramped() {
		return 0
	}
	watts := e.whole().reported.Holding - e.whole().reported.Stuck
	for _, n := range e.members {
		if n.sharing && n.deviceTime(now) < n.landed.until {
			watts -= min(n.landed.headroom, n.Offer())
		}
	}
	return max(watts, 0)
}

// deviceTime returns about what the node's device's clock reads.
func (n *member) deviceTime(now clock.Time) clock.Time {
	return n.Anchor().Add(now.Sub(n.Heard()))
}

// watchDraw takes in a report's setting and draw.
func (n *member) watchDraw(now clock.Time, r *wire.Report) {
	n.landed = landing{r.Landed, r.Until}
	if r.Fell {
		n.noteFall(now, r.Draw)
	}
	n.trough.drawn = r.Draw
}

// noteFall does nothing unless a level is well under what the node drew. The root takes the difference off the ramp.
func (n *member) noteFall(now clock.Time, level power.Watts) {
	t, level := &n.trough, max(level, n.Floor)
	t.drawn = min(t.drawn, n.Floor+n.Offer())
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
	if !n.enclave.ramped() || n.sent.seq == 0 || n.heardLately(now) {
		return false
	}
	return n.deviceTime(now) >= n.sent.Until
}

// giveUp has the root take a fallen node's watts off the ramp. They stay held for a while yet, and
// would otherwise be drawn again in one jump: by the node if it came back, or else by others.
func (n *member) giveUp() {
	n.Lower(0)
	n.enclave.ramp.fallen, n.sent.Headroom = n.enclave.ramp.fallen+n.sent.Headroom, 0
}

// noteClaim takes in the first report of a node that a predecessor served.
func (n *member) noteClaim(r *wire.Report) {
	if ramp := &n.enclave.ramp; r.Until > r.Clock {
		ramp.unclaimed -= r.Landed
	} else {
		ramp.lapsed += n.Most()
	}
}

// giveUpLapsed has the root take off the ramp what fell to the floors before the tenure began. The
// root goes by its own clock for that, which may have stood still.
func (e *enclave) giveUpLapsed(now clock.Time) {
	if r := &e.ramp; r.unclaimed > 0 && e.books.ClaimsAreIn(now) {
		if e.ramped() {
			r.fallen += min(r.unclaimed, r.lapsed)
		}
		r.unclaimed = 0
	}
}

// overslept reports whether, under a ramp, a pass must come before any grant.
func (e *enclave) overslept(now clock.Time) bool {
	return e.ramped() && now.Sub(max(e.passed, e.books.Began())) > lease.MayFall
}

// forgoStaleOffer shares out nothing, after such a pause, until the root has answered since. An offer from before
// a pause of 3.3 s is good for another second, and would take the nodes from their floors back up in one jump.
func (e *enclave) forgoStaleOffer(now clock.Time) {
	if e.overslept(now) {
		e.ramp.woke = now
	}
	if e.ramp.woke != 0 && e.books.Confirmed().Sent < e.ramp.woke {
		e.whole().promised = 0
		e.whole().pool.SetRoot(true, 0)
		for _, n := range e.members {
			n.Lower(0)
		}
	}
}
