package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"wattlease/internal/base/datasheet"
	"wattlease/internal/base/power"
	"wattlease/internal/protocol/wire"
	"wattlease/internal/root/state"
)

// script is a storm that a test writes by hand. The checker watches every step of it.
type script struct {
	*storm
	t *testing.T
}

// newScript returns a settled cluster with three managers, whose nodes all demand
// the most. The enclaves e001 and e002 have n1, n2 and n3, n4; n5 is not registered, and is powered down.
// Clocks drift as far as they may, and in the worst direction.
func newScript(t *testing.T, roots int, headroom power.Watts) *script {
	t.Helper()
	return newScriptOn(t, datasheet.Ideal, roots, headroom)
}

func newScriptOn(t *testing.T, device datasheet.Device, roots int, headroom power.Watts) *script {
	t.Helper()
	l := tinyLayout("n", roots, 3, 2, 2, 4*lowest+headroom)
	l.genesis.Device, l.sheets = device, slices.Repeat([]datasheet.Sheet{{Range: usualRange, Device: device}}, len(l.nodes))
	return newScriptIn(t, l)
}

func newScriptIn(t *testing.T, l layout) *script {
	t.Helper()
	t.Parallel()
	s := &script{&storm{checker: newChecker(newWorld(1, func(*world) layout { return l }))}, t}
	var trace strings.Builder
	s.trace = &trace
	t.Cleanup(func() {
		if s.close(); t.Failed() || testing.Verbose() {
			t.Log("\n" + trace.String())
		}
	})
	for _, p := range s.processes {
		p.setDrift(worstDrift(p))
	}
	for _, n := range s.world.nodes {
		s.setDemand(n, highest)
	}
	s.startAll()
	s.settle()
	s.wait(time.Second)
	return s
}

func (s *script) node(number int) *node { return s.world.nodes[number-1] }

func (s *script) verdict() {
	s.t.Helper()
	if s.failure != nil {
		s.t.Fatal(s.failure)
	}
}

func (s *script) wait(d time.Duration) {
	s.t.Helper()
	s.run(d)
	s.verdict()
}

// until waits for something that the script needs in order to prove anything.
func (s *script) until(what string, done func() bool) {
	s.t.Helper()
	reached := s.await(reuseLimit, done)
	if s.verdict(); !reached {
		s.t.Fatalf("waited in vain until %s", what)
	}
}

// settle waits until everything is in order.
func (s *script) settle() {
	s.t.Helper()
	s.demandOrder()
	s.verdict()
}

// finish lets the faults outlast every lease, ends them, and demands recovery.
func (s *script) finish() {
	s.t.Helper()
	s.wait(7 * time.Second)
	s.heal()
	s.demandMachinesFound(nil)
	s.settle()
}

// save waits for a request's answer, and returns its revision.
func (s *script) save(r state.Request) uint64 {
	s.t.Helper()
	q := s.ask(r)
	if s.until("the request is answered", func() bool { return q.answered }); q.result.Refusal != nil {
		s.t.Fatal(q.result.Refusal.Message)
	}
	return q.result.Revision
}

func (s *script) enforce(r state.Request) {
	s.t.Helper()
	revision := s.save(r)
	s.until("the change is enforced", func() bool { return s.log.state.Enforced(revision) })
}

func capOf(headroom power.Watts) state.Request {
	return state.Request{Kind: state.SetCap, Watts: 4*lowest + headroom}
}

func moveOf(node, to string) state.Request {
	return state.Request{Kind: state.MoveNodes, Nodes: node, To: to}
}

// lose drops traffic until the result is called, or else the script finishes.
func (s *script) lose(match matcher) (lift func()) { return s.rule(&rule{match: match, loss: 1}) }

// hold keeps traffic back, and delivers it when lifted.
func (s *script) hold(match matcher) (lift func()) { return s.rule(&rule{match: match, hold: true}) }

func (s *script) rule(r *rule) (lift func()) {
	lift = s.impose(r)
	s.lasting(forGood, lift)
	return lift
}

// delayFirst holds back the first message that matches, and loses none after it.
func (s *script) delayFirst(match matcher) (deliver func()) {
	s.t.Helper()
	caught := false
	lift := s.hold(func(from, to *process, m wire.Message) bool {
		first := !caught && match(from, to, m)
		caught = caught || first
		return first
	})
	return func() {
		s.t.Helper()
		if lift(); !caught {
			s.t.Fatal("the message to be delayed was never sent")
		}
	}
}

func (s *script) isolate(p *process) (lift func()) {
	return s.lose(s.between([]*process{p}, nil, false))
}

// depose cuts a node's manager off from the roots, and waits until it has a successor.
func (s *script) depose(n *node) (deposed *process) {
	s.t.Helper()
	deposed = s.managerFor(n)
	s.lose(s.between([]*process{deposed}, processesOf(s.roots), false))
	s.until(fmt.Sprint(deposed, " is replaced"), func() bool { return s.managerFor(n) != deposed })
	return deposed
}

func (s *script) restart(p *process) { p.down()() }
