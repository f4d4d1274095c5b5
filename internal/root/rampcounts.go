package root

import (
	"cmp"

	"wattlease/internal/protocol/wire"
	"wattlease/internal/root/state"
)

// A change of floors must move the ramp's allowance exactly once. So the allowance passes to the next leader only
// together with a record of what it has counted: each entry has both, and managers get no allowance that counts more than the log.

// countedNow returns what the leader's present allowance has counted of the enclave.
func (e *enclave) countedNow() state.RampCount { return cmp.Or(e.counted, e.Counted) }

// count notes that the allowance has followed a summary.
func (e *enclave) count(s *wire.Summary) {
	before := e.countedNow()
	e.counted = state.RampCount{Roster: before.Roster, Fence: s.Fence.Revision, Fallen: s.Fallen, Uncovered: s.Uncovered}
	if s.Totals.Answering > 0 { // or its manager cannot have told of any floor yet
		e.counted.Roster = s.Roster
	}
	if e.lease.Hold() != 0 { // other watts are soon freed
		e.counted.Lapsed, e.counted.OffRamp = e.lapsed, s.OffRamp
	}
	if e.counted != before && e.leader.logsCounts() {
		e.leader.ramp.unlogged, e.leader.news = true, true
	}
}

// uncounted returns the parts of an inherited tenure's sums that the inherited allowance lacks.
func (e *enclave) uncounted(s *wire.Summary) wire.Unheard {
	switch logged := e.Counted; logged.Fence {
	case 0:
		return s.Unheard
	case s.Fence.Revision:
		return wire.Unheard{Fallen: s.Fallen - logged.Fallen, Uncovered: s.Uncovered - logged.Uncovered}
	}
	return wire.Unheard{Fallen: s.Fallen, Uncovered: s.Uncovered}
}

func (l *leader) logsCounts() bool {
	return l.state.Schedule.Ramp != 0 && l.state.Format() >= state.Format4
}

// logCounts must come in the same step as the proposal, which takes the allowance.
func (l *leader) logCounts() {
	u := &l.next.update
	u.Counted = nil
	if l.logsCounts() {
		for _, e := range l.enclaves {
			if e.countedNow() != e.Counted {
				u.Counted = append(u.Counted, state.EnclaveCount{Enclave: e.Name, Count: e.counted})
			}
		}
	}
	l.ramp.unlogged = len(u.Counted) > 0
}

// allowanceToKeep returns the allowance for the next offer, which its manager keeps for the next leader.
func (l *leader) allowanceToKeep() wire.Allowance {
	if l.ramp.unlogged {
		return l.state.Allowance
	}
	return l.allowance(l.books.Seq() + 1)
}
