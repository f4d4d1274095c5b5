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

// lone is a node that is given all that it wants, under a network that wants everything.
type lone struct {
	Node
	enclave Enclave
	now     clock.Time
	ahead   time.Duration
}

// newLone also seats the others, which have the same job.
func newLone(job uint64, t datasheet.Timing, others ...*Node) *lone {
	n := &lone{Node: Node{Want: gpu.Max}, enclave: Enclave{Network: stubborn(0)}, now: clock.Time(time.Hour)}
	n.enclave.Regroup(n.now, func(yield func(*Node, *wire.Member) bool) {
		for _, each := range append(others, &n.Node) {
			yield(each, &wire.Member{Job: job, Range: gpu, Timing: t})
		}
	})
	return n
}

// run reports a demand twice a second, and passes every 10 ms. It returns for how long the node wanted no more than that.
func (n *lone) run(length time.Duration, demand power.Watts, alsoPinned ...*Node) (frugal time.Duration) {
	const pass = 10 * time.Millisecond
	for i := range int(length / pass) {
		if n.now = n.now.Add(pass); i%50 == 0 {
			sensed := wire.Sensed{Draw: min(demand, n.Want), Bound: n.Want, AtBound: demand >= n.Want}
			n.Hear(n.now, &wire.Report{Clock: n.now, Want: gpu.Max, Sensed: sensed}, Supply{Ahead: n.ahead})
			for _, other := range alsoPinned {
				other.Hear(n.now, &wire.Report{Clock: n.now, Sensed: wire.Sensed{Draw: 1500, Bound: 1500, AtBound: true}}, Supply{Ahead: n.ahead})
			}
		}
		if n.enclave.Update(n.now, func(int) {}); n.Want <= demand+3 {
			frugal += pass
		}
	}
	return frugal
}

// seemToFollow leaves the evidence of a demand that happened to move with the bound.
func (n *lone) seemToFollow() {
	long := &n.job.recent[2]
	long[sumPushed], long[sumFollowed], long[sumFreeMoved] = 100, 70, 49
	n.Want = gpu.Max
}

var windowed = datasheet.Timing{Sample: 100 * time.Millisecond, Window: 100 * time.Millisecond}

func TestAFalseSignOfHiddenPeaksDoesNotOutlastACycle(t *testing.T) {
	for job := range uint64(2) {
		n := newLone(job, windowed)
		n.run(2*cyclePeriod, 2000)
		n.seemToFollow()
		if n.run(cyclePeriod, 2000); n.run(cyclePeriod, 2000) == 0 {
			t.Errorf("in job %d, a node that draws 2 kW has no rest, and wants %v", job, n.Want)
		}
	}
}

func TestRestsFollowTheLeadersClockThoughTheManagersIsSlow(t *testing.T) {
	n := newLone(1, windowed)
	n.run(2*cyclePeriod+time.Second, 2000)
	n.ahead += 200 * time.Millisecond
	if rested := n.run(cyclePeriod, 2000); rested < restSpare {
		t.Errorf("the node rested for %v", rested)
	}
}

func TestUnrelatedPinnedNodesDoNotKeepWattsOnOneThatOnceDipped(t *testing.T) {
	other := new(Node)
	n := newLone(0, windowed, other)
	for _, demand := range []power.Watts{2800, 1600, 2800} {
		n.run(time.Second, demand, other)
	}
	if n.run(6*time.Second, 1600, other); n.Want > 1650 {
		t.Errorf("a node that has drawn 1.6 kW for 6 s wants %v", n.Want)
	}
}

func TestARestlessSluggishNodeSkipsProbesUnlessItHasAFlagOrHasJustDipped(t *testing.T) {
	probes := func(flag, dipped bool) (count int) {
		n := newLone(1, datasheet.Timing{Sample: time.Second, Window: time.Second})
		n.history = history{jitter: 0.02, last: reading{whole: 1, error: 0.02, flag: flag}}
		for range 4 {
			n.history.rhythm = rhythm{dipping: dipped, fell: n.now.Add(time.Second)}
			n.now = n.now.Add(cyclePeriod)
			count += int(is(n.probeIsDue(n.now)))
		}
		return count
	}
	if plain, flagged, dipped := probes(false, false), probes(true, false), probes(false, true); plain != 2 || flagged != 4 || dipped != 4 {
		t.Errorf("in four cycles it probed %d times, %d with a flag, and %d just after dips", plain, flagged, dipped)
	}
}

func TestAnIdleNodeWhoseFlagIsRaisedNeedsNoProbe(t *testing.T) {
	n := newLone(0, datasheet.Ideal.Timing)
	n.run(3*cyclePeriod+time.Second, gpu.Min)
	n.Hear(n.now, &wire.Report{Clock: n.now, Sensed: wire.Sensed{Draw: gpu.Min, Bound: gpu.Min, Flag: true, AtBound: true}}, Supply{})
	if n.enclave.Update(n.now, func(int) {}); n.Want < 3000 {
		t.Errorf("it wants %v", n.Want)
	}
}
