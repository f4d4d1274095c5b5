package allocate

import (
	"slices"
	"testing"
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/power"
)

func TestALevelThatStandsStillGivesEveryNodeExactlyItsShare(t *testing.T) {
	p := alike(100, needOf(power.Normal, span, span, span, span), 0)
	p.SetSteps(1)
	spread := func(now time.Duration, budget power.Watts) (written int, gap int32) {
		p.SetBudget(budget)
		p.Pour(clock.Time(now), func(int) { written++ })
		byShare := func(a, b need) int { return int(a.share - b.share) }
		return written, slices.MaxFunc(p.needs, byShare).share - slices.MinFunc(p.needs, byShare).share
	}
	if _, gap := spread(0, 100_000); gap < 20 {
		t.Fatalf("shares differ by only %d W, so there are no steps", gap)
	}
	if _, gap := spread(stillAfter, 100_000); gap != 0 {
		t.Errorf("shares still differ by %d W", gap)
	}
	if written, _ := spread(stillAfter, 100_500); written > 20 {
		t.Errorf("%d nodes were written for a small change", written)
	}
}

// The node skips all shares near the one that it has, so it is cut far deeper than the budget asks.
func TestWattsThatInertiaLeftUnusedAreUsedOnceItEnds(t *testing.T) {
	p := alike(1, needOf(power.Normal, span, span, span, span), 0)
	p.SetSteps(1)
	pourUnder := func(budget power.Watts) power.Watts {
		p.SetBudget(budget)
		p.Pour(0, func(int) {})
		return Seat{p, 0}.Share()
	}
	pourUnder(1000)
	p.SetInertia(InertiaAt(0, time.Second))
	if share := pourUnder(990); share > 970 {
		t.Fatalf("the node skipped nothing, and has %v", share)
	}
	p.SetInertia(Inertia{})
	if share := pourUnder(990); share < 985 {
		t.Errorf("the node has %v of 990 W", share)
	}
}

func TestNoShareFallsAsTheLevelRisesFromALowOneThatStoodStill(t *testing.T) {
	p := alike(20, needOf(power.Normal, span, span, span, span), 0)
	p.SetSteps(1)
	p.SetBudget(20 * 12)
	p.Pour(0, func(int) {})
	p.Pour(clock.Time(stillAfter), func(int) {})
	before := p.Taken(p.level)
	for l := p.level; l < p.level+0.05; l += 0.0005 {
		taken := p.Taken(l)
		if taken < before {
			t.Fatalf("the pool takes %v at %v, and took %v below it", taken, l, before)
		}
		before = taken
	}
}

func TestASmallCircuitUsesItsBudgetThoughNoLevelStands(t *testing.T) {
	var enclave, circuit Pool
	circuit.Reset(&enclave)
	seat := circuit.Add(0, 64, 0)
	for place := 1; place < 64; place++ {
		enclave.Add(place, 64, 0)
	}
	enclave.SetSteps(1)
	seat.Set(needOf(power.Normal, span, span, span, span))
	enclave.SetBudget(span)
	for i := range 100 {
		budget := power.Watts(200 + i*37%100)
		circuit.SetBudget(budget)
		enclave.Pour(clock.Time(time.Duration(i)*stillAfter/10), func(int) {})
		if unused := budget - seat.Share(); unused < 0 || unused > circuit.Slack() {
			t.Fatalf("its node has %v of %v", seat.Share(), budget)
		}
	}
}

// A circuit's steps change after the enclave has found its level: when they are aligned, and when they no longer are.
func TestAnEnclaveKeepsToItsBudgetWhenACircuitsStepsChange(t *testing.T) {
	for nodes := 2; nodes <= 16; nodes++ {
		var enclave, circuit Pool
		circuit.Reset(&enclave)
		var seats []Seat
		for place := range nodes {
			seats = append(seats, []*Pool{&enclave, &circuit}[2*place/nodes].Add(place, nodes, 0))
			seats[place].Set(needOf(power.Normal, span, span, span, span))
		}
		for i := range 1000 {
			budget := power.Watts(i * 397 % 1000)
			enclave.SetBudget(budget)
			circuit.SetBudget(power.Watts(i * 151 % 499))
			enclave.Pour(0, func(int) {})
			var taken power.Watts
			for _, s := range seats {
				taken += s.Share()
			}
			if taken > budget {
				t.Fatalf("%d nodes take %v of %v", nodes, taken, budget)
			}
		}
	}
}
