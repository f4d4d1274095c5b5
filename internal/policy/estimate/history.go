package estimate

import (
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/datasheet"
)

// history is what a node has been seen to draw.
type history struct {
	last, before reading
	freed        clock.Time // when a reading was last free
	level        level
	rhythm       rhythm

	// These are of the present job, or of the present time with none.
	began    clock.Time
	hasJob   bool
	readings float32
	seenFree bool
	known    float32 // the level as of the last free reading
	high     float32 // the level outside dips, or the most that is known of it
	low      float32 // the level of the latest dip
	crest    float32 // about the highest draw of the last few seconds
	top      float32 // the highest level of the last minute or so
	usual    float32 // the mean of the last few seconds; until there is a free reading, that of the job before
	trend    float32 // the change of the level in a second, apart from steps
	jitter   float32 // the mean change from one report to the next
	gap      float32 // the mean of the watts left unused, outside the job's dips
	pinned   float32 // the part of the recent readings that were
	clipped  float32 // from 0 to 1: free readings have followed the bound, so the sensor's window hides peaks
	rises    float32 // a count of large rises, which fades
	order    float32 // the part of its job that usually turns before it

	// These are of the jobs before.
	idle             float32 // the level with no job
	prior            float32 // the usual level of the last job
	alike            float32 // from -1 to 1: jobs start at the level of the one before
	lastJob, lastGap time.Duration
}

// restart forgets what was true only of the job before.
func (h *history) restart(now clock.Time, hasJob bool) {
	if h.hasJob {
		h.lastJob, h.prior = now.Sub(h.began), h.usual
	} else if h.lastJob > 0 {
		h.lastGap = now.Sub(h.began)
	}
	h.level.guess(now, h.idle)
	guess := h.idle
	if hasJob {
		guess = h.usual
	}
	h.began, h.hasJob, h.readings, h.seenFree, h.rhythm = now, hasJob, 0, false, rhythm{}
	h.known, h.high, h.low, h.crest = guess, guess, h.idle, guess
	h.trend, h.gap, h.clipped, h.rises = 0, 0, 0, 0
}

// add takes in a reading. One whose window began before the job did says nothing of the job.
func (h *history) add(next reading, j *job, t datasheet.Timing) {
	h.before, h.last = h.last, next
	r := &h.last
	if !r.pinned {
		h.freed = r.at
	}
	if r.at.Add(-t.Window) < h.began {
		return
	}
	if h.readings == 0 {
		r.count, r.meanDraw, r.meanBound, r.atBound = 1, r.draw, r.bound, is(r.pinned)
		h.high, h.top, h.crest, h.before = r.draw, r.draw, r.draw, *r
	}
	h.readings += r.count
	dipping := h.rhythm.dipping
	if h.rhythm.add(h, t); h.rhythm.dipping != dipping {
		h.order += (j.turned(dipping) - h.order) / float32(min(2*h.rhythm.dip.count+1, 4))
	}
	h.level.add(r, &h.before, t)
	h.followMeans(j, t)
	h.followLevels(t)
	h.followClipping()
}

// weight returns the newest report's part in a mean over some time.
func (h *history) weight(t datasheet.Timing, over time.Duration) float32 {
	return min(1, h.last.count*float32(t.Sample)/float32(over))
}

func (h *history) followMeans(j *job, t datasheet.Timing) {
	r := &h.last
	recent, change := max(h.weight(t, memory), r.count/h.readings), r.draw-h.before.draw
	h.jitter += recent * (abs(change) - h.jitter)
	h.pinned += recent * (r.atBound - h.pinned)
	h.gap += recent * min(4*(1-j.mean(stateDipping)), 1) * (r.meanBound - r.meanDraw - h.gap)
	if seconds := r.count * float32(t.Sample.Seconds()); abs(change) < 2*step+seconds*dipDepth && !r.pinned && !h.before.pinned {
		h.trend += h.weight(t, memory/2+2*t.Sample) * (change/seconds - h.trend)
	}
	switch {
	case !h.hasJob, r.pinned && !h.seenFree && r.draw < h.usual:
	case !h.seenFree:
		h.usual = r.draw
	default:
		h.usual += max(h.weight(t, memory+8*t.Sample), r.count/h.readings) * (r.meanDraw - h.usual)
	}
}

func (h *history) followLevels(t datasheet.Timing) {
	r, level := &h.last, h.level.mean
	h.rises *= fading(r.at.Sub(h.before.at), longMemory)
	if !r.pinned {
		if h.hasJob && !h.seenFree && h.lastJob > 0 {
			h.alike += (1 - 2*squash(abs(r.draw-h.prior), step) - h.alike) / 2
		}
		h.rises += is(h.seenFree && level > h.known+dipDepth)
		h.known, h.seenFree = level, true
		if !h.hasJob && (level < h.idle || level < dipDepth*2) {
			h.idle = max(level, 0)
		}
	}
	if h.rhythm.dipping {
		h.low = h.known
	} else {
		h.high = max(level, h.high+is(!r.pinned)*h.weight(t, 2*roundTrip(t))*(level-h.high))
	}
	h.crest = max(r.draw-r.error/2, h.crest+is(!r.pinned)*h.weight(t, 2*memory)*max(r.draw-h.crest, -2*step))
	h.top = max(level, h.top+is(!r.pinned)*h.weight(t, time.Minute)*(level-h.top))
}

// followClipping looks for the mark of a swing whose peaks are cut off: a free draw that moves with its bound.
func (h *history) followClipping() {
	r, before := &h.last, &h.before
	h.clipped *= fading(r.at.Sub(before.at), longMemory)
	pushed := r.bound - before.bound
	if r.pinned || before.pinned || abs(pushed) < 3*r.error+fine {
		return
	}
	switch slope := (r.draw - before.draw) / pushed; {
	case slope > 0.3 && slope < 1.1 && abs(r.draw-before.draw) > 2*r.error:
		h.clipped += (1 - h.clipped) / 2
	case min(r.bound, before.bound) < r.draw+dipDepth: // further up, even a swing would not follow
		h.clipped -= h.clipped / 4
	}
}
