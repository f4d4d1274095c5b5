package datagram

import (
	"errors"
	"hash/maphash"
	"time"

	"wattlease/internal/protocol/seal"
	"wattlease/internal/protocol/wire"
)

const (
	// nodesPerTurn of their messages take about 5 ms. A loop whose turns are long takes more, for up to longestCatchUp.
	nodesPerTurn, longestCatchUp = 1024, 20 * time.Millisecond
	// longestLine is how long a loop may leave its socket unemptied before it sets reports aside. Less copies those of a mere burst.
	longestLine = 100 * time.Millisecond
	// maxBacklog holds one announcement of each node of the largest cluster, in bytes. Agents repeat what does not fit.
	maxBacklog = 48 << 20
)

var errBacklogFull = errors.New("too many nodes at once; agents send their messages again")

// backlog holds the nodes' messages that a turn had no time for: a root's announcements when a whole machine starts,
// and a manager's reports when it is short of CPU. They would fill the socket for seconds, and the messages
// between roots and managers would wait behind them, or be lost.
//
// A newer message takes the place of the one that it repeats or outdates. So nodes that ask again add no work, each gets
// its turn, and a grant counts from a fresh report however long that turn was in coming.
type backlog struct {
	waiting      []subject          // oldest first
	newest       map[subject]Packet // on each of those
	bytes        int
	opened       int  // in this turn
	takesReports bool // the socket has not been emptied for longestLine
	reported     bool // a report has joined since it was last empty

	decoder wire.Decoder
	encoder wire.Encoder
	scratch []byte
}

func (b *backlog) hasReports() bool { return b.reported && len(b.waiting) > 0 }

// subject stands for all of one node's reports, or for all copies of one announcement, from one address.
type subject uint64

var subjectSeed = maphash.MakeSeed()

func (b *backlog) subjectOf(p Packet) subject {
	text := seal.Node(p.Sealed)
	if seal.Kind(p.Sealed) == wire.KindAnnounce {
		text = b.withoutClock(seal.Body(p.Sealed))
	}
	return subject(maphash.Comparable(subjectSeed, p.Peer) ^ maphash.Bytes(subjectSeed, text))
}

// withoutClock returns what an announcement has in common with its repeats. That is valid until the next call.
func (b *backlog) withoutClock(body []byte) []byte {
	m, _ := b.decoder.Decode(body) // one that makes no sense is refused when it is opened
	if a, ok := m.(*wire.Announce); ok {
		a.Clock = 0
		b.scratch = b.encoder.Append(b.scratch[:0], a)
		return b.scratch
	}
	return body
}

func (l *Loop) swamped() bool { return l.config.Swamped != nil && l.config.Swamped() }

// postpone reports whether a message must wait for a later turn.
func (l *Loop) postpone(p Packet) bool {
	b, kind := &l.backlog, seal.Kind(p.Sealed)
	if mayWait := kind == wire.KindAnnounce || kind == wire.KindReport && b.takesReports; !mayWait {
		return false
	}
	if b.opened < nodesPerTurn && !l.swamped() {
		b.opened++
		return false
	}
	if l.config.Awaited != nil && kind == wire.KindReport && l.config.Awaited(seal.Node(p.Sealed)) {
		return false
	}
	s := b.subjectOf(p)
	older, waits := b.newest[s]
	if b.bytes-len(older.Sealed)+len(p.Sealed) > maxBacklog {
		if !p.Joined { // it is datagrams that are counted
			l.refuse(p.Peer, errBacklogFull)
		}
		return true
	}
	if b.newest == nil {
		b.newest = map[subject]Packet{}
	}
	if !waits {
		b.waiting = append(b.waiting, s)
	}
	b.bytes += len(p.Sealed) - len(older.Sealed)
	p.Sealed = append(older.Sealed[:0], p.Sealed...)
	b.newest[s], b.reported = p, b.reported || kind == wire.KindReport
	return true
}

// catchUp begins a turn with the messages that have waited longest.
func (l *Loop) catchUp() {
	b := &l.backlog
	b.opened = 0
	for began := time.Now(); len(b.waiting) > 0 && !l.swamped() && (b.opened == 0 || time.Since(began) < min(l.readFor, longestCatchUp)); {
		some, now := b.waiting[:min(len(b.waiting), nodesPerTurn)], l.config.Clock.Now()
		for _, s := range some {
			p := b.newest[s]
			delete(b.newest, s)
			b.bytes -= len(p.Sealed)
			l.arriveLate(p)
		}
		l.deliverArrivals(now)
		b.waiting, b.opened = b.waiting[len(some):], b.opened+len(some)
	}
	if len(b.waiting) == 0 {
		b.waiting, b.newest, b.reported = nil, nil, false // which frees what a whole machine's start took
	}
}
