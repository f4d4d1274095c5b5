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
	heard   map[uint32]clock.Time // by id, so that a dead run's late heartbeats do not count it twice
	counted clock.Time
}

func (f *favour) hear(now clock.Time, h *wire.Hello) {
	if f.heard == nil {
		f.heard = map[uint32]clock.Time{}
	}
	if h.Favoured {
		f.heard[h.Manager] = now
	} else {
		delete(f.heard, h.Manager)
	}
}

func (f *favour) count(now clock.Time) int {
	if now.Sub(f.counted) >= review {
		f.counted = now
		maps.DeleteFunc(f.heard, func(_ uint32, at clock.Time) bool { return now.Sub(at) > favourLasts })
	}
	return len(f.heard)
}
