package sim

import (
	"testing"
	"time"

	"wattlease/internal/root/state"
)

// newDisobedientScript has n1 on record as ignoring its grants, and the other nodes cut for it.
func newDisobedientScript(t *testing.T, l layout) (s *script, obey func()) {
	t.Helper()
	s = newScriptIn(t, l)
	s.enforce(rack("n[1,3]", 2, 2200))
	obey = s.disobey(s.node(1))
	s.wait(namingLimit)
	s.demandRoomForDisobedient(time.Second)
	s.verdict()
	return s, obey
}

func TestOtherNodesAreCutForADeviceThatIgnoresItsGrants(t *testing.T) {
	s, obey := newDisobedientScript(t, tinyLayout("n", 3, 3, 2, 2, 4*lowest+4000))
	s.isolate(s.node(1).self())
	s.lasting(forGood, s.leader().down())
	s.demandRoomForDisobedient(8 * time.Second)
	s.heal()
	obey()
	s.wait(forgivingLimit)
	s.settle()
}

func TestNoFloorRisesIntoWhatADisobedientDeviceDraws(t *testing.T) {
	s, _ := newDisobedientScript(t, tinyLayout("n", 3, 3, 2, 2, 4*lowest+4000))
	s.save(floorOf("n3", lowest+1000))
	if s.wait(loweringLimit); s.node(3).setting.Floor != lowest {
		t.Errorf("n3 has a floor of %v in a rack that n1 fills", s.node(3).setting.Floor)
	}
}

func TestARemovedNodeIsMadeRoomForUntilItObeys(t *testing.T) {
	l := tinyLayout("n", 3, 3, 2, 2, 4*lowest+4000)
	l.genesis.MinEnclave = 1
	s, obey := newDisobedientScript(t, l)
	s.lose(s.between([]*process{s.node(1).self()}, processesOf(s.roots), true))
	s.enforce(state.Request{Kind: state.RemoveNodes, Nodes: "n1"})
	lowering := s.save(capOf(3900))
	s.wait(time.Second)
	if s.demandRoomForDisobedient(10 * time.Second); s.log.state.Enforced(lowering) {
		t.Error("the lowering is called enforced")
	}
	s.verdict()
	s.heal()
	obey()
	s.wait(forgivingLimit)
	s.until("the lowering is enforced", func() bool { return s.log.state.Enforced(lowering) })

	s.disobey(s.node(1))
	s.until("the stray is on record again", func() bool { return s.log.state.Overdraws().Machines == 1 })
}
