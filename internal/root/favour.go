package root

import (
	"maps"
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/protocol/wire"
)

// favourLasts is how long a heartbeat's word counts. It outlasts a few that are lost.
const favourLasts = 200 * time.Millisecond

// favour counts the managers that have found no root clearly quicker to reach than this one.
// The replicas compare their counts, and a leader hands over to a follower that has far more.
type favour struct {
	heard   map[wire.Session]clock.Time
	counted clock.Time
}

func (f *favour) hear(now clock.Time, h *wire.Hello) {
	if f.heard == nil {
		f.heard = map[wire.Session]clock.Time{}
	}
	if h.Favoured {
		f.heard[h.Session] = now
	} else {
		delete(f.heard, h.Session)
	}
}

func (f *favour) count(now clock.Time) int {
	if now.Sub(f.counted) >= review {
		f.counted = now
		maps.DeleteFunc(f.heard, func(_ wire.Session, at clock.Time) bool { return now.Sub(at) > favourLasts })
	}
	return len(f.heard)
}
