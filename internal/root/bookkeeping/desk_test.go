package bookkeeping

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestADeskKeepsTheOrderAndHoldsUpOnlyThoseWhoWait(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d, began, done := NewDesk(), time.Now(), 0
		d.Post(func() { time.Sleep(time.Minute) })
		post := func(place int) {
			d.Post(func() {
				if done++; done != place {
					t.Errorf("work %d came as %d", place, done)
				}
			})
		}
		for place := 1; place < mostQueued; place++ {
			post(place)
		}
		time.Sleep(time.Second)
		if lag, busy := d.Lag(); !busy || lag != time.Second {
			t.Fatalf("after %v the desk is %v behind", time.Since(began), lag)
		}
		if post(mostQueued); time.Since(began) != time.Minute {
			t.Errorf("a full desk took more after %v", time.Since(began))
		}
		d.Wait()
		if _, busy := d.Lag(); busy || done != mostQueued {
			t.Errorf("%d are done", done)
		}
	})
}
