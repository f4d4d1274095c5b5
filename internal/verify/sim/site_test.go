package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"wattlease/internal/base/datasheet"
	"wattlease/internal/base/power"
	"wattlease/internal/policy/allocate"
	"wattlease/internal/protocol/wire"
	"wattlease/internal/root"
	"wattlease/internal/root/state"
	"wattlease/internal/verify/audit"
	"wattlease/internal/verify/record"
)

const (
	hallBase = 4*lowest + 800
	siteCap  = 2*hallBase + 6000
)

// siteScript is a script for a settled site with two halls of four nodes, which all demand the most.
type siteScript struct {
	*script
	site       *siteStorm
	east, west *watchedHall
}

func newSiteScript(t *testing.T, deviceName string, hold datasheet.Hold, prepare ...func(*siteScript)) *siteScript {
	t.Parallel()
	var trace strings.Builder
	device, _ := datasheet.Named(deviceName)
	l := tinyLayout("n", 3, 2, 2, 2, 4*highest)
	l.genesis.Device, l.genesis.Hold, l.sheets = device, hold, slices.Repeat([]datasheet.Sheet{{Range: usualRange, Device: device}}, len(l.nodes))
	site := newSiteStorm(1, Trace{To: &trace}, nil, func(*world) []layout { return []layout{l, l} })
	s := &siteScript{&script{site.storm, t}, site, site.halls[0], site.halls[1]}
	t.Cleanup(func() {
		if s.close(); t.Failed() || testing.Verbose() {
			t.Log("\n" + trace.String())
		}
	})
	for _, p := range s.everyone {
		p.setDrift(worstDrift(p))
	}
	for _, n := range slices.Concat(s.east.world.nodes, s.west.world.nodes) {
		s.setDemand(n, highest)
	}
	for _, do := range prepare {
		do(s)
	}
	s.genesis.Cap = siteCap
	site.assemble([]power.Watts{hallBase, hallBase})
	s.reach(siteCap/2, siteCap/2)
	s.wait(time.Second)
	return s
}

func (h *watchedHall) has(watts power.Watts) bool {
	for _, n := range h.world.nodes[:4] {
		watts -= n.limit()
	}
	return max(watts, -watts) < 150
}

// reach waits until the halls have about those settings, and lets no lease run out meanwhile.
func (s *siteScript) reach(east, west power.Watts) {
	s.t.Helper()
	s.until(fmt.Sprint("the halls have ", east, " and ", west), func() bool {
		if slices.ContainsFunc(slices.Concat(s.east.world.nodes, s.west.world.nodes), (*node).lapsed) {
			s.t.Fatal("a lease has run out")
		}
		return s.east.has(east) && s.west.has(west)
	})
}

func TestSiteSeeds(t *testing.T) {
	t.Parallel()
	for seed := uint64(FirstSiteSeed); seed < FirstSiteSeed+20; seed++ {
		if failure := Run(seed, Trace{}); failure != nil {
			t.Errorf("go run ./cmd/simulate replay %d: %v", seed, failure)
		}
	}
}

func TestSiteLendsACutOffHallsLoanToTheOther(t *testing.T) {
	for _, device := range []string{"ideal", "inband", "bmc"} {
		for _, oneWay := range []bool{false, true} {
			t.Run(fmt.Sprint(device, oneWay), func(t *testing.T) {
				s := newSiteScript(t, device, 0)
				heal := s.lose(s.between(processesOf(s.roots), processesOf(s.east.roots), oneWay))
				s.reach(hallBase, siteCap-hallBase)
				heal()
				s.reach(siteCap/2, siteCap/2)
			})
		}
	}
}

func TestSiteKeepsPrioritiesAndOwnCapsAcrossHalls(t *testing.T) {
	s := newSiteScript(t, "ideal", 0)
	s.east.ask(state.Request{Kind: state.StartJob, Name: "urgent", Nodes: "n[1-4]", Priority: power.High})
	s.reach(siteCap-hallBase, hallBase)
	s.east.ask(state.Request{Kind: state.SetCap, Watts: 10_000})
	s.reach(10_000, siteCap-10_000)
	s.east.ask(state.Request{Kind: state.EndJob, Name: "urgent"})
	s.reach(siteCap/2, siteCap/2)
}

func TestSiteLoweringHoldsThoughEveryCutIsLost(t *testing.T) {
	s := newSiteScript(t, "ideal", 0)
	s.lose(s.site.link(s.east))
	s.lose(func(from, _ *process, m wire.Message) bool {
		o, isOffer := m.(*wire.Offer)
		return isOffer && from.w == s.east.world && o.Headroom < o.Held
	})
	s.enforce(state.Request{Kind: state.SetCap, Watts: 2 * hallBase})
	s.wait(3 * time.Second)
}

func TestSiteElectionsCostNoLoan(t *testing.T) {
	s := newSiteScript(t, "inband", 0)
	steady := func() {
		t.Helper()
		if s.await(5*time.Second, func() bool { return !s.east.has(siteCap / 2) }) {
			t.Fatal("the hall has lost watts")
		}
		s.verdict()
	}
	heal := s.lose(s.between([]*process{s.leader().self()}, []*process{s.east.leader().self()}, false))
	steady()
	heal()
	s.leader().kill()
	s.east.leader().kill()
	steady()
}

func TestSiteCutsNoLoanOfAHallWhoseDisksHaveStalled(t *testing.T) {
	s := newSiteScript(t, "ideal", 0)
	s.stall(s.east.roots, 8*time.Second)
	s.west.ask(state.Request{Kind: state.StartJob, Name: "urgent", Nodes: "n[1-4]", Priority: power.High})
	s.reach(hallBase, siteCap-hallBase)
}

func TestSiteHoldsTheLoanOfNodesThatMayNotFall(t *testing.T) {
	s := newSiteScript(t, "ideal", datasheet.KeepSetting)
	var restarts []func()
	for _, r := range s.east.roots {
		restarts = append(restarts, r.down())
	}
	s.wait(time.Minute)
	s.enforce(state.Request{Kind: state.SetCap, Watts: siteCap - 2000})
	s.reach(siteCap/2, siteCap/2-2000)
	for _, restart := range restarts {
		restart()
	}
	s.reach(siteCap/2-1000, siteCap/2-1000)
}

// The site never hears of the hold, whether the hall borrows when it is set or only afterwards.
func TestSiteMustKnowOfAHoldBeforeItsNodeBorrows(t *testing.T) {
	for _, alone := range []bool{false, true} {
		t.Run(fmt.Sprint(alone), func(t *testing.T) {
			s := newSiteScript(t, "ideal", 0)
			s.east.holding = true
			heal := func() {}
			if alone {
				// A late offer makes the hall ask for its loan in its first summary, so the site needs no commit to lend it.
				deliver := s.hold(s.between(processesOf(s.roots), processesOf(s.east.roots), true))
				s.wait(200 * time.Millisecond)
				lift := s.lose(s.between(processesOf(s.east.roots), processesOf(s.roots), true))
				s.wait(1800 * time.Millisecond)
				heal = func() { deliver(); s.wait(10 * time.Millisecond); lift() }
			}
			s.stall(s.roots, 8*time.Second)
			s.east.ask(state.Request{Kind: state.SetHardware, Nodes: "n[1-4]", Hold: datasheet.KeepSetting.Spec()})
			s.wait(100 * time.Millisecond)
			heal()
			s.wait(time.Second)
			for _, p := range append(processesOf(s.east.roots), s.leader().self()) {
				p.kill()
			}
			for _, r := range s.roots { // so that no root keeps the entry that it has not saved
				r.down()()
			}
			s.wait(20 * time.Second)
		})
	}
}

func TestSiteCallsNoCapEnforcedThatADeviceIgnores(t *testing.T) {
	s := newSiteScript(t, "bmc", 0)
	s.enforce(state.Request{Kind: state.SetCap, Watts: 8 * highest})
	s.reach(4*highest, 4*highest)
	s.east.disobey(s.east.world.nodes[0])
	lowering := s.save(state.Request{Kind: state.SetCap, Watts: siteCap})
	if s.await(15*time.Second, func() bool { return s.log.state.Enforced(lowering) }) {
		t.Fatal("the cap is called enforced")
	}
}

func TestSiteHearsNoRestoreOfAHallThatIsOnlyRehearsed(t *testing.T) {
	s := newSiteScript(t, "ideal", 0)
	before := s.log.state.Enclave(s.east.name).Manager
	s.lose(s.between(processesOf(s.east.roots), append(processesOf(s.east.world.nodes), processesOf(s.east.managers)...), false))
	s.east.restore(s.east.log.state.Snapshot(), 4*highest)
	if s.wait(20 * time.Second); s.log.state.Enclave(s.east.name).Manager != before {
		t.Fatal("the rehearsal has deposed the hall's leader")
	}
}

func TestSiteHearsNoRestoreOfAHallUntilThatIsConfirmed(t *testing.T) {
	s := newSiteScript(t, "ideal", 0)
	before := s.log.state.Enclave(s.east.name).Manager
	s.east.restore(s.east.log.state.Snapshot(), 4*highest)
	if s.wait(30 * time.Second); s.east.log.state.Recovering || s.log.state.Enclave(s.east.name).Manager != before {
		t.Fatal("the restore has not found its nodes, or has deposed the hall's leader")
	}
}

// copyOfEast starts other roots and managers that have all of east's files, and none of its nodes.
func (s *siteScript) copyOfEast() *world {
	w := s.newCluster("copy/", func(*world) layout { return s.east.layout })
	for _, p := range append(processesOf(w.roots), processesOf(w.managers)...) {
		p.start()
	}
	s.wait(time.Second)
	return w
}

func TestSiteFollowsACopyOfAHallOnlyWhileAnOperatorSaysSo(t *testing.T) {
	s := newSiteScript(t, "ideal", 0)
	follows := func() wire.Session { return s.log.state.Enclave(s.east.name).Manager }
	before, other := follows(), s.copyOfEast()
	other.ask(state.Request{Kind: state.JoinSite, Ticket: s.ticket(s.east.name)})
	if s.wait(20 * time.Second); follows() != before {
		t.Fatal("the copy has deposed a leader that is heard")
	}
	heal := s.lose(s.site.link(s.east))
	s.until("the copy speaks for the silent hall", func() bool { return follows() != before })
	heal()
	for _, r := range other.roots {
		r.down()
	}
	s.east.ask(state.Request{Kind: state.JoinSite, Ticket: s.ticket(s.east.name)})
	s.wait(3 * time.Second)
	s.reach(siteCap/2, siteCap/2)
}

// giveWestAllLoans leaves east with its base alone, all of which its nodes then keep in silence.
func (s *siteScript) giveWestAllLoans(base power.Watts) {
	s.enforce(state.Request{Kind: state.SetBase, Name: s.east.name, Watts: base})
	s.west.ask(state.Request{Kind: state.StartJob, Name: "urgent", Nodes: "n[1-4]", Priority: power.High})
	s.reach(base, siteCap-base)
	s.wait(time.Second)
	for _, n := range s.east.world.nodes[:4] {
		n.hang(forGood, datasheet.KeepSetting)
	}
	s.wait(8 * time.Second)
}

func TestSiteLendsNothingForWattsThatAreHeldWithinABase(t *testing.T) {
	s := newSiteScript(t, "ideal", datasheet.KeepSetting)
	s.giveWestAllLoans(hallBase)
	s.reach(hallBase, siteCap-hallBase)
}

func TestSiteCountsFloorsThatAreFoundBesideHeldWatts(t *testing.T) {
	s := newSiteScript(t, "ideal", datasheet.KeepSetting)
	s.giveWestAllLoans(hallBase + lowest) // one more floor fits that
	s.enforce(state.Request{Kind: state.SetCap, Watts: 2*hallBase + lowest})
	stands := func(want state.Standing) {
		t.Helper()
		s.until("the cap is "+string(want), func() bool { return s.log.state.CeilingEnforcement().Standing == want })
	}
	s.east.powerUp(s.east.world.nodes[4])
	stands(state.Over)
	s.save(state.Request{Kind: state.SetCap, Watts: siteCap})
	stands(state.InForce)
}

func TestSiteStopsCountingADeadHallThatHadYetToFitItsBase(t *testing.T) {
	s := newSiteScript(t, "bmc", 0)
	s.east.powerUp(s.east.world.nodes[4])
	s.until("the site hears of more than it holds", func() bool { return s.log.state.Enclave(s.east.name).Joining() > 0 })
	for _, r := range s.east.roots {
		r.down()
	}
	s.wait(10 * time.Second)
	s.enforce(state.Request{Kind: state.SetCap, Watts: siteCap - 1000})
}

func TestSiteCallsNoBaseEnforcedThatADeviceIgnores(t *testing.T) {
	for _, r := range []state.Request{{Kind: state.AddHall, Name: "h3", Watts: 6000}, {Kind: state.SetBase, Name: "h2", Watts: hallBase + 6000}} {
		t.Run(string(r.Kind), func(t *testing.T) {
			s := newSiteScript(t, "inband", 0)
			s.east.disobey(s.east.world.nodes[0])
			change := s.save(r)
			if s.await(15*time.Second, func() bool { return s.log.state.Enforced(change) }) {
				t.Fatal("the base is called enforced")
			}
		})
	}
}

func TestAHallKeepsTheAddressesOfANewTicket(t *testing.T) {
	s := newSiteScript(t, "ideal", 0)
	ticket := s.ticket(s.east.name)
	news := &wire.RootsForHall{HallID: ticket.HallID, List: wire.RootList{RootsVersion: wire.RootsVersion{Epoch: 1, Index: 9}}}
	news.List.Addresses[0] = s.leader().addr.String()
	leader := s.east.leader()
	leader.root.Receive(leader.now(), s.leader().addr, news)
	s.until("the hall has the site's list", func() bool { return len(s.east.log.state.Tie.Roots) == 1 })
	s.east.ask(state.Request{Kind: state.JoinSite, Ticket: ticket})
	if s.wait(2 * time.Second); !slices.Equal(s.east.log.state.Tie.Roots, ticket.Roots) {
		t.Fatal("the older list has replaced the ticket's")
	}
}

func TestALoneHallServesNodesWhoseEndlessHoldHasChanged(t *testing.T) {
	s := newSiteScript(t, "ideal", datasheet.NeverReclaim)
	s.lose(s.site.link(s.east))
	var restarts []func()
	for _, m := range s.east.managers {
		restarts = append(restarts, m.down())
	}
	s.wait(6 * time.Second)
	s.east.ask(state.Request{Kind: state.SetHardware, Nodes: "n[1-4]", Hold: datasheet.KeepSetting.Spec()})
	s.wait(time.Second)
	for _, restart := range restarts {
		restart()
	}
	s.until("the hall uses its base", func() bool { return s.east.has(hallBase) })
}

func TestSiteIsToldNoDrawByAClusterThatItTurnsAway(t *testing.T) {
	s := newSiteScript(t, "ideal", 0)
	other, told := s.copyOfEast(), map[*world]bool{}
	other.ask(state.Request{Kind: state.JoinSite, Ticket: s.ticket(s.east.name)})
	s.wait(time.Second)
	s.lose(func(from, _ *process, m wire.Message) bool {
		_, isDraw := m.(*wire.HallDrawn)
		told[from.w] = told[from.w] || isDraw
		return false
	})
	for _, w := range []*world{other, s.east.world} {
		w.leader().root.TellSite(1000, wire.Sum{}, false)
	}
	if s.wait(time.Second); told[other] || !told[s.east.world] {
		t.Fatal("the true hall is not the only one to tell its draw")
	}
}

func TestSiteEnforcesACapBesideAHallThatCannotHearIt(t *testing.T) {
	s := newSiteScript(t, "inband", 0)
	s.enforce(state.Request{Kind: state.SetBase, Name: s.east.name, Watts: hallBase + 2000})
	s.lose(s.between(processesOf(s.roots), processesOf(s.east.roots), true))
	for turn := range 600 { // so that some node has always just been cut
		s.after(time.Duration(turn)*110*time.Millisecond, func() {
			s.setDemand(s.east.world.nodes[turn%4], []power.Watts{highest, 2400, lowest}[turn%3])
		})
	}
	s.wait(10 * time.Second)
	for step := range power.Watts(5) {
		s.enforce(state.Request{Kind: state.SetCap, Watts: siteCap - 500*(step+1)})
	}
}

const siteScenario = `
duration: 14s
machine:
  nodes: 192
  cap: 480kW
  enclave_size: 64
  nodes_per_process: 10
  site_round_trip: 20ms
  halls: [{name: a, nodes: "n[0001-0064]", base: 100kW, limit: 190kW}, {name: b, nodes: "n[0065-0192]", base: 200kW, limit: 380kW}]
  circuits: [{name: rack, nodes: "n[0100-0139]", limit: 110kW}]
jobs: [{id: wide, nodes: "n[0001-0192]", power: 3kW}]
events:
  - {at: 1s, do: set_floor, nodes: "n[0060-0070]", floor: 1.5kW, expect: ok}
  - {at: 1s, do: set_floor, nodes: "n[0001-0050]", floor: 2kW, expect: refused}
  - {at: 1s, do: set_limit, circuit: rack, limit: 90kW, expect: ok}
  - {at: 1s, do: move, nodes: "n[0129-0192]", to: e002, expect: ok}
  - {at: 2s, do: cut, target: "hall:a", for: 8s}
  - {at: 2s, do: kill, target: ["site:leader", "b/root:leader"], for: 2s, disk: old}
  - {at: 3s, do: set_cap, cap: 400kW, expect: ok}
  - {at: 4s, do: set_cap, cap: 299kW, expect: refused}
  - {at: 11s, do: kill, target: "manager:e002"}
  - {at: 12s, do: set_limit, circuit: a, limit: 110kW, expect: ok}
`

// Each case but the first spoils a sound record of a site, which must then fail its audit.
func TestSiteAudit(t *testing.T) {
	t.Parallel()
	each := func(lines []record.Ledger, spoil func(*record.Ledger)) {
		for i := range lines {
			spoil(&lines[i])
		}
	}
	for name, c := range map[string]struct {
		spoil  func(*record.Record)
		broken audit.Key
	}{
		"nothing":            {func(*record.Record) {}, ""},
		"a loan not held":    {func(r *record.Record) { each(r.Ledger, func(l *record.Ledger) { l.Held["a"] /= 2 }) }, audit.Cap},
		"bases not reserved": {func(r *record.Record) { each(r.Ledger, func(l *record.Ledger) { l.Floors-- }) }, audit.Cap},
		"a lease not held":   {func(r *record.Record) { each(r.HallLedgers[1], func(l *record.Ledger) { l.Held["e002"] /= 2 }) }, audit.Cap},
		"floors over a base": {func(r *record.Record) { r.Scenario.Machine.Halls[0].Base = 77_000 }, audit.CapChange},
		"a wrong refusal":    {func(r *record.Record) { *r.Requests[6].Cap = 300_000 }, audit.CapChange},
		"a lost limit":       {func(r *record.Record) { *r.Requests[7].Limit = 105_000 }, audit.CapChange},
		"a manager cut off": {func(r *record.Record) {
			r.Faults[0].Target, r.Faults[0].From = []string{"b/manager:1", "b/manager:2"}, nil
		}, audit.FloorOnCutoff},
	} {
		played, _, err := Play(parse(t, siteScenario), 1, nil)
		if err != nil {
			t.Fatal(err)
		}
		c.spoil(played)
		switch report, err := audit.Judge(played); {
		case err != nil:
			t.Errorf("with %s: %v", name, err)
		case c.broken == "" && (!report.OK || report.Scores.FloorDrops > 0):
			t.Errorf("the sound record fails: %v, with %d floor drops", report.Err(), report.Scores.FloorDrops)
		case c.broken != "" && report.Promises[c.broken].OK:
			t.Errorf("with %s, %s still holds", name, c.broken)
		}
	}
}

func TestAJoiningHallGoesStraightToItsShare(t *testing.T) {
	for _, device := range []string{"ideal", "inband", "bmc"} {
		t.Run(device, func(t *testing.T) {
			s := newSiteScript(t, device, 0)
			left := s.east.carryOut(state.Request{Kind: state.LeaveSite}) && s.east.carryOut(state.Request{Kind: state.SetCap, Watts: 4 * highest})
			if !left {
				t.Fatal("the hall has not left")
			}
			s.reach(4*highest, siteCap-hallBase)
			s.east.ask(state.Request{Kind: state.JoinSite, Ticket: s.ticket(s.east.name)})
			s.until("both halls have their shares", func() bool {
				if n := s.east.world.nodes[0]; n.limit() < siteCap/8-50 {
					t.Fatalf("%s has dipped to %v", n, n.limit())
				}
				return s.east.has(siteCap/2) && s.west.has(siteCap/2)
			})
		})
	}
}

// The entry that takes the second base says that the leases fit the first. Nothing else happens in the hall afterwards.
func TestAHallSettlesUnderABaseThatComesRightAfterAnother(t *testing.T) {
	s := newSiteScript(t, "ideal", 0)
	s.east.ask(state.Request{Kind: state.SetCap, Watts: hallBase + 2000})
	s.save(state.Request{Kind: state.SetCap, Watts: 8 * highest})
	s.reach(hallBase+2000, 4*highest)
	s.wait(2 * time.Second)
	s.stall(s.east.roots, 300*time.Millisecond)
	s.save(state.Request{Kind: state.SetBase, Name: s.east.name, Watts: hallBase + 1000})
	s.wait(150 * time.Millisecond)
	s.enforce(state.Request{Kind: state.SetBase, Name: s.east.name, Watts: hallBase})
}

func TestSiteDoesNotTakeItsOwnAbsenceForAHallsSilence(t *testing.T) {
	s := newSiteScript(t, "ideal", 0)
	before, other := s.log.state.Enclave(s.east.name).Manager, s.copyOfEast()
	other.ask(state.Request{Kind: state.JoinSite, Ticket: s.ticket(s.east.name)})
	s.wait(3 * time.Second)
	healAll, healEast := s.lose(s.across), s.lose(s.site.link(s.east))
	s.wait(7 * time.Second)
	healAll()
	s.wait(300 * time.Millisecond)
	healEast()
	if s.wait(3 * time.Second); s.log.state.Enclave(s.east.name).Manager != before {
		t.Fatal("the copy has taken the hall's place")
	}
}

func TestSiteHearsNoConfirmedRestoreThatIsStillRecovering(t *testing.T) {
	s := newSiteScript(t, "ideal", 0)
	before := s.log.state.Enclave(s.east.name).Manager
	s.lose(s.between(processesOf(s.east.roots), append(processesOf(s.east.world.nodes), processesOf(s.east.managers)...), false))
	s.east.restore(s.east.log.state.Snapshot(), 4*highest)
	s.wait(3 * time.Second)
	for _, kind := range confirmations {
		s.east.ask(state.Request{Kind: kind})
	}
	s.wait(20 * time.Second)
	if own := s.east.log.state; !own.Recovering || own.Doubts.Has(state.DoubtsThatFreeze) || s.log.state.Enclave(s.east.name).Manager != before {
		t.Fatal("the restore is not confirmed and still recovering, or has deposed the hall's leader")
	}
}

// The other hall's slow devices keep the joining one waiting for its first loan.
func TestSiteStopsCountingAHallThatIsLostBeforeItsFirstLoan(t *testing.T) {
	for _, fault := range []string{"dead", "cut", "cut and stalled"} {
		t.Run(fault, func(t *testing.T) {
			s := newSiteScript(t, "bmc", 0)
			if !s.east.carryOut(state.Request{Kind: state.LeaveSite}) || !s.east.carryOut(state.Request{Kind: state.SetCap, Watts: 4 * highest}) {
				t.Fatal("the hall has not left")
			}
			s.reach(4*highest, siteCap-hallBase)
			s.east.ask(state.Request{Kind: state.JoinSite, Ticket: s.ticket(s.east.name)})
			s.until("the site hears the hall", func() bool { return s.log.state.Enclave(s.east.name).Joining() > 0 })
			if s.wait(150 * time.Millisecond); !s.east.log.state.Tie.Joining {
				t.Fatal("the hall has its base already")
			}
			s.lose(s.site.link(s.east))
			switch fault {
			case "dead":
				for _, r := range s.east.roots {
					r.down()
				}
			case "cut and stalled":
				s.stall(s.east.roots, 30*time.Second)
			}
			s.wait(10 * time.Second)
			s.enforce(state.Request{Kind: state.SetCap, Watts: siteCap - 1000})
			if has := s.east.theCap().settings; has > hallBase {
				t.Fatalf("the hall has %v", has)
			}
		})
	}
}

func TestAHallsLeaderThatIsCutFromTheSiteHandsOver(t *testing.T) {
	s := newSiteScript(t, "bmc", 0)
	s.lose(s.between([]*process{s.east.leader().self()}, processesOf(s.roots), false))
	s.reach(hallBase, siteCap/2)
	s.reach(siteCap/2, siteCap/2)
}

func TestNoLeaderHandsOverForACutThatNoRootCanMend(t *testing.T) {
	s := newSiteScript(t, "ideal", 0)
	site, east := s.leader(), s.east.leader()
	s.after(20*time.Second, s.lose(s.between(processesOf(s.roots), processesOf(s.east.roots), true)))
	if s.await(25*time.Second, func() bool { return !site.root.Leading() || !east.root.Leading() }) {
		t.Fatal("a leader has handed over")
	}
}

func TestALoneHallFreesTheWattsOfDeadNodesThatHaveBecomeSlower(t *testing.T) {
	s := newSiteScript(t, "ideal", datasheet.NeverReclaim)
	for _, n := range s.east.world.nodes[:4] {
		s.east.powerDown(n)
	}
	s.lose(s.site.link(s.east))
	s.wait(3 * time.Second)
	slower, _ := datasheet.Named("bmc")
	s.east.ask(state.Request{Kind: state.SetHardware, Nodes: "n[1-4]", Device: &slower})
	s.wait(time.Second)
	for _, m := range s.east.managers {
		m.down()()
	}
	if s.wait(8 * time.Second); s.east.log.state.Tie.Linger == s.east.log.state.Tie.Known {
		t.Fatal("the site knows of the slowest device")
	}
	if !s.east.carryOut(state.Request{Kind: state.NodesOff, Nodes: "n[1-4]"}) {
		t.Fatal("the nodes are not off")
	}
	s.until("their watts are free", func() bool { return s.east.log.state.Floors()+s.east.log.state.Held() <= hallBase })
}

func TestASitesNewLeaderKnowsASilentHallsNodesAndSensors(t *testing.T) {
	s := newSiteScript(t, "bmc", 0)
	s.lose(s.site.link(s.east))
	s.leader().kill()
	s.wait(2 * time.Second)
	nodes, doubt := s.leader().root.View(s.leader().now()).Enclaves[0].Hall.Nodes, s.log.state.Enclave(s.east.name).Hall.Census.SensorDoubt()
	if nodes != 4 || doubt == 0 || doubt < s.east.log.state.SensorDoubt() {
		t.Fatalf("it knows of %d nodes, whose sensors err by %v", nodes, doubt)
	}
}

func TestAHallTellsTheSiteWhatItsCircuitsAllow(t *testing.T) {
	s := newSiteScript(t, "ideal", 0)
	s.east.ask(state.Request{Kind: state.AddCircuit, Name: "row", Nodes: "n[1-4]", Watts: 6000})
	s.reach(6000, siteCap-6000)
	s.wait(time.Second)
	if usable := s.leader().root.View(s.leader().now()).Enclaves[0].Hall.Usable; usable < 5900 || usable > 6100 {
		t.Fatalf("the site thinks that the hall can use %v", usable)
	}
}

func TestAHallDatesItsDrawByTheSitesClocks(t *testing.T) {
	s := newSiteScript(t, "ideal", 0)
	const hour, from = 3_600_000, 10_000_000
	var told int64
	s.lose(func(_, _ *process, m wire.Message) bool {
		switch m := m.(type) {
		case *wire.HallOffer:
			behind, leader := *m, s.east.leader()
			behind.Date -= hour
			s.after(time.Millisecond, func() { leader.root.Receive(leader.now(), s.leader().addr, &behind) })
			return true
		case *wire.HallDrawn:
			told = m.From
		}
		return false
	})
	s.wait(time.Second)
	s.east.leader().root.TellSite(from, wire.Sum{}, false)
	if s.wait(time.Second); (told+500)/1000 != (from-hour)/1000 {
		t.Fatalf("the second is dated %d ms earlier", from-told)
	}
}

func TestAChangeOfBaseCutsNoNodeWhoseShareStays(t *testing.T) {
	for _, hold := range []datasheet.Hold{0, datasheet.KeepSetting} {
		t.Run(fmt.Sprint(hold), func(t *testing.T) {
			s := newSiteScript(t, "bmc", hold)
			for _, base := range []power.Watts{hallBase + 2500, hallBase} {
				change := s.save(state.Request{Kind: state.SetBase, Name: s.east.name, Watts: base})
				if s.await(8*time.Second, func() bool { return !s.east.has(siteCap/2) || !s.west.has(siteCap/2) }) {
					t.Fatalf("a base of %v has moved watts", base)
				}
				if s.verdict(); !s.log.state.Enforced(change) || s.log.state.Floors() != base+hallBase {
					t.Fatalf("the base of %v is not enforced", base)
				}
			}
		})
	}
}

func TestAHallKnowsWhatTheOthersWouldLeaveIt(t *testing.T) {
	s := newSiteScript(t, "ideal", 0)
	rivals := s.east.leader().root.View(s.east.leader().now()).Loan.Rivals
	for priority, want := range map[power.Priority]power.Watts{power.High: siteCap - 2*hallBase, power.Normal: siteCap/2 - hallBase, power.Low: 0} {
		const span = highest - lowest
		needs := slices.Repeat([]allocate.Need{{Priority: priority, Span: span, Want: span, Most: span}}, 4)
		if loan := rivals.Loan(needs, hallBase-4*lowest, power.Max); max(loan-want, want-loan) > 150 {
			t.Errorf("a %v job would be lent %v, not %v", priority, loan, want)
		}
	}
}

func TestSiteHoldsOnlyWhatASilentHallsHeldNodesCanHave(t *testing.T) {
	for _, hold := range []datasheet.Hold{datasheet.NeverReclaim, datasheet.KeepSetting} {
		t.Run(fmt.Sprint(hold), func(t *testing.T) {
			s := newSiteScript(t, "ideal", 0)
			s.east.holding = true
			s.east.ask(state.Request{Kind: state.SetHardware, Nodes: "n1", Hold: hold.Spec()})
			s.east.ask(state.Request{Kind: state.StartJob, Name: "urgent", Nodes: "n[1-4]", Priority: power.High})
			s.reach(siteCap-hallBase, hallBase)
			s.wait(time.Second)
			s.east.world.nodes[0].hang(forGood, datasheet.KeepSetting)
			var restarts []func()
			for _, r := range s.east.roots {
				restarts = append(restarts, r.down())
			}
			s.west.ask(state.Request{Kind: state.StartJob, Name: "urgent", Nodes: "n[1-4]", Priority: power.High})
			s.until("the other hall has the rest", func() bool { return s.west.has(siteCap - hallBase - (highest - lowest)) })
			for _, restart := range restarts {
				restart()
			}
			s.until("the halls share again", func() bool { return s.log.state.Enclave(s.east.name).Held > 3000 })
			s.wait(10 * time.Second)
		})
	}
}

func TestAHallDoesNotPartBeforeItsSensorsShowTheCut(t *testing.T) {
	for _, device := range []string{"ideal", "inband", "bmc"} {
		t.Run(device, func(t *testing.T) {
			s := newSiteScript(t, device, 0)
			s.east.disobey(s.east.world.nodes[0])
			s.east.ask(state.Request{Kind: state.LeaveSite})
			if s.wait(20 * time.Second); s.log.state.Enclave(s.east.name).Hall.Terms.Overdrawn == 0 || s.east.log.state.Tie == nil {
				t.Fatal("the hall has parted, or the site has not heard of the device")
			}
		})
	}
}

func TestAHallThatIsRemovedBeforeItHearsSoEndsItsLeaving(t *testing.T) {
	s := newSiteScript(t, "ideal", 0)
	heal := s.lose(s.between(processesOf(s.roots), processesOf(s.east.roots), true))
	s.east.ask(state.Request{Kind: state.LeaveSite})
	s.until("the site knows", func() bool { return s.log.state.Enclave(s.east.name).Hall.Outside() })
	s.save(state.Request{Kind: state.RemoveHall, Name: s.east.name})
	heal()
	s.until("the hall has left", func() bool { return s.east.log.state.Tie == nil })
}

func TestAHallFollowsNoRestoreOfASiteThatItStillHears(t *testing.T) {
	s := newSiteScript(t, "ideal", 0)
	before, leader := s.east.log.state.Tie, s.east.leader()
	offer := wire.HallOffer{HallID: before.HallID, Base: before.Base}
	offer.Base.Version.Epoch++
	offer.Offer.Session, offer.Offer.Leader = s.log.state.Enclave(s.east.name).Manager, offer.Base.Version
	list := wire.RootsForHall{HallID: before.HallID, List: wire.RootList{RootsVersion: wire.RootsVersion{Epoch: offer.Base.Version.Epoch, Index: 9}}}
	list.List.Addresses[0] = s.leader().addr.String()
	for range 50 {
		offer.Offer.Seq++
		leader.root.Receive(leader.now(), s.leader().addr, &offer)
		leader.root.Receive(leader.now(), s.leader().addr, &list)
		s.wait(100 * time.Millisecond)
	}
	if tie := s.east.log.state.Tie; tie.Base != before.Base || tie.Listed != before.Listed || !s.east.has(siteCap/2) {
		t.Fatal("the hall has followed the rehearsal")
	}
}

func TestSiteCallsNoLowerBaseEnforcedWhoseCutADeviceIgnores(t *testing.T) {
	for _, device := range []string{"ideal", "inband", "bmc"} {
		t.Run(device, func(t *testing.T) {
			s := newSiteScript(t, device, 0)
			s.save(state.Request{Kind: state.SetBase, Name: s.east.name, Watts: siteCap - hallBase})
			s.reach(siteCap-hallBase, hallBase)
			s.wait(8 * time.Second)
			s.east.disobey(s.east.world.nodes[0])
			lowering := s.save(state.Request{Kind: state.SetBase, Name: s.east.name, Watts: hallBase})
			if s.await(15*time.Second, func() bool { return s.log.state.Enforced(lowering) }) {
				t.Fatal("the base is called enforced")
			}
		})
	}
}

func TestAHallThatHasLeftTellsWhenItsWatchedNodeIsCappedAgain(t *testing.T) {
	s := newSiteScript(t, "ideal", 0)
	terms := func() wire.HallTerms { return s.log.state.Enclave(s.east.name).Hall.Terms }
	s.east.ask(state.Request{Kind: state.SetHardware, Nodes: "n1", Mode: "watch"})
	s.until("the site knows of the node", func() bool { return terms().Watched == 1 })
	s.east.ask(state.Request{Kind: state.LeaveSite})
	s.until("the hall has left", func() bool { return terms().Left && len(s.east.log.state.Pending) == 0 })
	s.east.ask(state.Request{Kind: state.SetHardware, Nodes: "n1", Mode: "simulate"})
	s.until("the site knows that it is capped", func() bool { return terms().Watched == 0 && s.east.log.state.Tie == nil })
}

func TestAHallThatReturnsCutsNoNodeThatKeptItsSetting(t *testing.T) {
	for _, nodes := range []string{"n1", "n[1-4]"} {
		t.Run(nodes, func(t *testing.T) {
			s := newSiteScript(t, "bmc", 0)
			s.east.holding = true
			s.east.ask(state.Request{Kind: state.SetHardware, Nodes: nodes, Hold: datasheet.KeepSetting.Spec()})
			s.west.ask(state.Request{Kind: state.SetCap, Watts: hallBase})
			s.reach(siteCap-hallBase, hallBase)
			s.wait(3 * time.Second)
			keeper := s.east.world.nodes[0]
			before, restart := keeper.limit(), s.killAll(processesOf(s.east.roots))
			s.wait(10 * time.Second)
			restart()
			if s.await(10*time.Second, func() bool { return keeper.limit() < before-100 }) {
				t.Fatalf("n1 went from %v to %v", before, keeper.limit())
			}
			s.verdict()
		})
	}
}

func TestAHallBorrowsNothingFromOlderRootsThanItKnows(t *testing.T) {
	s := newSiteScript(t, "ideal", 0)
	tie, leader := s.east.log.state.Tie, s.east.leader()
	version := wire.RootsVersion{Epoch: tie.Base.Version.Epoch, Index: 9}
	news := &wire.RootsForHall{HallID: tie.HallID, List: wire.RootList{RootsVersion: version}}
	copy(news.List.Addresses[:], tie.Roots)
	leader.root.Receive(leader.now(), s.leader().addr, news)
	for _, r := range s.roots {
		r.equip = func(c *root.Config) { c.RootsVersion = func() wire.RootsVersion { return version } }
	}
	s.killAll(processesOf(s.roots))()
	s.wait(15 * time.Second)
	s.stays(siteCap/2, 5*time.Second)
	version.Index--
	s.until("the hall is back at its base", func() bool { return s.east.has(hallBase) })
}

func TestAHallDoesNotComplainOfARestoredSiteThatAnswers(t *testing.T) {
	s := newSiteScript(t, "ideal", 0)
	tie, leader := s.east.log.state.Tie, s.east.leader()
	offer := wire.HallOffer{HallID: tie.HallID, Base: tie.Base}
	offer.Base.Version.Epoch++
	offer.Offer.Session, offer.Offer.Leader = s.log.state.Enclave(s.east.name).Manager, offer.Base.Version
	complained, site := false, s.leader().addr
	s.lose(func(_, _ *process, m wire.Message) bool {
		if summary, ok := m.(*wire.HallSummary); ok && summary.HallID == tie.HallID {
			complained = complained || summary.Unanswered
		}
		o, isOffer := m.(*wire.HallOffer)
		return isOffer && o.HallID == tie.HallID
	})
	for range 15 {
		offer.Offer.Seq++
		leader.root.Receive(leader.now(), site, &offer)
		s.wait(100 * time.Millisecond)
	}
	if complained {
		t.Fatal("the hall has asked for another leader of the site")
	}
	s.until("it complains once the restore is silent too", func() bool { return complained })
}

// During the outage, a node of another enclave comes to want a little more.
func TestASlightCutAfterAnOutageTakesLittleFromNodesThatKeptTheirSettings(t *testing.T) {
	s := newSiteScript(t, "bmc", datasheet.KeepSetting)
	s.west.ask(state.Request{Kind: state.SetCap, Watts: hallBase})
	s.reach(siteCap-hallBase, hallBase)
	s.setDemand(s.east.world.nodes[3], 2400)
	s.wait(30 * time.Second)
	keeper := s.east.world.nodes[0]
	before, restart := keeper.limit(), s.killAll(processesOf(s.east.roots))
	s.setDemand(s.east.world.nodes[3], highest)
	s.wait(10 * time.Second)
	restart()
	if s.await(10*time.Second, func() bool { return keeper.limit() < before-300 }) {
		t.Fatalf("n1 went from %v to %v", before, keeper.limit())
	}
	s.verdict()
}

func TestAHallThatLeavesTellsOfNoLostLink(t *testing.T) {
	s := newSiteScript(t, "bmc", 0)
	s.wait(5 * time.Second)
	alone := false
	s.lose(func(_, _ *process, m wire.Message) bool {
		summary, ok := m.(*wire.HallSummary)
		alone = alone || ok && summary.Alone
		return false
	})
	s.east.ask(state.Request{Kind: state.LeaveSite})
	s.until("it has left", func() bool { return s.east.log.state.Tie == nil })
	if alone {
		t.Error("it has said that it does not hear the site")
	}
}
