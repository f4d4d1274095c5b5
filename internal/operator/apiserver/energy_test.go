package apiserver

import (
	"math"
	"testing"
	"time"

	"wattlease/internal/base/power"
	"wattlease/internal/operator/api"
	"wattlease/internal/protocol/wire"
	"wattlease/internal/root/draws"
)

// The seconds have 1 and 2 kW in turn, and are saved in pairs.
func TestTheCountersTakeEachSecondsMeanOnceAndGrowEvenly(t *testing.T) {
	var e energy
	began, last := time.Unix(1000, 0), 0.0
	second := func(watts power.Watts, from time.Duration) comingSecond {
		sum := wire.Sum{Measured: watts}
		s := draws.Second{ByEnclave: map[string]wire.PartSum{"e": {Sum: sum}}, ByPriority: []power.Watts{watts, watts, watts}}
		s.Sums = map[string]wire.Sum{"": sum, "rack": sum}
		coming := secondOf(s, []api.Enclave{{Name: "e"}}, 0)
		coming.due = began.Add(from + energyLag)
		return coming
	}
	for at := time.Duration(0); at <= 65*time.Second; at += energyWriteGap {
		if at > 0 && at <= time.Minute && at%(2*time.Second) == 0 {
			e.add([]comingSecond{second(1000, at-2*time.Second), second(2000, at-time.Second)})
		}
		shown, saved := e.read(began.Add(at))
		if shown.Measured < last || shown.Measured > last+201 || shown.Measured > saved.Measured {
			t.Fatalf("at %v the counter went from %v to %v, of %v", at, last, shown.Measured, saved.Measured)
		}
		last = shown.Measured
	}
	got, _ := e.read(began.Add(time.Hour))
	for _, counter := range []float64{got.Measured, got.ByEnclave["e"], got.ByCircuit["rack"], got.ByPriority[power.Low]} {
		if math.Abs(counter-90_000) > 1 {
			t.Fatalf("90 kJ were counted as %+v", got)
		}
	}
}
