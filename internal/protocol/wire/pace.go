package wire

import (
	"cmp"
	"slices"
	"time"
)

const (
	// FullDepth is a node's whole range.
	FullDepth = 250
	// PaceLead is how far above the pace the job's other nodes may rise. It keeps the circuit the one that binds.
	PaceLead = 4
	// MaxPaces is how many paces one message lists. An enclave can have more only if its jobs have under four nodes each.
	MaxPaces = 128
	// PaceLife is how long a message with paces is believed. Its sender repeats it for as long as there are any.
	PaceLife = time.Second
)

// PacesFound tells the leader to which paces an enclave's circuits hold jobs. Each replaces the one before.
type PacesFound struct {
	Tenure
	Paces Paces
}

// Route implements Message.
func (m *PacesFound) Route() Route { return m.up(KindPacesFound) }

func (m *PacesFound) fields(c *codec) {
	m.Tenure.fields(c)
	list(c, (*[]Pace)(&m.Paces))
}

// PacesToKeep tells a manager the paces of an enclave's jobs, wherever those are held back. Each replaces the one before.
type PacesToKeep struct{ PacesFound }

// Route implements Message.
func (m *PacesToKeep) Route() Route { return m.down(KindPacesToKeep) }

// Paces are the jobs in lockstep that a circuit holds back, in the order of their tags.
type Paces []Pace

// Pace says how far up their hardware's ranges a job's most throttled nodes get.
type Pace struct {
	Job   uint32 // its JobTag
	Depth uint8  // in parts of FullDepth, from the lowest setting
	Part  uint32 // the sender's that holds them there, up to MaxPacingPart; 0 in a PacesToKeep, and from a manager of 0.6.0
}

// MaxPacingPart is the highest ID of a part for which a Pace has room.
const MaxPacingPart = 1<<15 - 1

// pacedBit is set in no part's ID.
const pacedBit = 1 << 31

// PacedAs returns what a PartHold has in the place of a part, for nodes that keep a job's pace. Only the leader knows that circuit.
func PacedAs(job uint32) uint32 { return job | pacedBit }

// fromLowestBit is always set. Without it, a manager of 0.5.0 counts the depth from the floor.
const fromLowestBit = 1 << 40

func (p *Pace) fields(c *codec) {
	packed := uint64(p.Part)<<41 | fromLowestBit | uint64(p.Job)<<8 | uint64(p.Depth) // shorter than three numbers
	number(c, &packed)
	*p = Pace{uint32(packed >> 8), uint8(packed), uint32(packed >> 41)}
}

// Lowest reduces the paces, in place, to each job's lowest.
func (all Paces) Lowest() Paces {
	slices.SortFunc(all, func(a, b Pace) int {
		return cmp.Or(cmp.Compare(a.Job, b.Job), cmp.Compare(a.Depth, b.Depth), cmp.Compare(a.Part, b.Part))
	})
	return slices.CompactFunc(all, func(a, b Pace) bool { return a.Job == b.Job })
}

// Fitting returns as many of the paces as one message lists. The last of so many have no room for their parts.
func (all Paces) Fitting() Paces {
	const withParts = 72
	for i := withParts; i < len(all); i++ {
		all[i].Part = 0
	}
	return all[:min(len(all), MaxPaces)]
}

// Of returns a job's pace, which has FullDepth if nothing holds it back.
func (all Paces) Of(job uint32) Pace {
	if i, held := slices.BinarySearchFunc(all, job, func(p Pace, job uint32) int { return cmp.Compare(p.Job, job) }); held {
		return all[i]
	}
	return Pace{Job: job, Depth: FullDepth}
}
