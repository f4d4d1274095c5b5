package parts

import (
	"errors"
	"math"
	"time"

	"wattlease/internal/base/datasheet"
	"wattlease/internal/base/power"
)

// Mean turns a sensor that counts energy, or that gives the draw of a moment, into one
// that gives the mean draw over a window. A limit bounds only a mean, so a moment's
// draw may be above it though the hardware obeys.
type Mean struct {
	window time.Duration
	step   Step
	points []point // oldest first; only the first is a window old or more
}

// Step reads a sensor, and returns the joules that were drawn since it last succeeded,
// which was that long ago. What the first success returns is not used.
type Step func(since time.Duration) (joules float64, err error)

type point struct {
	at     time.Time
	joules float64 // since the first point that there was
}

// longestGap is how far apart two readings of a sensor may be. Over a longer time the
// draw is too old to pass for a window's, and a counter may have wrapped twice.
const longestGap = 2 * datasheet.MaxSample

var errGap = errors.New("the sensor has not been read throughout the last window")

// NewMean starts the first window.
func NewMean(window time.Duration, step Step) *Mean {
	m := &Mean{window: window, step: step}
	_ = m.add() // Sense meets the same error, and returns it.
	return m
}

// Spot returns the step of a sensor that gives the watts of a moment.
func Spot(read func() (watts float64, err error)) Step {
	var last float64
	return func(since time.Duration) (float64, error) {
		watts, err := read()
		if err != nil {
			return 0, err
		}
		joules := (last + watts) / 2 * since.Seconds()
		last = watts
		return joules, nil
	}
}

func (m *Mean) add() error {
	now := time.Now()
	last := point{at: now}
	if len(m.points) > 0 {
		last = m.points[len(m.points)-1]
	}
	joules, err := m.step(now.Sub(last.at))
	if err == nil {
		m.points = append(m.points, point{now, last.joules + joules})
	}
	return err
}

// Sense reads the sensor and returns the mean. It waits for the first window to end.
func (m *Mean) Sense() (Reading, error) {
	for len(m.points) == 0 || time.Since(m.points[0].at) < m.window {
		if err := m.add(); err != nil {
			return Reading{}, err
		}
		time.Sleep(m.window / 10)
	}
	if err := m.add(); err != nil {
		return Reading{}, err
	}
	end := m.points[len(m.points)-1]
	start := end.at.Add(-m.window)
	for !m.points[1].at.After(start) {
		m.points = m.points[1:]
	}
	for i, p := range m.points[1:] {
		if p.at.Sub(m.points[i].at) > longestGap {
			return Reading{}, errGap
		}
	}
	// The window starts between the first two points, and the draw between them is taken as even.
	a, b := m.points[0], m.points[1]
	before := a.joules + (b.joules-a.joules)*float64(start.Sub(a.at))/float64(b.at.Sub(a.at))
	return Reading{Draw: power.Watts(math.Round((end.joules - before) / m.window.Seconds()))}, nil
}
