package guard

import (
	"testing"
	"time"

	"wattlease/internal/base/power"
)

func TestOnlyAFineMeterMustShowASmallChangeOfItsParts(t *testing.T) {
	for step, failed := range map[power.Watts]bool{1: true, 50: false} {
		metered := mixed
		metered.Meter = &gpu.Device
		n := guarded(t, metered)
		for _, draws := range [][]power.Watts{{300, 700, 700, 50, 1900 + step}, {300, 700, 700, 50, 1900}, {300, 650, 650, 50, 1900}} {
			for range 10 * time.Second / cpu.Sample {
				n.now = n.now.Add(cpu.Sample)
				n.read(draws...)
			}
		}
		if r := n.Sense(); r.Incomplete != failed {
			t.Errorf("with a meter that has moved by %v, the node reads %+v", step, r)
		}
	}
}
