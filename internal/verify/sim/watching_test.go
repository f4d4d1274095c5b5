package sim

import (
	"strings"
	"testing"
	"time"

	"wattlease/internal/base/datasheet"
	"wattlease/internal/base/power"
	"wattlease/internal/root/state"
)

func TestRealSeeds(t *testing.T) {
	t.Parallel()
	for seed := uint64(FirstRealSeed); seed < FirstRealSeed+8; seed++ {
		if failure := Run(seed, Trace{}); failure != nil {
			t.Errorf("go run ./cmd/simulate replay %d: %v", seed, failure)
		}
	}
}

func TestPartSeeds(t *testing.T) {
	t.Parallel()
	var trace strings.Builder
	for seed := uint64(FirstPartSeed); seed < FirstPartSeed+8; seed++ {
		if failure := Run(seed, Trace{To: &trace}); failure != nil {
			t.Errorf("go run ./cmd/simulate replay %d: %v", seed, failure)
		}
	}
	if !strings.Contains(trace.String(), "is mended") {
		t.Error("no part failed")
	}
}

// guard restarts some nodes' agents behind guards of that mode.
func (s *script) guard(mode datasheet.Mode, numbers ...int) {
	for _, number := range numbers {
		s.node(number).mode = mode
		s.restart(s.node(number).self())
	}
	s.wait(4 * time.Second)
}

func (s *script) demandStandings(machine, rack state.Standing) {
	s.t.Helper()
	saved := s.log.state
	if m, r := saved.CeilingEnforcement().Standing, saved.CircuitEnforcement(saved.Circuit("rack")).Standing; m != machine || r != rack {
		s.t.Fatalf("the cap is %s, and the rack's limit is %s", m, r)
	}
}

// newPilot watches four nodes, of which the first two are in a rack.
func newPilot(t *testing.T) *script {
	t.Helper()
	s := newHoldScript(t, "n[1-4]", 0)
	s.enforce(modeOf("n[1-4]", datasheet.Watch))
	s.enforce(state.Request{Kind: state.AddCircuit, Name: "rack", Nodes: "n[1-2]", Watts: 2*highest + 200})
	s.guard(datasheet.Watch, 1, 2, 3, 4)
	return s
}

func TestAPilotEnforcesOneRackAtATime(t *testing.T) {
	s := newPilot(t)
	s.demandStandings(state.Watched, state.Watched)
	if s.log.state.Check(new(modeOf("n[1-2]", datasheet.Enforce))) == nil {
		t.Error("nodes may be said to enforce while their guards watch")
	}
	s.guard(datasheet.Enforce, 1, 2)
	s.enforce(modeOf("n1", datasheet.Enforce))
	s.demandStandings(state.Watched, state.Watched)
	s.enforce(modeOf("n2", datasheet.Enforce))
	limit, ceiling := s.save(state.Request{Kind: state.SetLimit, Name: "rack", Watts: 4000}), s.save(capOf(3000))
	s.wait(loweringLimit)
	s.demandStandings(state.Watched, state.InForce)
	if l, c := s.log.state.Outcome(limit), s.log.state.Outcome(ceiling); !l.Enforced || l.Watched || !c.Watched {
		t.Errorf("the rack's limit is %+v, and the cap is %+v", l, c)
	}
	s.guard(datasheet.Enforce, 3, 4)
	s.enforce(modeOf("n[3-4]", datasheet.Enforce))
	s.demandStandings(state.InForce, state.InForce)
}

func TestWatchingAddsUpTheRealDrawThroughAnElection(t *testing.T) {
	s := newPilot(t)
	before := s.log.state.WatchTotals.Of("")
	s.wait(20 * time.Second)
	s.lasting(forGood, s.leader().down())
	s.wait(20 * time.Second)
	after, rack := s.log.state.WatchTotals.Of(""), s.log.state.WatchTotals.Of("rack")
	span := after.For - before.For // The leaders' clocks run 5% fast.
	if span < 37*time.Second || span > 43*time.Second || after.Over-before.Over != span || rack.For < span || rack.Over != 0 {
		t.Fatalf("in 40 s the machine went from %+v to %+v, and the rack has %+v", before, after, rack)
	}
	s.demandNear("the draw", power.Watts(float64(after.Joules-before.Joules)/span.Seconds()), 4*highest)
	s.demandNear("what is withheld", power.Watts(float64(after.WithheldJoules-before.WithheldJoules)/span.Seconds()), 4*highest-s.log.state.Cap)
}

func TestTheOthersMakeRoomForAGuardThatWatchesByMistake(t *testing.T) {
	s := newPilot(t)
	s.guard(datasheet.Enforce, 1, 2, 3, 4)
	s.enforce(modeOf("n[1-4]", datasheet.Enforce))
	s.guard(datasheet.Watch, 4)
	s.wait(longWait)
	s.demandStandings(state.Disobeyed, state.InForce)
	s.demandNear("the others' settings", s.node(1).limit()+s.node(2).limit()+s.node(3).limit(), s.log.state.Cap-highest)
}

func TestARealNodeHasAHoldThoughNoneIsRegistered(t *testing.T) {
	s := newHoldScript(t, "n[1-4]", 0)
	s.guard(datasheet.Enforce, 1)
	s.lasting(forGood, s.node(1).hang(forGood, datasheet.NeverReclaim))
	s.wait(longWait)
	s.demandNear("its setting", s.node(1).limit(), lowest+1000)
}

func TestANodeThatSimulatesUntoldIsDoubtedOnlyBesideRealOnes(t *testing.T) {
	s := newHoldScript(t, "n[1-4]", 0)
	s.enforce(state.Request{Kind: state.AddCircuit, Name: "rack", Nodes: "n[1-2]", Watts: 2*highest + 200})
	s.node(4).untold = true
	s.guard(datasheet.Simulate, 4)
	s.demandStandings(state.InForce, state.InForce)

	s.guard(datasheet.Enforce, 1)
	s.wait(longWait)
	s.demandStandings(state.Disobeyed, state.InForce)
	s.demandNear("the others' settings", s.node(1).limit()+s.node(2).limit()+s.node(3).limit(), s.log.state.Cap-highest)

	s.node(4).untold = false
	s.guard(datasheet.Simulate, 4)
	s.wait(longWait)
	s.demandStandings(state.InForce, state.InForce)
}
