package estimate

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/datasheet"
	"wattlease/internal/base/power"
)

// Its whole margin is a few watts, so how that is rounded decides whether it seems to have risen.
func TestASmallSteadyNodeDoesNotTakeItsOwnMarginForARise(t *testing.T) {
	for name, d := range map[string]datasheet.Device{
		"exact": {Timing: datasheet.Timing{Settle: 2 * time.Second, Sample: time.Second, Window: time.Second}, Sensor: datasheet.Sensor{Bias: 0.002}},
		"noisy": {Timing: datasheet.Timing{Settle: 2 * time.Second, Sample: 20 * time.Millisecond}, Sensor: datasheet.Sensor{Error: 0.02, Bias: 0.01}},
	} {
		errors := rand.New(rand.NewPCG(1, 0))
		for draw := power.Watts(300); draw < 400; draw++ {
			g := NewGauge(0, datasheet.Sheet{Range: datasheet.Range{Min: 300, Max: 900}, Device: d})
			for at := d.Sample; at < time.Minute; at += d.Sample {
				read := power.Watts(math.Round(float64(draw) * (1 + d.Error*(2*errors.Float64()-1))))
				g.Observe(Sample{At: clock.Time(at), Draw: read, Lowest: g.Belief().Want, Highest: g.Belief().Want})
				if want := g.Belief().Want; at > 15*time.Second && want > draw+100 {
					t.Fatalf("%s: drawing %v for %v, it wants %v", name, draw, at, want)
				}
			}
		}
	}
}

// Each probe ends with a cut to under the reading that it gave. That is no change of demand.
func TestANodeThatHasCalmedDownFollowsItsDemandAgain(t *testing.T) {
	r := newRig(datasheet.Ideal, 1, steady(2175))
	r.run(time.Second)
	r.phases.level.mean, r.phases.noise.churn = 1900, 0.1
	r.phases.noise.widen(0.3)
	r.run(10 * time.Second)
	if o := r.run(time.Second); o.lacked > 10 {
		t.Errorf("%+v", o)
	}
}

// On slow devices a margin that is only a little above the level may wait for ever behind larger raises.
func TestANodeWhoseMarginDoesNotComeAsksForMore(t *testing.T) {
	onEachDevice(t, func(t *testing.T, d datasheet.Device, seed uint64) {
		r := newRig(d, seed, swing(1700, 2900, time.Minute, time.Hour))
		r.run(time.Minute)
		r.limit = min(r.granted, 1700)
		if r.run(8*time.Second + 5*roundTrip(d.Timing)); r.Belief().Want < 2200 {
			t.Errorf("%+v", r.Belief())
		}
	})
}

// The node remembers a level from before its dip, but the job comes back to a higher one.
func TestARememberedLevelIsCheckedAtOnce(t *testing.T) {
	onEachDevice(t, func(t *testing.T, d datasheet.Device, seed uint64) {
		r := newRig(d, seed, func(at time.Duration) power.Watts {
			return []power.Watts{2200, 2200, 2200, 2200, 1400, 3000}[min(at/(8*time.Second), 5)]
		})
		if r.run(40*time.Second + 2*roundTrip(d.Timing)); r.Belief().Want < 2900 {
			t.Errorf("%+v", r.Belief())
		}
	})
}

// The parts of a long dip must not be learned as short dips, or the next would be left alone.
func TestFalseRisesDoNotShortenALongDip(t *testing.T) {
	r := newRig(named("bmc"), 1, func(at time.Duration) power.Watts {
		switch at %= time.Minute; {
		case at < 20*time.Second:
			return 3000
		case at > 40*time.Second && at%(4*time.Second) < 1500*time.Millisecond:
			return 1550
		}
		return 1400
	})
	if r.run(time.Minute + 24*time.Second); r.Belief().Want > 1600 {
		t.Errorf("%+v", r.Belief())
	}
}

// The node's dips have been short, so it would keep its watts through one that had just begun.
func TestAFallThatWasHiddenIsNotWaitedOut(t *testing.T) {
	blip := swing(3000, 1400, 10*time.Second, 2*time.Second)
	r := newRig(named("bmc"), 1, func(at time.Duration) power.Watts {
		if at < 55*time.Second {
			return blip(at)
		}
		return 2000
	})
	r.run(52 * time.Second)
	r.limit = 1500
	r.run(10 * time.Second)
	r.limit = gpu.Max
	if r.run(2500 * time.Millisecond); r.Belief().Want > 2200 {
		t.Errorf("%+v", r.Belief())
	}
}

// Its want is rounded down to a whole watt, which is more than its noise.
func TestASmallSteadyNodeStillProbes(t *testing.T) {
	d := datasheet.Device{Timing: datasheet.Timing{Sample: 250 * time.Millisecond}, Sensor: datasheet.Sensor{Bias: 0.01}}
	for demand := power.Watts(300); demand < 320; demand++ {
		g := NewGauge(0, datasheet.Sheet{Range: datasheet.Range{Min: 300, Max: 900}, Device: d})
		for at := d.Sample; at < 40*time.Second; at += d.Sample {
			setting := max(g.Belief().Want, 300)
			draw := setting
			if at < 30*time.Second {
				draw = min(demand, setting)
			}
			g.Observe(Sample{At: clock.Time(at), Draw: power.Watts(math.Round(float64(draw) * 1.007)), Lowest: setting, Highest: setting})
		}
		if want := g.Belief().Want; want < 900 {
			t.Errorf("10 s after a rise from %v, it wants %v", demand, want)
		}
	}
}

func TestARiseIsFoundSoonAfterTheSharingHasHiddenIt(t *testing.T) {
	r := newRig(named("inband"), 1, swing(1800, 3000, time.Minute, time.Hour))
	r.run(59 * time.Second)
	r.limit = 1400
	r.run(20 * time.Second)
	r.limit = gpu.Max
	if r.run(time.Second); r.Belief().Want < 2900 {
		t.Errorf("%+v", r.Belief())
	}
}

func TestAProbeIsLargeEnoughForTheSharingToNotice(t *testing.T) {
	d := named("bmc")
	d.Sensor = datasheet.Sensor{}
	r := newRig(d, 1, swing(1300, 3000, time.Minute, time.Hour))
	r.run(time.Minute)
	r.limit = 1300
	if r.run(8 * time.Second); r.Belief().Want < 1350 {
		t.Errorf("%+v", r.Belief())
	}
}

func TestAPoorSensorsMarginIsGivenUpWithinThePromise(t *testing.T) {
	d := named("bmc")
	d.Error = 0.02
	r := newRig(d, 1, swing(3000, 1300, 10*time.Second, time.Hour))
	r.run(24 * time.Second)
	if o := r.run(6 * time.Second); o.wasted > 0.04*1300 {
		t.Errorf("%+v", o)
	}
}

func TestPartOfAMarginIsGivenUpLikeAWholeOne(t *testing.T) {
	r := newRig(named("inband"), 1, swing(3000, 1300, 10*time.Second, time.Hour))
	r.run(11 * time.Second)
	r.limit = 1324
	r.run(15 * time.Second)
	if o := r.run(10 * time.Second); o.wasted > 12 {
		t.Errorf("%+v", o)
	}
}

func TestTheWideMarginOfADeepDipIsGivenUpWithinThePromise(t *testing.T) {
	r := newRig(named("bmc"), 1, swing(3000, 1300, 10*time.Second, time.Hour))
	r.run(21 * time.Second)
	if o := r.run(2 * time.Second); o.wasted > 0.04*1300 {
		t.Errorf("%+v", o)
	}
}
