package sim

import (
	"fmt"
	"testing"
	"time"

	"wattlease/internal/base/datasheet"
)

// The root counts more as held than it offers, since the cuts of a lowering are settling. The
// node that answers first must not pay for all of that.
func TestTheFirstNodeToAnswerASuccessorIsNotSetToItsFloor(t *testing.T) {
	s := newScriptOn(t, slowToObey, 3, 7000)
	s.wait(3 * time.Second)
	s.rule(&rule{match: s.between([]*process{s.node(2).self()}, nil, false), delay: 25 * time.Millisecond})
	s.save(capOf(3000))
	s.wait(700 * time.Millisecond)
	s.managerFor(s.node(1)).down()
	s.keepOffFloors(7*time.Second, s.world.nodes[:4])
	s.verdict()
}

// The takeover has fitted, and then the offer falls.
func TestANodeThatAnswersASuccessorLateIsNotSetToItsFloor(t *testing.T) {
	for _, late := range []time.Duration{50 * time.Millisecond, 400 * time.Millisecond, 900 * time.Millisecond} {
		t.Run(fmt.Sprint(late), func(t *testing.T) {
			bmc, _ := datasheet.Named("bmc")
			s := newScriptOn(t, bmc, 3, 4000)
			s.wait(5 * time.Second)
			dead := s.managerFor(s.node(1))
			dead.down()
			s.until("there is a successor", func() bool { return s.managerFor(s.node(1)) != dead })
			s.after(late, s.hold(traffic(s.node(2).self(), nil)))
			s.after(20*time.Millisecond, func() { s.ask(capOf(3600)) })
			s.keepOffFloors(7*time.Second, s.world.nodes[:4])
			s.verdict()
		})
	}
}

func TestTakeoversUnderCircuitsWriteNoFloor(t *testing.T) {
	t.Parallel()
	report, _ := play(t, parse(t, `
duration: 16s
machine:
  {nodes: 128, cap: 320kW, enclave_size: 64, roots: 3, managers: 3, nodes_per_process: 8, device: inband, circuits: [
    {name: row, nodes: "n[0001-0096]", limit: 240kW}, {name: rack, nodes: "n[0001-0032]", limit: 78kW}]}
jobs:
  - {id: a, nodes: "n[0001-0016,0065-0096]", priority: high, power: [[0s, 2.9kW], [700ms, 1.9kW]], period: 1100ms, noise: 0.02}
  - {id: b, nodes: "n[0017-0064,0097-0128]", power: 3kW, noise: 0.02}
events:
  - {at: 1s, do: degrade, target: "n[0025-0040,0081-0104]", delay: 25ms, for: 15s}
  - {at: 3s, do: kill, target: "manager:e001", for: 1s}
  - {at: 6s, do: kill, target: "manager:e002", for: 1s}
  - {at: 9s, do: kill, target: "manager:e001", for: 1s}
  - {at: 12s, do: kill, target: "manager:e002", for: 1s}
`))
	if s := report.Scores; s.FloorWrites+s.FloorDrops > 0 {
		t.Errorf("%d floors were written, and %d leases ran out", s.FloorWrites, s.FloorDrops)
	}
}
