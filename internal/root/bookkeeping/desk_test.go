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

func TestAFloodOfNoticesLetsTheDeskCatchUpForDates(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d, until := NewDesk(), time.Now().Add(10*time.Second)
		go func() {
			for ; time.Now().Before(until); time.Sleep(time.Millisecond) {
				d.Admit(t.Context(), false)
				d.Post(func() { time.Sleep(2 * time.Millisecond) })
			}
		}()
		time.Sleep(5 * time.Second)
		if lag, _ := d.Lag(); lag < leastLag || lag > 2*mostLag {
			t.Errorf("in the flood the desk is %v behind", lag)
		}
		d.Admit(t.Context(), true)
		if lag, _ := d.Lag(); lag > leastLag || time.Until(until) < 4*time.Second {
			t.Errorf("dates came with %v of the flood left, and the desk %v behind", time.Until(until), lag)
		}
		time.Sleep(time.Minute)
	})
}
