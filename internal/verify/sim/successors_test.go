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
