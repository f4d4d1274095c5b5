package rootd

import (
	"testing"
	"testing/synctest"
	"time"

	"wattlease/internal/root/consensus"
)

func TestAFastClockDatesNothingOnceAMajorityHasOutvotedIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var w agreedWall
		right := time.Now()
		own := right.Add(time.Hour)
		twoHeard, allHeard := consensus.Time{Earliest: right, Latest: own}, consensus.Time{Earliest: right, Latest: right}
		w.check(own, twoHeard)
		if !w.due() {
			t.Error("the third clock would not be heeded at once")
		}
		for _, majority := range []consensus.Time{allHeard, twoHeard, twoHeard} {
			if w.check(own, majority); !w.now(own).Equal(right) {
				t.Errorf("under %+v it is %v", majority, w.now(own))
			}
		}
	})
}
