package state

import "slices"

// checkMetersStay refuses an import that may rename a circuit which has a meter or feeds. Those go by its name, and would protect nothing afterwards.
func (s *State) checkMetersStay(w *rewiring) *Refusal {
	unread := slices.IndexFunc(w.listed, func(c *Circuit) bool { return s.Circuit(c.Name) == nil && !s.Schedule.hasLineOn(c.Name) })
	if s.Format() < Format7 || unread < 0 {
		return nil
	}
	listed := make(map[string]bool, len(w.listed))
	for _, c := range w.listed {
		listed[c.Name] = true
	}
	for _, c := range s.Circuits {
		if w.removed[c] && !listed[c.Name] && s.Schedule.hasLineOn(c.Name) {
			return refuse(Conflict, "circuit %s has a meter or feeds, and the new circuit %s has none. If that is its new name, add it to the file of meters and "+
				"restart the readers first; if not, say `wattlease circuit remove %[1]s` first", c.Name, w.listed[unread].Name)
		}
	}
	return nil
}

func (sc *Schedule) hasLineOn(circuit string) bool {
	for range sc.LinesOn(circuit) {
		return true
	}
	return false
}
