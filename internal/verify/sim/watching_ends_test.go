package sim

import (
	"testing"
	"time"

	"wattlease/internal/base/datasheet"
	"wattlease/internal/base/power"
	"wattlease/internal/root/state"
)

// newWatchedScript has slow devices, of which n1 is only watched.
func newWatchedScript(t *testing.T) *script {
	s := newHoldScript(t, "n[1-4]", datasheet.NeverReclaim)
	slow, _ := datasheet.Named("bmc")
	s.enforce(state.Request{Kind: state.SetHardware, Nodes: "n[1-4]", Device: &slow})
	s.enforce(state.Request{Kind: state.SetCap, Watts: 8000})
	s.save(state.Request{Kind: state.SetHardware, Nodes: "n1", Mode: "watch"})
	s.wait(10 * time.Second)
	return s
}

func TestNoLimitIsEnforcedOverANodeThatWasWatchedUntilItsSensorSpeaks(t *testing.T) {
	s := newWatchedScript(t)
	s.disobey(s.node(1))
	s.save(state.Request{Kind: state.SetHardware, Nodes: "n1", Mode: "simulate"})
	limit := s.save(state.Request{Kind: state.AddCircuit, Name: "rack", Nodes: "n[1-2]", Watts: 4200})
	if s.await(10*time.Second, func() bool { return s.log.state.Enforced(limit) }) {
		t.Error("the limit is called enforced")
	}
}

func TestJobsDoNotKeepWatchingFromEnding(t *testing.T) {
	s := newWatchedScript(t)
	change := s.save(state.Request{Kind: state.SetHardware, Nodes: "n1", Mode: "simulate"})
	s.save(state.Request{Kind: state.StartJob, Name: "j", Nodes: "n1"})
	for _, priority := range []power.Priority{power.High, power.Low, power.High, power.Low} {
		s.save(state.Request{Kind: state.SetJobPriority, Name: "j", Priority: priority})
		s.wait(3500 * time.Millisecond)
	}
	if !s.log.state.Enforced(change) {
		t.Error("the change is still pending")
	}
}
