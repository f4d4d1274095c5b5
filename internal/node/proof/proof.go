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
	Span  power.Watts   // of its limits
	Reach time.Duration // the longest from the last sample under one limit to the first that shows all of the next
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

// follows reports whether the draw has gone at least half of a step's way, and further if noise is likely to take it that far.
func (r Rating) follows(from, to stretch) bool {
	if to.Limit < from.Limit {
		from, to = to, from
	}
	moved := to.mean() - from.mean()
	noise := r.Error * (from.mean()/math.Sqrt(from.count) + to.mean()/math.Sqrt(to.count))
	step := float64(to.Limit - from.Limit)
	return moved >= min(max(step/2, noise), step*3/4) // or a sound part could never follow a small step
}

// stretch is some samples that have the draw at its limit. Brief dips of the load between them are left out.
type stretch struct {
	Sample     // the last
	began      clock.Time
	sum, count float64
}

func (s *stretch) add(next Sample) {
	s.Sample, s.began, s.sum, s.count = next, cmp.Or(s.began, next.At), s.sum+float64(next.Draw), s.count+1
}

func (s *stretch) mean() float64 { return s.sum / s.count }

// Proof is what one part's samples have shown. The zero value has shown nothing.
type Proof struct {
	held  stretch     // the last that was a whole Dwell long; zero once the draw has left its limit by itself
	next  stretch     // the samples since
	holds bool        // the draw is still as in held, but for a brief dip
	step  power.Watts // that it followed to get there; 0 if it got there by itself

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
	if p.next.add(s); s.At.Sub(p.next.began) < Dwell {
		return
	}
	whole := p.next
	if p.next = (stretch{}); stepped && !r.follows(p.held, whole) { // it may yet
		return
	}
	if p.held, p.holds = whole, true; stepped {
		p.step, p.rose, p.fell = step, p.rose || step > 0 && p.fell, p.fell || step < 0
	}
}

// Interrupt takes the place of a sample that is missing. Steps that have been followed still count.
func (p *Proof) Interrupt() { *p = Proof{rose: p.rose, fell: p.fell} }

// Complete reports whether the draw has followed a step down, and later a step up.
func (p *Proof) Complete() bool { return p.rose && p.fell }

// Tell adds where the part with that number stands to a reading's parts.
func (p *Proof) Tell(all *device.Parts, number int) {
	bit := uint64(1) << (number % 64)
	if all.Limited |= bit; !p.holds {
		return
	}
	all.Held |= bit
	if p.step > 0 {
		all.Rose |= bit
	} else if p.step < 0 {
		all.Fell |= bit
	}
}
