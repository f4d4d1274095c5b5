package agent

import (
	"math"
	"testing"
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/datasheet"
	"wattlease/internal/base/power"
	"wattlease/internal/node/device"
)

func TestAReadingThatNoNodeCouldDrawIsBilledAsAGap(t *testing.T) {
	b := newBench()
	for _, draw := range []power.Watts{2000, 1_000_000, 2000} {
		b.reading.Draw = draw
		b.wait(time.Second)
	}
	var measured time.Duration
	b.tallies.past.between(0, clock.Never, func(span time.Duration, u usage) {
		if measured += span; u.draw != 2000 {
			t.Errorf("%v are billed at %v W", span, u.draw)
		}
	})
	if measured != 2*time.Second {
		t.Errorf("%v are measured", measured)
	}
}

func TestTheDrawBetweenInstantReadingsFollowsTheSettings(t *testing.T) {
	const ms = clock.Time(time.Millisecond)
	r := readings{sheet: &datasheet.Sheet{Range: datasheet.Range{Min: 1200, Max: 3100}, Device: datasheet.Ideal}}
	r.settings = device.HistoryOf(0, 2000)
	r.settings.Note(100*ms+12*ms+ms/2, 3000, time.Second)
	r.settings.Note(125*ms, 1200, time.Second)
	r.settings.Note(150*ms-12*ms-ms/2, 2000, time.Second)
	for _, c := range []struct {
		throttled     bool
		first, second float64
	}{{true, 2500, 1600}, {false, 2000, 1600}} {
		r.halves(reading{100 * ms, 2000, 0, c.throttled})
		first, second := r.halves(reading{150 * ms, 2000, 0, c.throttled})
		if math.Abs(float64(first)-c.first) > 1 || math.Abs(float64(second)-c.second) > 1 {
			t.Errorf("%+v gives %v and %v", c, first, second)
		}
	}
}

func TestADeviceThatIgnoresItsSettingsIsBilledAsItReads(t *testing.T) {
	const ms = clock.Time(time.Millisecond)
	r := readings{sheet: &datasheet.Sheet{Range: datasheet.Range{Min: 1200, Max: 3100}, Device: datasheet.Ideal}}
	r.settings.Note(0, 1200, time.Second)
	r.settings.Note(110*ms, 1300, time.Second)
	r.settings.Note(140*ms, 1250, time.Second)
	r.halves(reading{at: 100 * ms, draw: 2670})
	if first, second := r.halves(reading{at: 150 * ms, draw: 2670}); first != 2670 || second != 2670 {
		t.Errorf("readings of 2670 W are billed as %v and %v", first, second)
	}
}
