package root

import (
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/protocol/wire"
)

// favourLasts is how long a heartbeat's word counts. It outlasts a few that are lost.
const favourLasts = 200 * time.Millisecond

// favour counts the managers that have found no root clearly quicker to reach than this one.
// The replicas compare their counts, and a leader hands over to a follower that has far more.
type favour struct {
	words   map[uint32]word // by manager, so that a dead run's late heartbeats do not count it twice
	total   int
	counted clock.Time
}

// word is what a manager said in its newest heartbeat.
type word struct {
	run, beat uint64
	favoured  bool
	at        clock.Time
}

func (f *favour) hear(now clock.Time, h *wire.Hello) {
	if f.words == nil {
		f.words = map[uint32]word{}
	}
	if last := f.words[h.Manager]; last.run != h.Run || last.beat < h.Number {
		f.words[h.Manager] = word{h.Run, h.Number, h.Favoured, now}
	}
}

func (f *favour) count(now clock.Time) int {
	if now.Sub(f.counted) < review {
		return f.total
	}
	f.counted, f.total = now, 0
	for id, w := range f.words {
		switch age := now.Sub(w.at); {
		case age > forgotten:
			delete(f.words, id)
		case age <= favourLasts && w.favoured:
			f.total++
		}
	}
	return f.total
}
