package meter_test

import (
	"flag"
	"math/rand/v2"
	"testing"
	"time"

	"wattlease/internal/base/power"
	"wattlease/internal/operator/meter"
	"wattlease/internal/verify/feed"
	"wattlease/internal/verify/scenario"
)

var breakdowns = flag.Int("breakdowns", 300, "how many broken meters to draw")

// breakdown is a drawn building whose meter loses an input. All else stays within the meter's terms.
type breakdown struct {
	*building
	*rand.Rand
	terms       meter.Terms
	job, dipped power.Watts
}

func drawBreakdown(t *testing.T, seed int) *breakdown {
	b := &breakdown{building: newBuilding(t), Rand: rand.New(rand.NewPCG(uint64(seed), 2)), job: limit}
	b.sheet.Sample = []time.Duration{time.Second, time.Second, time.Second, 2 * time.Second, 5 * time.Second}[b.IntN(5)]
	b.sheet.Late, b.sheet.Error = time.Duration(b.IntN(4))*time.Second, []float64{0.001, 0.01}[b.IntN(2)]
	b.meter, b.readers, b.catches = feed.New(&b.sheet, uint64(seed), 0), nil, keptCatches{}
	b.terms = meter.Terms{
		Name: "m", IncludesNodes: true, Sample: b.sheet.Sample, Late: b.sheet.Late, Error: b.sheet.Error,
		OtherMost: b.between(40*kW, 120*kW), OtherRise: b.between(kW, 6*kW),
	}
	b.sheet.Other[0].Power = b.between(0, b.terms.OtherMost)
	period := time.Duration(2000+b.IntN(12000)) * time.Millisecond
	b.demand = func(at time.Duration) power.Watts {
		if at%period < period/3 {
			return b.job - b.dipped
		}
		return b.job
	}
	b.replaceReader()
	return b
}

func (b *breakdown) between(least, most power.Watts) power.Watts {
	return least + power.Watts(b.Float64()*float64(most-least))
}

func (b *breakdown) replaceReader() {
	b.readers = nil
	b.addReader(func(terms *meter.Terms) { *terms = b.terms })
}

// wander has the other loads stay, climb as fast as they may, or drop, for so many steps.
func (b *breakdown) wander(steps int) {
	watts, climbs := b.sheet.Other[0].Power, false
	for step := range steps {
		switch climbs = climbs != (b.IntN(6) == 0); {
		case b.IntN(10) == 0:
			watts = b.between(0, watts)
		case climbs:
			watts = min(watts+b.terms.OtherRise, b.terms.OtherMost)
		}
		b.sheet.Other = append(b.sheet.Other, scenario.Step{At: time.Duration(step+1) * meter.RiseWithin, Power: watts})
	}
}

// stir changes one thing that has nothing to do with the meter's gain.
func (b *breakdown) stir() {
	switch b.IntN(8) {
	case 0, 1:
		b.job, b.dipped = b.between(100*kW, limit), 0
	case 2:
		b.dipped = b.between(0, b.job/2)
	case 3: // some nodes are down
		b.silent, b.dark = 0, b.between(0, 40*kW)
	case 4: // and are switched on, but stay silent
		b.silent, b.dark = b.silent+b.dark, 0
	case 5:
		b.silent, b.dark = 0, 0
	case 6:
		b.readers[0].blind = !b.readers[0].blind
	case 7:
		if b.readers[0].blind = false; b.IntN(3) == 0 {
			b.replaceReader()
		}
	}
}

func TestAMeterThatIsStillBrokenIsNeverPardoned(t *testing.T) {
	t.Parallel()
	caught := 0
	for seed := range *breakdowns {
		b := drawBreakdown(t, seed)
		b.wander(30)
		onset, gain := 20+b.IntN(120), 0.5+0.45*b.Float64()
		for second := range 600 {
			if second == onset {
				b.meter.Gain = gain
			}
			if b.IntN(15) == 0 {
				b.stir()
			}
			if b.run(time.Second); b.catches[""].Mended {
				t.Errorf("seed %d: a gain of %.2f from %d s on is pardoned at %d s", seed, gain, onset, second)
				break
			}
		}
		caught += len(b.catches)
	}
	if caught < *breakdowns/2 {
		t.Errorf("only %d were caught", caught)
	}
}

func TestNoSwingPardonsABrokenMeter(t *testing.T) {
	t.Parallel()
	for seed := range *breakdowns {
		s := drawSwing(uint64(seed))
		s.Lost = 0.26 + 0.02*float64(seed%4) // it is under its nodes until the other loads have climbed
		if s.play(); s.pardoned {
			t.Errorf("seed %d: %.3v", seed, s)
		}
	}
}

func TestALargeRepairIsPardoned(t *testing.T) {
	t.Parallel()
	for seed := range *breakdowns {
		b := drawBreakdown(t, seed)
		b.sheet.Other[0].Power /= 2
		b.run(time.Minute)
		b.meter.Gain = 0.5 + 0.2*b.Float64()
		b.run(time.Minute)
		b.job, b.dark = b.between(150*kW, limit), b.between(0, 10*kW)
		if b.IntN(2) == 0 {
			b.dipped = b.between(0, 40*kW)
		}
		if b.IntN(2) == 0 {
			b.replaceReader()
		}
		b.run(time.Duration(40_000+b.IntN(200_000)) * time.Millisecond)
		b.readers[0].blind = b.IntN(2) == 0 // it is switched off for the work
		b.run(time.Duration(b.IntN(30)) * time.Second)
		b.meter.Gain, b.readers[0].blind = 1, false
		if b.run(time.Minute); !b.catches[""].Mended {
			t.Errorf("seed %d: the roots have %+v", seed, b.catches)
		}
	}
}

func TestALooseContactThatClosesForAMomentIsNoRepair(t *testing.T) {
	for length := time.Second; length < 7*time.Second; length += time.Second / 2 {
		b := newCaughtBuilding(t)
		b.demand = func(time.Duration) power.Watts { return 100 * kW }
		b.run(time.Minute)
		b.meter.Gain = 1
		b.run(length)
		b.meter.Gain = 0.86
		if b.run(time.Minute); b.catches[""].Mended {
			t.Errorf("%v pardons it", length)
		}
	}
}

func TestABriefFaultEndsBeforeItsCut(t *testing.T) {
	for length := 2 * time.Second; length <= 5*time.Second; length += time.Second {
		b := newBuilding(t)
		b.sheet.Late, b.sheet.Other[0].Power, b.readers = 0, 5*kW, nil
		r := b.addReader(func(terms *meter.Terms) { terms.Late, terms.OtherRise = 0, 2*kW })
		b.run(time.Minute)
		b.meter.Gain = 0.92
		b.run(length)
		b.meter.Gain = 1
		b.expect(8*time.Second-length, 5*kW, 20*kW)
		if b.run(time.Minute); r.Doubt(b.now) != nil {
			t.Errorf("after a fault of %v: %v", length, r.Doubt(b.now))
		}
	}
}

func TestAMeterThatMissesSomeNodesGainsNothingWhenTheirJobEnds(t *testing.T) {
	for _, restarts := range []bool{false, true} {
		b := newBuilding(t, slowlyRising)
		b.catches = keptCatches{}
		b.run(time.Minute)
		b.losses = -0.25
		if b.run(time.Minute); restarts {
			b.readers = nil
			b.addReader(slowlyRising)
			b.run(time.Minute)
		}
		b.losses = -0.06
		if b.run(2 * time.Minute); b.catches[""].Mended {
			t.Error("it is pardoned")
		}
		b.losses = 0
		if b.run(time.Minute); !b.catches[""].Mended {
			t.Error("its repair is not seen")
		}
	}
}
