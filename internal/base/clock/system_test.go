package clock

import (
	"testing"
	"time"
)

func TestSystemClocksAdvanceAndNeverGoBack(t *testing.T) {
	for _, c := range []Clock{Steady{}, Uptime{}} {
		first := c.Now()
		last := first
		for began := time.Now(); time.Since(began) < 20*time.Millisecond; {
			now := c.Now()
			if now < last {
				t.Fatalf("%T went from %d to %d", c, last, now)
			}
			last = now
		}
		if passed := c.Now().Sub(first); passed < 15*time.Millisecond {
			t.Errorf("%T counted %v of 20 ms", c, passed)
		}
	}
}

func BenchmarkUptime(b *testing.B) {
	for b.Loop() {
		Uptime{}.Now()
	}
}
