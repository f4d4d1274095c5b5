package estimate

import (
	"math"
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/datasheet"
	"wattlease/internal/base/power"
	"wattlease/internal/protocol/wire"
)

// Job pools what the nodes of one job in one enclave have seen. Their sensors are read at
// different instants, so the first to show a dip, or its end, speak for the rest until
// those have readings of their own.
type Job struct {
	Nodes int // that it has in the enclave

	falls, rises wave
	// apart is set while the nodes do not fall together, so that following would mislead.
	apart bool
	// Depths are wants in a dip, as fractions of the peak.
	depth float64 // the lowest reported in this dip
	usual float64 // that of the dip before; 0 if there was none
}

// wave is a run of reports of the same turn, each soon after the last.
type wave struct {
	began, last clock.Time
	until       clock.Time // by then every node that turned with the first has said so
	prompt      int        // reports that came by then
}

// hear counts a report. If that starts a new wave, it returns how many were prompt in the last.
func (w *wave) hear(now clock.Time, t datasheet.Timing) (ended int) {
	horizon := 2*(t.Sample+t.Write) + t.Window + t.Settle
	if w.prompt == 0 || now.Sub(w.last) > horizon {
		ended, *w = w.prompt, wave{began: now, until: now.Add(horizon)}
	}
	w.last = now
	if now < w.until {
		w.prompt++
	}
	return ended
}

// leads reports whether the wave speaks for the nodes that have not joined it.
func (w *wave) leads(now clock.Time, opposite *wave) bool {
	overtaken := opposite.prompt >= quorum && opposite.began > w.began
	return w.prompt >= quorum && now < w.until && !overtaken
}

// Hear takes in a change of one node's belief.
func (j *Job) Hear(now clock.Time, old, b wire.Belief, t datasheet.Timing) {
	switch {
	case old.Dip && !b.Dip:
		j.rises.hear(now, t)
	case b.Dip && !old.Dip:
		if ended := j.falls.hear(now, t); ended >= quorum {
			j.apart, j.usual = 3*ended < 2*j.Nodes, j.depth
		}
		if j.falls.prompt == 1 {
			j.depth = 1
		}
	}
	if b.Dip && now < j.falls.until {
		j.depth = min(j.depth, math.Ceil(depthOf(b)/depthStep+0.5)*depthStep)
	}
}

// Want returns what a node with that belief is likely to want by now.
func (j *Job) Want(now clock.Time, b wire.Belief, t datasheet.Timing) power.Watts {
	switch {
	case j.apart:
		return b.Want
	case b.Dip && j.rises.leads(now, &j.falls):
		return b.Peak
	case !j.falls.leads(now, &j.rises) || j.depth >= 1 || b.Dip && depthOf(b) > 1-2*depthStep:
		return b.Want
	case j.usual > 0 && j.blurred(now, t.Window):
		return dipped(b, min(j.depth, j.usual+depthStep/2))
	case !b.Dip:
		return dipped(b, j.depth)
	default:
		return b.Want
	}
}

// blurred reports whether readings may still hold part of the level before the dip.
func (j *Job) blurred(now clock.Time, window time.Duration) bool {
	return now.Sub(j.falls.began) < window*3/2
}

func depthOf(b wire.Belief) float64 { return float64(b.Want) / float64(max(b.Peak, 1)) }

// dipped returns a node's want at that depth.
func dipped(b wire.Belief, depth float64) power.Watts {
	return min(b.Want, power.Watts(float64(b.Peak)*depth))
}
