package sim

import (
	"testing"
	"time"

	"wattlease/internal/base/power"
	"wattlease/internal/root/state"
)

func TestACutOfTwoSecondsCostsASlowNodeNoLease(t *testing.T) {
	for name, meanwhile := range map[string]state.Request{"a lowering": capOf(2000), "a floor": floorOf("n1", lowest+100)} {
		t.Run(name, func(t *testing.T) {
			atEachPhase(t, func(t *testing.T, phase time.Duration) {
				s := newScriptOn(t, slowToObey, 3, 4000)
				s.node(1).self().setDrift(maxDrift)
				s.wait(3*time.Second + phase)
				s.cut(2*time.Second, []*process{s.node(1).self()}, nil)
				s.keepLeases(1500 * time.Millisecond)
				s.save(meanwhile)
				s.keepLeases(6 * time.Second)
			})
		})
	}
}

func TestARestartAmongCutsCostsASlowNodeNoLease(t *testing.T) {
	for at := time.Second; at < 2500*time.Millisecond; at += 70 * time.Millisecond {
		t.Run(at.String(), func(t *testing.T) {
			s := newScriptOn(t, slowToObey, 3, 7000)
			s.node(1).self().setDrift(maxDrift)
			s.wait(3 * time.Second)
			s.after(at, func() {
				s.lasting(990*time.Millisecond, s.node(1).down())
				s.node(1).device.Abandon() // its write under way never lands
			})
			for headroom := power.Watts(6800); headroom > 2000; headroom -= 400 {
				s.save(capOf(headroom))
				s.keepLeases(230 * time.Millisecond)
			}
			s.keepLeases(4 * time.Second)
		})
	}
}

// The checker demands that the lowering is enforced within its 5 s, and that no watt is reused while the device has it.
func TestAReprieveDoesNotOutlastALowering(t *testing.T) {
	for name, then := range map[string]func(*script){"it is heard": func(*script) {}, "it falls silent": func(s *script) { s.isolate(s.node(1).self()) }} {
		t.Run(name, func(t *testing.T) {
			s := newScriptOn(t, slowToObey, 3, 4000)
			s.wait(3 * time.Second)
			n := s.node(1)
			n.flaws.takesNoWrite = true
			s.lasting(forGood, func() { n.flaws.takesNoWrite = false })
			s.save(capOf(400))
			s.wait(1200 * time.Millisecond)
			then(s)
			s.finish()
		})
	}
}

func TestATakeoverAfterAChangeOfAddressCostsNoLease(t *testing.T) {
	s := newScriptOfFullEnclaves(t)
	s.node(2).changePort()
	s.keepLeases(2 * time.Second)
	s.managerFor(s.node(2)).down()
	s.keepLeases(5 * time.Second)
}
