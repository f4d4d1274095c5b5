package rootd

import (
	"testing"
	"testing/synctest"
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/root/consensus"
)

func TestAFastClockDatesNothingOnceAMajorityHasOutvotedIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var w agreedWall
		right := time.Now()
		own := right.Add(time.Hour)
		twoHeard, allHeard := consensus.Time{Earliest: right, Latest: own}, consensus.Time{Earliest: right, Latest: right}
		w.check(own, twoHeard, 0)
		if !w.due() {
			t.Error("the third clock would not be heeded at once")
		}
		for _, majority := range []consensus.Time{allHeard, twoHeard, twoHeard} {
			if w.check(own, majority, 0); !w.now(own).Equal(right) {
				t.Errorf("under %+v it is %v", majority, w.now(own))
			}
		}
	})
}

func TestOnlyAJumpOfTheMajoritysTimeIsAStep(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var w agreedWall
		right := time.Now()
		for _, c := range []struct {
			what                            string
			own, earliest, latest, up, want time.Duration
		}{
			{"its own clock is fast, and one other is heard", time.Hour, 0, time.Hour, 0, 0},
			{"it is outvoted", time.Hour, 0, 0, 0, 0},
			{"it was suspended", time.Minute, time.Minute, time.Minute, time.Minute, 0},
			{"all clocks step back", 0, 0, 0, time.Minute, -time.Minute},
		} {
			w.check(right.Add(c.own), consensus.Time{Earliest: right.Add(c.earliest), Latest: right.Add(c.latest)}, clock.Time(c.up))
			if _, stepped := w.read(right); stepped != c.want {
				t.Errorf("after %s, the steps sum to %v", c.what, stepped)
			}
		}
	})
}
