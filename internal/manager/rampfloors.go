package manager

import (
	"cmp"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/power"
	"wattlease/internal/protocol/wire"
)

// A ramp bounds whole settings, and its allowance is for the watts above the floors. So each change of a floor
// must move the allowance once, by the part of the change that the node uses. A node that draws 2 kW needs 400 W less of it
// when its floor rises from 1.2 kW to 1.6 kW, and 400 W more when the floor falls again. An idle node needs neither.

// followNewFloor is called once the roster has given the node a floor in place of another. A lower one uncovers only
// what the node still draws and wants, and nothing until it can reach the node.
func (n *member) followNewFloor(now clock.Time, from power.Watts) {
	draw := min(n.draw, n.want())
	if n.Floor < from && n.run != 0 && !n.served(now) {
		n.trough.keptFloor, draw = max(n.trough.keptFloor, from), 0
	}
	if n.run != 0 { // or its claim will tell
		n.countFloor(now, from, draw)
	}
	n.keepSetting(from)
}

// followKeptFloor takes in the draw of a node whose floor was lowered while it was out of reach.
func (n *member) followKeptFloor(now clock.Time, draw power.Watts) {
	if t := &n.trough; t.keptFloor != 0 && n.served(now) {
		n.enclave.uncover(now, min(t.keptFloor, draw)-n.Floor)
		t.keptFloor = 0
	}
}

// followClaimedFloor counts a change that no predecessor has told the root of. One may have granted the floor
// and not reached the root, or the other way round. If the root cannot say, a floor that was granted is taken to be counted.
func (n *member) followClaimedFloor(now clock.Time, r *wire.Report) {
	switch counted := n.enclave.ramp.floorsCounted; {
	case counted == 0 || !n.inherited:
		n.countFloor(now, r.Floor, r.Draw)
	case n.FloorVersion <= counted:
	case r.Floor != n.Floor:
		n.countFloor(now, r.Floor, r.Draw)
	default: // its setting has moved with its floor, and so may its draw
		from := cmp.Or(r.FormerFloor, r.Floor)
		n.countFloor(now, from, min(r.Draw+from-n.Floor, r.Belief.Want))
	}
	n.keepSetting(r.Floor)
}

// countFloor tells the root how much more or less headroom the node needs for the same draw.
func (n *member) countFloor(now clock.Time, from, draw power.Watts) {
	n.enclave.uncover(now, min(from, draw)-n.Floor)
	// The node's setting alone would not do. It may be cut for a moment, while the allowance still has its watts.
	used := max(from+n.account.Offer(), draw, n.knownDemand(now))
	if covered := min(n.Floor, used) - from; covered > 0 {
		n.enclave.giveUp(now, covered)
	}
}

// knownDemand returns as much of the node's want as its sensor has borne out.
func (n *member) knownDemand(now clock.Time) power.Watts {
	if n.wantIsGuessed(now) {
		return n.trough.shown
	}
	return n.want()
}

// keepSetting lets a higher floor take the place of headroom.
func (n *member) keepSetting(from power.Watts) {
	if n.enclave.ramped() && n.Floor > from {
		n.account.Lower(max(n.account.Offer()+from-n.Floor, 0))
	}
}
