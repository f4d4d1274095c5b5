package datagram

import (
	"errors"
	"slices"

	"wattlease/internal/protocol/seal"
	"wattlease/internal/protocol/wire"
)

const (
	// announcementsPerTurn take about 2 ms to check.
	announcementsPerTurn = 256
	// maxBacklog is a second's work or two, in bytes. Agents repeat what does not fit.
	maxBacklog = 16 << 20
)

var errBacklogFull = errors.New("too many announcements")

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
	case b.bytes >= maxBacklog:
		l.refuse(p.Peer, errBacklogFull)
	default:
		p.Sealed = slices.Clone(p.Sealed)
		b.waiting, b.bytes = append(b.waiting, p), b.bytes+len(p.Sealed)
	}
	return true
}

// catchUp begins a turn with the oldest announcements.
func (l *Loop) catchUp() {
	b := &l.backlog
	b.opened = min(len(b.waiting), announcementsPerTurn)
	for _, p := range b.waiting[:b.opened] {
		b.bytes -= len(p.Sealed)
		if l.deliver(p, l.config.Clock.Now()) && !p.Joined {
			l.counters.received.Add(1)
		}
	}
	if b.waiting = b.waiting[b.opened:]; len(b.waiting) == 0 {
		b.waiting = nil // which frees what a whole machine's start took
	}
}
