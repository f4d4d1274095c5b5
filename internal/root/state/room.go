package state

import (
	"cmp"

	"wattlease/internal/base/power"
)

// This file alone says how much room there is under the cap, a circuit's limit or a hall's base, beside the other loads.
// Every admission, outcome, preview and recovery asks here. maydraw.go has the other side of the comparison.

// Outlook says which limits and which readings a Room goes by.
type Outlook uint8

// The outlooks, from the mildest to the darkest.
const (
	Now     Outlook = iota // the limits and the readings that apply now
	Lasting                // those limits, once every meter that a reader or a hall serves has failed, and a feed with it
	Worst                  // the lowest limit that is saved, with every load at its fallback and a feed lost
)

// Room is a limit, and what other loads take of it.
type Room struct {
	Name  string // of the named limit, if that is the lowest
	Limit power.Watts
	Loads power.Watts

	Alone power.Watts // what one of a circuit's two feeds carries, if that is all it has; else 0
}

// Beside returns what is left beside some nodes' watts. It is negative if they do not fit.
func (r Room) Beside(nodes power.Watts) power.Watts { return r.Gross() - r.Loads - nodes }

// Gross returns what the nodes and the loads may have together.
func (r Room) Gross() power.Watts { return min(r.Limit, cmp.Or(r.Alone, r.Limit)) }

// Under returns the room that another limit would leave.
func (r Room) Under(limit power.Watts) Room {
	r.Name, r.Limit = "", limit
	return r
}

// CapRoom returns the room under the cap and the machine's named limits.
func (m *Machine) CapRoom(when Outlook) Room {
	sc := &m.Schedule
	r := Room{Name: m.BindingLimit(), Limit: m.Gross(), Loads: sc.Loaded}
	if when == Worst {
		r.Name, r.Limit = sc.TightestOn("", m.Cap)
	}
	if when != Now {
		r.Loads = max(r.Loads, sc.allTake(when))
	}
	return r
}

// CircuitRoom returns the room under a circuit with that limit of its own. It goes by the name, so it suits a circuit that is being made.
func (sc *Schedule) CircuitRoom(circuit string, own power.Watts, when Outlook) Room {
	var meters Derating
	for line, silent := range sc.LinesOn(circuit) {
		meters = meters.with(line, silent || when != Now)
	}
	r := Room{Limit: own, Loads: meters.Load, Alone: meters.Alone}
	if when == Worst {
		r.Name, r.Limit = sc.TightestOn(circuit, own)
	} else if name, lowest := sc.LowestOn(circuit); lowest != 0 && lowest < own {
		r.Name, r.Limit = name, lowest
	}
	return r
}

// RoomUnder returns the room under a circuit, or under the cap if c is nil.
func (s *State) RoomUnder(c *Circuit, when Outlook) Room {
	if c == nil {
		return s.CapRoom(when)
	}
	r := s.Schedule.CircuitRoom(c.Name, c.Limit, when)
	if s.Format() < Format7 { // no admission knew of a circuit's feeds
		r.Alone = 0
	}
	return r
}

// Needed returns the lowest limit that the floors under a circuit allow, or those of the machine if c is nil, before any load.
func (s *State) Needed(c *Circuit) power.Watts {
	if c == nil {
		return s.lowestBeside(s.Ceiling(), s.floors)
	}
	return s.LowestLimit(c)
}

// BaseRoom returns the room under a hall's base. At the worst, it counts on the credit that the site expects to have room for.
func (m *Machine) BaseRoom(when Outlook) Room {
	credit := m.Credit()
	if when != Now && m.Tie.Told != nil {
		credit = m.Tie.Told.Counts
	}
	return Room{Limit: m.Tie.Base.Watts, Loads: max(m.CapRoom(when).Loads-credit, 0)}
}

func (sc *Schedule) allTake(when Outlook) (sum power.Watts) {
	for l := range sc.Counted() {
		sum += sc.takes(l, when)
	}
	return sum
}

// takes returns what one load counts for.
func (sc *Schedule) takes(l *Load, when Outlook) power.Watts {
	watts := l.Most(sc.Window) - l.Credit.Paid
	if _, ofHall := l.Hall(); when == Worst || when == Lasting && (ofHall || l.Meter.ByReader) {
		watts = l.WhenSilent()
	}
	return max(watts, l.Credit.Held)
}
