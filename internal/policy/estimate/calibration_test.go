package estimate

import (
	"testing"
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/protocol/wire"
)

func TestARestartedAgentsReadingsKeepTheGainThatTheLastHadLearned(t *testing.T) {
	learned := wire.Sensed{Draw: 2000, MeanDraw: 2000, Bound: 2100, Error: 20, Doubt: 20}
	forgotten := wire.Sensed{Draw: 2160, MeanDraw: 2160, Bound: 2100, Error: 22, Doubt: 205, AtBound: true, Pinned: 1}
	for name, c := range map[string]struct {
		report    wire.Report
		after     time.Duration
		corrected bool
	}{
		"on the same device": {wire.Report{Run: 2, Hardware: 7}, 0, true},
		"on another device":  {wire.Report{Run: 2, Hardware: 8}, 0, false},
		"in the same run":    {wire.Report{Run: 1, Hardware: 7}, 0, false},
		"long after":         {wire.Report{Run: 2, Hardware: 7}, gainMemory, false},
	} {
		var kept calibration
		now := clock.Time(time.Hour)
		kept.correct(now, &wire.Report{Run: 1, Hardware: 7, Sensed: learned})
		c.report.Sensed = forgotten
		kept.correct(now, &c.report)
		got := kept.correct(now.Add(c.after), &c.report)
		if near := got.Draw > 1960 && got.Draw < 2040 && !got.AtBound; near != c.corrected || !near && got != forgotten {
			t.Errorf("%s, it reads %+v", name, got)
		}
	}
}
