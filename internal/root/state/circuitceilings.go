package state

import (
	"cmp"

	"wattlease/internal/base/power"
)

// A circuit is held under its ceiling: the lowest of its own limit and the named limits on it, less what its meters take off. A named limit goes by the
// circuit's name, so it stays whatever limit or nodes the circuit is given.

// Ceiling returns what the circuit is held under now.
func (c *Circuit) Ceiling() power.Watts {
	return c.derating.Of(min(c.Limit, cmp.Or(c.lowestNamed, c.Limit)))
}

// LowestOn returns the lowest named limit that applies now to a circuit, or to the machine if circuit is empty. It returns zeros for none.
func (sc *Schedule) LowestOn(circuit string) (name string, lowest power.Watts) {
	for i := range sc.Limits {
		l := &sc.Limits[i]
		if l.Circuit != circuit {
			continue
		}
		if watts := l.Lowest(sc.Window); watts < cmp.Or(lowest, power.Max) {
			name, lowest = l.Name, watts
		}
	}
	return name, lowest
}

// TightestOn returns the lowest named limit on a circuit, or on the machine, that applies now or will. It returns "" and own if none is under own.
func (sc *Schedule) TightestOn(circuit string, own power.Watts) (name string, lowest power.Watts) {
	if name, lowest = sc.LowestOn(circuit); lowest == 0 || lowest >= own {
		name, lowest = "", own
	}
	for i := range sc.Limits {
		if l := &sc.Limits[i]; l.Circuit == circuit && l.Watts < lowest && !l.Ended(sc.Window) {
			name, lowest = l.Name, l.Watts
		}
	}
	return name, lowest
}

// limitCircuits gives each circuit its lowest named limit and its derating, and returns the circuits for which those have changed.
func (s *State) limitCircuits() (changed []*Circuit) {
	lowest := map[*Circuit]power.Watts{}
	for _, l := range s.Schedule.Limits {
		c := s.Circuit(l.Circuit)
		if _, done := lowest[c]; c != nil && !done {
			c.lowestName, lowest[c] = s.Schedule.LowestOn(c.Name)
		}
	}
	tables := s.Schedule.walkTables()
	for _, c := range s.Circuits {
		before := c.derating
		if c.derating, c.worstDerating = tables.next(c.Name); c.lowestNamed != lowest[c] || c.derating != before {
			c.lowestNamed, changed = lowest[c], append(changed, c)
		}
	}
	return changed
}

// checkLimitsStay refuses a change of circuits that would silently end a named limit, or give one floors that it does not fit.
func (s *State) checkLimitsStay(w *rewiring) *Refusal {
	ahead := s.prospects()
	for _, l := range s.Schedule.Limits {
		if !w.removed[s.Circuit(l.Circuit)] || l.Ended(s.Schedule.Window) {
			continue
		}
		switch successor, found := find(w.listed, l.Circuit); {
		case !found:
			return refuse(Conflict, "%s has put limit %s on circuit %s, and removing the circuit would end that; say `wattlease limit remove %[2]s` first", l.Actor, l.Name, l.Circuit)
		case l.Watts < s.LowestLimit(successor):
			return circuitUnderFloors(l.Circuit, l.Name, l.Watts, s.LowestLimit(successor))
		default:
			if refusal := s.checkLaterLimitIn(w, successor, &l, ahead); refusal != nil {
				return refusal
			}
		}
	}
	return nil
}

func (c *Circuit) name() string { return c.Name }
