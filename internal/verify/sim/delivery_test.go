package sim

import (
	"slices"
	"testing"
	"time"

	"wattlease/internal/protocol/wire"
	"wattlease/internal/root"
	"wattlease/internal/root/state"
)

// newScriptOfFullEnclaves has two managers, and two enclaves of 64 nodes, most of which are no witnesses.
func newScriptOfFullEnclaves(t *testing.T) *script {
	t.Helper()
	s := newScriptIn(t, tinyLayout("n", 3, 2, 2, 64, 128*(lowest+1000)))
	s.wait(3 * time.Second)
	return s
}

// enclaveView returns what the leader would tell operators of a node's enclave.
func (s *script) enclaveView(n *node) root.EnclaveView {
	views, name := s.leader().root.View(s.leader().now()).Enclaves, s.log.state.Node(n.name).Enclave
	return views[slices.IndexFunc(views, func(v root.EnclaveView) bool { return v.Name == name })]
}

func TestANodeThatGetsNoGrantsIsGivenToAnotherManagerInTime(t *testing.T) {
	s := newScriptOfFullEnclaves(t)
	s.lose(s.between([]*process{s.managerFor(s.node(2))}, []*process{s.node(2).self()}, true))
	s.keepLeases(8 * time.Second)
}

func TestNodesThatNoGrantReachesAreShownAsSilentAtTheirFloors(t *testing.T) {
	s := newScript(t, 3, 4000)
	s.lose(s.between(processesOf(s.managers), processesOf(s.world.nodes), true))
	s.wait(10 * time.Second)
	if totals := s.enclaveView(s.node(1)).Totals; totals.Answering != 0 || totals.Setting != 2*lowest {
		t.Errorf("n1 is at %v, and its enclave is shown as %+v", s.node(1).limit(), totals)
	}
	s.finish()
}

func TestAManagerWithABadLinkToItsNodesLosesThemForAsLongAsThatLasts(t *testing.T) {
	t.Parallel()
	long := func(_, _ *process, m wire.Message) bool { return len(new(wire.Encoder).Append(nil, m)) > 1000 }
	for name, spoil := range map[string]func(s *script, m *process) *rule{
		"it loses half": func(s *script, m *process) *rule {
			return &rule{match: s.between([]*process{m}, processesOf(s.world.nodes), true), loss: 0.5}
		},
		"it loses long datagrams, such as those of an agent's many reports": func(_ *script, m *process) *rule {
			lost := either(traffic(nil, m, wire.KindReport), long)
			return &rule{match: func(from, to *process, message wire.Message) bool { return to == m && lost(from, to, message) }, loss: 1}
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newScriptOfFullEnclaves(t)
			bad := s.managerFor(s.node(1))
			serves := func() bool { return s.managerFor(s.node(1)) == bad || s.managerFor(s.node(128)) == bad }
			repair := s.rule(spoil(s, bad))
			if s.keepLeases(cureLimit); serves() || s.await(20*time.Second, serves) {
				t.Fatalf("it serves an enclave at %v", s.now)
			}
			if len(s.viewOf(bad).Unreached) == 0 {
				t.Errorf("it is shown as %+v", s.viewOf(bad))
			}
			repair()
			s.until("it serves again", serves)
		})
	}
}

// Whatever happens to its manager or its members, an enclave that is shown as answering is shown with all that they are set to.
func TestTotalsCoverNodesThatTheirManagerHasNotHeard(t *testing.T) {
	for name, change := range map[string]func(s *script){
		"a takeover": func(s *script) {
			s.isolate(s.node(1).self())
			s.managerFor(s.node(1)).down()
		},
		"a move": func(s *script) {
			s.lose(traffic(nil, s.managerFor(s.node(1)), wire.KindRoster))
			s.save(moveOf("n3", "e001"))
		},
	} {
		t.Run(name, func(t *testing.T) {
			l := tinyLayout("n", 3, 3, 2, 2, 4*highest)
			l.genesis.MinEnclave = 1
			s := newScriptIn(t, l)
			change(s)
			for range 50 { // until just before a manager that gets no roster is replaced, and the node that moved rises
				s.wait(10 * time.Millisecond)
				view := s.enclaveView(s.node(1))
				short := view.Totals.Draw + view.Totals.Unmeasured
				for _, n := range s.world.nodes[:4] {
					if s.log.state.Node(n.name).Enclave == view.Name {
						short -= n.draw()
					}
				}
				if view.Answering && short < 0 {
					t.Fatalf("%+v is %v short", view, -short)
				}
			}
		})
	}
}

func TestAManagerThatStopsGettingRostersLosesItsEnclave(t *testing.T) {
	s := newScript(t, 3, 4000)
	s.lose(traffic(nil, s.managerFor(s.node(1)), wire.KindRoster))
	revision := s.save(floorOf("n1", lowest+100))
	if !s.await(cureLimit, func() bool { return s.log.state.Enforced(revision) }) {
		t.Error("the floor is not enforced")
	}
	s.verdict()
}

func TestALeaderWhoseLinkDropsLongDatagramsHandsOver(t *testing.T) {
	s := newScriptOfFullEnclaves(t)
	bad := s.leader().self()
	s.lose(func(from, to *process, m wire.Message) bool {
		return m != nil && (from == bad || to == bad) && len(new(wire.Encoder).Append(nil, m)) > 750
	})
	revision := s.save(floorOf("n1", lowest+100))
	if s.keepLeases(5 * time.Second); s.leader().self() == bad || !s.log.state.Enforced(revision) {
		t.Errorf("%v leads, and the floor is %+v", s.leader(), s.log.state.Outcome(revision))
	}
}

func TestLateNodesFloorNoNeighbourWhileTheLeaderIsSilent(t *testing.T) {
	s := newScriptOfFullEnclaves(t)
	for i := range 32 {
		s.isolate(s.node(i + 1).self())
	}
	s.save(state.Request{Kind: state.SetCap, Watts: 128 * (lowest + 400)})
	s.until("the cuts are sent", func() bool { return s.node(64).limit() < lowest+500 })
	s.lose(s.between(processesOf(s.roots), processesOf(s.managers), true))
	if s.await(time.Second, func() bool { return s.node(64).limit() < lowest+200 }) {
		t.Errorf("n64 is cut to %v", s.node(64).limit())
	}
	s.wait(5 * time.Second) // the checker sees the lowering through
}
