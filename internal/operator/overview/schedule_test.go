package overview

import (
	"testing"

	"wattlease/internal/root/state"
)

func TestAReadingWaitsForDevicesThatDrawAboveTheCeiling(t *testing.T) {
	loads := state.Schedule{Loads: []state.Load{{Name: "cooling", Watts: 20_000, Revision: 7}}, Loaded: 20_000}
	s := Stamp{Machine: state.Machine{Revision: 9, Cap: 200_000, Schedule: loads}, Floors: 100_000, Held: 80_000, Excess: 5000}
	if s.Progress(7).Enforced {
		t.Error("the reading is called enforced while the devices draw 185 kW under a ceiling of 180 kW")
	}
	s.Excess = 0
	if !s.Progress(7).Enforced {
		t.Error("the reading is not called enforced once the devices obey")
	}
}
