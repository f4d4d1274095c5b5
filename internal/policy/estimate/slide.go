package estimate

import "wattlease/internal/base/clock"

// slide is a run of free readings that are all clearly under the level. A short one is noise. A long one shows a demand
// that is falling. Learned as noise, that fall would widen every margin and slow the level further, without end.
type slide struct {
	began     clock.Time
	readings  int
	shortfall float64 // of the noise, before the run
	under     float64 // how far under the level a reading must be, in watts
}

// observe takes in a reading before the noise has learned from it, and reports whether the run is long.
func (s *slide) observe(r reading, level, amplitude, shortfall float64) bool {
	if s.readings == 0 {
		*s = slide{began: r.at, shortfall: shortfall, under: clearlyOff * amplitude}
	}
	if s.readings++; r.pinned || r.watts > level-s.under {
		s.readings = 0
	}
	return s.readings >= slideReadings && r.at.Sub(s.began) >= driftTime
}
