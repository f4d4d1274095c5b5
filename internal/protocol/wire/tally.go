package wire

import (
	"math"

	"wattlease/internal/base/power"
)

// The root leader tells each node when it has had which job, and what the time is. Agents count what their nodes
// drew in those times, and managers pass that on to every root. No lease depends on any of it.

// JobTag returns the short form of a job's key that grants and tallies carry. It is 0 for no job.
func JobTag(key uint64) uint32 { return uint32(min(key, 1+key%math.MaxUint32)) }

// Cause says what holds a node under its want.
type Cause uint8

// The causes.
const (
	CatchingUp Cause = iota // nothing binds, and the watts are on their way
	ByCap                   // or by a named limit
	ByCircuit
	ByRamp
	NoLease
	Causes // counts them
)

// Throttled reports whether a node lacks more than the steps that shares move in.
func Throttled(lacks, span power.Watts) bool { return lacks > span/50 }

// Throttling is a manager's estimate of what a node's bound has cost it in about the last second. It is zero if there is none.
type Throttling struct {
	Permille uint32      // of the time
	Lack     power.Watts // as a mean over all of it
}

// notable is the least Permille that counts. A sensor can seldom rule throttling out,
// so the estimate for a node that has all that it wants is not 0, but mostly under this.
const notable = 250

// Counts reports whether the node is to be called throttled.
func (t Throttling) Counts(span power.Watts) bool {
	return t.Permille >= notable && Throttled(t.Lack*1000/power.Watts(t.Permille), span)
}

// MostShare returns for how much of the time the node may have been throttled. That is all of it once the estimate is notable.
func (t Throttling) MostShare() float32 { return min(float32(t.Permille)/notable, 1) }

// Fell reports whether a node's draw has fallen by enough for a ramp to take note.
func Fell(by, span power.Watts) bool { return by > span/20 }

// MostStays is how many Stays a grant carries, and how many Tallies a report does.
const MostStays = 8

// Stay is the time for which a job has had a node, in Unix milliseconds.
type Stay struct {
	Job         uint32 // as in Grant
	From, Until int64  // Until is 0 while it lasts
	Weight      uint32 // jobs that share the node divide its energy by this, or equally if one of them has 0
	Void        bool   // the roots know of no such job, so it has no share
	Known       int64  // while it lasts, when the leader said so
}

// Stays asks a manager to pass some on. Each is answered with a Tally.
type Stays struct {
	Session
	List []NodeStay
}

// NodeStay is a Stay on its way to a node.
type NodeStay struct {
	Node string
	Stay
}

// Dating says between which Unix milliseconds the root leader's wall clock is. It is zero if that is not known.
type Dating struct {
	Earliest, Latest int64
}

// Tally is all that one run of an agent has counted in one Stay.
// So the newest stands for all before it, whichever manager passed them on.
type Tally struct {
	Node string // the manager fills it in
	Job  uint32
	ID   uint32 // of the agent's run
	Seq  uint64 // is higher in a newer one

	Millis    uint64 // for which the sensor was read
	Joules    uint64
	Withheld  uint64         // joules that it was estimated to lack
	Throttled [Causes]uint64 // milliseconds
	Peak      power.Watts

	LeastWithheld, MostWithheld uint64 // the joules that Withheld lies between, if it is Dated
	WouldWithhold               uint64 `cbor:",omitempty"` // joules that a node in shadow drew above its bounds

	Through int64 // how far it has counted, as in a Stay
	Closed  bool  // that is the end of the stay
	Asks    bool  // another job's tally waits until the leader says whether this stay lasts
	Dated   bool  // false from an older agent, which counts for as long as its grants name the job
}

// Tallies passes some on to a root.
type Tallies struct {
	Session
	List []Tally
}

// Draws tells a root what jobs draw at one instant, on all of a manager's nodes.
type Draws struct {
	Session
	Jobs []JobDraw
}

// JobDraw sums the readings of some of a job's nodes. A Job of 0 stands for the nodes that have none.
type JobDraw struct {
	Job              uint32
	Nodes, Throttled uint32
	Draw             power.Watts
	Unread           uint32 // nodes that the other fields leave out; counted only for those with no job
}

// PartDraws tells a root, once a second, how the parts of circuits in one enclave stand.
type PartDraws struct {
	Session
	Enclave string
	Energy  []PartEnergy // only the leader is told
	Holds   []PartHold
}

// PartEnergy is what a part's nodes that answer have drawn since the last word of it.
type PartEnergy struct {
	Part   uint32
	Joules uint64
}

// PartHold counts the nodes of one job that a part's circuit throttles.
type PartHold struct {
	Part, Job, Nodes uint32
}

// Route implements Message.
func (m *PartDraws) Route() Route { return m.up(KindPartDraws) }

// Route implements Message.
func (m *Stays) Route() Route { return m.down(KindStays) }

// Route implements Message.
func (m *Tallies) Route() Route { return m.up(KindTallies) }

// Route implements Message.
func (m *Draws) Route() Route { return m.up(KindDraws) }

// fields leaves room for what an older agent's tally has. An older root would misplace a dated one, so it is shown no job.
func (t *Tally) fields(c *codec) {
	const edgeNumbers = 32
	var unused uint64
	var hasEdges bool
	undatedJob := t.Job
	if t.Dated {
		undatedJob = 0
	}
	number(c, &undatedJob)
	number(c, &t.ID)
	number(c, &unused)
	number(c, &t.Seq)
	number(c, &unused)
	number(c, &t.Millis)
	number(c, &t.Joules)
	number(c, &t.Withheld)
	for i := range t.Throttled {
		number(c, &t.Throttled[i])
	}
	c.flags(&hasEdges, &t.Closed, &t.Dated, &t.Asks)
	for i := 0; hasEdges && i < edgeNumbers; i++ {
		number(c, &unused)
	}
	number(c, &t.Job)
	c.name(&t.Node)
	c.watts(&t.Peak)
	number(c, &t.Through)
	number(c, &t.LeastWithheld)
	number(c, &t.MostWithheld)
	number(c, &t.WouldWithhold)
	if !t.Dated {
		t.Job = undatedJob
	}
}

func (s *Stay) fields(c *codec) {
	number(c, &s.Job)
	number(c, &s.From)
	number(c, &s.Until)
	number(c, &s.Weight)
	c.flags(&s.Void)
	number(c, &s.Known)
}

func (s *NodeStay) fields(c *codec) {
	c.name(&s.Node)
	s.Stay.fields(c)
}

func (m *Stays) fields(c *codec) {
	m.Session.fields(c)
	list(c, &m.List)
}

func (m *Tallies) fields(c *codec) {
	m.Session.fields(c)
	list(c, &m.List)
}

func (m *Draws) fields(c *codec) {
	m.Session.fields(c)
	list(c, &m.Jobs)
}

func (d *JobDraw) fields(c *codec) {
	number(c, &d.Job)
	number(c, &d.Nodes)
	number(c, &d.Throttled)
	c.watts(&d.Draw)
	number(c, &d.Unread)
}

func (m *PartDraws) fields(c *codec) {
	m.Session.fields(c)
	c.name(&m.Enclave)
	list(c, &m.Energy)
	list(c, &m.Holds)
}

func (e *PartEnergy) fields(c *codec) {
	number(c, &e.Part)
	number(c, &e.Joules)
}

func (h *PartHold) fields(c *codec) {
	number(c, &h.Part)
	number(c, &h.Job)
	number(c, &h.Nodes)
}
