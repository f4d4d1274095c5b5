package state

import (
	"testing"

	"wattlease/internal/base/datasheet"
	"wattlease/internal/base/power"
)

func TestANodeBehindABMCCountsAtItsHighestUntilItIsHeard(t *testing.T) {
	redfish, _ := datasheet.Named("redfish")
	for mode, want := range map[string]power.Watts{"enforce": 200, "watch": 0, "simulate": 0} {
		a := newAsked(t)
		a.ask(Request{Kind: SetHardware, Nodes: "n001", Device: &redfish, Mode: mode}, "")
		if got := a.Overdraws(); got != (Overdraws{SetAside: want}) || a.DistrustFits(a.Floors()+199) != (want == 0) {
			t.Errorf("in the mode %s: %+v", mode, got)
		}
		heard := machine("n001", 1, 1, 100)
		heard.Hardware.Timing, heard.Hardware.Mode = redfish.Timing, a.Node("n001").Sheet.Mode
		if a.hear(heard); a.Overdraws().SetAside != 0 {
			t.Errorf("once it is heard in the mode %s: %+v", mode, a.Overdraws())
		}
	}
}
