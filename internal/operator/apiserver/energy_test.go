package apiserver

import (
	"math"
	"testing"
	"time"

	"wattlease/internal/base/power"
	"wattlease/internal/protocol/wire"
	"wattlease/internal/root/consensus"
	"wattlease/internal/root/draws"
)

// Two roots take turns to be paused for 1.5 s. The other is elected 0.2 s into each pause, and the paused one learns of that a tick after it wakes.
func TestTheRootsCountEachMomentOnceThroughPauses(t *testing.T) {
	const turn, turns = 3 * time.Second, 20
	var roots [2]energy
	for at := energyTick; at <= turns*turn; at += energyTick {
		term, since := int(at/turn), at%turn
		for id := range roots {
			status := consensus.Status{ID: id + 1, Leader: term%2 + 1, Term: uint64(term + 1)}
			switch deposed := term > 0 && id != term%2; {
			case deposed && since < 1500*time.Millisecond:
				continue
			case deposed && since == 1500*time.Millisecond, term > 0 && since < 200*time.Millisecond:
				status.Leader, status.Term = (term+1)%2+1, uint64(term)
			}
			status.Leading = status.Leader == status.ID
			roots[id].tick(time.Unix(1000, 0).Add(at), status)
			roots[id].watts = joules{measured: 1, byEnclave: map[string]float64{}}
		}
	}
	if got := roots[0].read().measured + roots[1].read().measured; math.Abs(got/(turns*turn).Seconds()-1) > 0.02 {
		t.Errorf("%v s were counted in %v", got, turns*turn)
	}
}

// Every sample falls on a peak of 3 kW. The seconds have 1 and 2 kW in turn, and come in pairs.
func TestTheCountersTakeEachSecondsMeanOnce(t *testing.T) {
	var e energy
	peak := joules{3000, 0, map[string]float64{"e": 3000}, map[string]float64{"rack": 3000}, map[power.Priority]float64{power.Low: 3000}}
	second := func(watts power.Watts) draws.Second {
		sum := wire.Sum{Measured: watts}
		s := draws.Second{ByEnclave: map[string]wire.PartSum{"e": {Sum: sum}}, ByPriority: []power.Watts{watts, watts, watts}}
		s.Sums = map[string]wire.Sum{"": sum, "rack": sum}
		return s
	}
	for at := time.Duration(0); at <= time.Minute; at += energyTick {
		e.tick(time.Unix(1000, 0).Add(at), consensus.Status{ID: 1, Leader: 1, Term: 1, Leading: true})
		if at%(2*time.Second) == 0 {
			e.add(peak, []draws.Second{second(1000), second(2000)})
		} else if at%samplePeriod == 0 {
			e.add(peak, nil)
		}
	}
	got := e.read()
	for _, counter := range []float64{got.measured, got.byEnclave["e"], got.byCircuit["rack"], got.byPriority[power.Low]} {
		if math.Abs(counter-90_000) > 1 {
			t.Fatalf("90 kJ were counted as %+v", got)
		}
	}
}
