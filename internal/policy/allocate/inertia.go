package allocate

import (
	"time"

	"wattlease/internal/base/clock"
)

// Inertia lets nodes skip changes, some larger and some smaller, so that fewer of
// them carry a change of the budget. The zero value skips none.
type Inertia struct {
	most int64 // the largest change that any node skips, in parts of a whole range
	// turn rotates who skips most. Under lasting load, the same nodes would otherwise
	// stay short for good.
	turn uint16
}

// InertiaAt returns the inertia of nodes that an overloaded manager keeps to that pace.
func InertiaAt(now clock.Time, pace time.Duration) Inertia {
	if pace == 0 {
		return Inertia{}
	}
	return Inertia{int64(pace.Seconds() * inertiaPerSecond * whole), uint16(now.Sub(0) / (inertiaRound >> 16))}
}

// skips reports whether a node keeps the share that it has instead of taking this one.
func (i Inertia) skips(n *need, share int32) bool {
	largest := int64(n.span) * i.most * int64(n.dither-i.turn) >> 32
	return n.share <= n.most && int64(max(share-n.share, n.share-share)) <= largest
}
