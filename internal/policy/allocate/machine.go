package allocate

import (
	"math"
	"time"

	"wattlease/internal/base/power"
	"wattlease/internal/protocol/water"
)

// Enclave is the root's view of one enclave's wants.
type Enclave struct {
	Fixed power.Watts  // out of reach for now, whatever the level
	Wants *water.Curve // nil if it cannot be changed at all
	Share power.Watts  // set by Divide
}

// Divide finds the machine's water level, at most top and starting from the old one, and
// sets each enclave's share of the budget.
func Divide(enclaves []Enclave, budget power.Watts, old, top water.Level) water.Level {
	taken := func(l water.Level) (total power.Watts) {
		for i := range enclaves {
			e := &enclaves[i]
			e.Share = e.at(l, dither(i))
			total += e.Share
		}
		return total
	}
	level := fill(min(old, top), top, budget, part(movable(enclaves), rootSlack), taken)
	taken(level)
	return level
}

// Worth returns how long after the last log entry another is worth its cost, if it
// would move that many watts among these enclaves.
func Worth(watts power.Watts, enclaves []Enclave) time.Duration {
	return time.Duration(float64(entryCost) * float64(movable(enclaves)) / max(float64(watts), 1))
}

// movable returns the most that the enclaves' shares can differ by.
func movable(enclaves []Enclave) (total power.Watts) {
	for _, e := range enclaves {
		if e.Wants != nil {
			total += e.Wants.Most()
		}
	}
	return total
}

func (e *Enclave) at(l water.Level, dither float64) power.Watts {
	if e.Wants == nil {
		return e.Fixed
	}
	step := float64(e.Wants.Most()) * enclaveStep
	if l > water.TierPeak+spareStep {
		step *= spareStep / nodeStep
	}
	wanted := e.Wants.At(l)
	steps := math.Floor(float64(wanted+part(e.Wants.Most(), nodeSlack/2))/max(step, 1) + dither)
	return e.Fixed + max(power.Watts(steps*max(step, 1)), wanted)
}
