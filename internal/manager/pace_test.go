package manager

import (
	"testing"
	"time"

	"wattlease/internal/protocol/wire"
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

func TestANodeIsNotSilentWhileItsManagerHasNotRead(t *testing.T) {
	d := newServingDesk(0)
	d.call, d.now = wire.Call{}, d.now.Add(2*time.Second)
	if d.StepBehind(d.now); d.call.Node != "" || d.summary.Totals.Answering != 1 {
		t.Fatalf("it was called: %t; the root was told of %+v", d.call.Node != "", d.summary.Totals)
	}
	if d.wait(sweep + recheck); d.call.Node == "" || d.summary.Totals.Answering != 0 {
		t.Errorf("once all was read, it was called: %t; the root was told of %+v", d.call.Node != "", d.summary.Totals)
	}
}
