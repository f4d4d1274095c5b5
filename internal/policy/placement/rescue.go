package placement

import (
	"time"

	"wattlease/internal/base/clock"
)

// A node's lease lasts 2.8 s, and its manager takes up to 0.85 s to miss it. A survey and the takeover then take five round trips to
// the roots, and 0.3 s more. Where that is too long, an enclave that is losing its nodes moves at once, which takes four.
// The survey goes on, and shows afterwards whose fault it was. If the nodes were dead, their watts are freed a few seconds later.
const (
	// tooFarToSurvey is the round trip from which an enclave does not wait for its survey.
	tooFarToSurvey = 240 * time.Millisecond
	// lossWindow is how long a node counts as lately lost. A manager that is cut off misses all its nodes within 0.6 s.
	lossWindow = time.Second
	// An enclave is rescued once it has lately lost one node in rescueShare, by a manager that has not lost one in soundShare.
	rescueShare, soundShare = 4, 16
)

// losses follows how many of an enclave's nodes answer.
type losses struct {
	most int        // that answered within lossWindow
	at   clock.Time // when they last did
}

func (l *losses) note(now clock.Time, answering int) {
	if answering >= l.most || now.Sub(l.at) > lossWindow {
		l.most, l.at = answering, now
	}
}

// hasLost reports whether over one in share of the nodes that lately answered have fallen silent, and not just left.
func (e *Enclave) hasLost(share int) bool {
	most := min(e.tenure.losses.most, e.status.Members)
	return (most-e.status.Answering)*share > most
}

// rescuer returns the manager that should have the enclave before a survey could tell, or nil. While all managers
// lose nodes there is none, since the trouble then lies elsewhere and takeovers would add to it.
func (ms *Managers) rescuer(e *Enclave, from *manager) *manager {
	if ms.usualLag < tooFarToSurvey || !e.hasLost(rescueShare) {
		return nil
	}
	for _, m := range ms.successors(e, from) {
		if ms.pastProbation(m) && ms.Since(m.lostNodes) > lossWindow {
			return m
		}
	}
	return nil
}
