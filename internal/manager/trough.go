package manager

import (
	"cmp"
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/power"
	"wattlease/internal/policy/allocate"
	"wattlease/internal/protocol/wire"
)

// Without a ramp, a wrong guess at a node's want is soon put right. Under one, watts that are cut on a guess come back
// only at the rate, and watts that are taken from others on a guess make the draw fall and jump back. So a ramp goes by readings.

// trough follows one node's draw under a ramp.
//
// A job that dips from 3 kW to 1.9 kW for half a second is back before a cut can land, and the machine's draw
// jumps by 1.1 kW a node. So the node is held at 1.9 kW, and its next dip is no deeper than it has been let rise since.
type trough struct {
	drawn  power.Watts // what the node was last known to draw, or less if it has been cut since
	low    power.Watts // the lowest that it has fallen to in its job; 0 if it has not
	at     clock.Time  // when it was there
	before power.Watts // under a band, the most that it drew before a fall, which a window shows in pieces. It may return there in one step
	run    uint64      // of the agent that told of drawn

	jobBegan  clock.Time  // when its job last changed
	base      power.Watts // the least that it has drawn since its want became a guess; 0 before its first report
	shown     power.Watts // the most that it has drawn since then, which a later cut does not disprove
	brought   power.Watts // what its last manager took it to want, until a reading has tested that
	arrived   clock.Time  // when it was first heard after a move; 0 if it has not moved
	moves     bool        // its sensor shows a move or may yet, which says nothing of its want
	reported  bool        // this manager has had a report
	keptFloor power.Watts // the higher floor that it has kept while out of reach; 0 for none

	// A higher floor leaves the enclave with an offer that it does not use. If the node rose into that at once, it would draw watts
	// whose cuts in other enclaves had yet to settle. So it first asks for no more than it has, which takes the offer down.
	pinnedUntil clock.Time

	// A sensor may read low. But a want that is still a guess after a whole measurement shows that the node has drawn its setting.
	trying, outgrown power.Watts // the lowest setting of this measurement, and of the last
	tryingFrom       clock.Time

	returnsUntil clock.Time // see followReturn

	swing swing
}

func (t *trough) beginJob(now clock.Time) { t.low, t.before, t.shown, t.jobBegan = 0, 0, 0, now }

// watchDraw takes in a report's draw.
func (n *member) watchDraw(now clock.Time, r *wire.Report) {
	t := &n.trough
	n.inheritTrough(now, r)
	n.followBrought(now, r)
	n.followShown(r)
	if r.Draw == 0 { // its agent has just started, and has no reading yet
		return
	}
	if r.Fell || r.Run != t.run && n.enclave.ramped() { // a new run cannot know of a fall since the last one
		n.noteFall(now, r.Draw)
	}
	t.drawn, t.run = r.Draw, r.Run
	n.watchSwing(now, r)
	if level := max(r.Draw, n.Floor); t.base == 0 || level < t.base || !n.wantIsGuessed(now) {
		t.base = level
	}
	n.followTrial(now, n.Floor+r.Landed)
	n.followKeptFloor(now, r.Draw)
}

// inheritTrough holds a node where its last manager had it, if its first report says that its job has dipped.
func (n *member) inheritTrough(now clock.Time, r *wire.Report) {
	if t := &n.trough; !t.reported && r.Fell && r.Landed > 0 && n.lease.Inherited() && n.enclave.ramped() {
		t.low, t.at = max(r.Floor+r.Landed-n.enclave.ramp.band, n.Floor), now
	}
}

// followBrought keeps the want of a node that leaves, or comes from another manager. A move takes it to its floor, where it reads like
// an idle node, and a slow device would not show its demand again before its watts had left the ramp.
func (n *member) followBrought(now clock.Time, r *wire.Report) {
	t, s := &n.trough, &r.Sensed
	if !t.reported && r.Floor != 0 && n.enclave.ramped() {
		if t.brought = r.Want; !n.lease.Inherited() {
			t.arrived = now
		}
	}
	if n.Leaving != 0 && n.enclave.ramped() {
		t.brought = n.want()
	}
	t.moves = t.brought != 0 && (n.Leaving != 0 || t.arrived != 0 && now.Sub(t.arrived) < n.measuring())
	switch heldBack := s.AtBound || wire.Fell(s.Unsteady, n.Range.Span()); {
	case t.moves && !heldBack && r.Draw != 0:
		t.brought = min(t.brought, max(n.estimate.Want, r.Draw))
	case !t.moves && (!heldBack || s.Bound-s.Unsteady >= t.brought):
		t.brought = 0
	}
}

// followShown believes the want of a node that has had grants elsewhere, as before a move. One that has just been powered up has had none.
func (n *member) followShown(r *wire.Report) {
	t := &n.trough
	switch {
	case r.Draw == 0 || !n.estimate.Guessed():
		t.shown = 0
	case !t.reported && r.Floor != 0:
		t.shown = n.Range.Max
	default:
		t.shown = max(t.shown, r.Draw)
	}
	t.reported = true
}

// followTrial takes in the setting that is in the node's device.
func (n *member) followTrial(now clock.Time, setting power.Watts) {
	t := &n.trough
	t.trying = min(t.trying, setting)
	switch {
	case !n.estimate.Guessed():
		t.trying, t.outgrown, t.tryingFrom = setting, 0, now
	case now.Sub(t.tryingFrom) >= n.measuring():
		t.trying, t.outgrown, t.tryingFrom = setting, t.trying, now
	}
}

// measuring returns the longest time from a grant until a reading under it has been heard.
func (n *member) measuring() time.Duration {
	return 2*n.settling() + n.Timing.Window + 2*n.Timing.Sample + overdue
}

// lastDrawn returns what the node was last known to draw, or its setting if it has been cut below that since.
func (n *member) lastDrawn() power.Watts {
	t := &n.trough
	t.drawn = min(t.drawn, n.Floor+n.lease.Offer())
	return t.drawn
}

// noteFall does nothing unless a reading is well under what the node drew. The root takes the difference off the ramp.
func (n *member) noteFall(now clock.Time, level power.Watts) {
	t, level := &n.trough, max(level, n.Floor)
	if wire.Fell(n.lastDrawn()-level, n.Range.Span()) {
		n.enclave.ramp.shed += t.drawn - level
		if t.before = max(t.before, t.drawn); n.enclave.ramp.band == 0 {
			t.before = 0
		}
		t.drawn, t.shown, t.low, t.at = level, 0, min(level, n.regained(now)), now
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

// underRamp cuts a node for no fall that its sensor has not shown, and lets it take from others only what it has
// regained or may try. The rest of its want becomes its peak, and so is met only out of the ramp's rise.
func (n *member) underRamp(now clock.Time, need allocate.Need) allocate.Need {
	if !n.enclave.ramped() {
		return need
	}
	if drawn := n.lastDrawn() - n.Floor; drawn-need.Want > n.Range.Span()/32 {
		need.Want = drawn
	}
	need.Want, need.Peak = min(need.Want, n.regained(now)+n.enclave.ramp.band-n.Floor), need.Want
	if n.wantIsGuessed(now) {
		need.Want = min(need.Want, max(n.trial()-n.Floor, n.trough.shown-n.Floor, n.trough.before-n.Floor, n.trough.brought-n.Floor, n.lease.Offer()))
	}
	if now < n.trough.returnsUntil {
		need.Want = min(need.Want, n.lease.Offer()+n.enclave.returnStep())
	}
	// While a lower floor settles, the ledger holds only a node's headroom above the old one. A neighbour that rose at its cost would draw those watts too.
	if now < n.trough.pinnedUntil || n.underFormerFloor() > 0 {
		need.Want = min(need.Want, max(n.lease.Offer(), n.draw-n.Floor))
		need.Peak = need.Want
	}
	// No raise can come until the roots are back, and have followed a fall. Watts that others lost to this node would be drawn by nobody, and yet stay on the ramp.
	if n.enclave.awaitsRamp() && (!n.enclave.confirmedLately(now) || n.lease.Offer() == 0) {
		need.Want = min(need.Want, n.lease.Offer())
	}
	return need
}

// followReturn counts a node as returning from when its lease runs out until it has stopped taking watts from others.
func (n *member) followReturn(now clock.Time) {
	if t := &n.trough; n.hasFallen(now) || now < t.returnsUntil && n.belowShare() {
		t.returnsUntil = now.Add(n.measuring())
	}
}

// returnStep returns the most that a returning node may take from others at a time. Passing watts are drawn by neither node,
// so the draw would fall and jump back if half the machine took its share from the other half at once.
func (e *enclave) returnStep() power.Watts {
	const passing = 3 * time.Second // of the enclave's part of the ramp
	return power.Watts(float64(e.ramp.rate)*passing.Minutes()*float64(len(e.members))/float64(max(e.ramp.returning, 1))) + 1
}

// trial returns the setting under which a node may show that it would draw more. That is a twentieth
// of its range above its draw, or as far again as it has risen.
func (n *member) trial() power.Watts {
	level := max(n.lastDrawn(), min(n.trough.outgrown, n.Floor+n.lease.Offer()), n.Floor)
	return level + max(n.Range.Span()/20, level-cmp.Or(n.trough.base, level))
}

// wantIsGuessed reports whether the node's job has yet to be measured, or no reading shows a bound to its demand.
func (n *member) wantIsGuessed(now clock.Time) bool {
	began := n.trough.jobBegan
	newJob := began != 0 && now.Sub(began) < n.measuring()
	return newJob || n.estimate.Guessed()
}
