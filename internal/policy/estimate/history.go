package estimate

import (
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/datasheet"
)

// wholeCushion returns how far above a steady demand a bound must be for a rise to show. With four readings or fewer in a round trip, every one must be free.
func (r *reading) wholeCushion(t datasheet.Timing) float32 {
	return is(!r.flag) * (r.error + max(r.error*min(4*float32(t.Sample)/float32(roundTrip(t)), 1), leastNews) + r.doubt)
}

// history is the levels that a node has been seen to draw.
type history struct {
	last, before reading
	freed        clock.Time // when a reading was last not pinned

	level    float32 // the mean draw since it last changed by a step
	readings float32 // in that mean
	high     float32 // the level outside dips, or the most that is known of it
	low      float32 // the level of the latest dip
	top      float32 // the highest level of the last minute or so
	shown    float32 // the highest recent draw while no node of its job was pinned; 1 until there is one
	usual    float32 // the job's mean of the last seconds; until it has a reading, that of the job before
	idle     float32 // the level with no job
	prior    float32 // the usual level of the job before
	known    float32 // the level as of the last reading that was not pinned
	seenFree bool    // the job has had such a reading
	jitter   float32 // the mean change from one report to the next
	ofJob    float32 // how many readings are wholly of this job

	began  clock.Time // the job, or the time with none
	hasJob bool
	jobs   float32 // that the node has been seen to start
	rhythm rhythm
	order  float32 // the part of its job that usually turns before it
}

// restart forgets what was true only of the job before.
func (h *history) restart(now clock.Time) {
	h.level, h.readings, h.ofJob, h.rhythm = h.idle, 0, 0, rhythm{}
	if h.hasJob {
		h.level, h.jobs = h.usual, h.jobs+1
	}
	h.high, h.low, h.known, h.prior, h.began, h.seenFree = h.level, h.idle, h.level, h.usual, now, false
}

// add takes in a reading. One whose window began before the job did says nothing of the job's levels.
func (h *history) add(now clock.Time, r reading, j *job, t datasheet.Timing) {
	h.before, h.last = h.last, r
	if !r.pinned {
		h.freed = r.at
	}
	if r.at.Add(-t.Window) < h.began {
		return
	}
	if h.ofJob == 0 {
		h.high, h.top, h.shown = r.draw, r.draw, 1
	}
	h.ofJob += r.count
	j.learnHabits(now, h)
	// weight returns the reading's part in a mean over some time.
	weight := func(over time.Duration) float32 { return min(1, r.count*float32(t.Sample)/float32(over)) }
	recent := max(weight(memory), r.count/h.ofJob)
	h.jitter += recent * (abs(r.draw-h.before.draw) - h.jitter)
	switch {
	case !h.hasJob, r.pinned && !h.seenFree && r.draw < h.usual:
	case !h.seenFree:
		h.usual = r.draw
	default:
		h.usual += recent * (r.meanDraw - h.usual)
	}
	dipping := h.rhythm.dipping
	if h.rhythm.add(h, t); h.rhythm.dipping != dipping {
		h.order += (j.turned(dipping) - h.order) / float32(min(2*h.rhythm.dip.count+1, 4))
		j.dipping += is(!dipping) - is(dipping)
	}
	if abs(r.draw-h.level) > step+r.error || h.readings == 0 {
		h.level, h.readings = r.draw, 1
	} else {
		h.readings += r.count
		h.level += max(weight(memory/2), r.count/h.readings) * (r.meanDraw - h.level)
	}
	if !r.pinned {
		h.known, h.seenFree = h.level, true
	}
	if h.rhythm.dipping {
		h.low = h.level
	} else {
		h.high = max(h.level, h.high+is(!r.pinned)*weight(2*roundTrip(t))*(h.level-h.high))
	}
	if j.census.clear() && !r.pinned {
		h.shown = max(r.draw, h.shown+max(weight(2*memory), is(h.shown == 1))*(r.draw-h.shown))
	}
	h.top = max(h.level, h.top+weight(time.Minute)*(h.level-h.top))
	if !h.hasJob && (h.readings == h.ofJob || h.level < h.idle) && !r.pinned {
		h.idle = h.level
	}
}

// outgrew reports whether a reading was pinned clearly above the level at which the node was last free.
func (h *history) outgrew(r *reading) bool { return r.pinned && r.draw > h.known+r.error }
