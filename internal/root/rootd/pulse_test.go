package rootd

import (
	"context"
	"testing"
	"testing/synctest"
	"time"
)

// The consensus package's TestABusyLeaderStaysAndIsReplacedOnceItsKeepalivesEnd has the other half of the promise.
func TestKeepalivesCoverABusyLoopAndEndForAStuckOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const ms = time.Millisecond
		var p pulse
		var heard time.Time // when the other roots last had a heartbeat
		ctx, stop := context.WithCancel(t.Context())
		go p.run(ctx, func() {
			if gap := time.Since(heard); !heard.IsZero() && gap > 50*ms {
				t.Errorf("the root was silent for %v", gap)
			}
			heard = time.Now()
		})
		for range 2 { // a loop that comes back has the whole allowance again
			time.Sleep(7 * ms)
			p.Lock()
			p.noteStep()
			stepped := time.Now()
			heard = stepped
			p.Unlock()

			time.Sleep(10 * time.Second)
			p.Lock()
			if covered := heard.Sub(stepped); covered < 1550*ms || covered > 1600*ms {
				t.Errorf("keepalives went on for %v", covered)
			}
			p.Unlock()
		}
		stop()
		time.Sleep(keepaliveGap)
	})
}
