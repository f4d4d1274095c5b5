package estimate

import "slices"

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
func (f *Forecast) Under(x float32) (chance float32) {
	for _, m := range &f.Modes {
		chance += m.Weight * Sigmoid((x-m.Centre)/m.Scale)
	}
	return chance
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

// above returns how far the demand is expected to pass x.
func (f *Forecast) above(x float32) (excess float32) {
	for _, m := range &f.Modes {
		z := (x - m.Centre) / m.Scale
		excess += m.Weight * m.Scale * (Hypot(z) - z) / 2
	}
	return excess
}
