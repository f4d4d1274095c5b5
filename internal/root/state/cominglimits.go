package state

import (
	"slices"

	"wattlease/internal/base/power"
	"wattlease/internal/protocol/wire"
)

// A limit is applied so far ahead that all earlier leases run out before it starts. So a later limit is enforced as soon as it is saved.
// But a node with a hold may outlast its lease, and a distrusted device may ignore it. If such nodes can break the limit, its
// change waits until it has been applied and met. If they cannot, promises.go keeps it so.

// prospects has the figures that later limits are judged by. One takes a step for each node, so all limits share them. The state must not change meanwhile.
type prospects struct {
	s     *State
	holds map[*Circuit]power.Watts // under nil, the machine's
	rooms map[*Circuit]Room
}

func (s *State) prospects() *prospects { return &prospects{s: s, rooms: map[*Circuit]Room{}} }

// room is RoomUnder at the worst.
func (p *prospects) room(circuit *Circuit) Room {
	if _, known := p.rooms[circuit]; !known {
		p.rooms[circuit] = p.s.RoomUnder(circuit, Worst)
	}
	return p.rooms[circuit]
}

// mayBeBroken reports whether what no cut can take from under a limit, and all that its nodes with holds can have, come to more than it allows.
func (p *prospects) mayBeBroken(l *NamedLimit) bool {
	circuit := p.s.Circuit(l.Circuit)
	kept := p.keptAboveFloors(circuit)
	return kept > 0 && kept > p.roomAhead(circuit, l.Watts)
}

// roomAhead returns what a later limit on a circuit, or on the machine if that is nil, leaves beside the floors and the loads' fallbacks.
func (p *prospects) roomAhead(circuit *Circuit, limit power.Watts) power.Watts {
	s, loads := p.s, p.room(circuit).Loads
	if s.Format() < Format7 {
		if loads = 0; circuit == nil {
			loads = s.Schedule.Loaded
		}
	}
	return Room{Limit: limit, Loads: loads}.Beside(s.Needed(circuit))
}

func (s *State) distrustedAboveFloors(circuit *Circuit) power.Watts {
	b := s.budgetOf(circuit)
	return s.mayDraw(b).OnceRaised - b.needed
}

// keptAboveFloors returns what the distrusted devices and the nodes with holds can have above their floors, in a circuit, or anywhere if that is nil.
func (p *prospects) keptAboveFloors(circuit *Circuit) power.Watts {
	if p.holds == nil {
		p.holds = p.s.keptByHolds()
	}
	if p.s.Format() < Format6 {
		return p.holds[circuit]
	}
	return p.holds[circuit] + p.s.distrustedAboveFloors(circuit)
}

func (s *State) keptByHolds() map[*Circuit]power.Watts {
	kept, all := map[*Circuit]power.Watts{}, power.Watts(0)
	add := func(n *Node) {
		if n.mayKeep() {
			own := s.keptBy(n)
			all += own
			for c := range n.Circuit.Outward() {
				kept[c] += own
			}
		}
	}
	for _, e := range s.Enclaves {
		if e.Hall != nil && s.Format() >= Format7 {
			all += max(e.keeper(nil).Most, 0)
		} else if e.Hall != nil && e.LongestHold() != 0 {
			all += e.Overstays()[wire.Whole].Held
		}
		for _, n := range e.Members {
			add(n)
		}
	}
	for _, n := range s.off { // in any order
		add(n)
	}
	kept[nil] = all
	return kept
}

// mayKeep reports whether the node has a hold, or will have one once it is heard.
func (n *Node) mayKeep() bool { return n.givenHold() != 0 || n.Hold() != 0 }

// keptBy returns what such a node can have above its floor. One that is off or unheard may be served before a limit starts.
func (s *State) keptBy(n *Node) power.Watts {
	switch {
	case s.Format() >= Format7 && !n.member():
		return n.Sheet.Max
	case s.Format() >= Format7 && n.Hardware == nil:
		return max(n.Sheet.Max-n.counted.needed-n.counted.aside, 0)
	case n.member():
		return n.Widest()
	}
	return 0
}

// moreByHolds returns the byHolds of a rise that gives a node the floor and sheet of amended, which is a copy of it.
func moreByHolds(n, amended *Node) (more power.Watts) {
	aboveFloor := func(n *Node) power.Watts {
		if !n.member() {
			return n.Sheet.Max
		}
		return n.Range().Max - n.sums().needed
	}
	if n.mayKeep() {
		return aboveFloor(amended) - aboveFloor(n)
	}
	if amended.mayKeep() {
		return aboveFloor(amended)
	}
	return 0
}

// isToCome reports whether a limit has yet to be applied in full, for the first time or again.
func (s *State) isToCome(l *NamedLimit) bool {
	window := s.Schedule.Window
	return s.Format() >= Format7 && !s.Recovering && !l.Ended(window) && (l.Lowest(window) > l.Watts || l.comesAgain(window))
}

func (s *State) budgetOf(c *Circuit) budget {
	if c == nil {
		return s.capBudget()
	}
	return c.budget()
}

// checkLaterLimits refuses a rise that would take what a later limit needs for the nodes that may not follow it. Those
// that are distrusted always have that room. Holds have it if the limit is called enforced on the strength of that.
func (s *State) checkLaterLimits(total rise, inCircuits map[*Circuit]rise) *Refusal {
	sc, ahead := &s.Schedule, s.prospects()
	for i := range sc.Limits {
		l := &sc.Limits[i]
		c, r := s.Circuit(l.Circuit), total
		if l.Circuit != "" {
			r = inCircuits[c]
		}
		if r.more.needed <= 0 && r.byHolds <= 0 || !s.isToCome(l) {
			continue
		}
		after, room := s.budgetOf(c), ahead.room(c).Under(l.Watts)
		after.add(r.more)
		floors, kept := after.needed-max(r.freed, 0), power.Watts(0)
		if r.more.needed > 0 {
			if kept = after.untested; after.overdrawn > 0 {
				kept += after.aside
			}
		}
		more := r.byHolds + r.more.aside + r.more.untested
		if watts, found := ahead.promised(l); found && r.more.needed+more > 0 {
			if withHolds := max(kept, ahead.keptAboveFloors(c)+more); ahead.room(c).Under(watts).lacksOnly(withHolds, floors) {
				return room.refuseKept(l, floors, withHolds)
			}
		}
		if room.lacksOnly(kept, floors) {
			return room.refuseKept(l, floors, kept)
		}
	}
	return nil
}

// lacksOnly reports whether the floors fit, but not with what is kept above them.
func (r Room) lacksOnly(kept, floors power.Watts) bool {
	return r.Beside(floors) >= 0 && r.Beside(floors+kept) < 0
}

// checkLaterLimitIn refuses to give a promised limit the nodes of a new circuit, if those may keep more than it allows.
func (s *State) checkLaterLimitIn(w *rewiring, successor *Circuit, l *NamedLimit, ahead *prospects) *Refusal {
	promised, found := ahead.promised(l)
	if !s.isToCome(l) || !found {
		return nil
	}
	floors, kept := s.LowestLimit(successor), successor.floors.aside+successor.floors.untested
	for _, r := range w.regions {
		if !slices.Contains(r.after, successor) {
			continue
		}
		for _, n := range r.nodes {
			if n.mayKeep() {
				kept += s.keptBy(n)
			}
		}
	}
	old, room := s.Circuit(l.Circuit), s.RoomUnder(successor, Worst)
	if kept > 0 && room.Under(promised).Beside(floors+kept) < 0 && floors+kept > s.Needed(old)+ahead.keptAboveFloors(old) {
		return room.Under(l.Watts).refuseKept(l, floors, kept)
	}
	return nil
}

func (r Room) refuseKept(l *NamedLimit, floors, kept power.Watts) *Refusal {
	return refuse(UnderFloors, "limit %s, of %v, would not fit floors of %v beside the %v that quarantined devices and nodes with holds may keep above theirs; "+
		"wait until it has ended, or raise it to %v", l.Name, l.Watts, floors, kept, floors+kept+r.Loads)
}

// startComingWaits gives the ordinary wait to each such change whose limit is now applied in full.
func (s *State) startComingWaits() {
	sc := &s.Schedule
	for i := range s.Pending {
		p := &s.Pending[i]
		if l, found := sc.Limit(p.Limit); p.Coming && found && l.Lowest(sc.Window) <= l.Watts {
			p.Coming, p.Applied, p.Cap, p.Risen = false, sc.Now.From, l.Watts, 0
			if p.Circuit != "" {
				p.Limits = []AwaitedLimit{{Circuit: p.Circuit, Limit: l.Watts}}
			}
		}
	}
}

// undoesComing reports whether a changed limit no longer asks for what the saved one does at its next start.
func (sc *Schedule) undoesComing(changed *NamedLimit) bool {
	old, _ := sc.Limit(changed.Name)
	first, _ := old.Next(sc.Now.Until)
	next, found := changed.Next(first.From)
	return changed.Watts > old.Watts || !found || next.From > first.From
}
