package sim

import (
	"testing"
	"time"

	"wattlease/internal/base/datasheet"
	"wattlease/internal/root/state"
)

func TestASiteKnowsHowFewNodesHaveAHoldOnceThatIsEnforced(t *testing.T) {
	for wait := time.Duration(0); wait < 200*time.Millisecond; wait += 50 * time.Millisecond { // each part of the time between two pings
		t.Run(wait.String(), func(t *testing.T) {
			s := newSiteScript(t, "ideal", 0)
			s.east.holding, s.latency = true, 0 // so that no datagram overtakes another
			s.wait(wait)
			q := s.east.ask(state.Request{Kind: state.SetHardware, Nodes: "n1", Hold: datasheet.NeverReclaim.Spec()})
			for !q.answered || !s.east.log.state.Enforced(q.result.Revision) {
				if s.wait(time.Millisecond); s.now.Sub(0) > time.Minute {
					t.Fatal("the hold is never enforced")
				}
			}
			if linger := s.eastsTerms().Linger; linger.Few != highest-lowest {
				t.Errorf("the site has %+v, and would hold the whole loan if the hall died now", linger)
			}
		})
	}
}
