package state

import (
	"cmp"
	"slices"
)

// A change is enforced only once the sensors have confirmed all cuts up to the entry at which the ledger
// fitted it, whatever those were made for. A device that ignores its grants acknowledges them all the same, and "enforced" cannot be
// taken back from a script that has acted on it. Only the leader's entries free watts, and each says which cuts are still unconfirmed.

// AwaitingSensors returns the oldest and the newest revision whose cuts some change or reading waits to see confirmed, or zeros.
func (s *State) AwaitingSensors() (oldest, newest uint64) {
	note := func(fitted uint64) {
		if fitted != 0 {
			oldest, newest = min(cmp.Or(oldest, fitted), fitted), max(newest, fitted)
		}
	}
	for _, p := range s.Pending {
		note(p.Fitted)
	}
	for _, r := range s.Schedule.Outcomes.Unmet {
		note(r.Fitted)
	}
	return oldest, newest
}

// AwaitingProof is like AwaitingSensors, and adds the falls of limits that no change waits for.
func (s *State) AwaitingProof() (oldest, newest uint64) {
	oldest, newest = s.AwaitingSensors()
	if next := s.proofs.confirmed + 1; next <= s.proofs.lastFall {
		return min(cmp.Or(oldest, next), next), max(newest, s.proofs.lastFall)
	}
	return oldest, newest
}

// awaitsSensors takes a change that waits for nothing else.
func (s *State) awaitsSensors(p *Pending) bool {
	p.Fitted = cmp.Or(p.Fitted, s.Revision)
	return s.needsEvidence(p) && s.unconfirmed(p.Fitted)
}

// needsEvidence reports whether a change waits for the sensors.
func (s *State) needsEvidence(p *Pending) bool {
	if s.Format() >= Format5 {
		return kinds[p.Kind].evidence != byLedger
	}
	return p.Kind.setsCap() || p.Kind == AddLimit || isRamp(*p) || len(p.Limits) > 0 || p.needsRoom()
}

// needsRoom reports whether the change lets some nodes draw more than before, with no lease.
func (p *Pending) needsRoom() bool { return p.Kind == AddNodes || p.Kind == NodesOn || p.RaisesFloor }

// skipLimitsInForce reports whether all of a change's circuits fit their limits. Those that do stay in its list, as
// their sensors may yet object. They go to its end, so that the next entry need look only at the first.
func (s *State) skipLimitsInForce(p *Pending) (all bool) {
	i := slices.IndexFunc(p.Limits, s.awaitsLimit)
	if i > 0 {
		p.Limits = slices.Concat(p.Limits[i:], p.Limits[:i])
	}
	return i < 0
}
