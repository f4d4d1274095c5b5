package state

import "wattlease/internal/base/datasheet"

// MayGoUncapped reports whether a machine that only watches is on record as such, and every limit above it has room for all that
// it can draw. One that is meant to be watched needs no room, since no limit over it is called enforced.
func (s *State) MayGoUncapped(name string, h datasheet.Hardware) bool {
	var machine Stray
	if n := s.nodes[name]; n != nil && n.Hardware != nil && *n.Hardware == h {
		machine = n.asStray()
	} else if i := s.strayWithID(name, h.ID); i >= 0 {
		machine = s.strays[name][i]
	}
	if machine.Hardware == nil || *machine.Hardware != h || h.Mode != datasheet.Watch {
		return false
	}
	return !s.IsUnguardedStray(machine) || machine.Overdraw != 0 && s.hasRoomForOverdraws(s.CircuitOf(name))
}

// hasRoomForOverdraws looks at the cap, a circuit and those around it, with the limits that are saved for later.
// A hall cannot tell whether its site has room, so its base must.
func (s *State) hasRoomForOverdraws(innermost *Circuit) bool {
	fits := func(b budget, worst Room) bool {
		return !s.crowdedOut(b) && worst.Beside(s.mayDraw(b).AfterCuts) >= 0
	}
	for c := range innermost.Outward() {
		if !fits(c.budget(), s.Schedule.CircuitRoom(c.Name, c.Limit, Worst)) {
			return false
		}
	}
	baseFits := !s.Bound() || s.floorsFitBase() && s.BaseRoom(Worst).Beside(s.floors.needed+s.floors.aside) >= 0
	return !s.frozen() && baseFits && fits(s.promisedBudget(), s.CapRoom(Worst))
}
