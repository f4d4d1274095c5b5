package manager

import (
	"slices"
	"time"

	"wattlease/internal/base/clock"
)

// A manager with an old cluster file asks removed roots too, until one of today's has told it their list. A restore
// that is rehearsed on such a machine has a later epoch, and one answer from it would shut the live cluster out for good.

// trialLength is far more than today's roots need to tell their list.
const trialLength = time.Second

// trial is the time in which a manager may still give up an epoch that was new to it.
type trial struct {
	former uint64 // the epoch that it remembered before
	until  clock.Time
}

func (t *trial) begin(now clock.Time, former, epoch uint64) {
	if epoch != former {
		*t = trial{former, now.Add(trialLength)}
	}
}

// failedTrial reports whether the leader is none of today's roots, and has answered only at first.
func (m *Manager) failedTrial() bool {
	unlisted := len(m.config.Roots) > 0 && !slices.Contains(m.config.Roots, m.root)
	return unlisted && m.welcomed < m.trial.until
}
