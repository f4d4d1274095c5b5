package consensus_test

import (
	"container/heap"
	"encoding/binary"
	"fmt"
	"hash/fnv"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/root/consensus"
)

const ms = time.Millisecond

// world runs replicas on simulated time, network and disks.
type world struct {
	t      testing.TB
	seed   uint64
	rand   *rand.Rand
	now    clock.Time
	events events
	serial int
	hosts  []*host
	judge

	// route returns the delay of each copy of a message that arrives.
	route func(consensus.Message) []time.Duration

	// twin is a second host with the id of another. If linked is set, it says which hosts reach each other.
	twin   *host
	linked func(from, to *host) bool

	idle       bool    // leaders propose nothing
	batching   float64 // the share of inputs after which Step waits for more
	transcript uint64  // a hash of every message and its time

	entryPadding, snapshotPadding int // bytes that make them large
}

type event struct {
	at     clock.Time
	serial int
	do     func()
}

type events []event

func (e events) Len() int      { return len(e) }
func (e events) Swap(i, j int) { e[i], e[j] = e[j], e[i] }
func (e *events) Push(x any)   { *e = append(*e, x.(event)) }
func (e events) Less(i, j int) bool {
	return e[i].at < e[j].at || e[i].at == e[j].at && e[i].serial < e[j].serial
}

func (e *events) Pop() any {
	last := (*e)[len(*e)-1]
	*e = (*e)[:len(*e)-1]
	return last
}

func healthy(consensus.Message) []time.Duration { return []time.Duration{ms / 4} }

// newWorld returns hosts with empty disks, none of them started.
func newWorld(t testing.TB, seed uint64, replicas int) *world {
	w := &world{t: t, seed: seed, rand: rand.New(rand.NewPCG(seed, 0)), route: healthy, judge: newJudge()}
	for id := 1; id <= replicas; id++ {
		w.hosts = append(w.hosts, &host{world: w, syncTakes: ms, config: consensus.Config{
			ID: id, Replicas: replicas, Rand: w.rand, Create: 1, SnapshotAfter: 3000, LossEntry: lossEntry,
		}})
	}
	return w
}

// newCluster returns a running cluster, each of whose replicas is trusted.
func newCluster(t testing.TB, seed uint64, replicas int) *world {
	w := newWorld(t, seed, replicas)
	w.startAll()
	w.settle()
	return w
}

func (w *world) failf(format string, args ...any) {
	w.t.Helper()
	w.t.Fatalf("seed %d, %d replicas, at %v: %s", w.seed, len(w.hosts), w.now.Sub(0), fmt.Sprintf(format, args...))
}

func (w *world) after(d time.Duration, do func()) {
	w.serial++
	heap.Push(&w.events, event{w.now.Add(d), w.serial, do})
}

// runUntil reports whether done came true within limit.
func (w *world) runUntil(limit time.Duration, done func() bool) bool {
	end := w.now.Add(limit)
	for len(w.events) > 0 && w.events[0].at <= end {
		e := w.events[0]
		heap.Pop(&w.events)
		w.now = e.at
		if e.do(); done() {
			return true
		}
	}
	w.now = end
	return false
}

func (w *world) run(d time.Duration) { w.runUntil(d, func() bool { return false }) }

// await fails unless done comes true within limit, and returns how long that took.
func (w *world) await(what string, limit time.Duration, done func() bool) time.Duration {
	w.t.Helper()
	start := w.now
	if !w.runUntil(limit, done) {
		for _, h := range w.hosts {
			if h.run != nil {
				w.t.Logf("%+v", h.run.Status())
			}
		}
		w.failf("no %s within %v", what, limit)
	}
	return w.now.Sub(start)
}

// progress waits until a change that is proposed from now on is committed.
func (w *world) progress(limit time.Duration) time.Duration {
	w.t.Helper()
	proposed := w.proposed
	return w.await("commit", limit, func() bool { return w.committed > proposed })
}

// settle waits until every running replica holds a change made from now on.
func (w *world) settle() {
	w.t.Helper()
	w.progress(10 * time.Second)
	newest := w.newest
	w.await("catching up", 5*time.Second, func() bool { return w.allHave(newest) })
}

// allHave reports whether every running host is trusted, and has saved and applied an entry.
func (w *world) allHave(index uint64) bool {
	return !slices.ContainsFunc(w.hosts, func(h *host) bool {
		return h.run != nil && (h.run.index < index || h.savedIndex() < index || h.phase() != consensus.Trusted)
	})
}

func (w *world) startAll() {
	for _, h := range w.hosts {
		if h.run == nil {
			h.start()
		}
	}
}

func (w *world) powerCut() {
	for _, h := range w.hosts {
		h.crash()
	}
}

// roles returns the latest leader, if any, and the other hosts.
func (w *world) roles() (leader *host, others []*host) {
	for _, h := range w.hosts {
		if h.run != nil && h.run.leadership != 0 && (leader == nil || h.run.leadership > leader.run.leadership) {
			leader = h
		}
	}
	for _, h := range w.hosts {
		if h != leader {
			others = append(others, h)
		}
	}
	return leader, others
}

// Send implements consensus.Network.
func (h *host) Send(m consensus.Message) { h.world.send(h, m) }

// Send sends a message again.
func (w *world) Send(m consensus.Message) { w.send(w.hosts[m.From-1], m) }

// send goes by way of the messages' encoding.
func (w *world) send(from *host, m consensus.Message) {
	encoded, err := m.AppendBinary(nil)
	var decoded consensus.Message
	if err != nil || decoded.UnmarshalBinary(encoded) != nil {
		w.failf("%v does not survive encoding", m)
	}
	w.transcript = mix(w.transcript+uint64(w.now), encoded)
	w.checkLeader(from, m)
	for _, delay := range w.route(m) {
		w.after(delay, func() { w.deliverFrom(from, decoded) })
	}
}

func (w *world) deliver(m consensus.Message) { w.deliverFrom(w.hosts[m.From-1], m) }

func (w *world) deliverFrom(from *host, m consensus.Message) {
	if m.To > len(w.hosts) { // the sender counts too many
		return
	}
	for _, to := range []*host{w.hosts[m.To-1], w.twin} {
		if to != nil && to.config.ID == m.To && to.run != nil && (w.linked == nil || w.linked(from, to)) {
			r := to.run
			r.input(func() { r.Receive(m) })
		}
	}
}

func mix(state uint64, data []byte) uint64 {
	h := fnv.New64a()
	_, _ = h.Write(append(binary.BigEndian.AppendUint64(nil, state), data...))
	return h.Sum64()
}

// host is a replica's machine, which outlives its runs.
type host struct {
	world  *world
	config consensus.Config
	stored consensus.Stored
	run    *run // nil while down

	ticket   consensus.Ticket
	mark     uint64
	markless bool // it has nowhere to keep one
	unjudged bool // its snapshot is from before a loss

	syncTakes                          time.Duration
	stalledUntil, pausedUntil, stopped clock.Time // the clock stands at stopped, unless that is zero
	behind                             time.Duration
}

// start boots the machine.
func (h *host) start() {
	h.ticket = consensus.Ticket{}
	h.resume()
}

// resume starts a process on a machine that has kept its memory.
func (h *host) resume() {
	r := &run{host: h}
	h.config.Mark, h.config.Ticket, h.config.KeepTicket = h.mark, h.ticket, func(t consensus.Ticket) { h.ticket = t }
	var err error
	if r.Replica, err = consensus.New(h.config, h.stored, h, r); err == nil {
		err = r.Start(r)
	}
	if err != nil {
		h.world.failf("%v", err)
	}
	h.run = r
	r.work()
}

// crash loses the write under way, or only its mark, or only the news of it.
func (h *host) crash() {
	if h.run != nil && h.run.write != nil {
		switch h.world.rand.IntN(3) {
		case 1:
			h.stored = h.stored.After(*h.run.write)
		case 2:
			h.store(*h.run.write)
		}
	}
	h.run = nil
}

func (h *host) store(write consensus.Write) {
	h.stored = h.stored.After(write)
	if !h.markless {
		h.mark = write.Stamps.Latest
	}
}

// restart keeps the disk as the crash leaves it.
func (h *host) restart() {
	h.crash()
	h.start()
}

// dropMarks leaves every host without a mark from now on.
func (w *world) dropMarks() {
	for _, h := range w.hosts {
		h.mark, h.markless = 0, true
	}
}

func (h *host) restartWith(disk consensus.Stored) {
	h.crash()
	h.stored = disk
	h.start()
}

func (h *host) phase() consensus.Phase { return h.run.Status().Phase() }
func (h *host) savedIndex() uint64     { return h.stored.Snapshot.Index + uint64(len(h.stored.Entries)) }

func (h *host) clock() clock.Time {
	if h.stopped != 0 {
		return h.stopped
	}
	return h.world.now.Add(time.Hour - h.behind)
}

func (h *host) stopClock(d time.Duration) {
	if h.stopped == 0 {
		h.stopped = h.clock()
		h.world.after(d, func() { h.stopped, h.behind = 0, h.behind+d })
	}
}

// run is one life of a replica, with its Disk and its Machine.
type run struct {
	*consensus.Replica
	host  *host
	write *consensus.Write
	timer clock.Time // on the world's clock; zero if none is set

	stalledIn uint64 // the last term in which its disk was stalled
	machine
}

// input delivers something to the run, unless it has ended, and steps it.
func (r *run) input(deliver func()) {
	w := r.host.world
	switch {
	case r.host.run != r:
	case w.now < r.host.pausedUntil:
		w.after(r.host.pausedUntil.Sub(w.now), func() { r.input(deliver) })
	case w.rand.Float64() < w.batching:
		deliver()
		w.after(ms, func() { r.input(func() {}) })
	default:
		deliver()
		now := r.host.clock()
		next := r.Step(now)
		if r.Stalled() {
			r.stalledIn = r.Status().Term
		}
		if err := r.Err(); err != nil {
			w.failf("%v", err)
		}
		if due := w.now.Add(next.Sub(now)); r.timer <= w.now || due < r.timer {
			r.timer = due
			w.after(due.Sub(w.now), func() {
				if r.timer == due {
					r.input(func() {})
				}
			})
		}
	}
}

// work plays the clients, whose requests come whatever the replica's clock does.
func (r *run) work() {
	r.input(func() {
		r.request()
		r.host.world.after(5*ms+time.Duration(r.host.world.rand.Int64N(int64(40*ms))), r.work)
	})
}

func (r *run) Write(write consensus.Write) {
	h, w := r.host, r.host.world
	if r.write != nil {
		w.failf("two writes at once")
	}
	r.write = &write
	w.after(max(h.syncTakes, h.stalledUntil.Sub(w.now)), func() {
		r.input(func() {
			h.store(write)
			r.write = nil
			r.Written()
		})
	})
}

func (r *run) Encode(encode func() []byte) {
	r.host.world.after(30*r.host.syncTakes, func() { r.input(func() { r.Encoded(encode()) }) })
}
