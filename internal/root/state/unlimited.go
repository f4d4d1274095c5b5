package state

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"wattlease/internal/base/datasheet"
	"wattlease/internal/base/hostlist"
	"wattlease/internal/base/power"
)

// Some machines may have no limit at all: one that is watched, retired or simulated beside real nodes, and one behind a BMC that has
// been off. Its record then has Unlimited, which is the most that it can draw, and it counts at that much. No request and no
// announcement lowers the figure. Only the machine's own confirmation of a limit ends it, and none counts in a quarantine:
//
//	                                          the figure is in       and is counted
//	a node's guard is retired                 Node.Unlimited         yes
//	the node is removed                       Stray.Unlimited        yes
//	an operator says that it is off           State.unlimitedIfOn    no
//	it is added again                         Node.Unlimited         yes
//	its agent announces a guard               Node.Unlimited         yes
//	it acknowledges a grant from after that   nowhere

// UnlimitedDraw returns what the node counts at for want of a proven limit, or 0. No limit over a node that is meant to be watched
// is called enforced, so no other node is cut for it.
func (n *Node) UnlimitedDraw() power.Watts {
	switch {
	case n.Sheet.Mode == datasheet.Watch:
		return 0
	case n.Hardware == nil && n.Sheet.Mode == datasheet.Enforce && !n.Sheet.HasTimer(): // format 6 knew only this case, and stored nothing
		return max(n.Unlimited, n.Sheet.Max)
	}
	return n.Unlimited
}

// UnlimitedDraw is as for a node. The leader records a stray that watches as overdrawn, unless it is meant to watch.
func (stray Stray) UnlimitedDraw() power.Watts {
	if stray.Overdraw == 0 && stray.Hardware != nil && stray.Hardware.Mode == datasheet.Watch {
		return 0
	}
	return stray.Unlimited
}

// withUnlimited completes the sums of a node or a stray, given its UnlimitedDraw. It has broken no promise, so a limit that has room for it is enforced.
func (f floorSums) withUnlimited(draw power.Watts) floorSums {
	if draw != 0 {
		f.capacity = max(f.capacity, draw)
		f.aside, f.unheld = f.capacity-f.needed-f.untested, f.needed-f.reserved
	}
	return f
}

// mostDrawn returns the highest of the registered and the reported figures for a machine with no limit. h may be nil.
func (s *State) mostDrawn(name string, h *datasheet.Hardware) (most power.Watts) {
	if n := s.registered(name); n != nil {
		most = n.Sheet.Max
	}
	if h != nil {
		most = max(most, h.Max+min(h.Boost, s.credibleFloor(name)))
	}
	return most
}

// appliesGrants reports whether the node's agent says that its grants limit the machine, and no reading denies that.
func (n *Node) appliesGrants() bool {
	return n.Hardware != nil && n.Overdraw == 0 && (n.Hardware.Mode == datasheet.Enforce || !n.watched())
}

// isBehindBMC reports whether nothing puts the node at its floor when it boots. Beside real nodes, one that has no mode may be real too.
func (s *State) isBehindBMC(n *Node) bool {
	return !n.Timing().HasTimer() && (n.isReal() || s.HasReal && n.Hardware == nil)
}

// followLimit comes after each change of a member's sheet or machine.
func (s *State) followLimit(n *Node) {
	switch {
	case s.Format() < Format7:
	case n.appliesGrants():
		if n.Unlimited != 0 { // an acknowledgement on its way may be from before
			s.awaitConfirmation(n)
		}
	case n.Unlimited != 0 || n.watched() || s.isBehindBMC(n):
		n.Unlimited = max(n.Unlimited, s.mostDrawn(n.Name, n.Hardware))
		s.reserve(n, n.Reserved)
	}
}

// drawnPastRange returns what a machine can draw if an overdraw is sure to be above its highest setting, as under a limit that no guard wrote, or else 0.
func (s *State) drawnPastRange(overdraw power.Watts, h *datasheet.Hardware) power.Watts {
	if s.Format() < Format7 || h == nil || h.LeastDrawn(overdraw) <= h.Max {
		return 0
	}
	peak := h.Max + min(h.Boost, credibleFloor)
	return min(max(overdraw, peak), 2*peak) // any more is a broken sensor's
}

// unlimitedOf returns the Unlimited that a node's machine takes along when it loses the node's lease.
func (s *State) unlimitedOf(n *Node, isDown bool) power.Watts {
	if s.Format() >= Format7 && (n.WasWatched || n.watched() || n.IsUngated() || isDown && s.isBehindBMC(n)) {
		return max(n.Unlimited, s.mostDrawn(n.Name, n.Hardware))
	}
	return n.Unlimited
}

// expectBoot takes a node that is switched on before it has left. It may be powered before its machine is forgotten.
func (s *State) expectBoot(n *Node) {
	if unlimited := s.unlimitedOf(n, true); n.WasDown && unlimited > n.Unlimited {
		n.Unlimited = unlimited
		s.reserve(n, n.Reserved)
		s.followLimit(n)
	}
}

// unlimitedOfStray returns the Unlimited of a stray that has just been heard, given that of its earlier record.
func (s *State) unlimitedOfStray(stray Stray, before power.Watts) power.Watts {
	if s.Format() < Format7 || s.StrayAppliesLimits(stray) || !stray.IsBelieved() {
		return before
	}
	return max(before, s.mostDrawn(stray.Node, stray.Hardware))
}

// StrayAppliesLimits reports whether a stray's agent says that its setting limits the machine, after a reboot too.
func (s *State) StrayAppliesLimits(stray Stray) bool {
	return stray.Hardware != nil && stray.Hardware.Mode != datasheet.Watch && !stray.Hardware.Ungated && !s.IsUnguardedStray(stray)
}

// StrayProvesLimit reports whether a stray's readings within its setting end its Unlimited.
func (s *State) StrayProvesLimit(stray Stray) bool {
	return s.StrayAppliesLimits(stray) && !stray.OnTrial
}

// runsAsStray reports whether a node that is added or switched on would get a machine that has been heard.
func (s *State) runsAsStray(name string) bool {
	i := s.adoptable(name)
	return i >= 0 && s.strays[name][i].Heard
}

// checkUnlimited refuses to switch nodes on that have no room under the present limits. One that may have no limit needs all that it can draw
// before it is powered, and shows a limit only afterwards. Meanwhile it would hold all others at their floors.
func (s *State) checkUnlimited(returning []*Node) *Refusal {
	var names []string
	var whole rise
	var circuits []*Circuit // in the order of the nodes, so that every root refuses alike
	rises := map[*Circuit]rise{}
	for _, n := range returning {
		if n.member() || s.Format() < Format7 || s.HasFloor(n.Name) { // what has a floor already may be running
			continue
		}
		entered := Node{Sheet: n.Sheet, Unlimited: s.unlimitedIfOn[n.Name]}
		if entered.Unlimited != 0 || s.isBehindBMC(n) {
			entered.Unlimited = max(entered.Unlimited, n.Sheet.Max)
		}
		if entered.UnlimitedDraw() > n.reserveGoal() {
			names = append(names, n.Name)
		}
		r := rise{more: floorSums{needed: max(entered.UnlimitedDraw(), n.reserveGoal())}}
		whole = whole.with(r)
		for c := range n.Circuit.Outward() {
			if _, seen := rises[c]; !seen {
				circuits = append(circuits, c)
			}
			rises[c] = rises[c].with(r)
		}
	}
	if names == nil {
		return nil
	}
	refusal := cmp.Or(s.checkRiseNow(nil, s.floors, whole), s.checkBaseGrowth(whole))
	for _, c := range circuits {
		refusal = cmp.Or(refusal, s.checkRiseNow(c, c.floors, rises[c]))
	}
	if refusal != nil {
		refusal.Message += fmt.Sprintf(". Until they have shown limits, %s count at all that they can draw; switch on fewer at a time", hostlist.Brief(names))
	}
	return refusal
}

// checkRiseNow is for watts that are needed only while nodes boot, so no later limit counts. c is nil for the cap.
func (s *State) checkRiseNow(c *Circuit, floors floorSums, r rise) *Refusal {
	room := s.RoomUnder(c, Now)
	switch need := s.unmetNeed(budget{limit: room.Beside(0), floorSums: floors}, r); {
	case need == 0:
		return nil
	case c == nil:
		return s.underFloors(room.Name, room.Limit, need, room.Loads)
	default:
		return room.refuseFloorsIn(c, need)
	}
}

// rememberUnlimited keeps the figure of a machine that is said to be powered down. Names that are not registered give way if there are too many.
func (s *State) rememberUnlimited(name string, draw power.Watts) {
	if draw == 0 {
		return
	}
	if len(s.unlimitedIfOn) >= 2*MaxNodes {
		maps.DeleteFunc(s.unlimitedIfOn, func(name string, _ power.Watts) bool { return s.registered(name) == nil })
	}
	s.unlimitedIfOn[name] = max(s.unlimitedIfOn[name], draw)
}

// findUnlimited gives Unlimited its first values.
func (s *State) findUnlimited() {
	for n := range s.members {
		s.followLimit(n)
	}
	for _, n := range slices.Collect(s.OffNodes()) {
		if n.watched() {
			s.rememberUnlimited(n.Name, n.Sheet.Max)
		}
	}
	s.recountStrays()
}

// recountStrays follows a change of what counts as uncapped. Each name's strays go round once, and so keep their order.
func (s *State) recountStrays() {
	for _, stored := range s.storedStrays() {
		stray := s.dropStray(stored.Node, 0)
		if stray.amongReal = s.HasReal; stray.Hardware != nil {
			stray.Unlimited = s.unlimitedOfStray(stray, stray.Unlimited)
		}
		s.addStray(stray)
	}
}
