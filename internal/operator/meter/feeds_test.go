package meter_test

import (
	"math"
	"testing"
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/operator/meter"
)

func TestAFeedThatGivesNoTrueNumberIsLost(t *testing.T) {
	feeds := meter.Feeds{LostUnder: 180}
	for value, live := range map[float64]bool{230: true, 100: false, math.Inf(1): false, math.MaxFloat32: false, math.MaxUint32: false, math.MaxUint16: false} {
		if err := feeds.Check(0, []meter.Value{{Watts: value}}); (err == nil) != live {
			t.Errorf("%g gives %v", value, err)
		}
	}
}

func TestAFeedWhoseFirstSampleIsDatedAheadCountsOnlyOnceItHasAnother(t *testing.T) {
	feeds := meter.Feeds{LostUnder: 180}
	for i, stamp := range []int64{5000, 5000, 6000} {
		now := clock.Time(0).Add(time.Duration(i+1) * time.Second)
		for feed := range 2 {
			feeds.Read(now, now, feed, []meter.Value{{Watts: 230, Scrape: meter.Scrape{Stamp: stamp, From: now, To: now, Ahead: true}}}, nil)
		}
		if err := feeds.Loss(now); (err == nil) != (stamp == 6000) {
			t.Errorf("poll %d gives %v", i, err)
		}
	}
}

func TestADeadSeriesThatIsDatedAheadLosesItsFeedBesideALiveOne(t *testing.T) {
	feeds := meter.Feeds{LostUnder: 180}
	for second := range int64(10) {
		now := clock.Time(0).Add(time.Duration(second+1) * time.Second)
		live := meter.Value{Watts: 230, Scrape: meter.Scrape{Stamp: 1000 * (second + 1), From: now, To: now}}
		ahead := meter.Value{Watts: 230, Scrape: meter.Scrape{Stamp: 1000 * (min(second, 5) + 30), From: now, To: now, Ahead: true}}
		feeds.Read(now, now, 0, []meter.Value{live}, nil)
		feeds.Read(now, now, 1, []meter.Value{live, ahead}, nil)
		if err := feeds.Loss(now); (err == nil) != (1 <= second && second <= 7) {
			t.Errorf("second %d gives %v", second, err)
		}
	}
}
