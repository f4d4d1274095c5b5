package manager

import (
	"testing"
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/datasheet"
	"wattlease/internal/base/power"
	"wattlease/internal/protocol/wire"
)

func TestADipIsRememberedAndACutIsNot(t *testing.T) {
	n, now := &member{Member: wire.Member{Range: datasheet.Range{Min: 1200, Max: 3100}}}, clock.Time(1e9)
	for i, step := range []struct {
		draw, bound power.Watts
		swing       wire.Swing
	}{
		{3000, 3000, wire.Swing{}},
		{2000, 2000, wire.Swing{}},
		{1400, 1450, wire.Swing{From: 3000, To: 1400}},
		{3000, 3000, wire.Swing{From: 3000, To: 1400, SecondsAgo: 1}},
	} {
		now = now.Add(time.Second)
		n.watchSwing(now, &wire.Report{Draw: step.draw, Sensed: wire.Sensed{AtBound: step.draw == step.bound}})
		if got := n.trough.swing.reading(now); got != step.swing {
			t.Errorf("after step %d: got %+v, want %+v", i, got, step.swing)
		}
	}
}
