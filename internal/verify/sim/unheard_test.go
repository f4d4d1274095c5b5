package sim

import (
	"fmt"
	"testing"
	"time"

	"wattlease/internal/base/datasheet"
)

func TestAnElectionOrATakeoverInALoweringCutsNoKeepingNodeTooFar(t *testing.T) {
	for name, victim := range map[string]func(*script) *process{
		"election": func(s *script) *process { return s.leader().self() },
		"takeover": func(s *script) *process { return s.managerFor(s.node(3)) },
	} {
		for phase := time.Duration(0); phase < 100*time.Millisecond; phase += 13 * time.Millisecond {
			t.Run(fmt.Sprint(name, phase), func(t *testing.T) {
				s := newHoldScript(t, "n[1-4]", datasheet.KeepSetting)
				s.wait(3*time.Second + phase)
				lowering := s.save(capOf(2400)) // 600 W for each node
				s.lasting(forGood, victim(s).down())
				if s.await(loweringLimit, func() bool { return min(s.node(1).limit(), s.node(3).limit()) < lowest+500 }) {
					t.Errorf("the nodes were cut to %v and %v", s.node(1).limit(), s.node(3).limit())
				}
				s.untilEnforced(lowering)
			})
		}
	}
}
