package agentd

import (
	"time"

	"wattlease/internal/base/clock"
)

const (
	// lateTurn is how overdue a turn must be for the process to hurry. A renewal waits for two turns, and a takeover for two more.
	lateTurn = 300 * time.Millisecond
	// hasteLasts outlasts the turns in which the answers come. More takes CPU from others for no lease.
	hasteLasts = 300 * time.Millisecond
)

// haste has an agent run before the other processes of its machine while they keep it waiting. See journal/quick-takeovers.md.
type haste struct {
	hurry func(bool) // as in Config
	due   clock.Time // the next turn; 0 before the first
	until clock.Time // 0 unless it hurries
}

// begin is called at the start of each turn.
func (h *haste) begin(now clock.Time) {
	switch {
	case h.hurry == nil:
	case h.due != 0 && h.due < now.Add(-lateTurn):
		if h.until == 0 {
			h.hurry(true)
		}
		h.until = now.Add(hasteLasts)
	case h.until != 0 && now > h.until:
		h.until = 0
		h.hurry(false)
	}
}
