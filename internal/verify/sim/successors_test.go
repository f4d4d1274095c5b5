package sim

import (
	"testing"
	"time"

	"wattlease/internal/base/datasheet"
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
