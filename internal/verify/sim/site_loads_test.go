package sim

import (
	"slices"
	"testing"
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/datasheet"
	"wattlease/internal/base/power"
	"wattlease/internal/protocol/wire"
	"wattlease/internal/root/state"
)

// The site's checker fails each of these as soon as the nodes take the room of a load that was called enforced.

func TestLoadedSeeds(t *testing.T) {
	t.Parallel()
	for seed := uint64(FirstLoadedSeed); seed < FirstLoadedSeed+16; seed++ {
		if failure := Run(seed, Trace{}); failure != nil {
			t.Errorf("go run ./cmd/simulate replay %d: %v", seed, failure)
		}
	}
}

// hallSpare is what a base leaves above the floors.
const hallSpare = hallBase - 4*lowest

func (s *siteScript) askOf(h *watchedHall, r state.Request) state.Result {
	s.t.Helper()
	q := h.ask(r)
	s.until("the hall answers", func() bool { return q.answered })
	return q.result
}

func (s *siteScript) read(h *watchedHall, watts power.Watts) uint64 {
	s.t.Helper()
	return s.askOf(h, loadOf(watts, 600, 0)).Revision
}

// isEnforcedIn reports whether a hall calls a revision enforced within the time of a lowering.
func (s *siteScript) isEnforcedIn(h *watchedHall, revision uint64) bool {
	s.t.Helper()
	defer s.verdict()
	return s.await(loweringLimit+h.settle, func() bool { return h.log.state.Enforced(revision) })
}

func (s *siteScript) enforceLoad(h *watchedHall, watts power.Watts) {
	s.t.Helper()
	if !s.isEnforcedIn(h, s.read(h, watts)) {
		s.t.Fatalf("a load of %v in %s is not enforced", watts, h.name)
	}
}

// leaveAboveBases lowers the site's cap.
func (s *siteScript) leaveAboveBases(watts power.Watts) {
	s.enforce(state.Request{Kind: state.SetCap, Watts: 2*hallBase + watts})
}

func TestAHallsLoadIsNotEnforcedWhileNeitherItsNodesNorItsSiteHaveRoom(t *testing.T) {
	for name, crowd := range map[string]func(*siteScript){
		"a full site": func(s *siteScript) { s.leaveAboveBases(100) },
		"a loan, but no word of the load": func(s *siteScript) {
			s.lose(func(_, _ *process, m wire.Message) bool {
				_, isPing := m.(*wire.HallPing)
				return isPing
			})
		},
		"a cut": func(s *siteScript) { s.lose(s.site.link(s.east)); s.reach(hallBase, siteCap-hallBase) },
	} {
		t.Run(name, func(t *testing.T) {
			s := newSiteScript(t, "ideal", 0)
			if crowd(s); s.isEnforcedIn(s.east, s.read(s.east, hallSpare+500)) {
				t.Fatal("it is called enforced")
			}
			s.enforceLoad(s.east, hallSpare)
		})
	}
}

func TestAHallsLoadDoesNotTakeTheReserveOfItsQuarantine(t *testing.T) {
	s := newSiteScript(t, "ideal", 0)
	n := s.east.world.nodes[0]
	obey := s.east.disobey(n)
	s.until("it is caught", s.east.log.state.AnyOverdrawn)
	s.setDemand(n, lowest)
	obey()
	s.wait(forgivingLimit + time.Second)
	s.lose(s.site.link(s.east))
	if s.wait(loweringLimit); s.east.log.state.AnyOverdrawn() || s.east.log.state.DistrustFits(0) {
		t.Fatal("there is no quarantine")
	}
	if s.isEnforcedIn(s.east, s.read(s.east, hallSpare/2)) {
		t.Fatal("it is called enforced")
	}
}

func TestTwoHallsLoadsAreEnforcedOnASiteThatHasRoomForNeither(t *testing.T) {
	s := newSiteScript(t, "ideal", 0)
	s.leaveAboveBases(600)
	s.enforceLoad(s.east, 700)
	s.enforceLoad(s.west, 700)
	s.reach(hallBase-400, hallBase-400)
	s.enforceLoad(s.west, hallSpare+600) // which needs all of east's credit
	s.reach(hallBase-700, 4*lowest)
}

func TestFloorsCannotTakeTheRoomOfAHallsLoad(t *testing.T) {
	s := newSiteScript(t, "ideal", 0)
	s.leaveAboveBases(200)
	s.enforceLoad(s.east, 800)
	s.reach(hallBase-600, hallBase)
	raise := func(by power.Watts) state.Result {
		return s.askOf(s.east, state.Request{Kind: state.SetFloor, Nodes: "n1", Watts: lowest + by})
	}
	if result := raise(hallSpare - 599); result.Refusal == nil {
		t.Fatal("a floor that has no room is saved")
	}
	if result := raise(hallSpare - 600); !s.isEnforcedIn(s.east, result.Revision) {
		t.Fatalf("a floor that has room is not enforced: %v", result.Refusal)
	}
}

func TestAFloorWaitsForTheCreditThatItCountsOn(t *testing.T) {
	s := newSiteScript(t, "ideal", 0)
	s.askOf(s.east, loadOf(0, 600, hallSpare))
	s.wait(time.Second)
	heal := s.lose(s.site.link(s.east))
	s.enforceLoad(s.east, hallSpare)
	floor := s.askOf(s.east, state.Request{Kind: state.SetFloor, Nodes: "n1", Watts: lowest + hallSpare})
	if floor.Refusal != nil || s.isEnforcedIn(s.east, floor.Revision) {
		t.Fatalf("it does not wait: %v", floor.Refusal)
	}
	if heal(); !s.isEnforcedIn(s.east, floor.Revision) {
		t.Fatal("it waits for good")
	}
}

func TestAJoiningWaitsForRoomForTheHallsLoads(t *testing.T) {
	s := newSiteScript(t, "ideal", 0)
	s.eastLeaves()
	s.leaveAboveBases(100)
	s.askOf(s.east, state.Request{Kind: state.SetCap, Watts: 4 * highest})
	s.read(s.east, hallSpare+500)
	joining := s.askOf(s.east, state.Request{Kind: state.JoinSite, Ticket: s.ticket(s.east.name)}).Revision
	if s.wait(loweringLimit); s.isEnforcedIn(s.east, joining) {
		t.Fatal("it is called enforced")
	}
	if s.save(state.Request{Kind: state.SetCap, Watts: siteCap}); !s.isEnforcedIn(s.east, joining) {
		t.Fatal("it waits for good")
	}
}

func TestAHallsLoadKeepsItsRoomThroughEveryChange(t *testing.T) {
	for name, change := range map[string]func(*siteScript){
		"a leaving": func(s *siteScript) { s.eastLeaves() },
		"an election": func(s *siteScript) {
			s.killAll([]*process{s.east.leader().self()})
		},
		"a lower base of the other hall": func(s *siteScript) {
			s.site.deafenManager(s.west)
			s.save(state.Request{Kind: state.SetBase, Name: s.west.name, Watts: 4 * lowest})
		},
		"a load of a hall that is cut off, and its return": func(s *siteScript) {
			s.enforceLoad(s.east, 0)
			heal := s.lose(s.site.link(s.east))
			s.wait(2 * loweringLimit)
			s.enforceLoad(s.east, 700)
			heal()
		},
		"a fall that the site hears, and a rise that it does not": func(s *siteScript) {
			s.lose(s.between(processesOf(s.roots), processesOf(s.east.roots), true))
			s.enforceLoad(s.east, 0)
			s.wait(2 * loweringLimit)
			s.lose(s.site.link(s.east))
			s.enforceLoad(s.east, 700)
		},
		"a load of the other hall while it is cut off": func(s *siteScript) {
			s.lose(s.site.link(s.east))
			s.wait(loweringLimit)
			s.enforceLoad(s.west, 700)
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSiteScript(t, "bmc", 0)
			s.leaveAboveBases(400)
			s.enforceLoad(s.east, 700)
			s.reach(hallBase-300, hallBase)
			change(s)
			s.wait(2 * loweringLimit)
		})
	}
}

func TestALeavingHallsCreditIsLentOnlyOnceItsNodesHaveMadeRoom(t *testing.T) {
	s := newSiteScript(t, "ideal", 0)
	s.west.ask(state.Request{Kind: state.StartJob, Name: "urgent", Nodes: "n[1-4]", Priority: power.High})
	s.enforceLoad(s.east, 700)
	s.reach(hallBase, siteCap-hallBase-700)
	lift := s.lose(func(from, _ *process, m wire.Message) bool {
		_, isGrant := m.(*wire.Grant)
		return isGrant && from.w == s.east.world
	})
	s.east.ask(state.Request{Kind: state.LeaveSite})
	s.wait(time.Second)
	lift()
	s.until("west has the credit", func() bool { return s.west.has(siteCap - hallBase) })
}

func TestARestoredSiteHoldsACreditThatItsBackupLacks(t *testing.T) {
	s := newSiteScript(t, "ideal", 0)
	backup := s.log.state.Snapshot()
	s.enforceLoad(s.east, 2000)
	s.restoreSiteAndWait(backup)
	s.reach(siteCap/2-1000, siteCap/2-1000)
	if credit := s.log.state.CreditOf(s.east.name); credit.Held != 2000 || s.east.log.state.Tie.Credit != credit.Published {
		t.Fatalf("the site has %+v, and the hall %+v", credit, s.east.log.state.Tie.Credit)
	}
}

func TestAHallIsCreditedOnlyWithWhatFitsALaterLimitOfItsSite(t *testing.T) {
	s := newSiteScript(t, "ideal", 0)
	s.save(state.Request{Kind: state.SetLoad, Name: "clock"}) // so that the log has the time
	s.save(state.Request{Kind: state.AddLimit, Name: "dr", Watts: 2*hallBase + 200, Times: &state.Times{From: s.log.state.Schedule.Now.Until + 60}})
	s.enforceLoad(s.east, 700)
	s.wait(time.Second)
	s.reach(siteCap/2-350, siteCap/2-350) // no watt is unused meanwhile
	s.lose(s.site.link(s.east))
	s.until("east has made room for the rest", func() bool { return s.east.has(hallBase - 500) })
}

func TestALowerBaseEndsASitesDeficit(t *testing.T) {
	s := newSiteScript(t, "ideal", 0)
	s.leaveAboveBases(0)
	s.save(state.Request{Kind: state.SetLoad, Name: "chiller", Watts: hallSpare})
	s.save(state.Request{Kind: state.SetBase, Name: s.west.name, Watts: 4 * lowest})
	s.until("the ceiling is in force", func() bool { return s.log.state.CeilingEnforcement().Standing == state.InForce })
}

func TestAKeptLoanCountsFromTheBaseOfARestoredSite(t *testing.T) {
	s := newSiteScript(t, "ideal", datasheet.KeepSetting)
	s.save(state.Request{Kind: state.SetBase, Name: s.east.name, Watts: siteCap - hallBase})
	s.reach(siteCap-hallBase, hallBase)
	s.wait(time.Second)
	backup := s.log.state.Snapshot()
	s.rule(&rule{match: s.across, delay: 50 * time.Millisecond})
	heal := s.lose(s.site.link(s.east))
	s.wait(loweringLimit)
	s.restoreSiteAndWait(backup)
	s.save(state.Request{Kind: state.SetBase, Name: s.east.name, Watts: hallBase})
	s.lose(func(from, _ *process, m wire.Message) bool {
		_, isGrant := m.(*wire.Grant)
		return isGrant && from.w == s.east.world
	})
	heal()
	s.wait(30 * time.Second)
	if e := s.log.state.Enclave(s.east.name); e.Hall.Floors()+e.Held < siteCap-hallBase-150 {
		t.Fatalf("the site holds only %v and %v for nodes that have kept their settings", e.Hall.Floors(), e.Held)
	}
}

func TestALoanThatABaseHasBecomeNeitherSpendsALoadsRoomNorGrowsWhenThatEnds(t *testing.T) {
	s := newSiteScript(t, "ideal", 0)
	s.leaveAboveBases(0)
	s.enforceLoad(s.east, hallSpare)
	s.reach(4*lowest, hallBase)
	s.lose(func(_, to *process, m wire.Message) bool {
		o, isOffer := m.(*wire.HallOffer)
		return isOffer && to.w == s.east.world && o.From == 4*lowest
	})
	s.save(state.Request{Kind: state.SetBase, Name: s.east.name, Watts: 4 * lowest})
	s.wait(time.Second / 2)
	s.read(s.east, 0)
	s.wait(loweringLimit)
}

func TestARampedHallHasItsWattsBackWithItsCredit(t *testing.T) {
	s := newSiteScript(t, "ideal", 0)
	s.askOf(s.west, state.Request{Kind: state.SetCap, Watts: hallBase})
	for _, kind := range []state.Kind{state.SetFeed, state.SetCap} {
		s.askOf(s.east, state.Request{Kind: kind, Watts: 2 * siteCap})
		s.save(state.Request{Kind: kind, Watts: 2 * siteCap})
	}
	s.reach(4*highest, hallBase)
	s.askOf(s.east, state.Request{Kind: state.SetRamp, Ramp: 600})
	s.wait(loweringLimit)
	s.enforceLoad(s.east, 4000)
	if s.wait(2 * time.Second); !s.east.has(4 * highest) {
		t.Fatalf("the halls have only %v", s.allSettings())
	}
}

func TestACreditPassesToAnotherHallOnlyOnceTheSensorsShowTheCuts(t *testing.T) {
	s := newSiteScript(t, "ideal", 0)
	s.enforce(state.Request{Kind: state.SetBase, Name: s.west.name, Watts: 4 * lowest})
	s.leaveAboveBases(700 - hallSpare)
	s.enforceLoad(s.east, 700)
	s.wait(time.Second)
	s.reach(hallBase, 4*lowest)
	for _, n := range s.east.world.nodes[:4] {
		s.east.disobey(n)
	}
	if s.isEnforcedIn(s.west, s.read(s.west, 700)) {
		t.Fatal("it is called enforced")
	}
}

func TestTheCreditOfAHallThatKeepsNoneIsFreedOnlyOnceItMustHaveHeard(t *testing.T) {
	s := newSiteScript(t, "ideal", 0, func(s *siteScript) { s.east.upgradedAt = clock.Never })
	s.enforce(state.Request{Kind: state.SetBase, Name: s.west.name, Watts: 4 * lowest})
	s.leaveAboveBases(700 - hallSpare)
	s.enforceLoad(s.east, 700)
	s.wait(loweringLimit)
	s.reach(hallBase, 4*lowest)
	heal := s.lose(s.site.link(s.east))
	reading := s.read(s.west, 700)
	if s.wait(loweringLimit); s.isEnforcedIn(s.west, reading) || s.east.log.state.Format() != state.OldestRunning {
		t.Fatal("it is called enforced, or the hall was upgraded")
	}
	if heal(); !s.isEnforcedIn(s.west, reading) {
		t.Fatal("it waits for good")
	}
}

func TestAHallRefusesNoJobsMinimumBecauseItsSiteIsBeingRestored(t *testing.T) {
	s := newSiteScript(t, "ideal", 0)
	s.restore(s.log.state.Snapshot(), siteCap)
	s.wait(2 * loweringLimit)
	s.askOf(s.east, state.Request{Kind: state.StartJob, Name: "j", Nodes: "n[1-4]"})
	if result := s.askOf(s.east, state.Request{Kind: state.SetJobRange, Name: "j", NewRange: state.RangeChange{Min: new(power.Watts(2000))}}); result.Refusal != nil {
		t.Fatal(result.Refusal.Message)
	}
}

func TestASiteLendsNoRoomThatAHallsSilentNodesKeepItFromPaying(t *testing.T) {
	s := newSiteScript(t, "ideal", datasheet.KeepSetting)
	s.save(state.Request{Kind: state.SetLoad, Name: "pumps", Terms: state.LoadTerms{TTL: new(int64(600)), Fallback: new(siteCap - 2*hallBase)}})
	for _, n := range s.east.world.nodes[:4] {
		s.lasting(time.Minute, n.self().pause())
	}
	s.wait(loweringLimit)
	s.read(s.east, 700)
	s.until("west has made room", func() bool { return s.west.has(siteCap/2 - 700) })
}

func TestASiteIsNotInForceWhileAHallCanNeitherPayNorBorrowForItsLoad(t *testing.T) {
	s := newSiteScript(t, "ideal", datasheet.KeepSetting)
	s.save(state.Request{Kind: state.SetLoad, Name: "pumps", Terms: state.LoadTerms{TTL: new(int64(600)), Fallback: new(siteCap - 2*hallBase)}})
	for _, n := range slices.Concat(s.east.world.nodes[:4], s.west.world.nodes[:4]) {
		s.lasting(time.Minute, n.self().pause())
	}
	s.wait(loweringLimit)
	s.read(s.east, 700)
	if s.wait(loweringLimit); s.log.state.CeilingEnforcement().Standing == state.InForce {
		t.Fatal("the ceiling is called enforced")
	}
}

func TestASiteCountsOnNothingThatAnOlderHallCannotAcknowledge(t *testing.T) {
	s := newSiteScript(t, "ideal", 0, func(s *siteScript) { s.east.upgradedAt = clock.Never })
	s.save(state.Request{Kind: state.SetLoad, Name: "pumps", Terms: state.LoadTerms{TTL: new(int64(600)), Fallback: new(siteCap - 2*hallBase - 200)}})
	s.enforceLoad(s.east, 700)
	s.wait(loweringLimit)
	before := s.log.state.CreditOf(s.east.name)
	s.lose(s.between(processesOf(s.roots), processesOf(s.east.roots), true))
	s.read(s.east, 0)
	s.wait(loweringLimit)
	if after := s.log.state.CreditOf(s.east.name); before.Paid != 0 || after.Held != 200 {
		t.Fatalf("its credit was %+v, and is %+v", before, after)
	}
}

func TestASiteIsInForceOnceAHallHasTakenItsLoadOffItsOwnNodes(t *testing.T) {
	s := newSiteScript(t, "ideal", 0)
	s.leaveAboveBases(200)
	inForce := func() bool { return s.log.state.CeilingEnforcement().Standing == state.InForce }
	s.enforceLoad(s.east, hallSpare+200)
	s.reach(4*lowest, hallBase)
	if s.wait(time.Second); !inForce() {
		t.Fatalf("the ceiling is %s", s.log.state.CeilingEnforcement().Standing)
	}
	s.read(s.east, hallSpare+300)
	if s.wait(time.Second); inForce() {
		t.Fatal("the ceiling is called enforced over a load that has no room")
	}
}

func TestASiteOfTheLastFormatTellsOfRoomOnlyOnceTheSensorsShowIt(t *testing.T) {
	s := newSiteScript(t, "ideal", 0, func(s *siteScript) { s.upgradedAt = clock.Never })
	s.enforceLoad(s.east, hallSpare+500)
	s.enforceLoad(s.east, 0)
	s.reach(siteCap/2, siteCap/2)
	s.wait(time.Second)
	for _, n := range s.west.world.nodes[:4] {
		s.west.disobey(n)
	}
	if s.isEnforcedIn(s.east, s.read(s.east, hallSpare+500)) || s.log.state.Format() != state.OldestRunning {
		t.Fatal("it is called enforced, or the site was upgraded")
	}
}

func TestAHallsLoadKeepsItsRoomWhileTheSitesMeterComesAndGoesBehindACut(t *testing.T) {
	s := newSiteScript(t, "ideal", 0)
	s.leaveAboveBases(400)
	meter := state.Request{Kind: state.SetLoad, Name: "feed", Watts: 300, Meter: state.Metered{IncludesNodes: true}}
	s.enforceLoad(s.east, 300)
	s.wait(time.Second) // for its credit
	s.lose(s.site.link(s.east))
	s.wait(loweringLimit)
	s.askOf(s.west, state.Request{Kind: state.SetCap, Watts: 5000}) // the checker counts the load twice while the meter sees it
	s.wait(time.Second)
	s.enforce(meter)
	s.save(state.Request{Kind: state.RemoveLoad, Name: meter.Name})
	s.askOf(s.west, state.Request{Kind: state.SetCap, Watts: 4 * highest})
	s.enforceLoad(s.east, 700)
	s.wait(loweringLimit)
	s.reach(hallBase-400, hallBase+100)
}

// West hears of no cut, so at first only east's loan comes free.
func TestRoomThatComesFreeGoesFirstToALoadThatItsHallCannotPay(t *testing.T) {
	s := newSiteScript(t, "ideal", 0)
	lift := s.lose(func(_, to *process, m wire.Message) bool {
		_, isOffer := m.(*wire.HallOffer)
		return isOffer && to.w == s.west.world
	})
	s.read(s.west, hallSpare+4000)
	s.read(s.east, hallSpare)
	s.watchUntil(s.seconds()+1.5, func() {
		if east, west := s.log.state.CreditOf(s.east.name), s.log.state.CreditOf(s.west.name); east.Held > 0 && west.Held < 4000 {
			t.Fatalf("east has a credit of %v, and west of %v", east.Held, west.Held)
		}
	})
	lift()
	s.enforceLoad(s.west, hallSpare+4000)
}
