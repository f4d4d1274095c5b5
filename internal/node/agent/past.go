package agent

import (
	"math"
	"slices"
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/datasheet"
	"wattlease/internal/protocol/lease"
	"wattlease/internal/protocol/wire"
)

const (
	// The readings on either side stand for those that the agent was too late for, up to this much time, if they are about alike.
	longestGuess = 250 * time.Millisecond

	// Readings that differ by less than alike are kept as one stretch, of up to longestStretch.
	alike, longestStretch = 0.03, time.Second

	// A new agent takes the middle of the narrowest bounds that it gets for the leader's clock, until they are closeEnough.
	// It sends no tally before that, or before bounds have come longestSearch after the first.
	closeEnough, longestSearch = 40 * time.Millisecond, 3 * time.Second

	// A correction that passes any drift by clockStep means that the roots' clocks were set.
	clockStep = time.Second
	// A manager whose clock has stood gives old times until its next word from the leader, or for half a second.
	// So a step back is believed only once it has been called for this long.
	stepLasts = 2 * clockStep

	// The pace of the node's clock is a mean over about this many readings.
	paceReadings = 50
)

// past is what a node has lately drawn, dated by the root leader's wall clock. Dates are in nanoseconds from 1970.
type past struct {
	timing    datasheet.Timing
	start     clock.Time // the date from which the stretches follow each other
	stretches []stretch

	counted clock.Time // the last reading's time on the node's clock, which end dates
	pace    float64    // the sensor's seconds in one of the node's
	paced   int        // the readings that pace is a mean of

	dated  clock.Time    // the stretches up to this date have been checked against the leader's clock
	dating wire.Dating   // the last
	off    time.Duration // the correction that it called for
	width  time.Duration // of the narrowest
	since  clock.Time    // when the first came, on the node's clock
	latest clock.Time    // and when the last did

	stepBack  time.Duration // that the latest bounds call for, and that is not yet believed; or 0
	stepSince clock.Time    // when they began to, on the node's clock
}

// usage is how a node stands at one reading.
type usage struct {
	draw      float32    // watts
	throttled float32    // the share of the reading's time for which the node was
	withheld  float32    // the watts that it lacked, as a mean over the reading's time
	cause     wire.Cause // of both

	least, most float32 // the range of what it lacked

	wouldWithhold float32 // in shadow: the watts that it would have lacked, had it enforced its settings
}

// stretch is a time of about even draw, or one that was not measured.
type stretch struct {
	until clock.Time
	usage
	measured  bool
	atReading bool // it ends at a reading, and not half way to the next
}

func newPast(now clock.Time, timing datasheet.Timing) past {
	return past{timing: timing, counted: now, pace: 1, width: math.MaxInt64, since: clock.Never}
}

func (p *past) end() clock.Time { return p.boundary(len(p.stretches)) }

// boundary returns where a stretch begins.
func (p *past) boundary(i int) clock.Time {
	if i == 0 {
		return p.start
	}
	return p.stretches[i-1].until
}

// count takes in the time since the last reading, of which each half has its own usage.
func (p *past) count(at clock.Time, first, second usage) {
	period, span := p.timing.Sample, p.bySensor(at.Sub(p.counted))
	// A guess may cost half the energy of one reading, which is 0.5% of a job of 100.
	doubt := (span - period).Seconds() * math.Abs(float64(first.draw-second.draw))
	if span > period+longestGuess || span > period*3/2 && doubt > period.Seconds()*float64(min(first.draw, second.draw)) {
		p.add(span-period, &stretch{})
		span, first = period, second
	}
	p.add(span/2, &stretch{usage: first, measured: true})
	p.add(span-span/2, &stretch{usage: second, measured: true, atReading: true})
	p.counted = at
}

// bySensor returns how long the time between two readings truly was. A sensor keeps its own time, so its readings say how much has
// passed even while the node's clock drifts and no grant comes. Where some are missing, that clock is taken to have kept its pace.
func (p *past) bySensor(span time.Duration) time.Duration {
	period := p.timing.Sample
	if (span - period).Abs() <= drift(period) {
		p.paced = min(p.paced+1, paceReadings)
		p.pace += (float64(period)/float64(span) - p.pace) / float64(p.paced)
		return period
	}
	span = time.Duration(float64(span) * p.pace)
	if whole := span.Round(period); (span - whole).Abs() <= drift(whole) {
		return whole
	}
	return span
}

// drift returns a little more than a node's clock may gain or lose in some time.
func drift(span time.Duration) time.Duration { return (lease.Stretch(span) - span) * 5 / 9 }

func (p *past) add(span time.Duration, s *stretch) {
	if span <= 0 {
		return
	}
	s.until = p.end().Add(span)
	if i := len(p.stretches) - 1; i >= 0 {
		last, joined := &p.stretches[i], s.until.Sub(p.boundary(i))
		same := last.measured == s.measured && last.cause == s.cause && math.Abs(float64(s.draw-last.draw)) <= alike*float64(last.draw)
		if same && joined <= longestStretch {
			mean := func(a, b float32) float32 { return a + (b-a)*float32(span)/float32(joined) }
			last.draw, last.throttled, last.withheld = mean(last.draw, s.draw), mean(last.throttled, s.throttled), mean(last.withheld, s.withheld)
			last.least, last.most, last.wouldWithhold = mean(last.least, s.least), mean(last.most, s.most), mean(last.wouldWithhold, s.wouldWithhold)
			last.until, last.atReading = s.until, s.atReading
			return
		}
	}
	p.stretches = append(p.stretches, *s)
}

// date sets the dates beside what a grant says of the leader's clock. That grant was sent within the last trip.
// Once the clock has been found, dates move by as little as makes them fit. A delay only widens the bounds, so it moves none.
// It reports whether it has found the clock anew, and so moved all the dates.
func (p *past) date(now clock.Time, trip time.Duration, d wire.Dating) (found bool) {
	if d.Earliest == 0 || d == p.dating {
		return false
	}
	present := p.end().Add(now.Sub(p.counted))
	if t := p.timing; t.Window > 0 { // a reading tells of the middle of its window
		present = present.Add((t.Window - t.Sample) / 2)
	}
	earliest, latest, unsure := fromMillis(d.Earliest), fromMillis(d.Latest).Add(trip+drift(trip)), drift(now.Sub(p.counted))
	by, before := min(max(present, earliest.Add(-unsure)), latest.Add(unsure)).Sub(present), p.off
	p.dating, p.off, p.latest = d, by, now
	stepped := by.Abs() > drift(present.Sub(p.dated))+clockStep
	if !stepped || by > 0 {
		p.stepBack = 0
	} else if p.stepBack == 0 || (by-p.stepBack).Abs() > clockStep {
		p.stepBack, p.stepSince = by, now
	}
	switch width := latest.Sub(earliest); {
	case p.width > closeEnough && width < p.width:
		p.width, p.since, found = width, min(p.since, now), true
		p.shift(earliest.Add(width / 2).Sub(present))
	case by < 0 && (before >= 0 || (by-before).Abs() > drift(lease.NodeRenewal)):
		return false // a manager whose clock has stopped gives an old time, but not one that is as old twice running
	case p.stepBack != 0 && now.Sub(p.stepSince) < stepLasts:
		return false
	case stepped:
		p.shift(by)
	default:
		p.spread(max(by, -drift(p.end().Sub(p.dated)))) // a manager whose clock stood for a moment gives times that agree, and are old
	}
	p.dated, p.stepBack = p.end(), 0
	return found
}

// isDated reports whether the dates are as good as they are likely to get.
func (p *past) isDated() bool {
	return p.stepBack == 0 && (p.width <= closeEnough || p.since < p.latest.Add(-longestSearch))
}

// shift moves all the dates.
func (p *past) shift(by time.Duration) {
	p.start = p.start.Add(by)
	for i := range p.stretches {
		p.stretches[i].until = p.stretches[i].until.Add(by)
	}
}

// spread moves the last date, and those back to the last check in proportion.
func (p *past) spread(by time.Duration) {
	for i, end := len(p.stretches)-1, p.end(); i >= 0 && p.stretches[i].until > p.dated; i-- {
		s := &p.stretches[i]
		s.until = s.until.Add(time.Duration(float64(by) * float64(s.until-p.dated) / float64(end-p.dated)))
	}
}

func fromMillis(millis int64) clock.Time { return clock.Time(millis) * clock.Time(time.Millisecond) }

// between calls visit with each measured stretch's part of the time between two dates.
func (p *past) between(from, until clock.Time, visit func(span time.Duration, u usage)) {
	at := max(from, p.start)
	for i, s := range p.stretches {
		isLast, near := i == len(p.stretches)-1, p.near(s)
		switch {
		case at >= until:
			return
		case s.until <= at, !isLast && s.until.Sub(from) <= near:
			continue
		case s.until > until, !isLast && until.Sub(s.until) <= near:
			s.until = until
		}
		if s.measured {
			visit(s.until.Sub(at), s.usage)
		}
		at = s.until
	}
}

// near returns how close to a stretch's end a job's edge is taken to be at that end.
// A sensor with no window cannot tell when the draw changed between two readings. If a job began or ended then, that was when.
// A date may be off by half the width of its bounds, so a reading as near as that may have seen the neighbour.
func (p *past) near(s stretch) time.Duration {
	switch unsure := min(p.width, closeEnough) / 2; {
	case p.timing.Window > 0:
		return 0
	case s.atReading:
		return unsure
	default:
		return unsure + p.timing.Sample/2
	}
}

// forget drops the oldest stretches.
func (p *past) forget(count int) {
	p.start, p.stretches = p.boundary(count), slices.Delete(p.stretches, 0, count)
}
