package proof

import (
	"math/rand/v2"
	"testing"
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/datasheet"
	"wattlease/internal/base/power"
	"wattlease/internal/node/device"
)

func TestOnlyADrawThatFollowsBothWaysCompletesAProof(t *testing.T) {
	// A stretch is a second of samples, and so twice the reach.
	type stretch struct{ setting, limit, draw power.Watts }
	for name, c := range map[string]struct {
		stretches []stretch
		complete  bool
	}{
		"it obeys":                          {[]stretch{{1440, 1440, 1440}, {1200, 1200, 1200}, {1440, 1440, 1440}}, true},
		"it obeys, and its load pauses":     {[]stretch{{1440, 1440, 1440}, {1200, 1200, 1200}, {1200, 1200, 600}, {1200, 1200, 1200}, {1440, 1440, 1440}}, true},
		"its load stays between the limits": {[]stretch{{1440, 1440, 1320}, {1200, 1200, 1320}, {1440, 1440, 1320}}, false},
		"its load only falls":               {[]stretch{{1680, 1680, 1680}, {1440, 1440, 1440}, {1200, 1200, 1200}}, false},
		"its load only rises":               {[]stretch{{1200, 1200, 1200}, {1440, 1440, 1440}, {1680, 1680, 1680}}, false},
		"its load starts and ends":          {[]stretch{{1200, 1200, 1200}, {1440, 1440, 1440}, {1200, 1200, 1200}}, false},
		"its load comes back too late":      {[]stretch{{1440, 1440, 1440}, {1200, 1200, 1200}, {1440, 1440, 1200}, {1440, 1440, 1440}}, false},
		"its limit follows its load":        {[]stretch{{3000, 1440, 1440}, {3000, 1200, 1200}, {3000, 1440, 1440}}, false},
	} {
		rating := Rating{Sensor: datasheet.Sensor{Error: 0.01, Bias: 0.07}, Span: 1900, Reach: 500 * time.Millisecond}
		var p Proof
		var at clock.Time
		for _, s := range c.stretches {
			for range 10 {
				at = at.Add(100 * time.Millisecond)
				p.Observe(rating, Sample{At: at, Draw: s.draw, Limit: s.limit, Setting: s.setting})
			}
		}
		if p.Complete() != c.complete {
			t.Errorf("%s: %+v", name, p)
		}
	}
}

func TestASoundPartPassesThoughItsLoadDipsOrItsStepIsSmall(t *testing.T) {
	for name, c := range map[string]struct {
		sensor    datasheet.Sensor
		step, dip power.Watts
	}{
		"dips":         {step: 237, dip: 500},
		"a small step": {sensor: datasheet.Sensor{Error: 0.01}, step: 70},
	} {
		var p Proof
		for i := range 30 {
			s := Sample{At: clock.Time(0).Add(time.Duration(i+1) * 100 * time.Millisecond), Limit: 1200}
			if i/10 != 1 {
				s.Limit += c.step
			}
			if s.Draw, s.Setting = s.Limit, s.Limit; i%5 >= 2 {
				s.Draw -= c.dip
			}
			p.Observe(Rating{Sensor: c.sensor, Span: 1900, Reach: 450 * time.Millisecond}, s)
		}
		if !p.Complete() {
			t.Errorf("with %s: %+v", name, p)
		}
	}
}

// stepFor steps a limit between 1200 W and a higher one as an agent does, until the proof is complete or so many steps are over.
func stepFor(steps int, r Rating, high power.Watts, draw func(limit power.Watts) float64) (complete bool) {
	noise := rand.New(rand.NewPCG(1, 2))
	return readSteps(steps, r, high, 1200, func(limit power.Watts) float64 { return draw(limit) * (1 + r.Error*(2*noise.Float64()-1)) })
}

func readSteps(steps int, r Rating, high, low power.Watts, read func(limit power.Watts) float64) (complete bool) {
	var p Proof
	var at clock.Time
	for step := 0; step < steps && !p.Complete(); step++ {
		limit := []power.Watts{high, low}[step%2]
		for began, parts := at, (device.Parts{}); parts.Held == 0 && (parts.Averaging != 0 || at.Sub(began) <= r.Reach+Dwell); {
			at, parts = at.Add(250*time.Millisecond), device.Parts{}
			p.Observe(r, Sample{At: at, Draw: power.Watts(read(limit)), Limit: limit, Setting: limit})
			p.Tell(&parts, 0)
		}
	}
	return p.Complete()
}

func TestNoiseCompletesNoProofAndPreventsNone(t *testing.T) {
	for _, c := range []struct {
		error      float64
		span, step power.Watts
	}{{0.02, 300, 37}, {0.05, 300, 37}, {0.1, 1900, 70}, {0.1, 1900, 237}} {
		rating := Rating{Sensor: datasheet.Sensor{Error: c.error}, Span: c.span, Reach: 1250 * time.Millisecond}
		for _, load := range []power.Watts{1200, 1200 + c.step/2, 1200 + c.step} {
			if stepFor(2000, rating, 1200+c.step, func(power.Watts) float64 { return float64(load) }) {
				t.Errorf("%+v: a steady draw of %v has passed", c, load)
			}
		}
		if !stepFor(7, rating, 1200+c.step, func(limit power.Watts) float64 { return float64(limit) }) {
			t.Errorf("%+v: a sound part has not passed", c)
		}
	}
}

func TestASensorsBiasExcusesNoDrawThatIsOutOfProportion(t *testing.T) {
	rating := Rating{Sensor: datasheet.Sensor{Error: 0.01, Bias: 0.1}, Span: 1900, Reach: time.Second}
	if stepFor(100, rating, 1437, func(limit power.Watts) float64 { return map[power.Watts]float64{1200: 1230, 1437: 1370}[limit] }) {
		t.Error("a load that went only roughly with the steps has passed")
	}
	if !stepFor(3, rating, 1437, func(limit power.Watts) float64 { return 0.91 * float64(limit) }) {
		t.Error("a sound part has not passed")
	}
}

func TestAStepThatNoiseWouldAlwaysHideIsNotWaitedFor(t *testing.T) {
	if stepFor(10, Rating{Sensor: datasheet.Sensor{Error: 0.05}, Span: 7, Reach: time.Second}, 1201, func(power.Watts) float64 { return 1200 }) {
		t.Error("it has passed")
	}
}

func TestASteadySensorIsNotAveragedForAllOfItsStatedError(t *testing.T) {
	var p Proof
	for i := range 60 {
		limit := []power.Watts{507, 500, 507}[i/20]
		sample := Sample{At: clock.Time(0).Add(time.Duration(i+1) * 200 * time.Millisecond), Draw: limit - power.Watts(i%2), Limit: limit, Setting: limit}
		p.Observe(Rating{Sensor: datasheet.Sensor{Error: 0.05}, Span: 60, Reach: 2 * time.Second}, sample)
	}
	if !p.Complete() {
		t.Errorf("%+v", p)
	}
}

func TestAnErrorThatASensorHoldsPassesForNoStep(t *testing.T) {
	rating := Rating{Sensor: datasheet.Sensor{Error: 0.05}, Span: 60, Window: time.Second, Reach: 2200 * time.Millisecond}
	for _, fault := range []float64{0.005, 0.01, 0.05} {
		for _, polls := range []int{2, 4, 8} {
			noise, polled, shown := rand.New(rand.NewPCG(3, 4)), 0, 0.0
			held := func(draw float64) float64 {
				if polled++; polled%polls == 1 {
					shown = draw * (1 + fault*(2*noise.Float64()-1))
				}
				return shown
			}
			if readSteps(500, rating, 507, 500, func(power.Watts) float64 { return held(504) }) {
				t.Errorf("a stuck part has passed with an error of %v for %d polls", fault, polls)
			}
			if !readSteps(9, rating, 507, 500, func(limit power.Watts) float64 { return held(float64(limit)) }) {
				t.Errorf("a sound part has not passed with an error of %v for %d polls", fault, polls)
			}
		}
	}
}
