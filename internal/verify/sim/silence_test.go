package sim

import (
	"testing"
	"time"

	"wattlease/internal/base/datasheet"
)

// In these scripts n1 ignores its grants, and something keeps its sensor from being heard while a lowering waits for it.

func newDoubtedScript(t *testing.T, device string) (s *script, lowering uint64) {
	t.Helper()
	sheet, _ := datasheet.Named(device)
	s = newScriptOn(t, sheet, 3, ample)
	s.wait(5 * time.Second)
	s.disobey(s.node(1))
	for i := 2; i <= 4; i++ {
		s.setDemand(s.node(i), lowest)
	}
	s.wait(8 * time.Second)
	lowering = s.save(capOf(1000))
	s.untilOnlySensorsAreAwaited()
	return s, lowering
}

func TestAPauseIsNoWordFromASensor(t *testing.T) {
	s, lowering := newDoubtedScript(t, "inband")
	n := s.node(1)
	n.flaws.stuck = true // a real agent that is paused takes no samples
	resume := n.self().pause()
	s.after(1800*time.Millisecond, resume)
	s.after(1900*time.Millisecond, func() { n.flaws.stuck = false })
	s.demandNeverEnforced(lowering)
}

func TestAnAgentThatHasNoReadingYetConfirmsNoCut(t *testing.T) {
	s, lowering := newDoubtedScript(t, "bmc")
	n := s.node(1)
	n.flaws.stuck, n.reading.At = true, 0
	n.self().down()()
	s.after(time.Second, func() { n.flaws.stuck = false })
	s.demandNeverEnforced(lowering)
}

func TestASuccessorWaitsForTheSensorOfANodeThatIsLate(t *testing.T) {
	for name, delay := range map[string]func(s *script, agent *process){
		"a pause":   func(s *script, agent *process) { s.after(1700*time.Millisecond, agent.pause()) },
		"a restart": func(s *script, agent *process) { s.after(300*time.Millisecond, agent.down()) },
		"a late restart": func(s *script, agent *process) {
			s.after(2500*time.Millisecond, agent.down())
		},
	} {
		t.Run(name, func(t *testing.T) {
			s, lowering := newDoubtedScript(t, "bmc")
			s.managerFor(s.node(1)).down()
			delay(s, s.node(1).self())
			s.demandNeverEnforced(lowering)
		})
	}
}

func TestASoundNodeWhoseAgentKeepsRestartingLetsALoweringBeEnforced(t *testing.T) {
	bmc, _ := datasheet.Named("bmc")
	s := newScriptOn(t, bmc, 3, ample)
	s.wait(5 * time.Second)
	for turn := range 8 {
		s.after(time.Duration(turn)*1500*time.Millisecond, func() { s.node(1).self().down()() })
	}
	lowering := s.save(capOf(3000))
	if !s.await(10*time.Second, func() bool { return s.log.state.Enforced(lowering) }) {
		t.Error("it still waits")
	}
	s.verdict()
}
