package manager

import (
	"time"

	"wattlease/internal/base/clock"
)

// A takeover waits for the roots' log, which on slow storage takes longer than a lease lasts.
// So a manager that is asked to stop goes on serving until its successors have its enclaves.

const (
	// retiringSilence is how long it waits for a leader that does not answer.
	retiringSilence = 500 * time.Millisecond
	// LongestRetiring is how long it waits in all. That allows for syncs of several seconds.
	LongestRetiring = 20 * time.Second
)

// Retire asks the leader to give this run's enclaves to other managers.
func (m *Manager) Retire(now clock.Time) {
	if m.retiresFrom == 0 {
		m.retiresFrom, m.nextHello = m.beats+1, now
	}
}

// Retired reports whether a run that retires has no more reason to wait: it has no enclave, or no successor is coming.
func (m *Manager) Retired(now clock.Time) bool {
	refused := m.welcome.Number >= m.retiresFrom && !m.welcome.Relieves
	return m.retiresFrom != 0 && (len(m.enclaves) == 0 || refused || now.Sub(m.welcomed) > retiringSilence)
}
