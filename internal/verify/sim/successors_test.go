package sim

import (
	"testing"
	"time"

	"wattlease/internal/base/datasheet"
	"wattlease/internal/base/power"
	"wattlease/internal/root/state"
)

var spareIsOff = state.Request{Kind: state.NodesOff, Nodes: "n1", Spare: true}

// replace brings a node back as another machine at another address.
func (s *script) replace(n *node) {
	s.powerDown(n)
	n.id += 100
	n.changePort()
	s.powerUp(n)
	s.wait(2 * longWait)
}

func TestAnOperatorCanEndTheHoldOfAMachineThatWasReplaced(t *testing.T) {
	s := newHoldScript(t, "n[1-4]", datasheet.NeverReclaim)
	s.replace(s.node(1))
	s.save(spareIsOff)
	s.until("the node has a lease again", func() bool { return s.node(1).limit() > lowest+900 })
	s.demandNear("its reserve", reservedUnder(s.log.state, "n1"), lowest)
}

func TestASuccessorThatIsPoweredDownEndsNoHold(t *testing.T) {
	s := newHoldScript(t, "n[1-4]", datasheet.NeverReclaim)
	s.replace(s.node(1))
	s.powerDown(s.node(1))
	for range 4 {
		s.ask(spareIsOff)
		s.wait(3 * time.Second)
	}
	if saved := s.log.state.Node("n1"); saved.Hardware.ID == s.node(1).id || saved.Hold() == 0 {
		t.Errorf("the node is %+v", saved)
	}
}

func TestAnOperatorCanEndTheHoldOfARemovedNodeWhoseKeyIsStolen(t *testing.T) {
	s := newHoldScript(t, "n[1-4]", datasheet.NeverReclaim)
	s.save(state.Request{Kind: state.RevokeKeys, Nodes: "n1"})
	removal := s.save(state.Request{Kind: state.RemoveNodes, Nodes: "n1"})
	s.demandPending(removal)
	s.save(spareIsOff)
	s.untilEnforced(removal)
}

// newHungScript has the machine of n1 hang, and a second one run under its name for long enough to be its successor.
func newHungScript(t *testing.T) (s *script, twin *node) {
	t.Helper()
	s = newHoldScript(t, "n[1-4]", datasheet.NeverReclaim)
	twin = s.node(4)
	s.powerDown(twin)
	s.wait(longWait)
	s.enforce(state.Request{Kind: state.NodesOff, Nodes: "n4"})
	s.wait(longWait)
	s.lasting(forGood, s.node(1).hang(forGood, datasheet.NeverReclaim))
	twin.name, twin.id = "n1", twin.id+100
	s.powerUp(twin)
	s.wait(2 * longWait)
	return s, twin
}

func TestSayingThatASpareIsOffLeavesAHungOriginalItsHold(t *testing.T) {
	for _, pause := range []time.Duration{0, time.Second, longWait} {
		t.Run(pause.String(), func(t *testing.T) {
			s, twin := newHungScript(t)
			s.powerDown(twin)
			s.wait(pause)
			for range 4 {
				s.ask(spareIsOff)
				s.wait(3 * time.Second)
			}
			s.wait(longWait)
			if saved := s.log.state.Node("n1"); saved.Hardware.ID != s.node(1).id || saved.Hold() == 0 || saved.Successor != nil {
				t.Errorf("the node is %+v", saved)
			}
		})
	}
}

func TestOneWordEndsAllEarlierMachinesOfANodeThatKeptRebooting(t *testing.T) {
	for name, limit := range map[string]power.Watts{"none is covered": 4*lowest + 4000, "the first is covered": roomForBoth} {
		t.Run(name, func(t *testing.T) {
			s := newHoldScript(t, "n[1-4]", datasheet.NeverReclaim)
			s.enforce(state.Request{Kind: state.SetCap, Watts: limit})
			for range 3 {
				s.replace(s.node(1))
			}
			s.save(spareIsOff)
			s.until("the node has a lease again", func() bool { return s.node(1).limit() > lowest+900 })
			s.demandNear("its reserve", reservedUnder(s.log.state, "n1"), lowest)
		})
	}
}

func TestAThirdMachineThatRunsKeepsItsFloor(t *testing.T) {
	s, _ := newHungScript(t)
	third := s.node(3)
	s.powerDown(third)
	s.wait(longWait)
	s.enforce(state.Request{Kind: state.NodesOff, Nodes: "n3"})
	third.name, third.id = "n1", third.id+200
	s.powerUp(third)
	s.wait(longWait)
	for range 8 {
		s.ask(spareIsOff)
		s.wait(3 * time.Second)
		if saved := s.log.state.Node("n1"); saved.Hardware.ID != s.node(1).id || len(s.log.state.StraysOf("n1")) != 2 {
			t.Fatalf("the node is %+v, beside %+v", saved, s.log.state.StraysOf("n1"))
		}
	}
}
