package parts

import (
	"errors"
	"math"
	"time"

	"wattlease/internal/base/power"
)

// Mean turns a sensor that counts energy, or that gives the draw of a moment, into one
// that gives the mean draw over a window. A limit bounds only a mean, so a moment's
// draw may be above it though the hardware obeys.
type Mean struct {
	window  time.Duration
	step    Step
	counter Counter
	points  []point // oldest first; only the first is a window old or more
}

type point struct {
	at     time.Time
	joules float64
}

var errGap = errors.New("the sensor has not been read throughout the last window")

// NewMean starts the first window.
func NewMean(window time.Duration, step Step) *Mean {
	m := &Mean{window: window, step: step}
	_ = m.add() // Sense meets the same error, and returns it.
	return m
}

func (m *Mean) add() error {
	joules, err := m.counter.Add(m.step)
	if err == nil {
		m.points = append(m.points, point{m.counter.readAt, joules})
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
	return Reading{Draw: power.Watts(math.Round((end.joules - before) / m.window.Seconds())), Joules: end.joules}, nil
}
