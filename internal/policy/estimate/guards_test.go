package estimate

import (
	"testing"
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/datasheet"
	"wattlease/internal/base/power"
	"wattlease/internal/protocol/wire"
)

// bench is one node, which is at once given what it wants.
type bench struct {
	enclave Enclave
	node    Node
	now     clock.Time
	supply  Supply
}

// newBench spoils the networks, so that they ask for ever more or ever less.
func newBench(step float64) *bench { return newBenchOf("bmc", 0, step) }

func newBenchOf(device string, job uint64, step float64) *bench {
	b := &bench{now: clock.Time(time.Hour)}
	sheet, _ := datasheet.Named(device)
	b.enclave.Regroup(b.now, func(yield func(*Node, *wire.Member) bool) {
		yield(&b.node, &wire.Member{Job: job, Range: datasheet.Range{Min: 1200, Max: 3100}, Timing: sheet.Timing})
	})
	spoilt := *b.node.device.policy
	spoilt.node, _ = decodeNetwork(make([]byte, 1<<20), nodeInputs)
	spoilt.job, _ = decodeNetwork(make([]byte, 1<<20), jobInputs)
	biases := &spoilt.node[2].biases
	biases[12], biases[13] = step, step // of its high and low levels
	b.node.device.policy, b.node.job.device.policy, b.node.Want = &spoilt, &spoilt, 1200
	return b
}

// draw plays some seconds, and returns the highest want in the last of them.
func (b *bench) draw(demand power.Watts, seconds, last int) (highest power.Watts) {
	for left := seconds; left > 0; left-- {
		bound := b.node.Want
		b.now = b.now.Add(time.Second)
		b.node.Hear(b.now, &wire.Report{Clock: b.now, Sensed: wire.Sensed{Draw: min(demand, bound), Bound: bound, Error: 6, AtBound: demand+6 >= bound}}, b.supply)
		if b.enclave.Update(b.now, func(int) {}); left <= last {
			highest = max(highest, b.node.Want)
		}
	}
	return highest
}

func TestAPinnedNodeIsProbedAndClimbsWhateverTheNetworksSay(t *testing.T) {
	for name, c := range map[string]struct {
		supply        Supply
		every, within int // seconds
	}{"usually": {Supply{}, 8, 30}, "on a tight machine": {Supply{Tight: true}, 16, 100}} {
		t.Run(name, func(t *testing.T) {
			b := newBench(-20)
			b.supply = c.supply
			if probe := b.draw(1200, 60, c.every); probe < 1212 || probe > 1240 {
				t.Errorf("an idle node is probed with %v", probe)
			}
			if want := b.draw(2500, c.within, c.within); want < 2500 {
				t.Errorf("a node whose demand has risen to 2.5kW wants at most %v", want)
			}
		})
	}
}

func TestAnIdleSlowNodeHasItsMarginForMostOfACycleUnlessWattsAreScarce(t *testing.T) {
	for _, scarce := range []bool{false, true} {
		b := newBench(-20)
		b.supply.Scarce = scarce
		b.draw(1200, 24, 0)
		seconds := 0
		for range 8 {
			if b.draw(1200, 1, 1) > 1200 {
				seconds++
			}
		}
		if seconds >= 5 == scarce || seconds == 8 {
			t.Errorf("it has a margin for %d s of 8, and whether watts are scarce is %v", seconds, scarce)
		}
	}
}

func TestAnIdleNodeHoldsFewWattsWhateverTheNetworksSay(t *testing.T) {
	b := newBench(20)
	if want := b.draw(1200, 30, 25); want > 1390 {
		t.Errorf("an idle node wants %v", want)
	}
	if want := b.draw(2500, 5, 1); want < 2500 {
		t.Errorf("once it works, it is held to %v", want)
	}
}

func TestASteadyNodeOfAJobStaysNearItsDrawWhateverTheNetworksSay(t *testing.T) {
	for _, demand := range []power.Watts{1200, 1900} {
		b := newBenchOf("inband", 1, 20)
		if want := b.draw(demand, 30, 20); want > demand+190 {
			t.Errorf("a node that draws %v wants %v", demand, want)
		}
		if want := b.draw(2500, 3, 1); want < 2500 {
			t.Errorf("once it works harder, it is held to %v", want)
		}
	}
}

func TestAJobThatHasAlwaysBeenPinnedGetsEqualSharesWhateverTheNetworksSay(t *testing.T) {
	var e Enclave
	var nodes [2]Node
	now := clock.Time(time.Hour)
	sheet, _ := datasheet.Named("bmc")
	e.Regroup(now, func(yield func(*Node, *wire.Member) bool) {
		member := &wire.Member{Job: 1, Range: datasheet.Range{Min: 1200, Max: 3100}, Timing: sheet.Timing}
		_ = yield(&nodes[0], member) && yield(&nodes[1], member)
	})
	tiltWith := func(pinned bool) float32 {
		for range 10 {
			now = now.Add(time.Second)
			nodes[0].need, nodes[1].need = 0.3, -0.3
			for i := range nodes {
				nodes[i].Hear(now, &wire.Report{Clock: now, Sensed: wire.Sensed{Draw: 2000, Bound: 2000, Error: 10, AtBound: pinned || i == 0}}, Supply{})
			}
			e.Update(now, func(int) {})
		}
		return nodes[0].Extra
	}
	if tilt := tiltWith(true); tilt != 0 {
		t.Errorf("a node's share is %v above an equal one", tilt)
	}
	if tiltWith(false) == 0 {
		t.Error("the shares stay equal though a node waits")
	}
}
