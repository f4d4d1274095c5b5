package manager

import (
	"wattlease/internal/base/power"
	"wattlease/internal/protocol/water"
	"wattlease/internal/protocol/wire"
)

// This file works out what operators are told of a node's demand. Its want says little of that, since a want
// is the setting that pays best: it may have a cushion, and it leaves out peaks that are brief.

// throttling returns the estimate for the node's present job, if there is one.
func (n *member) throttling() (t wire.Throttling) {
	if n.sensed && n.readSinceJobChanged() {
		t = n.estimate.Throttling()
		t.Permille = max(t.Permille, 1)
	}
	return t
}

// hasItsWant reports whether the node's last grant was for about all of its want, apart from what it asks for only to learn more.
func (n *member) hasItsWant() bool {
	want := n.want()
	if n.sensed {
		want = n.estimate.Level
	}
	return !wire.Throttled(min(want, n.Range.Max)-n.Floor-n.sent.Headroom, n.Range.Span())
}

// lacksOnlyPeaks reports whether the node, if it is throttled at all, is so at its peaks. A raise that is on its way is then
// one of many small steps, and no answer to a rise in demand. Under a ramp, such steps are what holds a node back.
func (n *member) lacksOnlyPeaks() bool {
	return n.hasItsWant() || n.sensed && !n.estimate.Pinned() && !n.enclave.ramped()
}

// throttled reports whether a node that answers would draw more with a higher setting.
func (n *member) throttled() bool {
	t, span := n.throttling(), n.Range.Span()
	// The estimate takes a second or more to show a cut.
	if held := n.sensed && n.estimate.Pinned() || n.draw >= n.Floor+n.sent.Headroom; !n.hasItsWant() && (held || t == wire.Throttling{}) {
		return true
	}
	return t.Counts(span) && wire.Throttled(n.Most()-n.sent.Headroom, span)
}

// demand estimates the node's mean draw with no limit. It is never 0, which stands for unknown.
func (n *member) demand() power.Watts {
	demand := n.draw
	switch t := n.throttling(); {
	case n.Guard.Shadow:
		demand = n.measured
	case t == wire.Throttling{}:
		demand = n.want()
	case !n.throttled():
	case n.hasItsWant():
		demand += t.Lack
	default:
		demand = max(demand+t.Lack, n.want())
	}
	return max(min(demand, n.Range.Max), 1)
}

// met returns the level at which the node has what it lacks: its peak or its want.
func (n *member) met() water.Level {
	if n.lacksOnlyPeaks() {
		return water.TierSpare
	}
	return water.Level(water.TierOf(n.Priority) + 1)
}

// machineLevel returns the level at which the cap holds the node.
func (n *member) machineLevel() water.Level {
	if n.heeds(n.limits[0]) {
		return n.enclave.level
	}
	return water.Top
}

// binder returns the part that holds the node lowest, if that is under what it lacks and under the machine's level.
func (n *member) binder() (binder *limit) {
	level := min(n.met(), n.machineLevel())
	for _, l := range n.limits[1:] {
		if l.pool.Binds() < level && n.heeds(l) {
			binder, level = l, l.pool.Binds()
		}
	}
	return binder
}

// cause returns what would keep the node from getting more.
func (n *member) cause() wire.Cause {
	e := n.enclave
	switch {
	case n.binder() != nil:
		return wire.ByCircuit
	case n.machineLevel() < n.met() && !e.ramp.binds:
		return wire.ByCap
	case e.ramped() && e.level < water.TierSpare: // see underRamp
		return wire.ByRamp
	}
	return wire.CatchingUp
}
