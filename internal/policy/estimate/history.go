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
	lately       lately

	// These are of the present job, or of the present time with none.
	began    clock.Time
	hasJob   bool
	readings float32
	seenFree bool
	free     float32 // the last free reading
	known    float32 // the level as of the last free reading
	high     float32 // the level outside dips, or the most that is known of it
	low      float32 // the level of the latest dip
	crest    float32 // about the highest draw of the last few seconds
	top      float32 // the highest level of the last minute or so
	usual    float32 // the mean of the last few seconds; until there is a free reading, that of the job before
	trend    float32 // the change of the level in a second, apart from steps
	jitter   float32 // the mean change from one report to the next
	gap      float32 // the mean of the watts left unused, outside the job's dips
	unused   float32 // how far even its highest readings have lately been under its bound
	pinned   float32 // the part of the recent readings that were
	waits    float32 // the long mean of the part of the time for which it is well under its bound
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
	h.trend, h.gap, h.rises, h.unused, h.freed = 0, 0, 0, 0, now
}

// add takes in a reading. One whose window began before the job did says nothing of the job.
func (h *history) add(next reading, j *job, t datasheet.Timing) {
	h.before, h.last = h.last, next
	r := &h.last
	h.lately.add(r.at, r.draw)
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
		if !dipping {
			h.low = r.draw
		}
		h.order += (j.turned(dipping) - h.order) / float32(min(2*h.rhythm.dip.count+1, 4))
	}
	h.level.add(r, &h.before, t)
	h.followMeans(j, t)
	h.followLevels(t)
	if !r.pinned {
		h.freed = r.at
	}
}

// weight returns the newest report's part in a mean over some time.
func (h *history) weight(t datasheet.Timing, over time.Duration) float32 {
	return min(1, h.last.count*float32(t.Sample)/float32(over))
}

func (h *history) followMeans(j *job, t datasheet.Timing) {
	r := &h.last
	recent, change := max(h.weight(t, memory), r.count/h.readings), r.draw-h.before.draw
	h.jitter += recent * (abs(change) - h.jitter)
	h.unused += h.weight(t, time.Second+t.Sample) * (min(r.bound-h.lately.highest(), 2*deepestSwing) - h.unused)
	h.pinned += recent * (r.atBound - h.pinned)
	h.gap += recent * min(4*(1-j.mean(stateDipping)), 1) * (r.meanBound - r.meanDraw - h.gap)
	h.waits += max(h.weight(t, longMemory), r.count/h.readings) * ((1-r.atBound)*min((r.meanBound-r.meanDraw)/max(1-r.atBound, 0.01)/step, 1) - h.waits)
	if !r.pinned {
		apart := max(r.at.Sub(h.freed), t.Sample)
		if seconds, moved := float32(apart.Seconds()), r.draw-h.free; h.seenFree && abs(moved) < dipDepth*(1+seconds) {
			h.trend += ratio(apart, memory/2+t.Sample) * (moved/seconds - h.trend)
		}
		h.free = r.draw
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
	r, level := &h.last, h.level.least
	h.rises *= fading(r.at.Sub(h.before.at), longMemory)
	if !r.pinned && h.level.measured {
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
		if h.known < h.low+fine { // a slow rise must end the dip too
			h.low = min(h.known, h.low+h.weight(t, memory)*fine)
		}
	} else {
		h.high = max(level, h.high+is(!r.pinned)*h.weight(t, 2*roundTrip(t))*(level-h.high))
	}
	h.crest = max(r.draw-r.error/2, h.crest+is(!r.pinned)*h.weight(t, 2*memory)*max(r.draw-h.crest, -2*step))
	h.top = max(level, h.top+is(!r.pinned)*h.weight(t, time.Minute)*(level-h.top))
}

// lately is the highest draws of two stretches of time, which together reach back about a second.
type lately struct {
	began        clock.Time // the newer one
	newer, older float32
}

func (l *lately) add(at clock.Time, draw float32) {
	if at.Sub(l.began) > 700*time.Millisecond {
		l.began, l.newer, l.older = at, draw, l.newer
	}
	l.newer = max(l.newer, draw)
}

func (l *lately) highest() float32 { return max(l.newer, l.older) }
