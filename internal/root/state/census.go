package state

import (
	"math"

	"wattlease/internal/protocol/wire"
)

// Census is what a site keeps of a hall's machines.
type Census struct {
	Nodes uint32
	Doubt uint32 // the millionths by which the poorest sensor may read too high

	Roots wire.RootSums `cbor:",omitzero"`
}

// SensorDoubt returns Doubt as a fraction.
func (c Census) SensorDoubt() float64 { return float64(c.Doubt) / 1e6 }

// Census returns the cluster's own, but for its Roots. It costs a step for each node.
func (s *State) Census() Census {
	return Census{Nodes: uint32(s.NodeCount()), Doubt: uint32(math.Ceil(s.SensorDoubt() * 1e6))}
}

// SensorDoubt returns the fraction by which the poorest sensor of the cluster's own nodes may read too high.
func (s *State) SensorDoubt() (doubt float64) {
	for _, e := range s.Enclaves {
		for _, n := range e.Members {
			doubt = max(doubt, (1+n.Sheet.Error)*(1+n.Sheet.Bias)-1)
		}
	}
	return doubt
}
