package datagram

import (
	"errors"
	"hash/maphash"
	"slices"
	"time"

	"wattlease/internal/protocol/seal"
	"wattlease/internal/protocol/wire"
)

const (
	// announcementsPerTurn take about 5 ms to check. A loop whose turns are long takes more, for up to longestCatchUp.
	announcementsPerTurn, longestCatchUp = 1024, 20 * time.Millisecond
	// maxBacklog holds one announcement of each node of the largest cluster, in bytes. Agents repeat what does not fit.
	maxBacklog = 48 << 20
)

var errBacklogFull = errors.New("too many announcements at once; agents send them again")

// backlog holds the announcements that a turn had no time for. When a whole machine starts,
// they would fill the socket for seconds, and the managers' renewals would be lost behind them.
type backlog struct {
	waiting []Packet
	said    map[saying]bool // by those that wait
	bytes   int
	opened  int // in this turn
}

// saying is what one address has announced. Agents repeat themselves every second or so,
// and a root that checked each repeat would have little time for the nodes that it has not yet heard.
type saying uint64

var sayingSeed = maphash.MakeSeed()

func sayingOf(p Packet) saying {
	return saying(maphash.Comparable(sayingSeed, p.Peer) ^ maphash.Bytes(sayingSeed, seal.Body(p.Sealed)))
}

// postpone reports whether a message must wait for a later turn.
func (l *Loop) postpone(p Packet) bool {
	b := &l.backlog
	switch {
	case seal.Kind(p.Sealed) != wire.KindAnnounce:
		return false
	case b.opened < announcementsPerTurn:
		b.opened++
		return false
	case b.said[sayingOf(p)]:
	case b.bytes < maxBacklog:
		if b.said == nil {
			b.said = map[saying]bool{}
		}
		b.said[sayingOf(p)] = true
		p.Sealed = slices.Clone(p.Sealed)
		b.waiting, b.bytes = append(b.waiting, p), b.bytes+len(p.Sealed)
	case !p.Joined: // it is datagrams that are counted
		l.refuse(p.Peer, errBacklogFull)
	}
	return true
}

// catchUp begins a turn with the oldest announcements.
func (l *Loop) catchUp() {
	b := &l.backlog
	b.opened = 0
	for began := time.Now(); len(b.waiting) > 0 && (b.opened == 0 || time.Since(began) < min(l.readFor, longestCatchUp)); {
		some, now := b.waiting[:min(len(b.waiting), announcementsPerTurn)], l.config.Clock.Now()
		for _, p := range some {
			b.bytes -= len(p.Sealed)
			delete(b.said, sayingOf(p))
			if l.deliver(p, now) && !p.Joined {
				l.counters.received.Add(1)
			}
		}
		clear(some)
		b.waiting, b.opened = b.waiting[len(some):], b.opened+len(some)
	}
	if len(b.waiting) == 0 {
		b.waiting, b.said = nil, nil // which frees what a whole machine's start took
	}
}
