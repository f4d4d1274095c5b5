package estimate

import (
	"testing"
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/datasheet"
	"wattlease/internal/base/power"
)

// Its whole margin is about 2 W, so how that is rounded decides whether it seems to have risen.
func TestASmallSteadyNodeDoesNotTakeItsOwnMarginForARise(t *testing.T) {
	timing := datasheet.Timing{Settle: 2 * time.Second, Sample: time.Second, Window: time.Second}
	sheet := datasheet.Sheet{Range: datasheet.Range{Min: 300, Max: 900}, Device: datasheet.Device{Timing: timing, Sensor: datasheet.Sensor{Bias: 0.002}}}
	for draw := power.Watts(300); draw < 400; draw++ {
		g := NewGauge(0, sheet)
		for second := range time.Duration(60) {
			g.Observe(Sample{At: clock.Time(second * time.Second), Draw: draw, Lowest: g.Belief().Want})
			if want := g.Belief().Want; second > 5 && want > draw+20 {
				t.Fatalf("drawing %v for %d s, it wants %v", draw, second, want)
			}
		}
	}
}
