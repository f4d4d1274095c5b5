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

func TestOnlyLastingLatenessCrowdsAManager(t *testing.T) {
	var p pacer
	beats := func(n int, late time.Duration) int {
		for range n {
			p.beat(late)
		}
		return p.crowding
	}
	beats(1, 10*time.Second)
	if crowding := beats(99, time.Millisecond); crowding != 0 {
		t.Errorf("crowding %d after one pause", crowding)
	}
	if crowding := beats(200, 8*time.Millisecond); crowding != 2 || p.pace() != 0 {
		t.Errorf("crowding %d and pace %v while a little late", crowding, p.pace())
	}
	if crowding := beats(200, 0); crowding != 0 {
		t.Errorf("crowding %d afterwards", crowding)
	}
}
