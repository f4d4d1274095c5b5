package agent

import (
	"testing"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/datasheet"
	"wattlease/internal/node/device"
)

func TestAFreshCutIsWrittenToADeviceWithNoTimer(t *testing.T) {
	redfish, _ := datasheet.Named("redfish")
	w := writes{
		timing:  redfish.Timing,
		landed:  device.Setting{Cap: 3000, Floor: 1200, Until: clock.Never},
		granted: device.Setting{Cap: 2000, Floor: 1200, Until: clock.Never},
	}
	if w.comesTooLate(1, 1) {
		t.Error("the cut is dropped")
	}
}
