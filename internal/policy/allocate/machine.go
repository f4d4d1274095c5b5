package allocate

import (
	"math"

	"wattlease/internal/base/power"
)

// Enclave is the root's view of one enclave's wants.
type Enclave struct {
	Nodes int
	Fixed power.Watts // out of reach for now, whatever the level
	Wants *Curve      // nil if it cannot be changed at all
	Share power.Watts // set by Divide
}

// Divide finds the machine's water level, starting from the old one, and sets
// each enclave's share of the budget.
func Divide(enclaves []Enclave, budget, span power.Watts, old Level) Level {
	nodes := 0
	for i := range enclaves {
		nodes += enclaves[i].Nodes
	}
	taken := func(l Level) (total power.Watts) {
		for i := range enclaves {
			e := &enclaves[i]
			e.Share = e.at(l, span, dither(i))
			total += e.Share
		}
		return total
	}
	level := fill(old, Top(span), budget, power.Watts(float64(nodes)*rootSlack*grain(span)), taken)
	taken(level)
	return level
}

func (e *Enclave) at(l Level, span power.Watts, dither float64) power.Watts {
	if e.Wants == nil {
		return e.Fixed
	}
	step := float64(e.Nodes) * enclaveStep * grain(span)
	if l > Level(tierSpare*span)+Level(spareStep*grain(span)) {
		step *= 8
	}
	wanted := e.Wants.At(l, span)
	steps := math.Floor(float64(wanted+Slack(e.Nodes, span)/2)/max(step, 1) + dither)
	return e.Fixed + max(power.Watts(steps*max(step, 1)), wanted)
}
