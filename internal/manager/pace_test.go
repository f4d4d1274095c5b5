package manager

import (
	"testing"
	"time"
)

func TestOnlyLastingLatenessSetsAPace(t *testing.T) {
	var p pacer
	beats := func(n int, late time.Duration) time.Duration {
		for range n {
			p.beat(late)
		}
		return p.pace()
	}
	if pace := beats(5, 40*time.Millisecond); pace != 0 {
		t.Errorf("pace %v after a burst", pace)
	}
	if pace := beats(100, 60*time.Millisecond); pace != slowest {
		t.Errorf("pace %v under lasting overload", pace)
	}
	if pace := beats(50, 0); pace != 0 {
		t.Errorf("pace %v two seconds after it", pace)
	}
}
