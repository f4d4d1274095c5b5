package estimate

import (
	"math"
	"testing"
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/datasheet"
	"wattlease/internal/base/power"
)

var biased = datasheet.Device{Timing: named("inband").Timing, Sensor: datasheet.Sensor{Error: 0.005, Bias: 0.03}}

func TestABiasedSensorDoesNotKeepANodeFromItsDemand(t *testing.T) {
	// At the higher demand, a sensor that reads high shows the node to be throttled at its highest setting.
	for _, demand := range []power.Watts{2400, 3020} {
		for seed := range uint64(10) {
			r := newRig(biased, seed, steady(demand))
			r.run(20 * time.Second)
			if o := r.run(time.Minute); o.lacked+o.wasted > 0.005*float64(demand) {
				t.Errorf("%v, seed %d: %+v", demand, seed, o)
			}
		}
	}
}

func TestAnOvershootDoesNotPassForGain(t *testing.T) {
	g := gain{sensor: biased.Sensor}
	for _, draw := range []power.Watts{2000, 2040, 2300, 2300, 2040, 2000, 2000, 2000} {
		g.learn(Sample{Draw: draw, Lowest: 2000, Highest: 2000}, true)
	}
	if g.least() > 1 {
		t.Errorf("the gain is at least %v", g.least())
	}
}

// With too high a gain a throttled node seems free, and each cut to its reading leads to another.
func TestAGainThatIsTooHighIsLearnedAgain(t *testing.T) {
	for _, wrong := range []float64{1.003, 1.01, 1.03} {
		g := NewGauge(0, datasheet.Sheet{Range: gpu, Device: datasheet.Device{Timing: biased.Timing, Sensor: datasheet.Sensor{Bias: 0.03}}})
		g.gain.shown, g.gain.throttled = wrong, 100
		lowest := gpu.Max
		for at := biased.Sample; at < time.Minute; at += biased.Sample {
			setting := g.Belief().Want
			g.Observe(Sample{At: clock.Time(at), Draw: min(setting, 2800), Lowest: setting, Highest: setting})
			lowest = min(lowest, setting)
		}
		if want := g.Belief().Want; lowest < 2300 || math.Abs(float64(want-2800)) > 60 {
			t.Errorf("with a gain of %v it fell to %v, and wants %v", wrong, lowest, want)
		}
	}
}

func TestNodesThatBeganAtDifferentTimesProbeTogether(t *testing.T) {
	d := datasheet.Device{Timing: named("inband").Timing}
	var rigs []*rig
	for i := range 4 {
		r := newRig(d, 1, steady(2400))
		r.run(time.Duration(i) * 1700 * time.Millisecond)
		r.SetCycle(r.now, 0)
		r.run(40 * time.Second)
		rigs = append(rigs, r)
	}
	var some, all int
	for back := range int(20 * time.Second / tick) {
		probing := 0
		for _, r := range rigs {
			if r.settings[len(r.settings)-1-back] > 2404 {
				probing++
			}
		}
		some, all = some+min(probing, 1), all+probing/len(rigs)
	}
	if all == 0 || all < some/3 {
		t.Errorf("some probed for %d ticks, and all for %d", some, all)
	}
}
