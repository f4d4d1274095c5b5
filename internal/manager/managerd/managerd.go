// Package managerd is the I/O shell around one manager.
package managerd

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"net"
	"net/netip"
	"time"

	"wattlease/internal/base/cache"
	"wattlease/internal/base/clock"
	"wattlease/internal/base/version"
	"wattlease/internal/manager"
	"wattlease/internal/protocol/datagram"
	"wattlease/internal/protocol/lease"
	"wattlease/internal/protocol/seal"
	"wattlease/internal/protocol/wire"
)

const (
	lookEvery    = 500 * time.Millisecond
	leaderless   = time.Second // longer than an ordinary election
	patientLooks = 10          // after which a new manager says that it has found no leader
)

// Config describes a manager process.
type Config struct {
	ID      uint32
	Addr    netip.AddrPort
	Secret  seal.Key
	Roots   []string     // each root's IP:port or host:port
	Monitor string       // TCP address for metrics and health; "" for none
	Log     *slog.Logger // nil for none

	Directory datagram.Directory // if set, it takes the place of Roots, and follows their changes
	Memory    lease.Memory

	// Only the lab and tests set these.
	Lookup  datagram.Lookup
	Clock   clock.Clock
	Filter  datagram.Filter
	Network datagram.Network
	Listen  func(network, address string) (net.Listener, error)
}

// Run serves as a manager until ctx ends.
func Run(ctx context.Context, config Config) error {
	if config.Log == nil {
		config.Log = slog.New(slog.DiscardHandler)
	}
	cache.UseHugePages()
	h, sealer := &handler{log: config.Log}, seal.ForManager(config.Secret, config.ID)
	loop, err := datagram.Listen(datagram.Config{
		Addr: config.Addr, Sealer: sealer, Expect: func(node wire.Handle, part cache.Part) { h.manager.Expect(node, part) },
		Buffer: datagram.LargeBuffer, Clock: config.Clock, Log: config.Log, Filter: config.Filter, Network: config.Network,
		Roots: config.Roots, Directory: config.Directory, Lookup: config.Lookup, WatchNeighbours: true, TurnGap: manager.TurnGap,
		Awaited: func(node []byte) bool { return h.manager.Awaits(node) },
	})
	if err != nil {
		return err
	}
	defer loop.Close()
	session := wire.Session{Manager: config.ID, Run: rand.Uint64() | 1}
	h.manager, h.loop = manager.New(manager.Config{Session: session, Roots: loop.Roots(), Memory: config.Memory, WarmKey: func(node wire.Handle) { sealer.Warm(node, cache.Value) }}, outbox{loop}), loop
	if config.Monitor != "" {
		stop, err := serveMonitor(config, loop, h)
		if err != nil {
			return err
		}
		defer stop()
	}
	config.Log.Info("manager started", "id", config.ID, "address", loop.Addr())
	return loop.Run(ctx, h)
}

// outbox adds to each heartbeat what only this shell knows of the machine.
type outbox struct{ loop *datagram.Loop }

func (o outbox) Send(to netip.AddrPort, m wire.Message) {
	if hello, ok := m.(*wire.Hello); ok {
		hello.NeighbourLimit, hello.Version = o.loop.NeighbourLimit(), version.String()
	}
	o.loop.Send(to, m)
}

// status is a manager's state at the last look.
type status struct {
	manager.Stats
	led bool // a root leader has answered lately
}

type handler struct {
	manager    *manager.Manager
	loop       *datagram.Loop
	log        *slog.Logger
	nextLook   clock.Time
	status     status
	unledLooks int // since the start, until a root leader first answers
}

func (h *handler) Receive(now clock.Time, from netip.AddrPort, m wire.Message) {
	h.manager.Receive(now, from, m)
}

func (h *handler) Step(now clock.Time) clock.Time {
	step := h.manager.Step
	if h.loop.Behind() {
		step = h.manager.StepBehind
	}
	next := step(now)
	if now >= h.nextLook { // the manager's heartbeat is frequent enough to need no timer for this
		h.look(now)
	}
	return next
}

// look brings status up to date, and logs what has changed.
func (h *handler) look(now clock.Time) {
	old, stats := h.status, h.manager.Stats()
	h.nextLook = now.Add(lookEvery)
	h.status = status{stats, stats.Welcomed != 0 && now.Sub(stats.Welcomed) < leaderless}
	switch {
	case h.status.led && !old.led:
		h.log.Info("a root leader answers")
	case old.led && !h.status.led:
		h.log.Warn("no root leader answers; nodes fall to their floors unless one does within seconds")
	case stats.Welcomed == 0:
		h.unledLooks++
		if h.unledLooks == patientLooks {
			h.log.Warn("no root leader has answered yet; check that the roots run, can be reached, and have this version of wattlease")
		}
	}
	if stats.Enclaves != old.Enclaves {
		h.log.Info("serving", "enclaves", stats.Enclaves, "nodes", stats.Nodes)
	}
}
