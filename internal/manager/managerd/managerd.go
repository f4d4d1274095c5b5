// Package managerd is the I/O shell around one manager.
package managerd

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"net"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"wattlease/internal/base/cache"
	"wattlease/internal/base/clock"
	"wattlease/internal/protocol/datagram"
	"wattlease/internal/protocol/lease"
	"wattlease/internal/protocol/seal"
)

const (
	lookEvery    = 500 * time.Millisecond
	leaderless   = time.Second // longer than an ordinary election
	patientLooks = 10          // after which a new manager says that it has found no leader

	// nodesPerLoop is how many nodes one loop can move within about 100 ms when a large job swings. Fewer cost more CPU; see journal/manager-loops.md.
	nodesPerLoop = 2500
	// mostLoops is half of the runs that a root remembers under one manager's key, which leaves room for a restart.
	mostLoops = 8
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

	Retires bool // when ctx ends, it first waits for other managers to take its enclaves

	Cores    int           // that it may use; 0 for one
	UseCores func(int) int // runtime.GOMAXPROCS, in a process that is only a manager. Idle threads would add wake-ups

	Hurry func(bool) // if set, it is told when leases wait for the CPU, and when they no longer do; see priority.ForManager

	// Only the lab and tests set these.
	Lookup  datagram.Lookup
	Clock   clock.Clock
	Filter  datagram.Filter
	Network datagram.Network
	Listen  func(network, address string) (net.Listener, error)
}

// process is a manager. It begins with one loop, and adds more as it is given nodes. The roots take each for a session of
// its own, and move enclaves between them as between managers. So no lock guards a lease.
type process struct {
	config Config
	id     uint64
	group  *errgroup.Group
	epoch  atomic.Uint64 // the last that any loop has followed

	mu         sync.Mutex
	loops      []*loop
	status     status // of all loops together
	unledLooks int    // since the start, until a root leader first answers
	cannotGrow bool
}

// Run serves as a manager until ctx ends.
func Run(ctx context.Context, config Config) error {
	if config.Log == nil {
		config.Log = slog.New(slog.DiscardHandler)
	}
	cache.UseHugePages()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	p := &process{config: config, id: rand.Uint64() | 1}
	p.group, ctx = errgroup.WithContext(ctx)
	p.epoch.Store(config.Memory.Epoch)
	if config.Monitor != "" {
		stop, err := serveMonitor(p)
		if err != nil {
			return err
		}
		defer stop()
	}
	p.mu.Lock()
	err := p.addLoop(ctx, config.Addr)
	p.mu.Unlock()
	if err != nil {
		return err
	}
	return p.group.Wait()
}

// addLoop is called with the lock held.
func (p *process) addLoop(ctx context.Context, addr netip.AddrPort) error {
	l, err := p.listen(addr, uint8(len(p.loops)))
	if err != nil {
		return err
	}
	if p.loops = append(p.loops, l); p.config.UseCores != nil {
		p.config.UseCores(len(p.loops))
	}
	if l.number == 0 {
		p.config.Log.Info("manager started", "id", p.config.ID, "address", l.Addr())
	} else {
		p.config.Log.Info("using another core", "address", l.Addr())
	}
	p.group.Go(func() error { return l.run(ctx) })
	return nil
}

// memory returns what a new loop starts from.
func (p *process) memory() lease.Memory {
	memory := p.config.Memory
	memory.Epoch = p.epoch.Load()
	memory.Keep = func(epoch uint64) {
		if p.epoch.Store(epoch); p.config.Memory.Keep != nil {
			p.config.Memory.Keep(epoch)
		}
	}
	return memory
}

func (p *process) allLoops() []*loop {
	p.mu.Lock()
	defer p.mu.Unlock()
	return slices.Clone(p.loops)
}

// look takes in one loop's status. The first loop also acts on them all.
func (p *process) look(ctx context.Context, l *loop, own status) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if l.reported = own; l.number != 0 {
		return
	}
	old := p.status
	p.status = status{}
	for _, each := range p.loops {
		p.status.add(each.reported)
	}
	p.logChanges(old)
	for !p.cannotGrow && len(p.loops) < min(p.status.loopsWanted(), p.config.Cores, mostLoops) {
		if err := p.addLoop(ctx, netip.AddrPortFrom(p.config.Addr.Addr(), 0)); err != nil {
			p.cannotGrow = true
			p.config.Log.Warn("cannot use another core", "cause", err)
		}
	}
}

func (p *process) logChanges(old status) {
	switch now, log := p.status, p.config.Log; {
	case now.led && !old.led:
		log.Info("a root leader answers")
	case old.led && !now.led:
		log.Warn("no root leader answers; nodes fall to their floors unless one does within seconds")
	case now.Welcomed == 0:
		if p.unledLooks++; p.unledLooks == patientLooks {
			log.Warn("no root leader has answered yet; check that the roots run, can be reached, and have this version of wattlease")
		}
	}
	if p.status.Enclaves != old.Enclaves {
		p.config.Log.Info("serving", "enclaves", p.status.Enclaves, "nodes", p.status.Nodes)
	}
}
