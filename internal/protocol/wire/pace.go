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
}

// fromLowestBit is always set. Without it, a manager of 0.5.0 counts the depth from the floor.
const fromLowestBit = 1 << 40

func (p *Pace) fields(c *codec) {
	packed := fromLowestBit | uint64(p.Job)<<8 | uint64(p.Depth) // a byte shorter than two numbers
	number(c, &packed)
	*p = Pace{uint32(packed >> 8), uint8(packed)}
}

// Lowest reduces the paces, in place, to each job's lowest.
func (all Paces) Lowest() Paces {
	slices.SortFunc(all, func(a, b Pace) int { return cmp.Or(cmp.Compare(a.Job, b.Job), cmp.Compare(a.Depth, b.Depth)) })
	return slices.CompactFunc(all, func(a, b Pace) bool { return a.Job == b.Job })
}

// Fitting returns as many of the paces as one message lists.
func (all Paces) Fitting() Paces { return all[:min(len(all), MaxPaces)] }

// Of returns a job's pace, which has FullDepth if nothing holds it back.
func (all Paces) Of(job uint32) Pace {
	if i, held := slices.BinarySearchFunc(all, job, func(p Pace, job uint32) int { return cmp.Compare(p.Job, job) }); held {
		return all[i]
	}
	return Pace{Job: job, Depth: FullDepth}
}
