package agent

import (
	"math"
	"slices"

	"wattlease/internal/protocol/wire"
)

// Times in this file are milliseconds on the root leader's clock for bills.

const (
	// maxStretches is enough for minutes of a load that swings every second, and for hours of a steady one. It takes 8 kB.
	maxStretches = 256

	// A reading joins the stretch before it if that misplaces less than this many milliseconds of the draw.
	evenEnough = 3

	// mistimedWatts weighs a misplaced millisecond of time throttled or unmeasured against misplaced energy.
	mistimedWatts = 200
)

// past is all that a node has drawn since its agent started, as stretches of about even draw. The leader may ask
// about any time in it, since it learns of a job's start or end only afterwards, and sometimes minutes later.
type past struct {
	start     float64
	stretches []stretch // each begins where the one before ends
	total     sums      // of all stretches, and of any that were forgotten

	// The stretches in this time are not joined. While a node is cut off, the leader's next question will begin there.
	keepFrom, keepUntil float64

	closed bool // the last stretch was another job's, so its mean must not pass for the next one's draw
}

// usage is how a node stands, as a mean over some time.
type usage struct {
	draw      float32 // watts
	mayLack   float32 // the most watts by which its demand can have been above its setting
	measured  float32 // the share of the time for which the sensor was read
	throttled float32 // the share for which the readings show that it lacked watts
	cause     wire.Cause
}

type stretch struct {
	until float64
	usage
	uneven float32 // about how many millijoules are misplaced if it is divided by time
}

// sums is wire.Counts before rounding, with energies in millijoules.
type sums struct {
	millis, energy, withheld float64
	throttled                [wire.Causes]float64
}

func (s *sums) add(millis float64, u *usage) {
	s.millis += millis * float64(u.measured)
	s.energy += millis * float64(u.draw)
	s.withheld += millis * float64(u.mayLack)
	s.throttled[u.cause] += millis * float64(u.throttled)
}

func (s *sums) onWire() wire.Counts {
	round := func(x float64) int64 { return int64(math.Round(max(x, 0))) }
	c := wire.Counts{Millis: round(s.millis), Joules: round(s.energy / 1000), Withheld: round(s.withheld / 1000)}
	for cause, millis := range s.throttled {
		c.Throttled[cause] = round(millis)
	}
	return c
}

// beginning returns when a stretch begins.
func (p *past) beginning(i int) float64 {
	if i == 0 {
		return p.start
	}
	return p.stretches[i-1].until
}

func (p *past) end() float64 { return p.beginning(len(p.stretches)) }

func (p *past) endsInGap() bool {
	return len(p.stretches) > 0 && p.stretches[len(p.stretches)-1].measured == 0
}

// find returns the first stretch that ends after a time. It searches from the end, since nearly all times are recent.
func (p *past) find(at float64) int {
	i := len(p.stretches)
	for i > 0 && p.stretches[i-1].until > at {
		i--
	}
	return i
}

// add lengthens the past.
func (p *past) add(millis float64, u *usage) {
	end := p.end()
	if end+millis <= end {
		return
	}
	until := end + millis
	p.total.add(until-end, u)
	if last := len(p.stretches) - 1; last >= 0 && !p.closed {
		s, from := &p.stretches[last], p.beginning(last)
		if uneven := s.misplaced(from, until, u, 0); uneven <= evenEnough*float64(u.draw) {
			s.prolong(from, until, u, uneven)
			return
		}
	}
	p.closed = false
	if p.stretches = append(p.stretches, stretch{until: until, usage: *u}); len(p.stretches) == maxStretches {
		p.join(p.mostAlike())
	}
}

// misplaced returns how uneven a stretch and the next would be as one.
func (p *past) misplaced(i int) float64 {
	next := &p.stretches[i+1]
	return p.stretches[i].misplaced(p.beginning(i), next.until, &next.usage, next.uneven)
}

// misplaced returns how uneven a stretch that began at from would be, if it went on with another usage. It adds the errors as independent ones, since most are a sensor's noise.
func (s *stretch) misplaced(from, until float64, u *usage, uneven float32) float64 {
	first, second := s.until-from, until-s.until
	mistimed := math.Abs(float64(s.throttled-u.throttled)) + math.Abs(float64(s.measured-u.measured))
	if s.cause != u.cause {
		mistimed += float64(min(s.throttled, u.throttled))
	}
	moved := (math.Abs(float64(s.draw-u.draw)) + mistimedWatts*mistimed + math.Abs(float64(s.mayLack-u.mayLack))/4) * first * second / (first + second)
	before := float64(max(s.uneven, uneven))
	return math.Sqrt(moved*moved + before*before)
}

// prolong has it go on so.
func (s *stretch) prolong(from, until float64, u *usage, uneven float64) {
	share := (s.until - from) / (until - from)
	mean := func(x, y float32) float32 { return float32(float64(y) + share*float64(x-y)) }
	if share*float64(s.throttled) <= (1-share)*float64(u.throttled) {
		s.cause = u.cause
	}
	s.draw, s.mayLack, s.measured, s.throttled = mean(s.draw, u.draw), mean(s.mayLack, u.mayLack), mean(s.measured, u.measured), mean(s.throttled, u.throttled)
	s.until, s.uneven = until, float32(uneven)
}

// mostAlike returns the first of the two neighbours whose joining misplaces the least. The older they are, the less that matters.
func (p *past) mostAlike() (best int) {
	least, end := math.Inf(1), p.end()
	for i := range len(p.stretches) - 1 {
		boundary := p.stretches[i].until
		if p.keepFrom < p.stretches[i+1].until && p.beginning(i) < p.keepUntil {
			continue
		}
		if cost := p.misplaced(i) / (end - boundary); cost < least {
			best, least = i, cost
		}
	}
	return best
}

// join makes one stretch of two.
func (p *past) join(i int) {
	next := &p.stretches[i+1]
	p.stretches[i].prolong(p.beginning(i), next.until, &next.usage, p.misplaced(i))
	p.stretches = slices.Delete(p.stretches, i+1, i+2)
}

// sum adds what lies between two times, with a sign of 1 or -1. It leaves out the part of a
// stretch whose division might misplace more than slack milliseconds of its draw.
func (p *past) sum(s *sums, from, until, slack, sign float64) {
	for i := p.find(from); i < len(p.stretches) && p.beginning(i) < until; i++ {
		st, began := &p.stretches[i], p.beginning(i)
		if whole := from <= began && st.until <= until; whole || float64(st.uneven) <= slack*float64(st.draw) {
			s.add(sign*max(min(st.until, until)-max(began, from), 0), &st.usage)
		}
	}
}

// drawAt returns 0 for a time that was not measured.
func (p *past) drawAt(at float64) float32 {
	if i := p.find(at); at >= p.start && i < len(p.stretches) {
		return p.stretches[i].draw
	}
	return 0
}

// shift moves all the dates.
func (p *past) shift(by float64) {
	p.start += by
	for i := range p.stretches {
		p.stretches[i].until += by
	}
}

// spread moves the last date, and those since some time in proportion.
func (p *past) spread(since, by float64) {
	var moved float64 // the stretch before
	for i, end := p.find(since), p.end(); i < len(p.stretches); i++ {
		st := &p.stretches[i]
		until := st.until + by*(st.until-since)/(end-since)
		p.total.add(until-st.until-moved, &st.usage)
		st.until, moved = until, until-st.until
	}
}

// forgetAfter shortens the past.
func (p *past) forgetAfter(at float64) {
	if at <= p.start {
		p.start, p.stretches = at, nil
	} else if i := p.find(math.Nextafter(at, 0)); i < len(p.stretches) {
		p.stretches = p.stretches[:i+1]
		p.stretches[i].until = at
	}
}
