package generate

import (
	"math"
	"slices"
	"time"

	"wattlease/internal/base/power"
	"wattlease/internal/verify/scenario"
)

// AddMeter puts a day's machine behind a meter, which freezes for a while. Each cap grows by the most that the other loads take.
func AddMeter(s *scenario.Scenario) {
	const swell = 2 * time.Minute // the other loads go up and down by a tenth of their most in this time
	m := &s.Machine
	most := m.Cap / 5
	m.Meter = &scenario.Meter{Sample: time.Second, Late: 3 * time.Second, Error: 0.01, OtherMost: most, OtherRise: most / 8}
	for at := time.Duration(0); at < s.Duration; at += time.Second {
		share := 0.6 + 0.1*math.Sin(2*math.Pi*at.Seconds()/swell.Seconds())
		m.Meter.Other = append(m.Meter.Other, scenario.Step{At: at, Power: power.Watts(share * float64(most))})
	}
	m.Cap, m.Feed = m.Cap+most, s.Feed()+most
	for i := range s.Events {
		if e := &s.Events[i]; e.Do == scenario.SetCap {
			e.Cap += most
		}
	}
	frozen := scenario.Event{At: s.Duration / 5, Do: scenario.MeterFault, Meter: scenario.MeterFrozen, For: s.Duration / 3}
	later := slices.IndexFunc(append(s.Events, scenario.Event{At: s.Duration}), func(e scenario.Event) bool { return e.At > frozen.At })
	s.Events = slices.Insert(s.Events, later, frozen)
}
