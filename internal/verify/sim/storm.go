package sim

import (
	"fmt"
	"io"
	"runtime/debug"
	"strings"
	"time"

	"wattlease/internal/base/datasheet"
	"wattlease/internal/base/power"
	"wattlease/internal/node/hardware/model"
	"wattlease/internal/protocol/wire"
	"wattlease/internal/root/state"
)

// forGood is the length of a fault that only healing ends.
const forGood = time.Hour

// Trace says what a run prints as it goes.
type Trace struct {
	To       io.Writer // nil for nothing
	Messages bool      // every message and write, not only faults, entries and changed settings
}

// storm is one seed's faults, and the operators who work through them.
type storm struct {
	*checker
	wired      bool // it has circuits, or its operators add some
	healed     bool
	lifts      []func()
	backup     []byte
	rearranged bool // machines were changed or the roots restored, so some may have to be found
	recovered  bool // the roots were restored, or a loss was accepted
	tidying    bool
	theme
}

// Run plays one seed: a tiny cluster goes through a storm of faults and requests,
// is healed, and must then use its whole cap again. It returns nil if all held.
func Run(seed uint64, trace Trace) (failure *Failure) {
	s := &storm{checker: newChecker(newWorld(seed, func(w *world) layout { return drawLayout(w, Wired(seed)) })), wired: Wired(seed)}
	s.trace, s.verbose = trace.To, trace.Messages && trace.To != nil
	defer func() {
		if r := recover(); r != nil {
			s.fail("panic", "%v\n%s", r, debug.Stack())
		} else {
			s.close()
		}
		failure = s.failure
	}()
	for _, n := range s.world.nodes {
		s.note("%s takes %d to %d W on a device that is %v", n, n.sheet.Min, n.sheet.Max, datasheet.Spec(n.sheet.Device))
	}
	for _, c := range s.genesis.Circuits {
		s.note("%s limits %s to %d W", c.Name, c.Nodes, c.Limit)
	}
	s.setScene()
	s.startAll()
	if s.chance(0.95) && !s.await(reuseLimit, s.serving) {
		s.fail("reuse", "a healthy cluster did not start")
	}
	switch kind, half := s.rng.IntN(10), drawHalfKind(seed); {
	case half == halfAlone && len(s.managers) > 1:
		s.halfFail()
	case half == halfInStorm && len(s.managers) > 1:
		s.blowWithHalfFailure()
	case kind == 0 && len(s.managers) > 1:
		s.rideThrough()
	case kind <= 2:
		s.limpOn()
	case kind == 3 && len(s.managers) > 1:
		s.siege()
	case drawsSchedule(seed):
		s.blowWithSchedule()
	default:
		s.blow()
	}
	s.heal()
	s.rollCall(nil)
	s.demandRecovery()
	return nil
}

// tinyLayout is a cluster with enclaves of one size, and one node to spare.
func tinyLayout(prefix string, roots, managers, enclaves, size int, limit power.Watts) layout {
	l := layout{roots: roots, managers: managers, spareMachine: true}
	for i := range enclaves*size + 1 {
		l.nodes = append(l.nodes, fmt.Sprint(prefix, i+1))
	}
	l.genesis = state.Genesis{
		Epoch: 1, Cap: limit, Feed: power.Max, Nodes: fmt.Sprintf("%s[1-%d]", prefix, enclaves*size),
		Limits: state.Limits{Min: lowest, Max: highest, MinEnclave: 1, MaxEnclave: 2 * size, EnclaveSize: size},
	}
	return l
}

func drawLayout(w *world, wired bool) layout {
	prefix, enclaves, size := "n", pick(w, 2, 2, 2, 3, 4), pick(w, 2, 2, 3)
	if w.chance(0.02) { // a roster then takes more than one datagram
		prefix, enclaves, size = strings.Repeat("n", wire.MaxName-2), 2, 14
	}
	l := tinyLayout(prefix, pick(w, 3, 3, 3, 3, 5), pick(w, 1, 2, 2, 2, 3, 3), enclaves, size, 0)
	w.drawHardware(&l)
	if l.snapshotAfter = pick(w, 0, 2000, 10_000); w.chance(0.15) {
		// The root merges enclaves this small whenever operators make them.
		l.genesis.FollowJobs, l.genesis.MaxEnclave = true, 0
	}
	if wired && w.chance(0.9) {
		l.genesis.Circuits = w.drawWiring(&l, enclaves*size)
	}
	return l
}

func (w *world) watts(low, high power.Watts) power.Watts {
	return low + power.Watts(w.rng.Int64N(int64(max(high-low, 0))+1))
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

// setScene draws what holds for the whole run. Each seed leaves out most kinds of
// fault and request, so that the rest meet each other more often.
func (s *storm) setScene() {
	s.latency = pick(s.world, 100*time.Microsecond, time.Millisecond, 3*time.Millisecond)
	syncTime, worst := pick(s.world, time.Millisecond, time.Millisecond, 10*time.Millisecond), s.chance(0.6)
	for _, r := range s.roots {
		r.syncTime = syncTime
	}
	for _, p := range s.processes {
		if worst {
			p.setDrift(worstDrift(p))
		} else {
			p.setDrift(pick(s.world, -maxDrift, 0, maxDrift))
		}
	}
	s.drawDemands()
	if s.theme = (theme{some(s.world, faults), some(s.world, acts)}); s.chance(0.5) {
		s.theme = pick(s.world, themes...)
	}
	if s.wired {
		s.wireScene()
	}
}

// worstDrift makes leases last long, and their grantors reclaim them early.
func worstDrift(p *process) float64 {
	if p.role == wire.RoleNode {
		return -maxDrift
	}
	return maxDrift
}

// some draws a subset that is not empty.
func some[T any](w *world, all []T) (kept []T) {
	for share := pick(w, 0.2, 0.4, 1); len(kept) == 0; {
		for _, item := range all {
			if w.chance(share) {
				kept = append(kept, item)
			}
		}
	}
	return kept
}

func (s *storm) drawDemands() {
	for _, n := range s.world.nodes {
		s.setDemand(n, pick(s.world, lowest, highest, highest, s.watts(lowest, highest)))
	}
}

// setDemand takes a demand in the usual range, and gives the node as much of its own.
func (w *world) setDemand(n *node, demand power.Watts) {
	demand = rescale(demand, n.sheet.Range)
	w.note("%s demands %d W", n, demand)
	n.device.SetDemand(w.now, model.Steady(demand))
}

// blow runs the storm: plots around a few nodes, and other events anywhere.
func (s *storm) blow() {
	s.run(s.span(0, 400*time.Millisecond))
	length := pick(s.world, 2*time.Second, 6*time.Second, 7*time.Second, 11*time.Second)
	if s.chance(0.3) {
		s.weather(length)
	}
	focus := s.anyNode()
	for range 1 + s.rng.IntN(2) {
		s.soon(s.span(0, length/4), func() { s.plot(focus, 1+s.rng.IntN(6)) })
	}
	for range pick(s.world, 0, 2, 6, 12) {
		s.soon(s.span(0, length), func() { pick(s.world, s.acts...)(s, pick(s.world, focus, s.anyNode())) })
	}
	for range pick(s.world, 0, 0, 2, 5) {
		s.soon(s.span(0, length), func() { pick(s.world, s.menu...)(s, pick(s.world, focus, s.anyNode())) })
	}
	s.run(length)
}

func (s *storm) anyNode() *node { return pick(s.world, s.world.nodes[:len(s.nodes)-1]...) }

// soon runs f after a while, unless the storm is over by then.
func (s *storm) soon(d time.Duration, f func()) {
	s.after(d, func() {
		if !s.healed {
			f()
		}
	})
}

// lasting lifts a fault after a while, or else when the storm ends.
func (s *storm) lasting(d time.Duration, lift func()) {
	i := len(s.lifts)
	s.lifts = append(s.lifts, lift)
	s.soon(d, func() {
		s.lifts[i] = func() {}
		lift()
	})
}

func (s *storm) heal() {
	s.note("the faults end")
	s.healed = true
	for _, lift := range s.lifts {
		lift()
	}
	s.lifts = nil
	s.drawDemands()
}
