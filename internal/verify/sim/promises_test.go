package sim

import (
	"testing"
	"time"

	"wattlease/internal/base/datasheet"
	"wattlease/internal/base/power"
	"wattlease/internal/protocol/wire"
	"wattlease/internal/root/state"
)

func TestPromisedSeeds(t *testing.T) {
	t.Parallel()
	for seed := uint64(FirstPromisedSeed); seed < FirstPromisedSeed+6; seed++ {
		if failure := Run(seed, Trace{}); failure != nil {
			t.Errorf("go run ./cmd/simulate replay %d: %v", seed, failure)
		}
	}
}

func (s *script) limitAhead(circuit string, watts power.Watts) state.Request {
	from := s.wallTime().Add(time.Hour).Unix()
	return state.Request{Kind: state.AddLimit, Name: "dr", Circuit: circuit, Watts: watts, Times: &state.Times{From: from, Until: from + 60}}
}

func (s *script) demandOfPair(first int, headroom power.Watts) {
	s.t.Helper()
	s.wait(3 * time.Second)
	s.demandNear("the settings of an enclave", s.node(first).limit()+s.node(first+1).limit(), 2*lowest+headroom)
}

func TestALoadCutsOnlyTheEnclavesWhoseHoldsCouldPassALaterLimit(t *testing.T) {
	s := newHoldScript(t, "n1", datasheet.KeepSetting)
	s.enforce(s.limitAhead("", 4*lowest+2000))
	s.demandOfPair(1, 2000)
	s.enforce(loadOf(1200, 600, 0))
	s.demandOfPair(1, 800)
	s.demandOfPair(3, 2000)
	s.leader().down()
	s.demandOfPair(1, 800)
	s.enforce(state.Request{Kind: state.RemoveLimit, Name: "dr"})
	s.demandOfPair(1, 1400)
}

func TestAHungNodeTakesFromWhatOtherHoldsMayKeepUnderALaterLimit(t *testing.T) {
	s := newHoldScript(t, "n1,n3", datasheet.NeverReclaim)
	s.enforce(s.limitAhead("", 4*lowest+3800))
	s.lasting(forGood, s.node(1).hang(forGood, datasheet.NeverReclaim))
	s.wait(longWait)
	s.enforce(loadOf(2400, 600, 0))
	s.demandOfPair(3, 400)
}

func TestACircuitsLoadLeavesItsLaterLimitRoomForHolds(t *testing.T) {
	s := newHoldScript(t, "n1", datasheet.KeepSetting)
	s.enforce(state.Request{Kind: state.AddCircuit, Name: "c", Nodes: "n[1-2]", Watts: 2*highest + 1200})
	s.enforce(s.limitAhead("c", 2*lowest+2000))
	table := &state.Table{Lines: []state.CircuitLoad{{Circuit: "c", Watts: 1200, Fallback: 1200}}}
	s.enforce(state.Request{Kind: state.SetLoad, Name: circuitsLoad, Terms: state.LoadTerms{TTL: new(int64(600))}, Table: table})
	s.demandOfPair(1, 800)
}

func TestAHallsNewHoldWaitsUntilItsLoanFitsALaterLimitOfItsSite(t *testing.T) {
	s := newSiteScript(t, "ideal", 0)
	s.east.holding = true
	s.enforce(s.limitAhead("", 2*hallBase+300))
	lift := s.lose(func(from, _ *process, m wire.Message) bool {
		o, isOffer := m.(*wire.Offer)
		return isOffer && from.w == s.east.world && o.Headroom < o.Held
	})
	hold := s.askOf(s.east, state.Request{Kind: state.SetHardware, Nodes: "n[1-4]", Hold: datasheet.KeepSetting.Spec()}).Revision
	if s.wait(time.Second / 5); s.east.log.state.Tie.Known.Hold != 0 {
		t.Fatal("the site has accepted the hold over the whole loan")
	}
	if lift(); !s.isEnforcedIn(s.east, hold) {
		t.Fatal("the hold waits for good")
	}
	s.reach(hallBase+300, siteCap-hallBase-300)
}

func TestOneHoldInAHallTakesOnlyItsOwnRangeOfALaterLimit(t *testing.T) {
	s := newSiteScript(t, "ideal", 0)
	s.east.holding = true
	s.askOf(s.east, state.Request{Kind: state.SetHardware, Nodes: "n1", Hold: datasheet.KeepSetting.Spec()})
	s.wait(time.Second)
	s.enforce(s.limitAhead("", 2*hallBase+usualRange.Span()+500))
	s.save(state.Request{Kind: state.AddHall, Name: "north", Watts: 500})
}

// hangEastBesideLaterLimit leaves the limit 200 W beyond west's base and what east's silent nodes keep.
func (s *siteScript) hangEastBesideLaterLimit() {
	s.t.Helper()
	s.east.holding = true
	s.enforce(s.limitAhead("", hallBase+siteCap/2+200))
	hold := s.askOf(s.east, state.Request{Kind: state.SetHardware, Nodes: "n[1-4]", Hold: datasheet.KeepSetting.Spec()}).Revision
	if !s.isEnforcedIn(s.east, hold) {
		s.t.Fatal("the hold waits")
	}
	s.reach(siteCap/2, siteCap/2)
	s.lose(s.between(processesOf(s.east.world.nodes), processesOf(s.east.managers), false))
	s.wait(loweringLimit)
}

func TestAHallsLoadWaitsForTheRoomOfItsSitesLaterLimit(t *testing.T) {
	for name, change := range map[string]func(*siteScript) (*watchedHall, state.Result){
		"a reading": func(s *siteScript) (*watchedHall, state.Result) {
			return s.west, s.askOf(s.west, loadOf(hallSpare+500, 600, 0))
		},
		"a fallback": func(s *siteScript) (*watchedHall, state.Result) {
			return s.west, s.askOf(s.west, loadOf(1, 600, hallSpare+500))
		},
		"a fallback that only silent nodes could pay": func(s *siteScript) (*watchedHall, state.Result) {
			s.lose(s.site.link(s.east))
			return s.east, s.askOf(s.east, loadOf(0, 600, hallSpare))
		},
		"a joining with a fallback": func(s *siteScript) (*watchedHall, state.Result) {
			if !s.west.carryOut(state.Request{Kind: state.LeaveSite}) {
				s.t.Fatal("the hall has not left")
			}
			s.askOf(s.west, loadOf(1, 600, hallSpare+500))
			return s.west, s.askOf(s.west, state.Request{Kind: state.JoinSite, Ticket: s.ticket(s.west.name)})
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSiteScript(t, "ideal", 0)
			s.hangEastBesideLaterLimit()
			hall, result := change(s)
			if s.isEnforcedIn(hall, result.Revision) {
				t.Fatal("it is called enforced")
			}
			if s.site.healAll(); !s.isEnforcedIn(hall, result.Revision) {
				t.Fatal("it waits for good")
			}
		})
	}
}

func TestAHallThatIsCutOffEnforcesOnlyAFallbackThatFitsItsBaseOrThatItsSiteKnows(t *testing.T) {
	s := newSiteScript(t, "ideal", 0)
	enforces := func(watts, fallback power.Watts) bool {
		return s.isEnforcedIn(s.east, s.askOf(s.east, loadOf(watts, 600, fallback)).Revision)
	}
	if !enforces(1, hallSpare+500) {
		t.Fatal("a fallback waits for a site that has room")
	}
	s.lose(s.site.link(s.east))
	switch s.wait(loweringLimit); {
	case !enforces(100, hallSpare+500):
		t.Fatal("a reading under a known fallback waits")
	case enforces(100, hallSpare+600):
		t.Fatal("a fallback that nobody has room for is called enforced")
	case !enforces(100, hallSpare):
		t.Fatal("a fallback that fits the base waits")
	}
}

func TestNoChangeOfADailyLimitEndsItsPromise(t *testing.T) {
	for name, change := range map[string]struct {
		after time.Duration
		by    power.Watts
	}{
		"a raise before its hours": {0, 100}, "a raise in them": {12 * time.Second, 100}, "a lowering in them": {12 * time.Second, -100}, "a lowering before them": {0, -100},
	} {
		t.Run(name, func(t *testing.T) {
			s := newHoldScript(t, "n1", datasheet.KeepSetting)
			start := s.seconds()
			s.enforce(state.Request{Kind: state.AddLimit, Name: "peak", Watts: 4*lowest + 2000, Times: dailyFrom(s.wallTime().Add(12*time.Second), 3)})
			s.enforce(loadOf(1200, 600, 0))
			s.wait(change.after)
			s.save(state.Request{Kind: state.ChangeLimit, Name: "peak", Watts: 4*lowest + 2000 + change.by, Times: &state.Times{}})
			s.waitUntil(start + 18)
			s.demandOfPair(1, 800+change.by)
			s.demandOfPair(3, 2000-change.by)
		})
	}
}

func TestALoweredLimitHoldsNobodyBackOutsideItsHours(t *testing.T) {
	s := newHoldScript(t, "n1", datasheet.KeepSetting)
	s.enforce(state.Request{Kind: state.AddLimit, Name: "peak", Watts: 4*lowest + 2000, Times: dailyFrom(s.wallTime().Add(12*time.Second), 3)})
	s.wait(12 * time.Second)
	s.enforce(state.Request{Kind: state.ChangeLimit, Name: "peak", Watts: 4*lowest + 800, Times: &state.Times{}})
	s.wait(6 * time.Second)
	s.demandOfPair(1, 2000)
}

func TestAHoldIsWeighedAgainstTheOldPromiseOfALoweredLimit(t *testing.T) {
	s := newHoldScript(t, "n1", datasheet.KeepSetting)
	s.enforce(s.limitAhead("", 4*lowest+2000))
	s.save(state.Request{Kind: state.ChangeLimit, Name: "dr", Watts: 4*lowest + 800, Times: &state.Times{}})
	q := s.ask(state.Request{Kind: state.SetHardware, Nodes: "n[2-4]", Hold: datasheet.KeepSetting.Spec()})
	if s.until("the request is answered", func() bool { return q.answered }); q.result.Refusal == nil || q.result.Refusal.Code != state.UnderFloors {
		t.Fatalf("the hold would have the nodes cut until the limit starts, and its refusal is %v", q.result.Refusal)
	}
}
