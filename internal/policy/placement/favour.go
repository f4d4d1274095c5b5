package placement

import (
	"slices"
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/protocol/wire"
)

// voteLasts is how long a manager's vote counts. It outlasts a few lost heartbeats; longer would keep a leader that has been cut off.
const voteLasts = 200 * time.Millisecond

// Favour counts the managers that have found no root clearly quicker to reach than this one.
// The replicas compare their counts, and a leader hands over to a follower that has far more.
type Favour struct {
	votes   map[uint32]vote // by manager, so that a dead run's late heartbeats do not count it twice
	total   int
	pace    time.Duration
	paces   []time.Duration // scratch space
	counted clock.Time
}

// vote is what a manager said in its newest heartbeat.
type vote struct {
	run, beat uint64
	favoured  bool
	at        clock.Time
	pace      time.Duration
}

// Hear takes in a heartbeat.
func (f *Favour) Hear(now clock.Time, h *wire.Hello) {
	if f.votes == nil {
		f.votes = map[uint32]vote{}
	}
	if last := f.votes[h.Manager]; last.run != h.Run || last.beat < h.Number {
		f.votes[h.Manager] = vote{h.Run, h.Number, h.Favoured, now, h.Pace}
	}
}

// Count returns how many managers favour this root now.
func (f *Favour) Count(now clock.Time) int {
	if now.Sub(f.counted) < reviewGap {
		return f.total
	}
	f.counted, f.total, f.paces = now, 0, f.paces[:0]
	for id, v := range f.votes {
		if now.Sub(v.at) <= maxSuspicion {
			f.paces = append(f.paces, v.pace)
		}
		switch age := now.Sub(v.at); {
		case age > unlistedAfter:
			delete(f.votes, id)
		case age <= voteLasts && v.favoured:
			f.total++
		}
	}
	if f.pace = 0; len(f.paces) > 0 {
		slices.Sort(f.paces)
		f.pace = f.paces[len(f.paces)/2]
	}
	return f.total
}

// UsualPace returns the median pace of the managers that this root has lately heard, as of the last Count.
func (f *Favour) UsualPace() time.Duration { return f.pace }
