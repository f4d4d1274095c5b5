package placement

import (
	"maps"
	"net/netip"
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
	votes   map[uint32]vote           // by manager, so that a dead run's late heartbeats do not count it twice
	seen    map[wire.Session]sighting // of every loop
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

	stamp clock.Time // of the last answer that it has had from a leader
	unled clock.Time // when it first named that one
}

// sighting is where and when a run was last heard.
type sighting struct {
	addr netip.AddrPort
	at   clock.Time
}

// Hear takes in a heartbeat. A manager has one vote, however many loops it has.
func (f *Favour) Hear(now clock.Time, from netip.AddrPort, h *wire.Hello) {
	if f.votes == nil {
		f.votes, f.seen = map[uint32]vote{}, map[wire.Session]sighting{}
	}
	if f.seen[h.Session] = (sighting{from, now}); h.Loop != 0 {
		return
	}
	if last := f.votes[h.Manager]; last.run != h.Run || last.beat < h.Number {
		if last.run != h.Run || last.stamp != h.Stamp {
			last.unled = now
		}
		f.votes[h.Manager] = vote{h.Run, h.Number, h.Favoured, now, h.Pace, h.Stamp, last.unled}
	}
}

// Count returns how many managers favour this root now.
func (f *Favour) Count(now clock.Time) int {
	if now.Sub(f.counted) < reviewGap {
		return f.total
	}
	f.counted, f.total, f.paces = now, 0, f.paces[:0]
	maps.DeleteFunc(f.seen, func(_ wire.Session, s sighting) bool { return now.Sub(s.at) > unlistedAfter })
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

// Silences says for how long each manager had been silent when a root took office, and where it was last heard.
type Silences struct {
	unheard time.Duration // one that the root has not heard lately
	heard   map[uint32]time.Duration
	seen    map[wire.Session]sighting

	strained bool // as Managers.allStrained
}

func (s Silences) of(manager uint32) time.Duration {
	if silence, heard := s.heard[manager]; heard {
		return min(silence, s.unheard)
	}
	return s.unheard
}

// Silences counts from when most managers had lost their leader, since a live one then calls on every root.
func (f *Favour) Silences(now clock.Time) Silences {
	s := Silences{heard: map[uint32]time.Duration{}, seen: maps.Clone(f.seen)}
	var unled []time.Duration
	strained := 0
	for id, v := range f.votes {
		if age := now.Sub(v.at); age <= maxSuspicion {
			s.heard[id], unled = age, append(unled, v.at.Sub(v.unled))
			if v.pace > 0 {
				strained++
			}
		}
	}
	s.strained = strainIsCommon(strained, len(s.heard))
	if slices.Sort(unled); len(unled) > 0 {
		s.unheard = unled[len(unled)/2]
	}
	return s
}
