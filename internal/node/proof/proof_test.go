package proof

import (
	"testing"
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/datasheet"
	"wattlease/internal/base/power"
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
		"a small step": {sensor: datasheet.Sensor{Error: 0.1}, step: 70},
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
