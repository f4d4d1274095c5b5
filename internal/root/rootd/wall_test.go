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
		w.check(clocks{own, twoHeard, 0}, time.Now())
		if !w.due() {
			t.Error("the third clock would not be heeded at once")
		}
		for _, majority := range []consensus.Time{allHeard, twoHeard, twoHeard} {
			if w.check(clocks{own, majority, 0}, time.Now()); !w.now(own).Equal(right) {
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
			w.check(clocks{right.Add(c.own), consensus.Time{Earliest: right.Add(c.earliest), Latest: right.Add(c.latest)}, clock.Time(c.up)}, time.Now())
			if _, stepped := w.read(right); stepped != c.want {
				t.Errorf("after %s, the steps sum to %v", c.what, stepped)
			}
		}
	})
}

// clocksBehind reads a right clock, and a majority that seems to be that far behind it.
func clocksBehind(by time.Duration) (clocks, bool) {
	now := time.Now().Round(0)
	return clocks{now, consensus.Time{Earliest: now.Add(-by), Latest: now.Add(-by)}, clock.Time(now.UnixNano())}, true
}

func wantWall(t *testing.T, w *agreedWall, off time.Duration) {
	t.Helper()
	if now, stepped := w.read(time.Now()); time.Until(now) != off || stepped != off {
		t.Fatalf("the time is off by %v, after steps of %v; want %v", time.Until(now), stepped, off)
	}
}

func TestAStallWhileTheClocksAreReadMovesNoTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var w agreedWall
		for _, stalls := range []int{0, 1, 5, 0} {
			w.compare(func() (clocks, bool) {
				if stalls--; stalls >= 0 {
					time.Sleep(3 * time.Second)
					defer time.Sleep(3 * time.Second)
				}
				return clocksBehind(0)
			})
			wantWall(t, &w, 0)
		}
	})
}

func TestLateHellosTakeTheTimeBackOnlyIfTheyLast(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const by = 600 * time.Millisecond
		var w agreedWall
		checkFor := func(checks int, behind time.Duration) {
			for range checks {
				time.Sleep(wallGap)
				w.compare(func() (clocks, bool) { return clocksBehind(behind) })
			}
		}
		for range 3 {
			checkFor(1, 0)
			checkFor(5, by)
			wantWall(t, &w, 0)
		}
		checkFor(10, by)
		wantWall(t, &w, -by)
	})
}
