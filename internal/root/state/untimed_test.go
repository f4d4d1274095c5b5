package state

import (
	"slices"
	"testing"
	"time"

	"wattlease/internal/base/calendar"
	"wattlease/internal/base/datasheet"
	"wattlease/internal/base/power"
)

func TestANodeBehindABMCCountsAtItsHighestUntilItShowsALimit(t *testing.T) {
	redfish, _ := datasheet.Named("redfish")
	for mode, want := range map[string]power.Watts{"enforce": 200, "watch": 0, "simulate": 0} {
		a := newAsked(t)
		a.ask(Request{Kind: SetHardware, Nodes: "n001", Device: &redfish, Mode: mode}, "")
		if got := a.Overdraws(); got != (Overdraws{SetAside: want}) || a.DistrustFits(a.Floors()+199) != (want == 0) {
			t.Errorf("in the mode %s: %+v", mode, got)
		}
		heard := machine("n001", 1, 1, 100)
		heard.Hardware.Timing, heard.Hardware.Mode = redfish.Timing, a.Node("n001").Sheet.Mode
		if a.hear(heard); a.Overdraws().SetAside != want {
			t.Errorf("once it is heard in the mode %s: %+v", mode, a.Overdraws())
		}
		if a.confirm("n001"); a.Overdraws().SetAside != 0 {
			t.Errorf("once it has obeyed in the mode %s: %+v", mode, a.Overdraws())
		}
	}
}

func TestALimitIsAppliedAsEarlyAsTheSlowestWriteNeeds(t *testing.T) {
	slow, _ := datasheet.Named("redfish")
	slow.Write = 10 * time.Second
	a := newAsked(t)
	a.ask(Request{Kind: SetHardware, Nodes: "n001", Device: &slow}, "")
	const want = 1 + 2*10 + 6 + clockError + commitTime
	if got := a.restored().WindowAt(calendar.Period{From: 100, Until: 100}).Until - 100; got != want {
		t.Errorf("it is applied %d s ahead, want %d s", got, want)
	}
}

func TestASoundBMCNodeThatIsNotRegisteredIsCalledUnknown(t *testing.T) {
	redfish, _ := datasheet.Named("redfish")
	a := newAsked(t)
	for name, want := range map[string]StrayCause{"new": StrayUnknown, "n001": StrayRefused} {
		heard := machine(name, 1, 1, 100)
		heard.Hardware.Timing = redfish.Timing
		a.hear(heard)
		if !slices.ContainsFunc(a.Strays(), func(s Stray) bool { return s.Node == name && s.Cause == want }) {
			t.Errorf("%s is not %s: %+v", name, want, a.Strays())
		}
	}
}
