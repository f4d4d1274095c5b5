package estimate

import (
	"testing"
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/datasheet"
	"wattlease/internal/base/power"
	"wattlease/internal/protocol/wire"
)

func TestASlightFallOfAWantWaitsForTheNextRest(t *testing.T) {
	member := wire.Member{Job: 1, Range: datasheet.Range{Min: 1200, Max: 3100}, Timing: datasheet.Timing{Settle: 100 * time.Millisecond, Sample: 100 * time.Millisecond}}
	e, n, now := Enclave{Network: stubborn(0)}, Node{Want: 3100}, clock.Time(time.Hour)
	e.Regroup(now, func(yield func(*Node, *wire.Member) bool) { yield(&n, &member) })
	const draw power.Watts = 2000
	rested, waited := false, false
	for range 200 {
		now = now.Add(100 * time.Millisecond)
		n.Hear(now, &wire.Report{Clock: now, Want: 3100, Sensed: wire.Sensed{Draw: draw, Bound: n.Want}}, Supply{})
		e.Update(now, func(int) {})
		n.Want = 0
		n.publish(now)
		exact := n.Want
		n.Want = exact + 5
		n.publish(now)
		if resting := n.rests(now); resting != (n.Want == exact) {
			t.Fatalf("a want that fell from %v to %v is %v; the node rests: %t", exact+5, exact, n.Want, resting)
		}
		rested, waited = rested || n.Want == exact, waited || n.Want != exact
		n.Want = exact + 50
		if n.publish(now); n.Want != exact {
			t.Fatalf("a want that fell by 50 W to %v is %v", exact, n.Want)
		}
	}
	if !rested || !waited {
		t.Errorf("rested: %t; waited: %t", rested, waited)
	}
}
