package datagram

import (
	"log/slog"
	"maps"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"
)

// warnEvery spaces the log lines about lost datagrams, which anyone can cause.
const warnEvery = 10 * time.Second

// Stats counts a loop's datagrams since it started.
type Stats struct {
	Received uint64 // authentic and fresh
	Sent     uint64
	Dropped  map[string]uint64 // by reason, such as "replayed" or "unsent"
}

type counters struct {
	received, sent atomic.Uint64

	mu      sync.Mutex
	dropped map[string]uint64
	warned  map[string]time.Time
}

// Stats may be called from any goroutine.
func (l *Loop) Stats() Stats {
	l.counters.mu.Lock()
	defer l.counters.mu.Unlock()
	return Stats{l.counters.received.Load(), l.counters.sent.Load(), maps.Clone(l.counters.dropped)}
}

// drop counts a lost datagram. It also logs one now and then, since a wrong key
// or a missing route shows in no other way.
func (l *Loop) drop(reason string, peer netip.AddrPort, cause error) {
	c := &l.counters
	c.mu.Lock()
	c.dropped[reason]++
	total, warn := c.dropped[reason], time.Since(c.warned[reason]) >= warnEvery
	if warn {
		c.warned[reason] = time.Now()
	}
	c.mu.Unlock()
	if warn && l.config.Log != nil {
		l.config.Log.Warn("dropped a datagram", slog.Any("cause", cause), slog.Any("peer", peer), slog.Uint64("total", total))
	}
}
