package datagram

import (
	"errors"
	"slices"

	"wattlease/internal/protocol/seal"
	"wattlease/internal/protocol/wire"
)

const (
	// announcementsPerTurn take about 5 ms to check.
	announcementsPerTurn = 1024
	// maxBacklog is a second's work or two, in bytes. Agents repeat what does not fit.
	maxBacklog = 16 << 20
)

var errBacklogFull = errors.New("too many announcements at once; agents send them again")

// backlog holds the announcements that a turn had no time for. When a whole machine starts,
// they would fill the socket for seconds, and the managers' renewals would be lost behind them.
type backlog struct {
	waiting []Packet
	bytes   int
	opened  int // in this turn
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
	case b.bytes < maxBacklog:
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
	b.opened = min(len(b.waiting), announcementsPerTurn)
	if b.opened == 0 {
		return
	}
	now := l.config.Clock.Now()
	for _, p := range b.waiting[:b.opened] {
		b.bytes -= len(p.Sealed)
		if l.deliver(p, now) && !p.Joined {
			l.counters.received.Add(1)
		}
	}
	b.waiting = b.waiting[b.opened:]
	if len(b.waiting) == 0 {
		b.waiting = nil // which frees what a whole machine's start took
	}
}
