package allocate

import (
	"math"
	"time"

	"wattlease/internal/base/clock"
)

// Load measures how far behind a manager is, by the messages that pile up in one
// turn of its loop. The further behind, the larger a change must be to be worth a
// message, so that large changes and renewals are not kept waiting by small ones.
type Load struct {
	turn int     // messages in this turn
	peak float64 // of recent turns
	at   clock.Time
}

// Count counts a message received or sent.
func (l *Load) Count() { l.turn++ }

// Turn starts a turn.
func (l *Load) Turn(now clock.Time) {
	l.peak = max(l.peak*math.Exp(-float64(now.Sub(l.at))/float64(loadMemory)), float64(l.turn))
	l.turn, l.at = 0, now
}

// Inertia lets nodes skip changes, some larger and some smaller, so that fewer of
// them carry a change of the budget. The zero value skips none.
type Inertia struct {
	most int64 // the largest change that any node skips, in parts of a whole range
	// turn rotates who skips most. Under lasting load, the same nodes would otherwise
	// stay short for good.
	turn uint16
}

// Inertia returns the inertia for now, if nodes are being kept to that pace.
func (l *Load) Inertia(pace time.Duration) Inertia {
	most := min(max(l.peak-easyTurn, 0)*inertiaPerMessage, mostInertia) + pace.Seconds()*inertiaPerSecond
	if most == 0 {
		return Inertia{}
	}
	return Inertia{int64(most * whole), uint16(l.at.Sub(0) / (inertiaRound >> 16))}
}

// skips reports whether a node keeps the share that it has instead of taking this one.
func (i Inertia) skips(n *need, share int32) bool {
	largest := int64(n.span) * i.most * int64(n.dither-i.turn) >> 32
	return n.share <= n.most && int64(max(share-n.share, n.share-share)) <= largest
}
