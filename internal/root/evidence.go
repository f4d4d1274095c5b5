package root

import (
	"wattlease/internal/base/clock"
	"wattlease/internal/root/offers"
)

// evidence is how far one enclave's sensors have shown that its cuts took effect. Some
// node has nearly always just been cut, so it waits only for those that had been when it asked.
type evidence struct {
	proven uint64     // the cuts that were committed up to this revision
	asked  []question // oldest first
}

// question asks whether the cuts up to a revision are confirmed. The manager had told of all of them by that renewal.
type question struct{ revision, renewal uint64 }

// maxQuestions bounds those that wait for one enclave. Beyond it, a new question takes the place of the last.
const maxQuestions = 64

// ask adds a question, unless an earlier one covers the revision that is awaited.
func (ev *evidence) ask(awaited uint64, q question) {
	covered := ev.proven
	if len(ev.asked) > 0 {
		covered = ev.asked[len(ev.asked)-1].revision
	}
	if awaited > covered {
		ev.asked = append(ev.asked[:min(len(ev.asked), maxQuestions-1)], q)
	}
}

// answer takes in a manager's word that the cuts before a renewal are confirmed.
func (ev *evidence) answer(unproven uint64) {
	for len(ev.asked) > 0 && ev.asked[0].renewal < unproven {
		ev.proven, ev.asked = ev.asked[0].revision, ev.asked[1:]
	}
}

// waits reports whether a question is open.
func (ev *evidence) waits() bool { return len(ev.asked) > 0 }

// gatherEvidence has the next entry say which cuts the sensors have yet to confirm. It must come before each is proposed.
func (l *leader) gatherEvidence(now clock.Time) {
	oldest, newest := l.state.AwaitingProof()
	proven := l.state.Revision
	unproven := false
	if l.borrower != nil {
		newest = max(newest, l.borrower.proving.revision)
	}
	for _, e := range l.enclaves {
		if e.followEvidence(now, newest) {
			proven, unproven = min(proven, e.tenure.evidence.proven), true
		}
	}
	if l.unproven = unproven; l.borrower != nil {
		l.borrower.followProofs(proven)
	}
	u := &l.next.update
	u.Unproven, u.Proves = 0, oldest != 0 && oldest <= proven && !l.books.Proposing()
	if unproven {
		u.Unproven = proven + 1
	}
	l.news = l.news || u.Proves
}

// followEvidence takes the newest revision that waits for sensors, and reports whether the enclave has any unconfirmed cut.
func (e *enclave) followEvidence(now clock.Time, awaited uint64) bool {
	summary, ev, revision := &e.tenure.summary, &e.tenure.evidence, e.leader.state.Revision
	lapsed := (e.Held == 0 || e.lease.Hold() != 0) && e.abandoned(now) // a hold may never end

	if !lapsed && summary.Roster < e.Roster && e.leader.state.EndsWatching() { // its manager may not know yet that it must wait for a reading
		return true
	}
	if lapsed || summary.Roster != 0 && summary.Unproven == 0 {
		*ev = evidence{proven: revision}
		return false
	}
	if summary.Roster != 0 { // or a new manager has yet to say
		waited := ev.waits()
		ev.answer(summary.Unproven)
		ev.ask(awaited, question{revision, summary.Renewal.Number})
		e.leader.news = e.leader.news || ev.waits() && !waited
	}
	return true
}

// abandoned reports whether no manager has been reading the enclave's sensors for as long as a lease lasts. A
// shorter silence is that of a takeover or an election, after which the sensors may yet object.
func (e *enclave) abandoned(now clock.Time) bool {
	return e.lease.Contact(now) == offers.Abandoned
}
