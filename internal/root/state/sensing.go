package state

import "slices"

// A device may acknowledge a cut and go on drawing. So a cap or a limit that has cut anybody is not enforced once
// the ledger fits it, but once the leader has also given every sensor the time to object:
//
//	revision 11  the cap is lowered
//	revision 12  the ledger fits it        Pending.Fitted = Machine.Unsensed = 12
//	revision 13  Update.Sensed = 12        it is enforced
//
// If an overdraw is recorded first, the others are cut to make room for it, and the wait begins anew.

// Sensing reports whether a change waits for the sensors, or did until it was replaced.
func (m *Machine) Sensing() bool { return m.Unsensed > m.Sensed }

// Limiting reports whether the change set the cap, a named limit, or circuits' limits that cut somebody.
func (p *Pending) Limiting() bool { return p.Kind.setsCap() || p.Kind == AddLimit || len(p.Cuts) > 0 }

// noteCuts keeps the limits of this entry that the sensors must bear out. While they have yet to
// be heard on an earlier change, a ledger that fits says nothing of the draw.
func (s *State) noteCuts(limits []AwaitedLimit) []AwaitedLimit {
	if s.format < 3 {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(limits), func(l AwaitedLimit) bool { return !s.Sensing() && !s.awaitsLimit(l) })
}

// awaitsSensors is asked of a change that the ledger fits.
func (s *State) awaitsSensors(p *Pending) bool {
	cutNobody := p.Revision == s.Revision && !s.Sensing()
	advised := s.Standing.Advisory() && len(p.Cuts) == 0
	if s.format < 3 || !p.Limiting() || cutNobody || advised {
		return false
	}
	if p.Fitted == 0 {
		p.Fitted, s.Unsensed = s.Revision, s.Revision
	}
	if p.Fitted > s.Sensed {
		return true
	}
	p.Limits = s.WaitingLimits(Pending{Limits: p.Cuts}) // floors may have been found meanwhile
	return len(p.Limits) > 0
}

// doubtFitted follows a new overdraw. The cuts that make room for it may be ignored too.
func (s *State) doubtFitted() {
	for i := range s.Pending {
		if p := &s.Pending[i]; p.Limiting() {
			p.Fitted, p.Limits = 0, p.Cuts
		}
	}
}
