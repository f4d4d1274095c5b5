package sim

import (
	"slices"
	"testing"
	"time"

	"wattlease/internal/protocol/wire"
	"wattlease/internal/root"
	"wattlease/internal/root/consensus"
	"wattlease/internal/verify/audit"
)

func TestAHalfFailureCostsNoLeaseAndNoService(t *testing.T) {
	for _, half := range halfFailures {
		t.Run(half.name, func(t *testing.T) {
			s := newScript(t, 5, 4000)
			s.outlast(half, s.node(1))
			s.verdict()
		})
	}
}

// A follower then hears a newcomer that the leader does not, and only the other agents can tell whose link is at fault.
func TestOneAgentThatTheLeaderCannotHearDeposesNobody(t *testing.T) {
	s := newScript(t, 5, 4000)
	moved, ledFrom := s.node(1), s.log.ledFrom
	repair := s.lose(s.between([]*process{moved.self()}, []*process{s.leader().self()}, true))
	moved.changePort()
	s.restart(moved.self())
	othersLapsed := func() bool { return slices.ContainsFunc(s.world.nodes[1:], (*node).lapsed) }
	if s.await(15*time.Second, othersLapsed) || s.log.ledFrom != ledFrom {
		t.Fatalf("there was an election, or another node's lease ran out: %s", s.potentials())
	}
	s.demandService(moved)
	repair()
	s.settle()
}

// viewOf returns what the leader would tell operators of a manager.
func (s *script) viewOf(m *process) root.ManagerView {
	views := s.leader().root.View(s.leader().now()).Managers
	id := m.program.(*managerProcess).id
	return views[slices.IndexFunc(views, func(v root.ManagerView) bool { return v.Manager == id })]
}

func (s *script) fences() (sum uint64) {
	for _, e := range s.log.state.Enclaves {
		sum += e.Fence
	}
	return sum
}

func (s *script) keepManagers(d time.Duration) {
	s.t.Helper()
	before := s.fences()
	s.keepLeases(d)
	if s.fences() != before {
		s.t.Fatal("an enclave was moved")
	}
}

func TestAManagerThatMissesNodesIsNamedAndGetsNoEnclaveUntilItIsWell(t *testing.T) {
	s := newScript(t, 3, 4000)
	deaf := s.managerFor(s.node(1))
	for _, m := range s.managersBesides(deaf) {
		if m != s.managerFor(s.node(3)) {
			m.down() // so that the deaf one will be the idlest
		}
	}
	repair := s.lose(s.between([]*process{deaf}, processesOf(s.world.nodes), false))
	s.keepLeases(2 * time.Second)
	s.keepManagers(20 * time.Second)
	if len(s.viewOf(deaf).Unreached) == 0 || len(s.viewOf(s.managerFor(s.node(1))).Unreached) > 0 {
		t.Fatalf("the deaf manager is shown as %+v", s.viewOf(deaf))
	}
	repair()
	s.until("it serves again", func() bool { return s.managerFor(s.node(1)) == deaf || s.managerFor(s.node(3)) == deaf })
	if view := s.viewOf(deaf); len(view.Unreached) > 0 {
		t.Fatalf("it is still shown as %+v", view)
	}
}

func TestAnEnclaveDoesNotPassBetweenManagersThatEachMissANode(t *testing.T) {
	s := newScript(t, 3, 4000)
	own := s.managerFor(s.node(1))
	s.lose(s.between([]*process{own}, []*process{s.node(1).self()}, false))
	s.lose(s.between(s.managersBesides(own), []*process{s.node(2).self()}, false))
	s.wait(30 * time.Second)
	if s.log.state.Enclave("e001").Fence > s.log.state.Enclave("e002").Fence {
		t.Fatal("the enclave was moved")
	}
}

func TestANodeThatLosesMostOfItsDatagramsMovesNothingAndAccusesNobody(t *testing.T) {
	s := newScript(t, 3, 4000)
	fences := s.fences()
	s.rule(&rule{match: s.between([]*process{s.node(1).self()}, nil, false), loss: 0.7})
	accused := func(m *process) bool { return len(s.viewOf(m).Unreached) > 0 }
	if s.await(time.Minute, func() bool { return s.fences() != fences || slices.ContainsFunc(processesOf(s.managers), accused) }) {
		t.Errorf("at %v, the leader sees %+v", s.now, s.leader().root.View(s.leader().now()).Managers)
	}
	s.verdict()
}

func TestAManagerThatKeepsFailingWaitsEverLongerForWork(t *testing.T) {
	s := newScript(t, 3, 4000)
	flapper, serves := s.managerFor(s.node(1)), 0
	for _, m := range s.managersBesides(flapper) {
		if m != s.managerFor(s.node(3)) {
			m.down()
		}
	}
	for range 10 {
		s.lasting(2*time.Second, flapper.pause())
		s.wait(5 * time.Second)
		if s.managerFor(s.node(1)) == flapper || s.managerFor(s.node(3)) == flapper {
			serves++
		}
	}
	if serves > 2 {
		t.Errorf("it was given an enclave back %d times", serves)
	}
}

func TestASlowManagerAndASlowRootAreNamed(t *testing.T) {
	s := newScript(t, 5, 4000)
	manager, slowRoot := s.managerFor(s.node(1)), s.leader()
	s.rule(&rule{match: s.between([]*process{manager, slowRoot.self()}, nil, false), delay: 50 * time.Millisecond})
	s.keepLeases(40 * time.Second)
	for _, m := range processesOf(s.managers) {
		if s.viewOf(m).Slow != (m == manager) {
			t.Errorf("%s is shown as %+v", m, s.viewOf(m))
		}
	}
	replicas := s.leader().replica.Status().Replicas
	if i := slices.IndexFunc(replicas, func(m consensus.Member) bool { return m.Slow != (m.ID == slowRoot.id) }); i >= 0 {
		t.Errorf("%s is slow, and the leader shows %+v", slowRoot, replicas[i])
	}
}

// A process that is busy for a moment overflows its socket. That says nothing of the leader's network.
func TestAMomentsOverloadDeposesNoLeader(t *testing.T) {
	busy := map[string]func(s *script) []*process{
		"of the leader":   func(s *script) []*process { return []*process{s.leader().self()} },
		"of the managers": func(s *script) []*process { return processesOf(s.managers) },
	}
	for name, victims := range busy {
		t.Run(name, func(t *testing.T) {
			const moment = 200 * time.Millisecond
			s := newScript(t, 3, 4000)
			ledFrom := s.log.ledFrom
			for range 10 {
				for _, p := range victims(s) {
					s.spoil(moment, &rule{match: traffic(nil, p, wire.KindHello, wire.KindWelcome), loss: 1}, p.name+" overflows")
					s.soon(moment/2, func() { s.lasting(moment/2, p.pause()) })
				}
				s.wait(3 * time.Second)
			}
			if s.log.ledFrom != ledFrom {
				t.Error("there was an election")
			}
		})
	}
}

func TestDistantRootsKeepTheirLeaderAndTheirManagers(t *testing.T) {
	s := newScript(t, 5, 4000)
	ledFrom := s.log.ledFrom
	s.rule(&rule{match: s.between(processesOf(s.roots), s.processes, false), delay: 200 * time.Millisecond})
	s.keepManagers(20 * time.Second)
	if s.log.ledFrom != ledFrom {
		t.Error("there was an election")
	}
}

func TestADeathUnderDistantRootsCostsNoLease(t *testing.T) {
	victims := map[string]func(s *script) *process{
		"of a manager":  func(s *script) *process { return s.managerFor(s.node(1)) },
		"of the leader": func(s *script) *process { return s.leader().self() },
	}
	for name, victim := range victims {
		for _, delay := range []time.Duration{200 * time.Millisecond, 249 * time.Millisecond} {
			for phase := range 5 { // of the renewals, which are 500 ms apart
				t.Run(name, func(t *testing.T) {
					s := newScript(t, 5, 4000)
					s.rule(&rule{match: s.between(processesOf(s.roots), s.processes, false), delay: delay})
					s.keepLeases(5*time.Second + time.Duration(phase)*190*time.Millisecond)
					victim(s).down()
					s.keepLeases(6 * time.Second)
				})
			}
		}
	}
}

// The survey must not wait out the roots' distance once more for its pings, and twice more for its end.
func TestADeafManagerUnderDistantRootsIsNamedAndCostsNoLease(t *testing.T) {
	for phase := range 5 { // of the renewals, which are 500 ms apart
		t.Run("", func(t *testing.T) {
			s := newScript(t, 5, 4000)
			s.rule(&rule{match: s.between(processesOf(s.roots), s.processes, false), delay: 140 * time.Millisecond})
			s.keepLeases(5*time.Second + time.Duration(phase)*190*time.Millisecond)
			deaf := s.managerFor(s.node(1))
			s.lose(s.between([]*process{deaf}, processesOf(s.world.nodes), false))
			s.keepLeases(1700 * time.Millisecond)
			if len(s.viewOf(deaf).Unreached) == 0 {
				t.Errorf("it is shown as %+v", s.viewOf(deaf))
			}
			s.keepLeases(5 * time.Second)
		})
	}
}

func TestADeafManagerCostsNoLeaseWhereASurveyWouldComeTooLate(t *testing.T) {
	for phase := range 5 { // of the renewals, which are 500 ms apart
		t.Run("", func(t *testing.T) {
			s := newScript(t, 5, 4000)
			s.rule(&rule{match: s.between(processesOf(s.roots), s.processes, false), delay: 200 * time.Millisecond})
			s.keepLeases(5*time.Second + time.Duration(phase)*190*time.Millisecond)
			deaf := s.managerFor(s.node(1))
			s.lose(s.between([]*process{deaf}, processesOf(s.world.nodes), false))
			if s.keepLeases(7 * time.Second); len(s.viewOf(deaf).Unreached) == 0 {
				t.Errorf("it is shown as %+v", s.viewOf(deaf))
			}
		})
	}
}

func TestDistantRootsElectALeader(t *testing.T) {
	s := newScript(t, 5, 4000)
	s.rule(&rule{match: s.between(processesOf(s.roots), s.processes, false), delay: 300 * time.Millisecond})
	s.wait(5 * time.Second)
	ledFrom := s.log.ledFrom
	s.leader().down()
	s.until("another leads", func() bool { return s.log.ledFrom != ledFrom })
}

// narrow puts some processes behind a link of that speed each way, and returns the function that ends that.
func (w *world) narrow(behind []*process, link bottleneck) (lift func()) {
	outward := w.between(behind, nil, true)
	inward := func(from, to *process, m wire.Message) bool { return outward(to, from, m) }
	liftOut, liftIn := w.impose(&rule{match: outward, link: new(link)}), w.impose(&rule{match: inward, link: new(link)})
	return func() {
		liftOut()
		liftIn()
	}
}

// Without a pace, the queue holds every message for a second and the leases run out.
func TestAManagerBehindANarrowLinkKeepsItsNodes(t *testing.T) {
	for _, seed := range []uint64{1, 6, 8} {
		t.Run("", func(t *testing.T) { playBehindANarrowLink(t, seed) })
	}
}

func playBehindANarrowLink(t *testing.T, seed uint64) {
	t.Parallel()
	p := newPlayback(parse(t, `
duration: 15s
machine: {nodes: 240, cap: 600kW, enclave_size: 120, roots: 3, managers: 1}
jobs:
  - {id: a, nodes: "n[0001-0096]", priority: high, power: [[0s, 3kW], [2s, 1.8kW]], period: 3s, spread: 0.03, noise: 0.02}
  - {id: b, nodes: "n[0097-0240]", power: [[0s, 3kW], [3.1s, 2.4kW]], period: 4.3s, spread: 0.03, noise: 0.02}
`), seed, nil)
	p.after(2*time.Second, func() { p.narrow(processesOf(p.managers), bottleneck{bitsPerSecond: 2e6, queue: time.Second}) })
	record, _, err := p.play()
	if err != nil {
		t.Fatal(err)
	}
	report, err := audit.Judge(record)
	if err != nil {
		t.Fatal(err)
	}
	if !report.OK || report.Scores.FloorDrops > 0 {
		report.Print(t.Output())
		t.Fail()
	}
}

// A dip of 1 s is over before its watts have reached another enclave. Following it misplaces 13%.
func TestDistantRootsDoNotChaseShortDips(t *testing.T) {
	t.Parallel()
	report, _ := play(t, parse(t, `
duration: 15s
machine: {nodes: 128, cap: 320kW, enclave_size: 64, roots: 3, managers: 2}
jobs:
  - {id: a, nodes: "n[0001-0064]", priority: high, power: [[0s, 3kW], [2s, 1.8kW]], period: 3s}
  - {id: b, nodes: "n[0065-0128]", power: 3kW}
events: [{at: 500ms, do: degrade, target: "root:all", delay: 200ms, for: 14s}]
`))
	if report.Scores.MisplacedPct > 9 {
		t.Errorf("%.1f%% misplaced", report.Scores.MisplacedPct)
	}
}
