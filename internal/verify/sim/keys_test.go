package sim

import (
	"testing"
	"time"

	"wattlease/internal/protocol/wire"
	"wattlease/internal/root/state"
)

// newRotatedScript gives n1 and n2 new keys.
func newRotatedScript(t *testing.T) *script {
	t.Helper()
	s := newScript(t, 3, 4000)
	for _, n := range s.world.nodes[:2] {
		n.key = s.save(state.Request{Kind: state.RotateKey, Nodes: n.name})
		s.restart(n.self())
	}
	s.settle()
	s.wait(10 * time.Second)
	return s
}

func TestASurveyReachesNodesWithNewKeys(t *testing.T) {
	s := newRotatedScript(t)
	s.lose(s.between([]*process{s.managerFor(s.node(1))}, processesOf(s.world.nodes[:2]), false))
	s.keepLeases(6 * time.Second)
}

func TestAProbeReachesANodeWithANewKey(t *testing.T) {
	s := newRotatedScript(t)
	n, probed := s.node(1), false
	s.lose(func(from, _ *process, m wire.Message) bool {
		if probe, ok := m.(*wire.Probe); ok && probe.Serial == n.key {
			probed = true
		}
		return from == n.self() && !probed
	})
	s.wait(7 * time.Second)
	q := s.ask(state.Request{Kind: state.NodesOff, Nodes: n.name})
	s.until("the request is answered", func() bool { return q.answered })
	if q.result.Refusal == nil {
		t.Fatal("a node that runs was switched off")
	}
}
