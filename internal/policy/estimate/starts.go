package estimate

import (
	"math"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/datasheet"
	"wattlease/internal/base/power"
)

// starts remembers how much a node's last jobs came to want. A job starts with the highest setting, which wastes watts
// for a round trip. In a stream of short, light jobs that would be most of the time, so each of those starts where
// the last two ended up. A heavier one then shows itself as a rise.
type starts struct {
	began    clock.Time // the newest job
	measured float64    // the highest level that it has been measured at
	// The highest level that each of the last two jobs may have had, the newest first; 0 until one of its readings has come.
	wanted [2]float64
}

// begin takes in the start of a job.
func (s *starts) begin(now clock.Time) {
	if s.wanted[0] > 0 {
		s.wanted = [2]float64{0, s.wanted[0]}
	}
	s.began, s.measured = now, 0
}

// observe takes in the level after a reading of the job, and the setting that its hidden peaks need, if it has any.
func (s *starts) observe(l level, peaks float64) {
	if l.measured {
		s.measured = max(s.measured, l.mean, peaks)
	}
	s.wanted[0] = max(s.measured, l.mean)
}

// want returns what the node's next job should start with, or 0 for the highest setting. It keeps to
// the want that was told before where that is near enough, since each change makes work for the manager.
func (s *starts) want(now clock.Time, told power.Watts, sheet datasheet.Sheet) power.Watts {
	want := max(s.wanted[0], s.wanted[1]) * startMargin(sheet.Sensor)
	switch {
	case now.Sub(s.began) > shortJob || want >= float64(sheet.Max):
		return 0
	case math.Abs(want-float64(told)) < leastProbe*float64(sheet.Span()):
		return told
	}
	return power.Watts(want)
}

// startMargin is the factor by which a job's first want is above the level that is guessed, so that its readings are free.
func startMargin(s datasheet.Sensor) float64 {
	return 1 + blindness(s) + s.Error + (1+spareMargin)*max(usualNoise, s.Error) + 2*sag
}
