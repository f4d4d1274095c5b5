// Package sim runs the production agent, manager, root and consensus replica on
// simulated time, network, devices and disks.
//
// Run plays one seed's storm of faults on a tiny cluster and checks the promises
// after every step. Play runs a whole scenario, for the auditor to score. Both
// depend on their seed alone, so any failure replays exactly.
//
// The files storm*.go draw a seed's cluster, faults and requests, check*.go judge it,
// and play*.go carry out a scenario. The others are the world that all of them run in.
package sim

import (
	"fmt"
	"io"
	"math/rand/v2"
	"net/netip"
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/datasheet"
	"wattlease/internal/base/power"
	"wattlease/internal/node/device"
	"wattlease/internal/node/hardware/model"
	"wattlease/internal/protocol/wire"
	"wattlease/internal/root/state"
)

// layout is the cluster that a world starts with.
type layout struct {
	genesis         state.Genesis
	roots, managers int
	nodes           []string
	spareMachine    bool               // the last node is not registered, and is powered down
	nodesPerProcess int                // consecutive nodes that share an agent, and so their sensors' instants and datagrams; 0 for no sharing at all
	ownAddresses    bool               // the nodes of an agent share no datagram after all
	sheets          []datasheet.Sheet  // by node; nil for ideal devices with the range in genesis
	variedWrites    bool               // a write lands anywhere within its sheet's time, not at the end of it
	partDevices     []datasheet.Device // of the parts that every node is made of; nil if each is one device
	snapshotAfter   int
}

func (l *layout) sheet(node int) datasheet.Sheet {
	if l.sheets != nil {
		return l.sheets[node]
	}
	return datasheet.Sheet{Range: datasheet.Range{Min: l.genesis.Min, Max: l.genesis.Max}, Device: datasheet.Ideal}
}

// observer is told what could be seen from outside the processes.
type observer interface {
	sent(from, to *process, m wire.Message) // to is nil if no process has the address
	received(from, to *process, m wire.Message)
	handled(to *process, m wire.Message) // once the program has returned from it
	extending(n *node, serial uint64, s device.Setting)
	landed(n *node)
	committed(c state.Command, result state.Result)
}

// universe is the time and the network of one run. It is not safe for concurrent use, but runs share nothing.
type universe struct {
	now   clock.Time    // true time
	later time.Duration // than firstWallTime, at the start
	queue queue
	rng   *rand.Rand
	network

	everyone  []*process
	afterStep func()
	failure   *Failure
	playsOn   bool      // unused watts do not end the run
	miss      *Failure  // the first time that they would have
	trace     io.Writer // nil for none
	verbose   bool      // the trace has every message

}

// world is one simulated cluster. A site and its halls are several worlds in one universe.
type world struct {
	*universe
	layout

	processes []*process
	roots     []*rootProcess
	managers  []*managerProcess
	nodes     []*node
	rootAddrs []netip.AddrPort

	upgradedAt clock.Time // until then the roots keep to format 3
	starving   starving

	log       committedLog
	requests  []*request
	observers []observer
}

// Failure is the first thing that went wrong in a run.
type Failure struct {
	At     time.Duration
	Check  string // a promise's key, or the name of another check
	Detail string
}

func (f *Failure) Error() string {
	return fmt.Sprintf("%s broke at %.6fs: %s", f.Check, f.At.Seconds(), f.Detail)
}

// newWorld returns a cluster whose processes have not started.
func newWorld(seed uint64, plan func(*world) layout) *world {
	return newUniverse(seed).newCluster("", plan)
}

func newUniverse(seed uint64) *universe {
	return &universe{rng: rand.New(rand.NewPCG(seed, 0)), afterStep: func() {}, network: network{latency: 100 * time.Microsecond}}
}

// newCluster adds a world. The names of its roots and managers begin with prefix.
func (u *universe) newCluster(prefix string, plan func(*world) layout) *world {
	w := &world{universe: u}
	l := plan(w)
	w.layout = l
	w.log.reset()
	for id := 1; id <= l.roots; id++ {
		r := &rootProcess{id: id, syncTime: time.Millisecond}
		w.add(&r.process, r, wire.RoleRoot, fmt.Sprint(prefix, "root:", id))
		w.roots, w.rootAddrs = append(w.roots, r), append(w.rootAddrs, r.addr)
	}
	for id := 1; id <= l.managers; id++ {
		m := &managerProcess{id: uint32(id)}
		w.add(&m.process, m, wire.RoleManager, fmt.Sprint(prefix, "manager:", id))
		w.managers = append(w.managers, m)
	}
	nodes := make([]node, len(l.nodes))
	for i, name := range l.nodes {
		n := &nodes[i]
		n.number, n.id = i, uint64(i+1)
		w.add(&n.process, n, wire.RoleNode, name)
		n.install(l.sheet(i), l.sheet(i).Min)
		n.unpowered = l.spareMachine && i == len(l.nodes)-1
		w.nodes = append(w.nodes, n)
	}
	w.startSensors()
	w.shareSockets()
	return w
}

func (w *world) add(p *process, code program, role wire.Role, name string) {
	index := len(w.everyone)
	ip := netip.AddrFrom4([4]byte{10, byte(index >> 16), byte(index >> 8), byte(index)})
	*p = process{w: w, program: code, role: role, name: name, index: index, addr: netip.AddrPortFrom(ip, 1), alarm: clock.Never}
	p.clock.reading = clock.Time(w.span(time.Second, 1000*time.Hour))
	w.processes, w.everyone = append(w.processes, p), append(w.everyone, p)
}

// processAt returns the process that listens on an address, or nil.
func (w *world) processAt(addr netip.AddrPort) *process {
	if !addr.Addr().Is4() {
		return nil
	}
	ip := addr.Addr().As4()
	if p := w.everyone[int(ip[1])<<16|int(ip[2])<<8|int(ip[3])]; p.addr == addr {
		return p
	}
	return nil
}

func (w *world) startAll() {
	for _, p := range w.processes {
		p.start()
	}
}

func (w *world) after(d time.Duration, f func()) { w.queue.push(w.now.Add(d), actionFunc(f)) }

// run lets time pass, unless something fails.
func (w *world) run(d time.Duration) {
	end := w.now.Add(d)
	for w.failure == nil && w.queue.next() <= end {
		w.now = w.queue.next()
		w.queue.pop().happen()
		w.afterStep()
	}
	if w.failure == nil {
		w.now = end
	}
}

// await runs until done says so, and reports whether it did within limit.
func (w *world) await(limit time.Duration, done func() bool) bool {
	const poll = 10 * time.Millisecond
	for end := w.now.Add(limit); !done(); w.run(poll) {
		if w.now >= end || w.failure != nil {
			return false
		}
	}
	return true
}

// close ends the steps that are suspended halfway.
func (w *world) close() {
	w.trace = nil
	for _, p := range w.everyone {
		p.kill()
	}
}

func (w *world) fail(check, format string, args ...any) {
	if w.failure == nil {
		w.failure = &Failure{time.Duration(w.now), check, fmt.Sprintf(format, args...)}
		w.trace = nil
	}
}

// missWatts fails `reuse` for watts that are left unused. A seed then plays on, so that this hides no broken safety promise.
func (w *world) missWatts(format string, args ...any) {
	if !w.playsOn {
		w.fail("reuse", format, args...)
	} else if w.miss == nil {
		w.miss = &Failure{time.Duration(w.now), "reuse", "unused watts: " + fmt.Sprintf(format, args...)}
		w.note("%v", w.miss)
	}
}

// note adds a line to the trace.
func (w *world) note(format string, args ...any) {
	if w.trace != nil {
		fmt.Fprintf(w.trace, "%10.6f %s\n", time.Duration(w.now).Seconds(), fmt.Sprintf(format, args...))
	}
}

// serving reports whether every registered node has taken a grant.
func (w *world) serving() bool {
	s := w.log.state
	for _, n := range w.nodes {
		if n.serial == 0 && (!s.Created() || s.Node(n.name) != nil) {
			return false
		}
	}
	return true
}

// setDemand takes a demand in the usual range, and gives the node as much of its own.
func (w *world) setDemand(n *node, demand power.Watts) {
	demand = rescale(demand, n.sheet.Range)
	w.note("%s demands %d W", n, demand)
	n.device.SetDemand(w.now, model.Steady(demand))
}

// slowest returns the longest of each time over all the devices.
func (w *world) slowest() (t datasheet.Timing) {
	for _, n := range w.nodes {
		t = t.Slower(n.sheet.Timing)
	}
	return t
}
