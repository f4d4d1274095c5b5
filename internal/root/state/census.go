package state

import (
	"cmp"
	"math"
	"time"

	"wattlease/internal/base/datasheet"
	"wattlease/internal/base/power"
	"wattlease/internal/protocol/wire"
)

// Census is what a site keeps of a hall's machines.
type Census struct {
	Nodes uint32
	Doubt uint32 // the millionths by which the poorest sensor may read too high

	Roots wire.RootSums `cbor:",omitzero"`

	Slowest datasheet.Timing `cbor:",omitzero" format:"6"` // the longest delays of any device; zero if the hall has not said

	TakesSpare bool `cbor:",omitempty" format:"7"` // its roots know a ticket's SpareKey, as those of 0.6.0 do not
}

// SensorDoubt returns Doubt as a fraction.
func (c Census) SensorDoubt() float64 { return float64(c.Doubt) / 1e6 }

// Census returns the cluster's own, but for its Roots. It costs a step for each node.
func (s *State) Census() Census {
	return Census{Nodes: uint32(s.NodeCount()), Doubt: uint32(math.Ceil(s.SensorDoubt() * 1e6)), Slowest: s.Slowest()}
}

// Slowest returns the longest delays of any device, in halls too. It costs a step for each node.
func (s *State) Slowest() (all datasheet.Timing) {
	timed := datasheet.Timing{Write: datasheet.MaxWrite, Sample: datasheet.MaxSample, Window: datasheet.MaxWindow} // a hall that does not say has no slower ones
	for _, e := range s.Enclaves {
		if e.Hall != nil {
			all = all.Slower(cmp.Or(e.Hall.Census.Slowest, timed))
		}
		for _, n := range e.Members {
			all = all.Slower(n.Timing())
		}
	}
	return all
}

// Unseen returns the most by which one node's sensor can be off because its window leaves out a part of each sample. A swing in step with
// samples of a second or less hides less than it leaves unused in each second, so those do not count. It costs a step for each node.
func (s *State) Unseen() (most power.Watts) {
	note := func(t datasheet.Timing, span power.Watts) {
		if t.Sample > time.Second {
			most = max(most, power.Watts(float64(span)*(1-t.Window.Seconds()/t.Sample.Seconds())))
		}
	}
	for _, e := range s.Enclaves {
		if e.Hall != nil { // it does not tell its nodes' ranges, so each is taken to swing by their mean highest setting
			note(e.Hall.Census.Slowest, e.Hall.Terms.Capacity/power.Watts(max(e.Hall.Census.Nodes, 1)))
		}
		for _, n := range e.Members {
			note(n.Timing(), n.Sheet.Span())
		}
	}
	return most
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
