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

	// These are as in wire.Summary.
	fallen, shed, uncovered power.Watts
	allowance               wire.Allowance
	unheard                 wire.Unheard

	changed clock.Time // when unheard last rose

	awaited bool       // watts were given up that the root's offers may still have
	gaveUp  clock.Time // when that last happened
	told    clock.Time // when the first summary was sent that the leader has confirmed since then
}

// confirm takes in an offer that confirms a renewal, and so comes from a leader that has followed that summary.
func (r *ramp) confirm(o *wire.Offer) {
	if o.Confirmed.Sent >= r.changed {
		r.unheard = wire.Unheard{}
	}
	if r.told < r.gaveUp || o.Allowance.Leader != r.allowance.Leader {
		r.told = o.Confirmed.Sent
	}
	// A leader may confirm a summary before it has shared the watts out again.
	r.awaited = r.awaited && o.Confirmed.Sent.Sub(r.told) < lease.RootRenewal
	r.allowance = o.Allowance
}

func (e *enclave) reportRamp(now clock.Time, s *wire.Summary) {
	r := &e.ramp
	s.Fallen, s.Shed, s.Uncovered, s.Unheard = r.fallen, r.shed, r.uncovered, r.unheard
	if !e.ramped() {
		return
	}
	for _, n := range e.members {
		if n.Leaving != 0 && !n.hasFallen(now) {
			s.Leaving += min(max(n.want()-n.Floor, 0), n.most())
		}
	}
	if now.Sub(e.confirmed.Sent) < lease.NodeTerm {
		s.Allowance = r.allowance
	}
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

	jobBegan clock.Time  // when its job last changed
	had      power.Watts // its setting then; 0 once it has drawn more
}

func (t *trough) beginJob(now clock.Time, setting power.Watts) {
	t.low, t.jobBegan, t.had = 0, now, setting
}

// watchDraw takes in a report's draw.
func (n *member) watchDraw(now clock.Time, r *wire.Report) {
	if r.Fell {
		n.noteFall(now, r.Draw)
	}
	n.trough.drawn = r.Draw
	if r.Draw > n.trough.had+n.trial()/2 {
		n.trough.had = 0
	}
}

// noteFall does nothing unless a level is well under what the node drew. The root takes the difference off the ramp.
func (n *member) noteFall(now clock.Time, level power.Watts) {
	t, level := &n.trough, max(level, n.Floor)
	t.drawn = min(t.drawn, n.Floor+n.account.Offer())
	if wire.Fell(t.drawn-level, n.Range.Span()) {
		n.enclave.ramp.shed += t.drawn - level
		t.drawn, t.low, t.at = level, min(level, n.regained(now)), now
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
	if n.wantIsGuessed(now) {
		need.Want = min(need.Want, n.trough.had+n.trial()-n.Floor)
	}
	return need
}

// trial returns how much more a new job may take from others, to show whether it would draw more.
func (n *member) trial() power.Watts { return n.Range.Span() / 20 }

// wantIsGuessed reports whether the node's job has yet to be measured under its trial. If others were cut for
// a job that then stayed idle, the machine's draw would fall, and jump back.
func (n *member) wantIsGuessed(now clock.Time) bool {
	t := &n.trough
	return t.had != 0 && now.Sub(t.jobBegan) < 2*n.settling()+n.Timing.Window+2*n.Timing.Sample+overdue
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
// floor takes the place of headroom, and a lower one needs more of it for the same draw.
func (n *member) followFloor(now clock.Time, from, to, draw power.Watts) {
	if !n.enclave.ramped() {
		return
	}
	n.enclave.uncover(now, min(from, draw)-to)
	if covered := min(to-from, n.account.Offer()); covered > 0 {
		n.account.Lower(n.account.Offer() - covered)
		n.enclave.giveUp(now, covered)
	}
}

// followClaimUnderRamp takes in what has happened to a node since its last manager served it.
func (n *member) followClaimUnderRamp(now clock.Time, r *wire.Report) {
	e, t := n.enclave, &n.enclave.whole().takeover
	t.claimed += n.sent.headroom
	switch {
	case n.inherited && r.Until <= r.Clock:
		// Its watts may still be settling, and so be held for it. It could be raised to those at once.
		t.lapsed += max(n.most()-r.Holding, 0)
		e.giveUpUnclaimed(now, r.Holding)
	case r.Until > r.Clock && r.Floor != 0:
		n.followFloor(now, r.Floor, n.Floor, r.Draw)
	}
}

// endTakeoverUnderRamp gives up what is left in the reserve, as far as nodes have lost it.
func (e *enclave) endTakeoverUnderRamp(now clock.Time) {
	t := &e.whole().takeover
	for _, n := range e.members {
		if n.unclaimed() {
			t.lapsed += n.most()
		}
	}
	if t.lapsed > 0 {
		e.giveUpUnclaimed(now, min(t.reserve.Held(), t.lapsed))
	}
}

// giveUpUnclaimed gives up at most so many of the watts that the enclave had when the takeover began, and that no node has now.
func (e *enclave) giveUpUnclaimed(now clock.Time, most power.Watts) {
	t := &e.whole().takeover
	watts := min(most, max(t.firstOffer-t.claimed, 0))
	t.claimed += watts
	e.giveUp(now, watts)
}

// giveUp takes watts off the ramp, if there is one. It waits for the root even if they are none, as the root may have taken them off by itself.
func (e *enclave) giveUp(now clock.Time, watts power.Watts) {
	if r := &e.ramp; e.ramped() {
		r.fallen, r.unheard.Fallen = r.fallen+watts, r.unheard.Fallen+watts
		r.awaited, r.gaveUp, r.changed, e.urgent = true, now, now, true
	}
}

// uncover has the ramp count watts that a floor no longer covers.
func (e *enclave) uncover(now clock.Time, watts power.Watts) {
	if r := &e.ramp; e.ramped() && watts > 0 {
		r.uncovered, r.unheard.Uncovered = r.uncovered+watts, r.unheard.Uncovered+watts
		r.changed, e.urgent = now, true
	}
}

// awaitsRamp reports whether watts were given up that the root's offers may still have. Nothing is raised until they have followed.
func (e *enclave) awaitsRamp() bool { return e.ramp.awaited }
