package sim

import (
	"math"
	"strings"
	"testing"
	"time"

	"wattlease/internal/base/power"
	"wattlease/internal/root/state"
	"wattlease/internal/verify/scenario"
)

const dayOfAPilot = `
machine: {nodes: 128, cap: 290kW, enclave_size: 64, device: DEVICE, circuits: [{name: rack, nodes: "n[0049-0080]", limit: 70kW}]}
duration: 25s
jobs:
  - {id: a, start: 1s, end: 12s, power: [[0s, 3000W], [2.3s, 1500W]], period: 3.4s, noise: 0.02, nodes: "n[0001-0060]"}
  - {id: b, start: 2.5s, end: 9s, power: 2900W, spread: 0.03, priority: high, nodes: "n[0061-0090]"}
  - {id: c, start: 0.3s, end: 22s, power: 2600W, noise: 0.02, priority: low, nodes: "n[0091-0128]"}
  - {id: d, start: 13.7s, end: 20s, power: 2800W, nodes: "n[0001-0090]"}
events:
  - {at: 16s, do: set_cap, cap: 260kW}
`

func TestAShadowRunReportsWhatEnforcingThenWithholds(t *testing.T) {
	for _, device := range []string{"ideal", "inband", "bmc"} {
		t.Run(device, func(t *testing.T) {
			t.Parallel()
			day, err := scenario.Parse([]byte(strings.Replace(dayOfAPilot, "DEVICE", device, 1)))
			if err != nil {
				t.Fatal(err)
			}
			sum := func(day scenario.Scenario) (withheld, wouldWithhold, throttled, energy, demand float64) {
				bills, err := Bills(day)
				if err != nil {
					t.Fatal(err)
				}
				for _, b := range bills {
					withheld, wouldWithhold, throttled = withheld+b.Truth.WithheldJ, wouldWithhold+float64(b.Sums.WouldWithhold), throttled+float64(b.Sums.Throttled)
					energy, demand = energy+float64(b.Sums.Joules), demand+b.Truth.DrawJ+b.Truth.WithheldJ
				}
				return withheld, wouldWithhold, throttled, energy, demand
			}
			truth, none, _, _, _ := sum(*day)
			day.Machine.Shadow, _ = day.Machine.ParseNodes(day.Machine.AllNodes())
			_, said, throttled, energy, demand := sum(*day)
			if none != 0 || math.Abs(said/truth-1) > 0.1 {
				t.Errorf("in shadow %.0f J would have been withheld; enforcing withheld %.0f J, and said that it would withhold %.0f J", said, truth, none)
			}
			if throttled != 0 || math.Abs(energy/demand-1) > 0.02 {
				t.Errorf("in shadow the jobs got %.0f J of the %.0f J that they wanted, and were throttled for %.0f node-ms", energy, demand, throttled)
			}
		})
	}
}

// newPilot has four nodes that want their highest settings, under a cap with 2,000 W of headroom. n1 and n2 are one enclave. Some are in shadow.
func newPilot(t *testing.T, inShadow ...int) *script {
	s := newScript(t, 3, 2000)
	for _, number := range inShadow {
		s.switchShadow(true, s.node(number))
	}
	s.until("the roots know what is in shadow", func() bool { return s.unknownShadow() == "" })
	s.acceptShadow(func(r state.Request) { s.save(r) })
	s.settle()
	return s
}

// wantAbove lets some time pass, and then takes each node's setting above its floor, from n1 on.
func (s *script) wantAbove(headrooms ...power.Watts) {
	s.t.Helper()
	s.wait(3 * time.Second)
	for i, want := range headrooms {
		if got := s.node(i+1).limit() - lowest; max(got-want, want-got) > 60 {
			s.t.Fatalf("n%d has %d W above its floor, want about %d W: %s", i+1, got, want, s.potentials())
		}
	}
}

func TestNothingThatLowersAnAdvisoryCapCutsANodeThatEnforces(t *testing.T) {
	s := newPilot(t, 2, 3)
	s.wantAbove(1900, 500, 500, 1900) // those in shadow have what they would if all enforced
	now := int64(s.seconds())
	for i, r := range []state.Request{
		{Kind: state.SetCap, Watts: allFloors + 400}, {Kind: state.SetRamp, Ramp: 60}, rack("n[1-3]", 3, 10), limitOf("event", 0, now+30, now+60), loadOf(5000, 4, 5000),
	} {
		s.after(time.Duration(i)*time.Second, func() { s.ask(r) })
	}
	s.after(6*time.Second, func() { s.takeDown(s.managerFor(s.node(1)), time.Second) })
	s.after(9*time.Second, func() { s.takeDown(s.leader().self(), time.Second) })
	s.after(15*time.Second, func() { // the roots cannot apply the limit when it is due
		for _, r := range s.roots {
			r.stalls++
		}
	})
	s.demandNoCuts(35 * time.Second)
	if _, saved := s.log.state.Schedule.Limit("event"); !saved {
		t.Fatal("the limit was refused, so it shows nothing")
	}
	s.wantAbove(1900, 0, 0, 1900)
}

func TestARackThatEnforcesHasItsWholeLimitUnderAnAdvisoryCap(t *testing.T) {
	for name, c := range map[string]struct {
		rack     string
		inShadow []int
		want     []power.Watts
	}{
		"within an enclave": {"n[1-2]", []int{3, 4}, []power.Watts{1500, 1500, 500, 500}},
		"across enclaves":   {"n[2-3]", []int{1, 4}, []power.Watts{500, 1500, 1500, 500}},
	} {
		t.Run(name, func(t *testing.T) {
			s := newPilot(t, c.inShadow...)
			s.enforce(rack(c.rack, 2, 1600))
			s.enforce(s.rackLimit(3000))
			s.wantAbove(c.want...)
			s.switchShadow(false, s.world.nodes...)
			s.wantAbove(500, 500, 500, 500)
		})
	}
}

func TestOneNodeThatComesBackInShadowDoesNotLiftTheCap(t *testing.T) {
	s := newScript(t, 3, 4000)
	s.switchShadow(true, s.node(1))
	s.wait(time.Second)
	s.watch(2 * probation)
	if s.log.state.Standing.Advisory() || s.log.state.AnyOverdrawn() {
		t.Fatal("the cap is advisory, or the node is called overdrawn")
	}
	s.switchShadow(false, s.node(1))
	s.wantAbove(1000, 1000, 1000, 1000)
}

func TestTheTimeOverEachAdvisoryLimitIsCountedThroughAnElection(t *testing.T) {
	s := newPilot(t, 1, 2, 3, 4)
	s.demand(0, 0, 0, 0)
	s.save(rack("n[2-3]", 2, 1000))
	s.wait(5 * time.Second)
	before := s.log.state.Standing.Over
	s.demand(0, 600, 600, 0) // which passes only the rack's limit
	s.wait(20 * time.Second)
	s.takeDown(s.leader().self(), time.Second)
	s.demand(1900, 600, 900, 0)
	s.wait(30 * time.Second)
	s.demand(0, 0, 0, 0)
	s.wait(10 * time.Second)
	ofCap, ofRack := s.log.state.Standing.Over-before, s.log.state.Circuit("rack").Standing
	if (ofCap-30*time.Second).Abs() > 4*time.Second || (ofRack.Over-50*time.Second).Abs() > 5*time.Second || ofRack.MostOver != 500 {
		t.Fatalf("the draw was over the cap for %v, and the rack has %+v", ofCap, ofRack)
	}
}
