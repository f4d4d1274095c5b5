package manager

import (
	"testing"
	"time"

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

// An agent answers each call once. If that report is lost, only another call brings the next.
func TestADoubtThatLastsIsAskedAboutAgain(t *testing.T) {
	d := newServingDesk(0)
	d.offer.Proving = true
	calls := 0
	for range 25 {
		d.call = wire.Call{}
		d.reportThat(wire.Report{Above: 3000})
		if d.wait(200 * time.Millisecond); d.call.Node != "" {
			calls++
		}
	}
	if calls != 3 {
		t.Errorf("the node was called %d times in 5 s, want once every 2 s", calls)
	}
}
