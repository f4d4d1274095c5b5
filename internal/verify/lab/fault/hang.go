package fault

import (
	"wattlease/internal/base/clock"
	"wattlease/internal/verify/lab/layout"
)

// Hang stops the agents and the timers of Target's nodes, from when it is on the board until a true time.
type Hang struct {
	Target layout.Set
	To     clock.Time
}

// HungUntil returns the end of a node's latest hang, or 0.
func (b *Board) HungUntil(e layout.Endpoint) (until clock.Time) {
	for _, h := range b.rules().Hangs {
		if h.Target.Has(e) {
			until = max(until, h.To)
		}
	}
	return until
}
