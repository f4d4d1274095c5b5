package state

import (
	"wattlease/internal/base/power"
	"wattlease/internal/protocol/wire"
)

// A limit is applied so far ahead that all earlier leases run out before it starts. So a later limit is enforced as soon as it is saved.
// But a node with a hold may outlast its lease, and a distrusted device may ignore it. If such nodes can break the limit, its
// change waits until it has been applied and met.

// mayBeBroken reports whether what no cut can take from under a limit, and all that its nodes with holds can have, come to more than it allows.
func (s *State) mayBeBroken(l *NamedLimit) bool {
	circuit := s.Circuit(l.Circuit)
	loads := s.RoomUnder(circuit, Worst).Loads
	if s.Format() < Format7 {
		if loads = 0; circuit == nil {
			loads = s.Schedule.Loaded
		}
	}
	kept := s.keptAboveFloors(circuit)
	return kept > 0 && s.Needed(circuit)+kept+loads > l.Watts
}

// keptAboveFloors returns what the distrusted devices and the nodes with holds can have above their floors, in a circuit, or anywhere if that is nil.
func (s *State) keptAboveFloors(circuit *Circuit) (kept power.Watts) {
	isUnder := func(n *Node) bool { return circuit == nil || n.Circuit.within(circuit.Name) }
	if b := s.budgetOf(circuit); s.Format() >= Format6 {
		kept = s.mayDraw(b).OnceRaised - b.needed
	}
	for _, e := range s.Enclaves {
		if e.Hall != nil && e.LongestHold() != 0 {
			kept += e.Overstays()[wire.Whole].Held
		}
		for _, n := range e.Members {
			switch {
			case n.givenHold() == 0 && n.Hold() == 0 || !isUnder(n):
			case n.Hardware == nil && s.Format() >= Format7: // it may be heard before the limit starts
				kept += max(n.Sheet.Max-n.counted.needed-n.counted.aside, 0)
			default:
				kept += n.Widest()
			}
		}
	}
	for _, n := range s.off { // in any order
		if n.givenHold() != 0 && isUnder(n) && s.Format() >= Format7 {
			kept += n.Sheet.Max
		}
	}
	return kept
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
	sc := &s.Schedule
	for i := range sc.Limits {
		l := &sc.Limits[i]
		c, r := s.Circuit(l.Circuit), total
		if l.Circuit != "" {
			r = inCircuits[c]
		}
		if r.more.needed <= 0 || s.Format() < Format7 || s.Recovering || l.Ended(sc.Window) || l.Lowest(sc.Window) <= l.Watts {
			continue
		}
		after, room := s.budgetOf(c), s.RoomUnder(c, Worst).Under(l.Watts)
		after.add(r.more)
		floors, kept := after.needed-max(r.freed, 0), after.untested
		if after.overdrawn > 0 {
			kept += after.aside
		}
		if holds := s.keptAboveFloors(c); holds > 0 && !s.mayBeBroken(l) {
			kept = max(kept, holds+r.byHolds+r.more.aside+r.more.untested)
		}
		if room.Beside(floors) >= 0 && room.Beside(floors+kept) < 0 {
			return refuse(UnderFloors, "limit %s, of %v, would not fit floors of %v beside the %v that quarantined devices and nodes with holds may keep above theirs; "+
				"wait until it has ended, or raise it to %v", l.Name, l.Watts, floors, kept, floors+kept+room.Loads)
		}
	}
	return nil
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
