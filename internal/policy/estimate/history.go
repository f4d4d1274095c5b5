package estimate

import (
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/datasheet"
	"wattlease/internal/base/power"
	"wattlease/internal/protocol/wire"
)

// reading is a wire.Sensed in parts of the node's range, and on the manager's clock.
type reading struct {
	at                  clock.Time
	count, atBound      float32 // the second is a part of the first
	draw, bound         float32
	meanDraw, meanBound float32
	error, doubt        float32
	flag                bool
	// pinned means that the bound may have held the node back throughout, so its demand is at least its draw. A
	// reading that is not pinned shows that the demand was under the bound for some of the time, but not for how much.
	pinned bool
}

func newReading(now clock.Time, s *wire.Sensed, r datasheet.Range) reading {
	span := float32(max(r.Span(), 1))
	part := func(w power.Watts) float32 { return min(max(float32(w-r.Min)/span, -0.1), 1.1) }
	return reading{
		at: now.Add(-s.Age), count: float32(s.Count), draw: part(s.Draw), bound: part(s.Bound), meanDraw: part(s.MeanDraw), meanBound: part(s.MeanBound),
		error: min(float32(s.Error)/span, 1), doubt: min(float32(s.Doubt)/span, 1), flag: s.Flag, atBound: min(float32(s.Pinned)/float32(max(s.Count, 1)), 1), pinned: s.AtBound,
	}
}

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
func (h *history) add(now clock.Time, r reading, j *Job, t datasheet.Timing) {
	h.before, h.last = h.last, r
	if !r.pinned {
		h.freed = r.at
	}
	if r.at.Add(-t.Window) < h.began {
		return
	}
	if h.ofJob == 0 {
		h.high, h.top = r.draw, r.draw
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
	h.top = max(h.level, h.top+weight(time.Minute)*(h.level-h.top))
	if !h.hasJob && (h.readings == h.ofJob || h.level < h.idle) && !r.pinned {
		h.idle = h.level
	}
}

// outgrew reports whether a reading was pinned clearly above the level at which the node was last free.
func (h *history) outgrew(r *reading) bool { return r.pinned && r.draw > h.known+r.error }

// rhythm times a node's dips, and foretells the next as if they were regular.
type rhythm struct {
	dipping     bool
	fell, rose  clock.Time
	rising      clock.Time // in a dip, since when readings have been pinned in spite of a cushion; 0 if the last was not
	period, dip lengths
}

// lengths is the mean of some times, and how far each was from the mean of those before.
type lengths struct {
	count         int
	mean, scatter time.Duration
}

// add averages over longer while the times differ by no more than a sensor's timing explains.
func (l *lengths) add(length, blur time.Duration) {
	miss := length - l.mean
	l.count++
	if l.count > 1 {
		l.scatter += (miss.Abs() - l.scatter) / time.Duration(min(l.count-1, 4))
	}
	over := 2 + 6*int(is(miss.Abs() <= blur))
	l.mean += miss / time.Duration(min(l.count, over))
}

// add takes in the history's newest reading, before its levels have.
func (y *rhythm) add(h *history, t datasheet.Timing) {
	r := &h.last
	between := r.at.Add(-(t.Window + t.Sample) / 2)
	switch {
	case !y.dipping && !r.pinned && r.draw < h.high-dipDepth:
		fell := between
		if y.period.count > 0 && h.high-h.low > dipDepth { // the part of the window before the fall shows in the mean
			fell = fell.Add(time.Duration(float32(t.Window) * min(max((r.draw-h.low)/(h.high-h.low), 0), 1)))
		}
		if y.fell != 0 {
			expected := y.fell.Add(y.period.mean)
			y.period.add(fell.Sub(y.fell), t.Sample)
			if fell.Sub(expected).Abs() < t.Sample {
				fell = expected + (fell-expected)/2
			}
		}
		y.dipping, y.fell, y.rising = true, fell, 0
	case !y.dipping:
	case r.draw > h.low+dipDepth:
		y.dipping, y.rose = false, between
		if y.rising != 0 {
			y.rose = y.rising
		}
		y.dip.add(y.rose.Sub(y.fell), t.Sample)
	case !r.pinned:
		y.rising = 0
	case y.rising == 0 && (r.flag || r.bound > h.low+r.error):
		y.rising = between.Add(-t.Window / 4)
	}
}

// foretell returns whether the node would be in a dip at a time, and for how long it would have been, and be, as it is then.
func (y *rhythm) foretell(at clock.Time) (dipping bool, since, until time.Duration) {
	into := at.Sub(y.fell)
	if y.period.mean <= y.dip.mean || into < 0 || into > 3*y.period.mean {
		return false, 0, 0
	}
	if into %= y.period.mean; into < y.dip.mean {
		return true, into, y.dip.mean - into
	}
	return false, into - y.dip.mean, y.period.mean - into
}
