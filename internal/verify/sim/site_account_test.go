package sim

import (
	"slices"
	"testing"
	"time"

	"wattlease/internal/base/datasheet"
	"wattlease/internal/base/power"
	"wattlease/internal/root/state"
)

func TestASiteCountsAHallsLoadAndItsFallbackOnceTheHallIsSilent(t *testing.T) {
	s := newSiteScript(t, "ideal", 0)
	s.east.ask(state.Request{Kind: state.SetLoad, Name: "cooling", Watts: 2000, Terms: state.LoadTerms{TTL: new(int64(600)), Fallback: new(power.Watts(3000))}})
	s.reach(siteCap/2-1000, siteCap/2-1000)
	s.wait(time.Second) // until the hall has heard that its load is counted, it would make room for that itself
	heal := s.lose(s.site.link(s.east))
	s.reach(hallBase, siteCap-hallBase-3000)
	heal()
	s.reach(siteCap/2-1000, siteCap/2-1000)
	s.east.ask(state.Request{Kind: state.RemoveLoad, Name: "cooling"})
	s.reach(siteCap/2, siteCap/2)
}

// stays fails if east leaves those settings within some time.
func (s *siteScript) stays(watts power.Watts, length time.Duration) {
	s.t.Helper()
	if s.await(length, func() bool { return !s.east.has(watts) }) {
		s.t.Fatalf("east no longer has %v", watts)
	}
	s.verdict()
}

func TestAHallOfKeepingNodesKeepsItsLoanWithoutItsSite(t *testing.T) {
	s := newSiteScript(t, "ideal", datasheet.KeepSetting)
	heal := s.lose(s.site.link(s.east))
	s.stays(siteCap/2, 10*time.Second)
	restart := s.killAll([]*process{s.east.leader().self()})
	s.stays(siteCap/2, 10*time.Second)
	restart()
	heal()
	s.stays(siteCap/2, 5*time.Second)
	s.enforce(state.Request{Kind: state.SetCap, Watts: 2 * hallBase})
}

func TestANewLeaderTakesNoFloorsAboveTheBaseForAKeptLoan(t *testing.T) {
	s := newSiteScript(t, "ideal", datasheet.KeepSetting)
	s.east.powerUp(s.east.world.nodes[4]) // its floor does not fit the base
	s.wait(10 * time.Second)
	var before power.Watts
	for _, n := range s.east.world.nodes[:4] {
		before += n.limit()
	}
	s.lose(s.site.link(s.east))
	s.killAll([]*process{s.east.leader().self()})
	s.stays(before, 10*time.Second)
}

func TestAKeptLoanEndsWhenANodeIsMeantToFall(t *testing.T) {
	s := newSiteScript(t, "ideal", datasheet.KeepSetting)
	s.lose(s.site.link(s.east))
	s.stays(siteCap/2, 5*time.Second)
	s.east.ask(state.Request{Kind: state.SetHardware, Nodes: "n1", Hold: datasheet.Hold(0).Spec()})
	s.until("east is at its base", func() bool { return s.east.has(hallBase) })
}

func TestAKeptLoanEndsBeforeALimitThatTheSiteHadToldOf(t *testing.T) {
	s := newSiteScript(t, "ideal", datasheet.KeepSetting)
	s.save(state.Request{Kind: state.SetLoad, Name: "clock"}) // so that the log has the time
	s.save(state.Request{Kind: state.AddLimit, Name: "dr", Watts: 2 * hallBase, Times: &state.Times{From: s.log.state.Schedule.Now.Until + 30}})
	s.wait(time.Second)
	s.lose(s.site.link(s.east))
	s.stays(siteCap/2, 5*time.Second)
	s.killAll([]*process{s.east.leader().self()})
	s.stays(siteCap/2, 5*time.Second)
	if s.wait(15 * time.Second); !s.east.has(hallBase) {
		t.Fatal("east still borrows")
	}
}

func TestAKeptLoanEndsWhenTheSitesCapIsOnARamp(t *testing.T) {
	s := newSiteScript(t, "ideal", datasheet.KeepSetting)
	s.save(state.Request{Kind: state.SetCap, Watts: 2 * hallBase, Ramp: 600})
	s.wait(time.Second)
	s.lose(s.site.link(s.east))
	s.until("east is at its base", func() bool { return s.east.has(hallBase) })
}

func TestACutOffHallTakesANewLoadFromItsBase(t *testing.T) {
	s := newSiteScript(t, "ideal", 0)
	heal := s.lose(s.site.link(s.east))
	s.reach(hallBase, siteCap-hallBase)
	s.east.ask(state.Request{Kind: state.SetLoad, Name: "cooling", Watts: 600, Terms: state.LoadTerms{TTL: new(int64(600)), Fallback: new(power.Watts(600))}})
	s.reach(hallBase-600, siteCap-hallBase)
	heal()
	s.reach(siteCap/2-300, siteCap/2-300)
}

func TestForceAloneRemovesNoHallThatKeepsItsLoan(t *testing.T) {
	s := newSiteScript(t, "ideal", datasheet.KeepSetting)
	for _, noLoan := range []bool{false, true} {
		if refusal := s.log.state.Check(&state.Request{Kind: state.RemoveHall, Name: s.east.name, Force: true, NoLoan: noLoan}); (refusal == nil) != noLoan {
			t.Errorf("with NoLoan %v: %v", noLoan, refusal)
		}
	}
}

func TestASiteLeaderThatCannotHearAJoiningHallHandsOver(t *testing.T) {
	s := newSiteScript(t, "ideal", 0)
	ticket := s.east.log.state.Tie.Ticket
	s.east.ask(state.Request{Kind: state.LeaveSite})
	s.until("east has left", func() bool { return s.east.log.state.Tie == nil })
	s.lose(s.between([]*process{s.leader().self()}, processesOf(s.east.roots), false))
	s.east.ask(state.Request{Kind: state.JoinSite, Ticket: &ticket})
	s.until("east has joined", func() bool { return s.east.log.state.Bound() })
}

func TestALoweringUnderAKeptLoanWaitsForItsHallAndSaysSo(t *testing.T) {
	s := newSiteScript(t, "ideal", datasheet.KeepSetting)
	heal := s.lose(s.site.link(s.east))
	s.stays(siteCap/2, 5*time.Second)
	lowering := s.save(state.Request{Kind: state.SetCap, Watts: 2 * hallBase})
	s.stays(siteCap/2, 20*time.Second)
	if s.log.state.Enforced(lowering) {
		t.Fatal("it is called enforced")
	}
	heal()
	s.wait(loweringLimit)
	if !s.log.state.Enforced(lowering) {
		t.Fatal("it is not enforced, though the hall is back")
	}
}

func TestAHallTakesFromItsBaseTheLoadThatItsSiteHasNoRoomFor(t *testing.T) {
	s := newSiteScript(t, "ideal", 0)
	s.enforce(state.Request{Kind: state.SetCap, Watts: 2*hallBase + 200})
	setLoad := func(watts power.Watts) {
		s.east.ask(state.Request{Kind: state.SetLoad, Name: "cooling", Watts: watts, Terms: state.LoadTerms{TTL: new(int64(600)), Fallback: new(power.Watts(900))}})
	}
	setLoad(600)
	s.reach(hallBase-400, hallBase)
	setLoad(100)
	s.reach(hallBase+50, hallBase+50)

	// The site counts the fallback of a silent hall, but has no room for all of that either.
	s.lose(s.site.link(s.east))
	s.reach(hallBase, hallBase)
	setLoad(800)
	s.reach(hallBase-600, hallBase)
}

func TestAHallsLoadIsEnforcedOnlyOnceItsSiteHasRoomForIt(t *testing.T) {
	for _, device := range []string{"ideal", "bmc"} {
		t.Run(device, func(t *testing.T) {
			s := newSiteScript(t, device, 0)
			enforce := func(watts, siteLimit power.Watts) {
				t.Helper()
				s.east.ask(state.Request{Kind: state.SetLoad, Name: "cooling", Watts: watts, Terms: state.LoadTerms{TTL: new(int64(600)), Fallback: new(watts)}})
				unmet := &s.east.log.state.Schedule.Outcomes.Unmet
				s.until("the load is saved", func() bool { return s.east.log.state.Schedule.Loaded == watts })
				s.until("the load is enforced", func() bool { return len(*unmet) == 0 })
				sum := watts
				for _, n := range slices.Concat(s.east.world.nodes[:4], s.west.world.nodes[:4]) {
					sum += n.limit()
				}
				if sum > siteLimit {
					t.Fatalf("a load of %v is enforced, but the site's feed may have %v", watts, sum)
				}
			}
			enforce(1000, siteCap)
			s.enforce(state.Request{Kind: state.SetCap, Watts: 2*hallBase + 1100})
			enforce(1500, 2*hallBase+1100) // which does not fit above the bases
			s.lose(s.site.link(s.east))
			s.wait(5 * time.Second)
			enforce(1700, 2*hallBase+1100)
		})
	}
}
