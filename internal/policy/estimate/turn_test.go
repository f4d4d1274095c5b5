package estimate

import (
	"testing"
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/datasheet"
	"wattlease/internal/base/power"
	"wattlease/internal/protocol/wire"
)

// turningJob has five groups of ten nodes, whose sensors are read 10 ms apart. Its network forecasts each node's last reading.
type turningJob struct {
	Enclave
	nodes  [50]Node
	now    clock.Time
	group  int // the next to be read
	supply Supply
}

func newTurningJob(timing datasheet.Timing, lockstep bool) *turningJob {
	j := &turningJob{Enclave: Enclave{Network: new(Network)}, now: clock.Time(time.Hour)}
	biases := j.Network.Layers()[2][Width*Outputs:]
	biases[0], biases[2*Anchors], biases[ForSynchronous] = 30, -4, -30
	member := wire.Member{Job: 1, Range: datasheet.Range{Min: 1200, Max: 3100}, Timing: timing}
	member.JobRange.Lockstep = lockstep
	j.Regroup(j.now, func(yield func(*Node, *wire.Member) bool) {
		for i := 0; i < len(j.nodes) && yield(&j.nodes[i], &member); i++ {
			j.nodes[i].Want = 3100
		}
	})
	j.read(10, 2800, 3100)
	return j
}

// read has the next few groups report a demand under a bound.
func (j *turningJob) read(groups int, demand, bound power.Watts) {
	for range groups {
		j.now = j.now.Add(10 * time.Millisecond)
		sensed := wire.Sensed{Draw: min(demand, bound), Bound: bound, Flag: true, AtBound: demand > bound}
		for i := range 10 {
			j.nodes[10*j.group+i].Hear(j.now, &wire.Report{Clock: j.now, Sensed: sensed}, j.supply)
		}
		j.Update(j.now, func(int) {})
		j.group = (j.group + 1) % 5
	}
}

func (j *turningJob) lastWant() power.Watts { return j.nodes[len(j.nodes)-1].Want }

func TestTheFirstNodesToTurnSpeakForTheirJob(t *testing.T) {
	j := newTurningJob(datasheet.Ideal.Timing, false)
	if j.read(1, 1600, 3100); j.lastWant() < 1600 || j.lastWant() > 1700 {
		t.Errorf("after a fall to 1.6 kW, a node that has not been read wants %v", j.lastWant())
	}
	if j.read(24, 1600, 1700); j.nodes[0].Peak < 2790 {
		t.Errorf("in a dip from 2.8 kW, the peak is %v", j.nodes[0].Peak)
	}
	if j.read(1, 2800, 1700); j.lastWant() < 2800 || j.lastWant() > 2900 {
		t.Errorf("after the dip, a node that has not been read wants %v", j.lastWant())
	}
}

func TestNodesThatWaitDoNotHaveTheOthersCut(t *testing.T) {
	j := newTurningJob(datasheet.Ideal.Timing, true)
	if j.read(1, 1600, 3100); j.lastWant() < 2790 {
		t.Errorf("a node that may still be working wants %v", j.lastWant())
	}
}

func TestAJobThatHasStayedOutOfATurnIsNotCutAgain(t *testing.T) {
	j := newTurningJob(datasheet.Ideal.Timing, false)
	j.read(1, 1600, 3100)
	j.read(4, 2800, 1680)
	j.read(25, 2800, 3100)
	if j.read(1, 1600, 3100); j.lastWant() < 2790 {
		t.Errorf("a node that did not fall last time wants %v", j.lastWant())
	}
}

func TestABusyManagerForecastsOnlyAfterATurn(t *testing.T) {
	j := newTurningJob(datasheet.Ideal.Timing, false)
	j.supply.Rest = time.Second
	j.read(5, 2800, 3100)
	before := j.Forecasts
	if j.read(5, 1600, 3100); j.Forecasts != before || j.lastWant() > 1700 {
		t.Errorf("a turn took %d forecasts, and ends in a want of %v", j.Forecasts-before, j.lastWant())
	}
	if j.read(40, 1600, 1700); j.Forecasts < before+len(j.nodes) {
		t.Errorf("only %d forecasts were made up for", j.Forecasts-before)
	}
}

func TestARunOfPinnedMeansEndsADip(t *testing.T) {
	for groups, ends := range map[int]bool{100: true, 20: false} {
		j := newTurningJob(datasheet.Timing{Settle: 100 * time.Millisecond, Sample: 50 * time.Millisecond, Window: 50 * time.Millisecond}, false)
		j.read(groups, 1600, 1650)
		if j.read(1, 2800, 1650); (j.lastWant() >= 2800) != ends {
			t.Errorf("after a dip of %d0 ms, a node that has not been read wants %v", groups, j.lastWant())
		}
	}
}

func TestANewJobGetsNoForecastsUntilItShowsItsDemand(t *testing.T) {
	j := newTurningJob(datasheet.Ideal.Timing, false)
	j.now = j.now.Add(time.Millisecond)
	before, next := j.Forecasts, wire.Member{Job: 2, Range: gpu, Timing: datasheet.Ideal.Timing}
	j.Regroup(j.now, func(yield func(*Node, *wire.Member) bool) {
		for i := range j.nodes {
			yield(&j.nodes[i], &next)
		}
	})
	if j.read(5, 2000, 1500); j.Forecasts != before || j.lastWant() != gpu.Max {
		t.Errorf("while it is held back, it has %d forecasts and wants %v", j.Forecasts-before, j.lastWant())
	}
	if j.read(5, 2000, gpu.Max); j.lastWant() > 2100 {
		t.Errorf("once it has drawn 2 kW freely, it wants %v", j.lastWant())
	}
}

func TestABusyManagerLetsNoWantStandWellAboveItsDraw(t *testing.T) {
	j := newTurningJob(datasheet.Ideal.Timing, false)
	j.supply.Rest = time.Second
	if j.read(5, 2730, gpu.Max); j.lastWant() > 2750 {
		t.Errorf("a node that has fallen to 2.73 kW wants %v", j.lastWant())
	}
}
