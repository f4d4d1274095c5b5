package sim

import (
	"testing"
	"time"

	"wattlease/internal/protocol/wire"
)

func TestANodeThatFallsSilentAsItMovesKeepsItsWattsOnARamp(t *testing.T) {
	s := underSlowRamp(t, "ideal", ample, 1300, 1300, 1300, 1300)
	before := s.draw()
	lift := s.lose(traffic(nil, s.node(1).self(), wire.KindCall))
	s.save(moveOf("n1", "e002"))
	s.wait(2200 * time.Millisecond)
	lift()
	if s.wait(5 * time.Second); s.draw() < before-100 {
		t.Errorf("the draw went from %v to %v", before, s.draw())
	}
}

func TestAMoveLeavesAQuarantinesReserveOnTheRamp(t *testing.T) {
	s := newReserveScript(t, "ideal", capOf(4000))
	s.enforce(capOf(ample + 2000))
	s.wait(5 * time.Second)
	s.save(slowRamp)
	if s.wait(15 * time.Second); !s.anyQuarantine() {
		t.Fatal("there is no quarantine")
	}
	s.demandDrawBack(func() { s.save(moveOf("n4", "e001")) })
}
