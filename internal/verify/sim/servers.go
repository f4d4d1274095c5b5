package sim

import (
	"math/rand/v2"
	"net/netip"
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/manager"
	"wattlease/internal/protocol/wire"
	"wattlease/internal/root"
	"wattlease/internal/root/consensus"
	"wattlease/internal/root/state"
)

type managerProcess struct {
	process
	id      uint32
	manager *manager.Manager
}

func (m *managerProcess) boot() {
	session := wire.Session{Manager: m.id, Run: m.w.rng.Uint64()}
	m.manager = manager.New(manager.Config{Session: session, Roots: m.w.rootAddrs}, &m.process)
}

func (m *managerProcess) receive(now clock.Time, from netip.AddrPort, message wire.Message) {
	m.w.starving.garble(message)
	m.manager.Receive(now, from, message)
}

func (m *managerProcess) step(now clock.Time) clock.Time {
	switch {
	case m.w.starving.noPasses > 0:
		return m.manager.KeepUp(now)
	case m.isBehind():
		return m.manager.StepBehind(now)
	}
	return m.manager.Step(now)
}

// rootProcess is a root, its replica, and the disk that outlives them.
type rootProcess struct {
	process
	id      int
	root    *root.Root
	replica *consensus.Replica
	given   given

	disk     consensus.Stored
	oldDisk  consensus.Stored // an earlier copy
	mark     uint64           // which no fault of the disk touches
	ticket   consensus.Ticket // which only a reboot or a blackout takes
	diskLost bool             // it was swapped for an old or empty one, and may not be whole again
	syncTime time.Duration    // a write takes from half of this to one and a half
	stalls   int              // while above zero, no write is synced

	clockError time.Duration // of its wall clock

	equip func(*root.Config) // if set, it is called at each start
}

// date stands in for the time that a root's daemon takes from a majority of the clocks.
func (r *rootProcess) date() (time.Time, time.Duration) { return r.w.wallTime(), 0 }

// rootSums are the same in every cluster, unless a test equips the roots with others.
func (*world) rootSums() wire.RootSums { return wire.RootSums{1} }

func (r *rootProcess) boot() {
	w := r.w
	config := consensus.Config{
		ID: r.id, Replicas: len(w.roots), Create: w.genesis.Epoch, Mark: r.mark, SnapshotAfter: w.snapshotAfter,
		Ticket: r.ticket, KeepTicket: func(t consensus.Ticket) { r.ticket = t },
		Acceptance: w.acceptance(), LossEntry: w.lossEntry, Wall: func() time.Time { return w.wallTime().Add(r.clockError) },
		Format: uint8(state.Newest), FormatOf: state.FormatOf, Rand: rand.New(rand.NewPCG(w.rng.Uint64(), 0)),
	}
	var err error
	if r.replica, err = consensus.New(config, r.disk, replicaLinks{r}, replicaLinks{r}); err == nil {
		own := root.Config{Genesis: func() state.Genesis { return w.genesis }, Time: r.replica.Time, Date: r.date, Site: siteRoots, Roots: w.rootSums, Helper: slowHelper{r}, Knock: r.knock}
		if r.equip != nil {
			r.equip(&own)
		}
		r.root = root.New(own, upgradingLog{r.replica, w}, &r.process)
		r.given = given{}
		err = r.replica.Start(watchedMachine{r.root, r})
	}
	if err != nil {
		panic(err) // the configuration and every snapshot are the simulator's own
	}
}

func (r *rootProcess) receive(now clock.Time, from netip.AddrPort, m wire.Message) {
	r.root.Receive(now, from, m)
}

func (r *rootProcess) step(now clock.Time) (next clock.Time) {
	for again := true; again; again = r.replica.Pending() {
		next = r.replica.Step(now)
		next = min(next, r.root.Step(now))
	}
	if err := r.replica.Err(); err != nil {
		r.w.fail("consensus", "%s stopped: %v", r, err)
	}
	return next
}

// do has f run in a turn of the process in which its root may be called.
func (r *rootProcess) do(f func()) { r.post(func() { r.root.Do(f) }) }

func (r *rootProcess) caughtUp() bool { return r.up && r.replica.Status().Phase() == consensus.Trusted }

func (r *rootProcess) diskEnd() uint64 { return r.disk.Snapshot.Index + uint64(len(r.disk.Entries)) }

// repaired reports whether the disk again holds all that it may have promised.
func (r *rootProcess) repaired() bool {
	return r.caughtUp() && r.diskEnd() >= r.replica.Status().Applied
}

// leader returns the root that took office last. It may have left it since.
func (w *world) leader() *rootProcess { return w.roots[w.log.leader] }

// follower returns any other root.
func (w *world) follower() *rootProcess {
	return w.roots[(w.log.leader+1+w.rng.IntN(len(w.roots)-1))%len(w.roots)]
}

// managerOf returns the manager that an enclave was last given to, or nil.
func (w *world) managerOf(enclave string) *managerProcess {
	if e := w.log.state.Enclave(enclave); e != nil && e.Manager.Manager != 0 {
		return w.managers[e.Manager.Manager-1]
	}
	return nil
}

// replicaLinks are a replica's network and disk.
type replicaLinks struct{ *rootProcess }

func (l replicaLinks) Send(m consensus.Message) {
	l.effect()
	l.w.carry(&l.process, &l.w.roots[m.To-1].process, nil, nil, m)
}

// Write loses a write that is not synced when its process dies, though one that
// was nearly done may survive.
func (l replicaLinks) Write(write consensus.Write) {
	l.effect()
	w, life := l.w, l.life
	var sync func()
	sync = func() {
		switch {
		case !l.up || l.life != life:
		case l.stalls > 0:
			w.after(20*time.Millisecond, sync)
		default:
			l.disk = l.disk.After(write)
			w.after(l.syncTime/4, func() {
				if l.up && l.life == life {
					l.mark = write.Stamps.Latest
					l.post(l.replica.Written)
				}
			})
		}
	}
	w.after(w.span(l.syncTime/4, l.syncTime*5/4), sync)
}

func (l replicaLinks) Encode(encode func() []byte) {
	life := l.life
	l.w.after(l.w.span(l.syncTime, 5*l.syncTime), func() {
		l.postInLife(life, func() { l.replica.Encoded(encode()) })
	})
}

func (l replicaLinks) postInLife(life int, f func()) {
	if l.life == life {
		l.post(f)
	}
}
