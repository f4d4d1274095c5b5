package offers

import (
	"testing"

	"wattlease/internal/base/clock"
)

func TestNewCircuitsDoNotProlongTheWaitOfAnOffer(t *testing.T) {
	e, now := &Enclave{}, clock.Time(1)
	for i, want := range []bool{true, true, false} {
		e.lines = append(e.lines, &Line{limit: &Limit{measureUntil: now.Add(Silence)}})
		if got := e.Withheld(now, false); got != want {
			t.Errorf("after circuit %d, withheld is %v", i, got)
		}
		now = now.Add(Silence / 2)
	}
}
