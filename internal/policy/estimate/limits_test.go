package estimate

import (
	"testing"
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/datasheet"
	"wattlease/internal/base/power"
	"wattlease/internal/protocol/wire"
)

// stubborn returns a network that always forecasts the highest setting, or with a negative offset some level under it.
func stubborn(offset float32) *Network {
	n := new(Network)
	biases := n.Layers()[2][Width*Outputs:]
	biases[Anchors-1], biases[2*Anchors-1], biases[3*Anchors-1] = 30, offset, -4
	return n
}

// wantsUnder gives a lone node all that it wants for 30 s, and returns its lowest and highest want in the last ten.
func wantsUnder(network *Network, demand power.Watts) (lowest, highest power.Watts) {
	member := wire.Member{Job: 1, Range: datasheet.Range{Min: 1200, Max: 3100}, Timing: datasheet.Ideal.Timing}
	e, n, now := Enclave{Network: network}, Node{Want: 3100}, clock.Time(time.Hour)
	e.Regroup(now, func(yield func(*Node, *wire.Member) bool) { yield(&n, &member) })
	lowest = member.Range.Max
	for i := range 300 {
		now = now.Add(100 * time.Millisecond)
		n.Hear(now, &wire.Report{Clock: now, Want: 3100, Sensed: wire.Sensed{Draw: min(demand, n.Want), Bound: n.Want, Flag: true, AtBound: demand > n.Want}}, Supply{})
		if e.Update(now, func(int) {}); i >= 200 {
			lowest, highest = min(lowest, n.Want), max(highest, n.Want)
		}
	}
	return lowest, highest
}

func TestNoNetworkKeepsWattsOnASteadyNode(t *testing.T) {
	if lowest, highest := wantsUnder(stubborn(0), 2000); lowest < 1990 || highest > 2030 {
		t.Errorf("a node that draws 2 kW wants from %v to %v", lowest, highest)
	}
}

func TestNoNetworkHoldsAPinnedNodeDownForGood(t *testing.T) {
	if _, highest := wantsUnder(stubborn(-6), 2800); highest < 2800 {
		t.Errorf("a node that would draw 2.8 kW never wants more than %v", highest)
	}
}

// The node's bound rises just as its job begins, so its draw seems to follow the bound.
func TestAJobsStartDoesNotPassForHiddenPeaks(t *testing.T) {
	member := wire.Member{Range: datasheet.Range{Min: 1200, Max: 3100}, Timing: datasheet.Timing{Settle: time.Second, Sample: time.Second, Window: time.Second}}
	e, n, now := Enclave{Network: stubborn(0)}, Node{}, clock.Time(time.Hour)
	sensed := wire.Sensed{Draw: 1200, Bound: 1300}
	for second := range 20 {
		if second == 2 {
			member.Job, sensed = 1, wire.Sensed{Draw: 1900, Bound: 2200}
		}
		e.Regroup(now, func(yield func(*Node, *wire.Member) bool) { yield(&n, &member) })
		now = now.Add(time.Second)
		n.Hear(now, &wire.Report{Clock: now, Sensed: sensed}, Supply{})
		e.Update(now, func(int) {})
	}
	if n.Want > 2000 {
		t.Errorf("a node that draws 1.9 kW wants %v", n.Want)
	}
}
