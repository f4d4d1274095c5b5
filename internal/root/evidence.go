package root

import (
	"wattlease/internal/base/clock"
	"wattlease/internal/protocol/lease"
)

// evidence is how far one enclave's sensors have shown that its cuts took effect. Some
// node has nearly always just been cut, so it waits only for those that had been when it asked.
type evidence struct {
	proven  uint64 // the cuts that were committed up to this revision
	asked   uint64 // the revision that proven rises to next; 0 if nothing waits
	renewal uint64 // the newest summary then
}

// gatherEvidence has the next entry say which cuts the sensors have yet to confirm. It must come before each is proposed.
func (l *leader) gatherEvidence(now clock.Time) {
	oldest, newest := l.state.AwaitingSensors()
	proven := l.state.Revision
	unproven := false
	for _, e := range l.enclaves {
		if e.followEvidence(now, newest) {
			proven, unproven = min(proven, e.tenure.evidence.proven), true
		}
	}
	u := &l.next.update
	u.Unproven, u.Proves = 0, oldest != 0 && oldest <= proven && !l.next.open
	if unproven {
		u.Unproven = proven + 1
	}
	l.news = l.news || u.Proves
}

// followEvidence takes the newest revision that waits for sensors, and reports whether the enclave has any unconfirmed cut.
func (e *enclave) followEvidence(now clock.Time, awaited uint64) bool {
	summary, ev, revision := &e.tenure.summary, &e.tenure.evidence, e.leader.state.Revision
	lapsed := e.Held == 0 && e.abandoned(now)
	switch {
	case lapsed || summary.Roster != 0 && summary.Unproven == 0:
		*ev = evidence{proven: revision}
		return false
	case summary.Roster == 0: // a new manager has yet to say
	case ev.asked != 0 && summary.Unproven > ev.renewal:
		*ev = evidence{proven: ev.asked}
	case ev.asked == 0 && awaited > ev.proven:
		ev.asked, ev.renewal, e.leader.news = revision, summary.Renewal.Number, true
	}
	return true
}

// abandoned reports whether no manager has been reading the enclave's sensors for as long as a lease lasts. A
// shorter silence is that of a takeover or an election, after which the sensors may yet object.
func (e *enclave) abandoned(now clock.Time) bool {
	return e.renewed != 0 && now.Sub(e.renewed) > lease.Stretch(lease.RootTerm) && !e.heardLately(now)
}
