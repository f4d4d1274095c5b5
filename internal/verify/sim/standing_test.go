package sim

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"wattlease/internal/base/datasheet"
	"wattlease/internal/base/power"
	"wattlease/internal/operator/api"
	"wattlease/internal/operator/overview"
	"wattlease/internal/root/state"
)

// shownStatus returns what the leader would show to an operator.
func (s *script) shownStatus() api.Status {
	leader := s.leader()
	return overview.CaptureSummary(leader.now(), leader.root, nil).Status(overview.Surroundings{CanSave: true})
}

// newDeafScript has four nodes that draw their highest settings, and will ignore any cut. The result mends them.
func newDeafScript(t *testing.T, device string) (_ *script, mend func()) {
	sheet, _ := datasheet.Named(device)
	s := newScriptOn(t, sheet, 3, 4*(highest-lowest)+200)
	s.wait(5 * time.Second)
	var mends []func()
	for _, n := range s.world.nodes[:4] {
		mends = append(mends, s.disobey(n))
	}
	return s, func() {
		for _, mend := range mends {
			mend()
		}
	}
}

func TestNoCeilingIsShownAsEnforcedOverDevicesThatIgnoreIt(t *testing.T) {
	lowerings := map[string]state.Request{"a cap": capOf(2000), "a load": loadOf(5000, 60, 5000), "a limit that starts later": limitOf("grid", 2000, 25, 1000)}
	for name, lowering := range lowerings {
		for _, device := range []string{"bmc", "ideal", "inband"} {
			t.Run(name+" on "+device, func(t *testing.T) {
				s, _ := newDeafScript(t, device)
				s.save(lowering)
				s.await(25*time.Second, func() bool {
					shown := s.shownStatus()
					lowered := shown.CeilingW < int64(4*highest)
					if lowered && (shown.Standing == api.Enforced || shown.EnforcedW <= shown.CeilingW || shown.EnforcedW > int64(4*highest)) {
						t.Fatalf("%+v", shown.Cap)
					}
					if shown.DrawW < int64(4*highest)*97/100 {
						t.Fatalf("the draw is shown as %d W, and is %v", shown.DrawW, s.draw())
					}
					return false
				})
				if s.verdict(); s.shownStatus().Standing != api.Disobeyed {
					t.Errorf("in the end: %+v", s.shownStatus().Cap)
				}
			})
		}
	}
}

func TestNoCircuitIsShownAsEnforcedOverDevicesThatIgnoreIt(t *testing.T) {
	s, _ := newDeafScript(t, "bmc")
	s.save(rack("n[1-3]", 3, 1000))
	s.await(10*time.Second, func() bool {
		restored, err := state.Restore(s.log.state.Snapshot())
		if err != nil {
			t.Fatal(err)
		}
		for _, saved := range []*state.State{s.log.state, restored} {
			if c := saved.Circuits[0]; saved.CircuitEnforcement(c).Standing == state.InForce || saved.CircuitEnforcement(c).Watts <= c.Limit {
				t.Fatalf("%+v", saved.CircuitEnforcement(c))
			}
		}
		return s.log.state.Overdraws().Machines == 3
	})
	s.verdict()
}

func TestAStatusAndAnOutcomeSayEnforcedAtTheSameEntry(t *testing.T) {
	for _, device := range []string{"bmc", "ideal", "inband"} {
		t.Run(device, func(t *testing.T) {
			sheet, _ := datasheet.Named(device)
			s := newScriptOn(t, sheet, 3, 7000)
			s.wait(5 * time.Second)
			revision := s.save(capOf(2000))
			s.until("it is enforced", func() bool {
				verdict, enforced := s.log.state.CeilingEnforcement(), s.log.state.Enforced(revision)
				if enforced != (verdict.Standing == state.InForce) || enforced != (verdict.Watts == s.log.state.Cap) {
					t.Fatalf("the outcome says %v, and the status %+v", enforced, verdict)
				}
				return enforced
			})
		})
	}
}

func TestMendedDevicesAreNotSaidToDisobey(t *testing.T) {
	s, mend := newDeafScript(t, "inband")
	s.save(capOf(2000))
	s.wait(4 * time.Second)
	mend()
	s.wait(2500 * time.Millisecond)
	shown := s.shownStatus()
	if shown.Standing != api.Probation {
		t.Errorf("%+v", shown.Cap)
	}
	for _, w := range shown.Warnings {
		if strings.Contains(w.Text, "ignore") || strings.Contains(w.Text, "not follow") {
			t.Error(w.Text)
		}
	}
	s.until("it is enforced", func() bool { return s.shownStatus().Standing == api.Enforced })
}

// The dips of the four nodes come together, and at each time at which they can lower the readings that follow a cut.
func TestAShortDipConfirmsNoCutOnASensorThatAverages(t *testing.T) {
	for _, device := range []string{"inband", "bmc"} {
		sheet, _ := datasheet.Named(device)
		span := sheet.Write + sheet.Settle + 2*sheet.Sample
		for _, cut := range []power.Watts{190, 370} {
			for delay := time.Duration(0); delay < span; delay += span / 12 {
				t.Run(fmt.Sprint(device, " cut by ", cut, " with a dip after ", delay), func(t *testing.T) {
					s, _ := newDeafScript(t, device)
					s.after(delay, func() { s.demand(0, 0, 0, 0) })
					s.after(delay+200*time.Millisecond, func() { s.demand(1900, 1900, 1900, 1900) })
					s.demandNeverEnforced(s.save(capOf(4 * (highest - lowest - cut))))
				})
			}
		}
	}
}

func TestASiteIsNotEnforcedWhileAJoiningHallTakesItOverItsCap(t *testing.T) {
	s := newSiteScript(t, "ideal", 0)
	if !s.east.carryOut(state.Request{Kind: state.LeaveSite}) || !s.east.carryOut(state.Request{Kind: state.SetCap, Watts: 4 * highest}) {
		t.Fatal("the hall has not left")
	}
	s.reach(4*highest, siteCap-hallBase)
	s.wait(5 * time.Second)
	s.east.ask(state.Request{Kind: state.JoinSite, Ticket: s.ticket(s.east.name)})
	wasOver := false
	s.until("the site has been over its cap, and is enforced again", func() bool {
		got := s.shownStatus()
		over := max(got.DrawW, got.SettingW) > got.CeilingW
		if over && (got.Standing != api.Over || got.EnforcedW < got.SettingW) {
			t.Fatalf("the site is %s at %d W, with settings of %d W and a draw of %d W", got.Standing, got.EnforcedW, got.SettingW, got.DrawW)
		}
		wasOver = wasOver || over
		return wasOver && got.Standing == api.Enforced && got.EnforcedW == got.CeilingW && s.east.has(siteCap/2)
	})
}

func TestNoChangeAtASiteIsEnforcedWhileAJoiningHallMayPassIt(t *testing.T) {
	for name, change := range map[string]state.Request{
		"a cap":   {Kind: state.SetCap, Watts: siteCap - 100},
		"a limit": {Kind: state.AddLimit, Name: "grid", Watts: siteCap - 100},
		"a load":  {Kind: state.SetLoad, Name: "pumps", Watts: 100},
		"a base":  {Kind: state.AddHall, Name: "north", Watts: 100},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSiteScript(t, "ideal", 0)
			if !s.east.carryOut(state.Request{Kind: state.LeaveSite}) || !s.east.carryOut(state.Request{Kind: state.SetCap, Watts: 4 * highest}) {
				t.Fatal("the hall has not left")
			}
			s.reach(4*highest, siteCap-hallBase)
			heal := s.lose(s.between(processesOf(s.roots), processesOf(s.east.roots), true))
			s.east.ask(state.Request{Kind: state.JoinSite, Ticket: s.ticket(s.east.name)})
			s.wait(time.Second)
			revision := s.save(change)
			s.await(10*time.Second, func() bool {
				if saved := s.log.state; saved.Enforced(revision) || saved.CeilingEnforcement().Standing != state.Over {
					t.Fatalf("with settings of %v, the change is %+v and the site %s", s.allSettings(), saved.Outcome(revision), saved.CeilingEnforcement().Standing)
				}
				return false
			})
			heal()
			s.until("the change is enforced", func() bool { return s.log.state.Enforced(revision) })
			s.demandAtMost(s.allSettings(), siteCap-100)
		})
	}
}
