package managerd

import (
	"context"
	"math/rand/v2"
	"net/netip"
	"slices"
	"time"

	"wattlease/internal/base/cache"
	"wattlease/internal/base/clock"
	"wattlease/internal/base/version"
	"wattlease/internal/manager"
	"wattlease/internal/protocol/datagram"
	"wattlease/internal/protocol/seal"
	"wattlease/internal/protocol/wire"
)

// loop is one of a manager's event loops, with its own socket, session and enclaves.
type loop struct {
	*datagram.Loop
	process *process
	number  uint8
	manager *manager.Manager

	ctx      context.Context // of its run
	stop     func()          // ends a run that outlasts ctx to retire; nil for any other
	atRisk   bool            // as the manager last said; it is written under the process's lock
	nextLook clock.Time
	status   status // at the last look
	reported status // the same, under the process's lock
}

// status is the state of a loop, or the sum of several.
type status struct {
	manager.Stats
	led bool // a root leader has answered lately
}

func (s *status) add(more status) {
	s.Enclaves, s.Nodes, s.Answering = s.Enclaves+more.Enclaves, s.Nodes+more.Nodes, s.Answering+more.Answering
	s.Settling, s.Offer, s.Held = s.Settling+more.Settling, s.Offer+more.Offer, s.Held+more.Held
	s.Welcomed, s.led = max(s.Welcomed, more.Welcomed), s.led || more.led
}

// loopsWanted counts a node that must settle as half. Its watts wait for that in any case, so a quicker loop would only cost CPU.
func (s *status) loopsWanted() int { return (s.Nodes - s.Settling/2 + nodesPerLoop - 1) / nodesPerLoop }

func (p *process) listen(addr netip.AddrPort, number uint8) (_ *loop, err error) {
	config := p.config
	l, sealer := &loop{process: p, number: number}, seal.ForManager(config.Secret, config.ID)
	l.Loop, err = datagram.Listen(datagram.Config{
		Addr: addr, Sealer: sealer, Expect: func(node wire.Handle, part cache.Part) { l.manager.Expect(node, part) },
		Buffer: datagram.LargeBuffer, Clock: config.Clock, Log: config.Log, Filter: config.Filter, Network: config.Network,
		Roots: config.Roots, Directory: config.Directory, Lookup: config.Lookup, WatchNeighbours: number == 0, TurnGap: manager.TurnGap,
		Awaited: func(node []byte) bool { return l.manager.Awaits(node) },
	})
	if err != nil {
		return nil, err
	}
	session := wire.Session{Manager: config.ID, Run: rand.Uint64() | 1}
	warm := func(node wire.Handle) { sealer.Warm(node, cache.Value) }
	l.manager = manager.New(manager.Config{Session: session, Roots: l.Roots(), Memory: p.memory(), WarmKey: warm}, l)
	return l, nil
}

func (l *loop) run(ctx context.Context) error {
	defer l.Close()
	l.ctx = ctx
	if !l.process.config.Retires {
		return l.Run(ctx, l)
	}
	serving, stop := context.WithCancel(context.WithoutCancel(ctx))
	defer stop()
	l.stop = stop
	defer context.AfterFunc(ctx, func() {
		time.AfterFunc(manager.LongestRetiring, stop)
		l.Wake()
	})()
	return l.Run(serving, l)
}

// Send adds to each heartbeat what only this shell knows.
func (l *loop) Send(to netip.AddrPort, m wire.Message) {
	if hello, ok := m.(*wire.Hello); ok {
		hello.NeighbourLimit, hello.Version = l.NeighbourLimit(), version.String()
		hello.Process, hello.Loop = l.process.id, l.number
	}
	l.Loop.Send(to, m)
}

func (l *loop) Receive(now clock.Time, from netip.AddrPort, m wire.Message) {
	l.manager.Receive(now, from, m)
	if l.manager.Breathe(now) {
		l.Flush()
		l.followRisk(now)
	}
}

func (l *loop) Step(now clock.Time) clock.Time {
	if l.stop != nil && l.ctx.Err() != nil {
		if l.manager.Retire(now); l.manager.Retired(now) {
			l.stop()
		}
	}
	step := l.manager.Step
	if l.Behind() {
		step = l.manager.StepBehind
	}
	next := step(now)
	l.followRisk(now)
	if now >= l.nextLook { // the manager's heartbeat is frequent enough to need no timer for this
		l.look(now)
	}
	return next
}

// followRisk has the process hurry while any of its loops has leases at risk.
func (l *loop) followRisk(now clock.Time) {
	p, atRisk := l.process, l.manager.LeasesAtRisk(now)
	if atRisk == l.atRisk || p.config.Hurry == nil {
		return
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	l.atRisk = atRisk
	p.config.Hurry(slices.ContainsFunc(p.loops, func(each *loop) bool { return each.atRisk }))
}

func (l *loop) look(now clock.Time) {
	stats := l.manager.Stats()
	l.nextLook = now.Add(lookEvery)
	l.status = status{stats, stats.Welcomed != 0 && now.Sub(stats.Welcomed) < leaderless}
	l.process.look(l.ctx, l, l.status)
	if l.process.config.Directory != nil {
		l.FollowDirectory(l.ctx)
	}
}
