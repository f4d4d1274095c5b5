package estimate

import (
	"math"

	"wattlease/internal/base/power"
)

// A swing that is in step with a sensor of instants may show nothing but its dips. The energy counter then shows more than those, by
// the swing's duty times the height of its peaks. Under a bound that clips the peaks their height is known, so the duty can be measured.

const (
	// A swing is in step once inStepAfter readings in a row have fallen in its dips.
	inStepAfter = 4
	// Peaks that take under briefestDuty of the time stay cut off. Feeding those of a fifth misplaced up to four times as much.
	briefestDuty = 1.0 / 3
	// Two bounds are compared if their heights above the dips differ by the part dutyStride. Less takes a job's noise for clipping.
	dutyStride = 0.1
	// A measured duty is put lower by the part dutyDoubt, so that rounding cannot hide that the peaks are clipped.
	dutyDoubt = 0.005
)

// unseenPeaks is what is known of such a swing. The zero value knows nothing.
type unseenPeaks struct {
	readings    int
	duty        float64
	measured    bool        // the duty, and not guessed
	dip, bound  power.Watts // of the last sample
	room, extra float64     // of the sample that later ones are compared with: its bound and its counted mean, less its dip
}

// height takes in a sample that fell in a dip, and returns the peak that it missed. blur is the sensor's error, in watts.
func (u *unseenPeaks) height(s *Sample, blur float64) power.Watts {
	room, extra := float64(s.Bound-s.Draw), float64(s.Counted-s.Draw)
	steady := s.Bound == u.bound && math.Abs(float64(s.Draw-u.dip)) <= 2*blur && room > extra
	u.dip, u.bound, u.readings = s.Draw, s.Bound, u.readings+1
	switch pushed := room - u.room; {
	case u.readings < inStepAfter || blur > extra*dutyDoubt:
		*u = unseenPeaks{readings: u.readings, duty: leastDuty}
	case !steady:
	case u.room == 0:
		u.room, u.extra = room, extra
	case math.Abs(pushed) > dutyStride*u.room:
		if clipped := math.Abs(extra/u.extra-room/u.room) < dutyStride/10; clipped {
			u.duty, u.measured = max(extra/room, u.extra/u.room)*(1-dutyDoubt), true
		}
		u.room, u.extra = room, extra
	}
	if steady && u.room > 0 && !u.measured { // a guess that is too high brings the bounds that measure it
		u.duty = min(extra/room*(1+3*dutyStride), 1)
	}
	if u.duty < briefestDuty {
		u.duty = leastDuty
	}
	return s.Draw + power.Watts(extra/u.duty)
}
