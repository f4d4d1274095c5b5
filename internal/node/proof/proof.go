// Package proof has the one rule by which a device shows that it obeys: its draw follows its limit, down and then up.
//
// A draw that is near the limit proves nothing, since a load may pass through any level or stay there.
// Neither does one step, which a load can take by itself, nor a rise and then a fall, which any short job makes.
package proof

import (
	"cmp"
	"math"
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/datasheet"
	"wattlease/internal/base/power"
	"wattlease/internal/node/device"
	"wattlease/internal/protocol/lease"
)

const (
	// Dwell is longer than a mean stays at a limit by accident, on its way from idle to far above.
	Dwell = 250 * time.Millisecond
	// near covers the rounding of readings, and the 1% by which sound hardware misses its limits.
	near = 0.02
	// mostSamples bounds the wait for a noisy sensor. A step that needs more shows nothing.
	mostSamples = 400
	// fewestSamples show a sensor's scatter. So many span less than a quarter of it about twice in a million times.
	fewestSamples = 12
)

// Sample is one reading of a part, or of a node that has one limit.
type Sample struct {
	At        clock.Time
	Draw      power.Watts
	Throttled bool        // by the sensor's flag
	Limit     power.Watts // the newest that was asked for
	// Setting is the whole node's. A step of the limit counts only if this made it, since any other may itself follow the draw.
	Setting power.Watts
}

// Rating says how to read a part's samples.
type Rating struct {
	datasheet.Sensor
	Span   power.Watts   // of its limits
	Window time.Duration // of its sensor
	Reach  time.Duration // the longest from the last sample under one limit to the first that shows all of the next
}

// Exceeds reports whether a reading is more than slightly above a limit.
func Exceeds(sensor datasheet.Sensor, reading, limit power.Watts) bool {
	return float64(sensor.LeastDrawn(reading)) > float64(limit)*(1+near)
}

// holds reports whether a sample has the draw at its limit.
func (r Rating) holds(s Sample) bool {
	return !Exceeds(r.Sensor, s.Draw, s.Limit) && (s.Throttled || float64(r.MostDrawn(s.Draw))*(1+near) >= float64(s.Limit))
}

// isStep reports whether two limits are far enough apart to show anything. A part may get less than its share of a test's step.
func (r Rating) isStep(from, to Sample) bool {
	return max(to.Limit-from.Limit, from.Limit-to.Limit) >= max(lease.Trial(r.Span)/4, 1)
}

// noise returns how far the sensor's error can take a stretch's mean. Two of these add up to five standard deviations of a difference.
func (r Rating) noise(s stretch) float64 {
	stated := r.Error * s.mean() * thinned(s.fresh)
	if scatter, shown := r.scatter(s); shown {
		return min(stated, scatter*thinned(min(s.fresh, r.windows(s))))
	}
	return stated
}

// thinned returns the share of a reading's error that is left in the mean of so many whose errors are independent.
func thinned(count float64) float64 { return min(1, 2/math.Sqrt(count)) }

// windows returns how many of the sensor's windows a stretch has. Readings whose windows overlap lie close together, whatever their error.
func (r Rating) windows(s stretch) float64 {
	return min(s.count, 1+float64(s.At.Sub(s.began))/float64(max(r.Window, 1)))
}

// scatter returns how far one of a stretch's readings can be off, if they show that. Many sensors are far steadier than their data sheets must assume.
func (r Rating) scatter(s stretch) (watts float64, shown bool) {
	return min(r.Error*s.mean(), float64(s.highest-s.lowest+1)*3/4), r.windows(s) >= fewestSamples
}

// needsMore reports whether a stretch is too short for a step of that size to stand out from the noise, and can become long enough.
func (r Rating) needsMore(s stretch, size power.Watts) bool {
	allowed := float64(size) * 3 / 8
	scatter, shown := r.scatter(s)
	return r.noise(s) > allowed && (!shown || scatter*thinned(mostSamples) <= allowed)
}

// follows reports whether the draw has gone at least half of a step's way, further than noise can take it, and in proportion to the limit.
// The sensor's bias widens what counts as at a limit, but it is the same at both. A flag vouches for a mean that has dips in it.
func (r Rating) follows(from, to stretch) bool {
	if to.Limit < from.Limit {
		from, to = to, from
	}
	moved, noise := to.mean()-from.mean(), r.noise(from)+r.noise(to)
	missed := math.Abs(to.mean() - from.mean()*float64(to.Limit)/float64(from.Limit))
	inProportion := missed <= near*float64(to.Limit)+noise || from.Throttled && to.Throttled
	return moved >= max(float64(to.Limit-from.Limit)/2, noise) && inProportion
}

// stretch is some samples that have the draw at its limit. Brief dips of the load between them are left out.
type stretch struct {
	Sample          // the last
	began           clock.Time
	sum, count      float64
	fresh           float64    // how many of those were no repeat of a value that the sensor held
	renewed         clock.Time // when the last such came
	lowest, highest power.Watts
	short           bool // the draw has dwelt there, but the sensor's noise calls for more samples
}

func (s *stretch) add(r Rating, next Sample) {
	if s.count == 0 || next.Draw != s.Draw || next.At.Sub(s.renewed) > r.Reach {
		s.fresh, s.renewed = s.fresh+1, next.At
	}
	s.lowest, s.highest = min(cmp.Or(s.lowest, next.Draw), next.Draw), max(s.highest, next.Draw)
	s.Sample, s.began, s.sum, s.count = next, cmp.Or(s.began, next.At), s.sum+float64(next.Draw), s.count+1
}

func (s *stretch) mean() float64 { return s.sum / s.count }

// Proof is what one part's samples have shown. The zero value has shown nothing.
type Proof struct {
	held  stretch     // the last that was long enough; zero once the draw has left its limit by itself
	next  stretch     // the samples since
	holds bool        // the draw is still as in held, but for a brief dip
	step  power.Watts // that it followed to get there; 0 if it got there by itself

	from, to Sample // the last step that its limit took, whether or not the draw followed

	rose, fell bool
}

// Observe takes in the next sample. The caller starts anew after one that is above all recent limits.
func (p *Proof) Observe(r Rating, s Sample) {
	above := Exceeds(r.Sensor, s.Draw, s.Limit)
	if r.isStep(p.next.Sample, s) || above || s.At.Sub(p.next.At) > r.Reach {
		p.next = stretch{}
	}
	step := s.Limit - p.held.Limit
	stepped := p.held.count > 0 && r.isStep(p.held.Sample, s) && step*(s.Setting-p.held.Setting) > 0
	if stepped {
		p.from, p.to = p.held.Sample, s
	}
	tooLate := p.next.count == 0 && s.At.Sub(p.held.At) > r.Reach
	if tooLate || !stepped && above {
		p.Interrupt()
		stepped = false
	}
	if p.holds = p.holds && !r.isStep(p.held.Sample, s); !r.holds(s) {
		return
	}
	if p.holds {
		p.held.At = s.At
	}
	if p.next.add(r, s); s.At.Sub(p.next.began) >= Dwell {
		p.weigh(r, s, stepped)
	}
}

// weigh follows a sample with which the draw has dwelt at its limit. stepped says that this has taken a step since held.
func (p *Proof) weigh(r Rating, s Sample, stepped bool) {
	step := s.Limit - p.held.Limit
	whole, mayYetFollow := p.next, stepped && s.At.Sub(p.held.At) <= r.Reach
	if r.needsMore(whole, p.stepSize(r, s)) {
		if mayYetFollow && (whole.mean()-p.held.mean())/float64(step) < 0.75 { // they may still show the old limit
			p.next = stretch{}
			p.next.add(r, s)
		}
		p.next.short = true
		return
	}
	if p.next = (stretch{}); stepped && !r.follows(p.held, whole) {
		if mayYetFollow {
			return
		}
		p.step, stepped = 0, false // the next step starts from here
	}
	if p.held, p.holds = whole, true; stepped {
		p.step, p.rose, p.fell = step, p.rose || step > 0 && p.fell, p.fell || step < 0
	}
}

// stepSize returns how small a step a stretch must be able to show: a test's, or the smaller one that led to the sample's limit.
func (p *Proof) stepSize(r Rating, s Sample) power.Watts {
	if r.isStep(p.to, s) {
		return lease.Trial(r.Span)
	}
	return min(lease.Trial(r.Span), max(p.to.Limit-p.from.Limit, p.from.Limit-p.to.Limit))
}

// Interrupt takes the place of a sample that is missing. Steps that have been followed still count.
func (p *Proof) Interrupt() { *p = Proof{from: p.from, to: p.to, rose: p.rose, fell: p.fell} }

// Complete reports whether the draw has followed a step down, and later a step up.
func (p *Proof) Complete() bool { return p.rose && p.fell }

// Tell adds where the part with that number stands to a reading's parts.
func (p *Proof) Tell(all *device.Parts, number int) {
	bit := uint64(1) << (number % 64)
	if all.Limited |= bit; !p.holds {
		if p.next.short {
			all.Averaging |= bit
		}
		return
	}
	all.Held |= bit
	if p.step > 0 {
		all.Rose |= bit
	} else if p.step < 0 {
		all.Fell |= bit
	}
}
