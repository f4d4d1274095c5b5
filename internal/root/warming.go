package root

import (
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/root/state"
)

// A replica sums warmAtOnce enclaves, which takes about a millisecond, once in warmGap. That goes round the largest cluster in a second.
const warmAtOnce, warmGap = 10, 20 * time.Millisecond

// warming keeps the enclaves' sums of their members up to date on every replica, a few at a time. Otherwise
// a new leader would walk over all nodes in its first turn, just when every enclave waits for it.
type warming struct {
	due  clock.Time
	next int
}

func (w *warming) step(now clock.Time, enclaves []*state.Enclave) {
	if now < w.due {
		return
	}
	w.due = now.Add(warmGap)
	for range min(warmAtOnce, len(enclaves)) {
		w.next = (w.next + 1) % len(enclaves)
		enclaves[w.next].Sums()
	}
}
