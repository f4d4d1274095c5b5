package state

import "wattlease/internal/protocol/cause"

// HeldByRecovery reports whether a recovery of the roots keeps all nodes at their floors, whatever the cap. A hall also waits for its site to name the base.
func (m *Machine) HeldByRecovery() bool {
	return m.Recovering || m.Doubts.Has(DoubtsThatFreeze) || m.Bound() && m.Tie.Base.Watts == 0 && !m.Tie.Leaving && !m.Tie.Parted
}

// lastingCauses returns what the book keeps as billing.Spells.
func (s *State) lastingCauses() (causes []cause.Cause) {
	if s.HeldByRecovery() || s.CapUnnamed() {
		causes = append(causes, cause.Cause{Code: cause.HoldOff})
	}
	for i := range s.Schedule.Limits {
		l := &s.Schedule.Limits[i]
		if c := s.Circuit(l.Circuit); c != nil && c.lowestNamed != 0 && c.lowestNamed < c.Limit && c.lowestName == l.Name {
			causes = append(causes, cause.Cause{Code: cause.Circuit, Circuit: c.Name, Limit: l.Name})
		}
	}
	return causes
}
