package sim

import (
	"slices"
	"strconv"
	"testing"
	"time"

	"wattlease/internal/verify/audit"
)

func TestManagersThatMakeNoPassesStillRenewLowerAndTakeOver(t *testing.T) {
	s := newScript(t, 3, 4000)
	s.stopPasses(forGood)
	s.keepLeases(4 * time.Second)
	s.enforce(capOf(2000))
	s.managerFor(s.node(1)).down()
	s.keepLeases(6 * time.Second)
	for _, n := range s.world.nodes[:4] {
		if headroom := n.limit() - lowest; headroom < 450 || headroom > 550 {
			t.Errorf("%s has %v, not half of its last target", n, headroom)
		}
	}
}

func TestNonsenseTargetsCostNoLeaseAndBreakNoCap(t *testing.T) {
	s := newScript(t, 3, 4000)
	s.garbleTargets(forGood, s.rng)
	s.keepLeases(4 * time.Second)
	s.enforce(capOf(2000))
	s.keepLeases(4 * time.Second)
	s.finish()
}

// The renewals alone take over half of this manager's time, and the swings want several times all of it.
func TestAManagerThatIsShortOfCPUKeepsEveryLeaseThroughALowering(t *testing.T) {
	t.Parallel()
	const slowdown = 30
	p := newPlayback(parse(t, `
duration: 20s
machine: {nodes: 512, cap: 1280kW, enclave_size: 128, roots: 3, managers: 1}
jobs:
  - {id: a, nodes: "n[0001-0200]", priority: high, power: [[0s, 3kW], [0.7s, 1.8kW]], period: 1.3s, spread: 0.03, noise: 0.04}
  - {id: b, nodes: "n[0201-0512]", power: [[0s, 3kW], [1.1s, 2.2kW]], period: 1.7s, spread: 0.03, noise: 0.04}
events: [{at: 10s, do: set_cap, cap: 1000kW, expect: ok}]
`), 1, nil)
	p.after(3*time.Second, func() {
		p.managers[0].costs = costs{slowdown * managerCosts.message, slowdown * managerCosts.datagramIn, slowdown * managerCosts.datagramOut}
	})
	record, _, err := p.play()
	if err != nil {
		t.Fatal(err)
	}
	report, err := audit.Judge(record)
	if err != nil {
		t.Fatal(err)
	}
	if !report.Promises[audit.Cap].OK || !report.Promises[audit.CapChange].OK || report.Scores.FloorDrops > 0 {
		report.Print(t.Output())
		t.Fail()
	}
}

func TestManagersThatAreAllShortOfCPUKeepTheirEnclaves(t *testing.T) {
	s := newScriptIn(t, tinyLayout("n", 3, 4, 4, 2, 8*(lowest+1000)))
	owners := func() (all []*process) {
		for _, n := range s.world.nodes[:8] {
			all = append(all, s.managerFor(n))
		}
		return all
	}
	before := owners()
	for round := range 60 {
		for _, m := range s.managers {
			s.lasting(150*time.Millisecond, m.pause())
		}
		if round == 10 { // and one of them is also late in reading
			s.rule(&rule{match: traffic(nil, before[0]), delay: 400 * time.Millisecond})
		}
		s.keepLeases(160 * time.Millisecond)
	}
	if after := owners(); !slices.Equal(before, after) {
		t.Errorf("the nodes went from %v to %v", before, after)
	}
}

func TestAManagerThatIsCutFromItsNodesIsReplacedInTimeThoughAllAreShortOfCPU(t *testing.T) {
	for cutAt := 20; cutAt < 26; cutAt++ { // at each phase of the renewals
		t.Run(strconv.Itoa(cutAt), func(t *testing.T) {
			s := newScriptIn(t, tinyLayout("n", 3, 4, 4, 2, 8*(lowest+1000)))
			cutOff := s.managerFor(s.node(1))
			for round := range 60 {
				for _, m := range s.managers {
					s.lasting(100*time.Millisecond, m.pause())
				}
				if round == cutAt {
					s.lose(s.between([]*process{cutOff}, processesOf(s.world.nodes), true))
				}
				s.keepLeases(130 * time.Millisecond)
			}
		})
	}
}
