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
	draw := min(n.draw-n.withheld, n.want())
	if n.Job == 0 && n.trough.jobBegan != 0 && now.Sub(n.trough.jobBegan) < n.measuring() { // the reading may be of the job that ended
		draw = min(draw, n.estimate.Idle())
	}
	if n.Floor < from && n.lease.Run() != 0 && !n.served(now) {
		n.trough.keptFloor, draw = max(n.trough.keptFloor, from), 0
	}
	if n.lease.Run() != 0 { // or its claim will tell
		n.noteUncovered(from, draw)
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
	from, draw, upTo := r.Floor, r.Draw, n.enclave.ramp.floorsCounted
	known := upTo != 0 && n.lease.Inherited()
	if known && from == n.Floor { // its setting has moved with its floor, and so may its draw
		from = cmp.Or(r.FormerFloor, from)
		if draw += from - n.Floor; !r.Sensed.AtBound {
			draw = min(draw, r.Draw)
		}
	}
	n.noteUncovered(from, draw)
	if !known || n.FloorVersion > upTo {
		n.countFloor(now, from, max(draw, min(r.Draw, n.Floor))) // a higher floor has not moved its draw
	}
	n.keepSetting(r.Floor)
	// While a higher floor is landing, the node still claims the headroom that it has above the former one.
	if n.enclave.ramped() && n.FloorPending && from < r.Floor {
		n.lease.Lower(max(n.lease.Offer()+from, r.Draw) - r.Floor)
	}
}

func (n *member) noteUncovered(from, draw power.Watts) {
	if from != n.Floor {
		n.uncovered = max(min(from, draw)-n.Floor, 0)
	}
}

// countFloor tells the root how much more or less headroom the node needs for the same draw.
func (n *member) countFloor(now clock.Time, from, draw power.Watts) {
	n.enclave.uncover(now, min(from, draw)-n.Floor)
	// The node's setting alone would not do. It may be cut for a moment, while the allowance still has its watts.
	used := max(from+n.lease.Offer(), draw, n.knownDemand(now))
	if covered := min(n.Floor, used) - from; covered > 0 {
		n.enclave.giveUp(now, covered)
		if wire.Fell(covered, n.Range.Span()) {
			n.trough.pinnedUntil = now.Add(n.settling())
		}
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
		n.lease.Lower(n.lease.Offer() + from - n.Floor)
	}
}

// underFormerFloor returns the watts that the ramp has gained for the node's lower floor, while the node may
// still draw them under the old one. They are kept out of the sharing, or other nodes would draw them too.
func (n *member) underFormerFloor() power.Watts {
	if !n.enclave.ramped() || !n.lease.OwesFloor() {
		n.uncovered = 0
	}
	return n.uncovered
}

// floorIsOwedUnderRamp reports whether the node is about to be granted a floor that has been counted.
// If it left with the old one, its next enclave would count the change again.
func (n *member) floorIsOwedUnderRamp(now clock.Time) bool {
	ungranted := n.FloorPending && n.sent.floorVersion != n.FloorVersion
	return n.enclave.ramped() && ungranted && n.served(now) && n.Floor >= n.Range.Min
}
