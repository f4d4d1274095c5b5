package estimate

import (
	"testing"
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/power"
)

func TestWattsAreKeptOnceFallsHaveBeenBrief(t *testing.T) {
	var p Patience
	for i, want := range []power.Watts{1200, 3000} {
		f := NewFall(0, 3000, 1, gpu, named("bmc").Timing)
		if kept := p.Want(0, &f, 1200, false); kept != want {
			t.Errorf("fall %d: kept %v, not %v", i, kept, want)
		}
		p.Want(clock.Time(time.Second), &f, 1200, true)
	}
}
