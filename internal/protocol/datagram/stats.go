package datagram

import (
	"errors"
	"log/slog"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"wattlease/internal/protocol/seal"
	"wattlease/internal/protocol/wire"
)

const (
	// Anyone can cause a lost datagram, so the gap between log lines about one reason
	// doubles from the first to the last. It starts again after a quiet lastWarnGap.
	firstWarnGap, lastWarnGap = 10 * time.Second, time.Hour

	// A peer of another version is listed until it has been upgraded, or silent for
	// mismatchFor, which outlasts several of a node's announcements. maxMismatches are kept.
	mismatchFor   = 15 * time.Second
	maxMismatches = 32
)

// Stats counts a loop's datagrams since it started.
type Stats struct {
	Received uint64 // with an authentic, fresh message
	Sent     uint64
	Dropped  map[string]uint64 // datagrams or messages in them, by reason, such as "replayed" or "unsent"

	// Mismatches lists some of the peers that have lately sent authentic datagrams of
	// another version.
	Mismatches []Mismatch

	NeighbourLimit uint64 // see Loop.NeighbourLimit
}

// Mismatch is a peer that has the cluster's keys, but runs a version that cannot be understood.
type Mismatch struct {
	seal.VersionError
	Peer netip.AddrPort

	heard   time.Time
	shownBy wire.Kind // the only kind of message that shows its age; 0 if all do
}

type counters struct {
	received, sent atomic.Uint64
	neighbourLimit atomic.Uint64
	mismatched     atomic.Bool // mismatches may have some; it spares most datagrams the lock

	mu         sync.Mutex
	dropped    map[string]*drops
	mismatches []Mismatch
}

// drops counts the datagrams lost for one reason.
type drops struct {
	total        uint64
	last, warned time.Time
	gap          time.Duration
}

// Stats may be called from any goroutine.
func (l *Loop) Stats() Stats {
	c := &l.counters
	c.mu.Lock()
	defer c.mu.Unlock()
	c.forgetMismatches(time.Now())
	s := Stats{
		Received: c.received.Load(), Sent: c.sent.Load(), Dropped: map[string]uint64{},
		Mismatches: slices.Clone(c.mismatches), NeighbourLimit: l.NeighbourLimit(),
	}
	for reason, d := range c.dropped {
		s.Dropped[reason] = d.total
	}
	return s
}

// refuse counts a message that did not open.
func (l *Loop) refuse(peer netip.AddrPort, cause error) {
	if other, ok := errors.AsType[seal.VersionError](cause); ok {
		l.counters.noteMismatch(Mismatch{VersionError: other, Peer: peer, heard: time.Now()})
		l.drop("other version", peer, cause)
		if other.Node != "" && l.config.OtherVersion != nil {
			l.config.OtherVersion(other.Node, other.Serial)
		}
		return
	}
	l.drop(cause.Error(), peer, cause)
}

// admits refuses a peer that is too old. An announcement passes all the same, since the machine draws a floor; the roots give it no lease.
// So does a hall's ping, which alone shows the site whose summaries to refuse.
func (l *Loop) admits(peer netip.AddrPort, m wire.Message) bool {
	if !wire.IsTooOld(m) {
		l.counters.accept(peer, m)
		return true
	}
	cause, kind := seal.TooOld(m), m.Route().Kind
	l.counters.noteMismatch(Mismatch{VersionError: cause, Peer: peer, heard: time.Now(), shownBy: kind})
	l.drop("other version", peer, cause)
	return kind == wire.KindAnnounce || kind == wire.KindHallPing
}

// drop counts a lost datagram. It also logs one now and then, since a wrong key
// or a missing route shows in no other way. There are only a few reasons.
func (l *Loop) drop(reason string, peer netip.AddrPort, cause error) {
	total, warn := l.counters.count(reason, time.Now())
	if warn {
		l.config.Log.Warn("dropped a datagram", slog.Any("cause", cause), slog.Any("peer", peer), slog.Uint64("total", total))
	}
}

func (c *counters) count(reason string, now time.Time) (total uint64, warn bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	d := c.dropped[reason]
	if d == nil {
		d = new(drops)
		c.dropped[reason] = d
	}
	if now.Sub(d.last) >= lastWarnGap {
		d.gap = 0
	}
	d.total, d.last = d.total+1, now
	if now.Sub(d.warned) < d.gap {
		return d.total, false
	}
	d.warned, d.gap = now, min(max(2*d.gap, firstWarnGap), lastWarnGap)
	return d.total, true
}

func (c *counters) noteMismatch(m Mismatch) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.forgetMismatches(m.heard)
	c.mismatched.Store(true)
	i := slices.IndexFunc(c.mismatches, func(old Mismatch) bool { return old.Sender == m.Sender })
	if i >= 0 {
		c.mismatches[i] = m
	} else if len(c.mismatches) < maxMismatches {
		c.mismatches = append(c.mismatches, m)
	}
}

// accept notes a message that opened, and so came from a peer of this version. An
// upgraded peer may have a new port, so it is known by its name too.
func (c *counters) accept(peer netip.AddrPort, message wire.Message) {
	if !c.mismatched.Load() {
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.forgetMismatches(time.Now())
	route := message.Route()
	sender := seal.Sender(route)
	c.mismatches = slices.DeleteFunc(c.mismatches, func(m Mismatch) bool {
		return (m.Peer == peer || m.Sender == sender) && (m.shownBy == 0 || m.shownBy == route.Kind)
	})
	c.mismatched.Store(len(c.mismatches) > 0)
}

func (c *counters) forgetMismatches(now time.Time) {
	c.mismatches = slices.DeleteFunc(c.mismatches, func(m Mismatch) bool { return now.Sub(m.heard) > mismatchFor })
}
