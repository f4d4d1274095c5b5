package manager

import (
	"testing"

	"wattlease/internal/base/power"
	"wattlease/internal/protocol/wire"
)

// The node is cut to 1.4 kW and at once raised to 1.6 kW. Its sensor then stays behind a ceiling that keeps falling.
func TestACutThatARaiseHasUndoneDoesNotWaitForTheSensor(t *testing.T) {
	var ev evidence
	for i, step := range [][2]power.Watts{{1400, 1750}, {1600, 1700}, {1590, 1595}} {
		ev.raiseTo(step[0])
		ev.hear(1, &wire.Report{Above: step[1]}, cut{renewal: uint64(i + 1), bound: step[0]})
	}
	if since := ev.since(); since != 3 {
		t.Errorf("the sensor has yet to show the cuts since renewal %d, want 3", since)
	}
}
