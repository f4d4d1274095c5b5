package sim

import (
	"testing"
	"time"

	"wattlease/internal/base/datasheet"
)

// newUnderstatingScript has devices that are registered with their true settle of 2 s, and say that they have none.
func newUnderstatingScript(t *testing.T) *script {
	t.Helper()
	device := datasheet.Ideal
	device.Settle = datasheet.MaxSettle
	s := newScriptOn(t, device, 3, 4000)
	for _, n := range s.world.nodes[:4] {
		n.hidesSettle = true
		s.restart(n.self())
	}
	s.wait(8 * time.Second)
	s.settle()
	return s
}

func TestACutIsNotFreedBeforeTheRegisteredSettle(t *testing.T) {
	s := newUnderstatingScript(t)
	s.enforce(capOf(3000))
	s.cutFirstNode()
	s.finish()
}

func TestARestartedAgentClaimsNothingBeforeTheRegisteredSettle(t *testing.T) {
	s := newUnderstatingScript(t)
	s.wait(3 * time.Second)
	manager := s.managerFor(s.node(1))
	s.save(capOf(1000))
	s.until("the cut lands", func() bool { return s.node(1).limit() < lowest+500 })
	manager.down()
	for _, n := range s.world.nodes[:4] {
		s.restart(n.self())
	}
	s.finish()
}
