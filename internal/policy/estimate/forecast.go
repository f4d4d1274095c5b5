package estimate

import (
	"math"
	"slices"
)

// Forecast is the distribution of a node's demand at the time when a change of its setting would take effect.
// Like all powers in this package, it is in parts of the node's range, from its lowest setting.
type Forecast struct {
	Modes [Anchors]Mode
	// Throttled is the part of the newest readings' time in which the node lacked watts.
	// Synchronous is the chance that its job's nodes wait for each other.
	Throttled, Synchronous float32
}

// Mode is one guess at the demand: Student's t distribution with two degrees of freedom.
type Mode struct{ Weight, Centre, Scale float32 }

// Read returns the forecast that a network's outputs stand for. Each mode lies about an anchor, so
// the network only chooses among levels that were measured, and need not reproduce them to the watt.
func Read(out *[Outputs]float32, anchors *[Anchors]float32) (f Forecast) {
	highest, sum := slices.Max(out[:Anchors]), float32(0)
	for k := range f.Modes {
		offset := out[Anchors+k]
		f.Modes[k] = Mode{exp(out[k] - highest), anchors[k] + OffsetUnit*offset*Hypot(offset), LeastScale + OffsetUnit*exp(min(out[2*Anchors+k], 4))}
		sum += f.Modes[k].Weight
	}
	for k := range f.Modes {
		f.Modes[k].Weight /= sum
	}
	f.Throttled, f.Synchronous = Sigmoid(out[ForThrottled]), Sigmoid(out[ForSynchronous])
	return f
}

// Under returns the chance that the demand is under x.
func (f *Forecast) Under(x float32) float32 {
	chance, _ := f.at(x)
	return chance
}

// at also returns how fast that chance rises with x.
func (f *Forecast) at(x float32) (chance, density float32) {
	for k := range f.Modes {
		m := &f.Modes[k]
		off := x - m.Centre
		near := 1 / sqrt(m.Scale*m.Scale+off*off)
		chance, density = chance+m.Weight*near*off, density+m.Weight*near*(m.Scale*near)*(m.Scale*near)
	}
	return (1 + chance) / 2, density / 2
}

// quantile returns the point of the range that the demand is under with that chance, after so many halvings.
func (f *Forecast) quantile(chance float32, halvings int) float32 {
	x, stride := float32(0.5), float32(0.25)
	for range halvings {
		if f.Under(x) < chance {
			x += stride
		} else {
			x -= stride
		}
		stride /= 2
	}
	return x
}

// level is quantile to about a watt. Newton's method
// takes about two steps from the likeliest mode. It may get lost between two modes.
func (f *Forecast) level(chance float32) float32 {
	const mostSteps, nearChance = 5, 0.02
	likeliest := &f.Modes[0]
	for k := range f.Modes {
		if f.Modes[k].Weight > likeliest.Weight {
			likeliest = &f.Modes[k]
		}
	}
	x := likeliest.Centre
	for range mostSteps {
		under, density := f.at(x)
		stride := (chance - under) / density
		if x += stride; abs(chance-under) < nearChance && abs(stride) < rounding/2 {
			return clamp(x, 0, 1)
		}
	}
	return f.quantile(chance, 11)
}

// above returns how far the demand is expected to pass x.
func (f *Forecast) above(x float32) (excess float32) {
	for k := range f.Modes {
		m := &f.Modes[k]
		off := x - m.Centre
		excess += m.Weight * (sqrt(m.Scale*m.Scale+off*off) - off)
	}
	return excess / 2
}

// exp is within 0.01% of math.Exp from -40 to 80, and quicker.
func exp(x float32) float32 {
	const whole = 3 << 22 // a sum near this is rounded to a whole number, which is in its last bits
	if x < -40 {          // products of less would be denormal, and slow
		return 0
	}
	twos := float32(x*math.Log2E) + whole
	r := x - (twos-whole)*math.Ln2
	return (1 + r*(1+r*(1.0/2+r*(1.0/6+r*(1.0/24))))) * math.Float32frombits((math.Float32bits(twos)+127)<<23)
}
