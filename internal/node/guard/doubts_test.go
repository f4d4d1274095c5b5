package guard

import (
	"testing"
	"time"

	"wattlease/internal/base/power"
)

func TestAMeterThatStandsStillWhileItsPartsMoveHasFailed(t *testing.T) {
	metered := mixed
	metered.Meter = &gpu.Device
	n := guarded(t, metered)
	for _, step := range []struct {
		draws  []power.Watts
		lasts  time.Duration
		failed bool
	}{
		{[]power.Watts{300, 700, 700, 50, 1900}, time.Minute, false},
		{[]power.Watts{300, 60, 60, 50, 1900}, time.Second, false},
		{[]power.Watts{300, 650, 650, 50, 1900}, time.Minute, false},
		{[]power.Watts{300, 60, 60, 50, 1900}, 8 * time.Second, true},
		{[]power.Watts{300, 700, 700, 50, 1900}, time.Minute, true},
		{[]power.Watts{300, 700, 700, 50, 1901}, time.Second, false},
	} {
		for range step.lasts / cpu.Sample {
			n.now = n.now.Add(cpu.Sample)
			n.read(step.draws...)
		}
		if r := n.Sense(); r.Incomplete != step.failed {
			t.Errorf("after %v of %v, the node reads %+v", step.lasts, step.draws, r)
		}
	}
}
