package wire

import (
	"cmp"
	"fmt"
	"math"
	"time"

	"wattlease/internal/base/power"
)

// Agents count what their nodes draw for each job, and managers pass that on to every root.
// No lease depends on any of it.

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

// Fell reports whether a node's draw has fallen by enough for a ramp to take note.
func Fell(by, span power.Watts) bool { return by > span/20 }

// Tally is all that one run of an agent has counted since its node was given a job.
// So the newest stands for all before it, whichever manager passed them on.
type Tally struct {
	Job      uint32 // as in Grant
	Previous uint32 // the job that the node had before
	ID       uint32 // tells it from the job's other tallies
	Run      uint32 // tells its agent from another that has chosen the same ID; 0 from an older agent or manager

	// Times are milliseconds on the node's clock.
	Age       uint64 // since it opened. A manager adds the time for which it has kept it
	Millis    uint64 // for which the sensor was read
	Missed    uint64 // for which it was not
	Joules    uint64
	Withheld  uint64 // the most joules that its settings can have kept from it; a guess from an older agent
	Throttled [Causes]uint64

	Edges *Edges // nil until it is closed
}

// TallyRun returns the short form of an agent's run that its tallies carry. It is not 0.
func TallyRun(run uint64) uint32 { return max(uint32(run>>32), 1) }

// TallyLife is how long an agent repeats a closed tally that no root has acknowledged.
const TallyLife = 5 * time.Minute

// Closed reports whether the node has left the job.
func (t *Tally) Closed() bool { return t.Edges != nil }

// Edges says what a node drew just before it heard of its job's start, and of its end.
type Edges struct {
	Opening, Closing Recent

	Timed   bool        // the stretches have their time throttled, as an older agent's or manager's do not
	MayLack power.Watts // the most that its setting can have kept from it during Opening
}

// String keeps addresses out of the simulator's traces.
func (e *Edges) String() string { return fmt.Sprint(*e) }

// Stretches is how many a Recent has.
const Stretches = 8

// Recent is a node's draw, going back from some time as far as it was measured with no break.
type Recent [Stretches]Stretch

// Stretch is a time of about even draw.
type Stretch struct {
	Millis, Watts uint32
	Uneven        uint32 // about how many joules the mean misplaces within it; 0 from an older agent or manager

	Throttled uint8 // percent of its time
	Cause     Cause // of most of that
}

// Tallies passes some on to a root.
type Tallies struct {
	Session
	List []Tally
}

// TallyName tells a tally from all others.
type TallyName struct {
	Job, ID, Run uint32
}

// Name returns the tally's.
func (t *Tally) Name() TallyName { return TallyName{t.Job, t.ID, t.Run} }

// Tallied tells a manager of closed tallies that the leading root has on its disk.
type Tallied struct {
	Session
	List []TallyName
}

// Receipt passes that on to an agent that has sent those tallies again.
type Receipt struct {
	Node   string
	Serial uint64
	List   []TallyName
}

// Draws tells a root what jobs draw at one instant, on all of a manager's nodes.
type Draws struct {
	Session
	Jobs []JobDraw
}

// JobDraw sums the readings of some of a job's nodes.
type JobDraw struct {
	Job              uint32
	Nodes, Throttled uint32
	Draw             power.Watts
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
func (m *Tallies) Route() Route { return m.up(KindTallies) }

// Route implements Message.
func (m *Draws) Route() Route { return m.up(KindDraws) }

// Route implements Message.
func (m *Tallied) Route() Route { return m.down(KindTallied) }

// Route implements Message.
func (m *Receipt) Route() Route {
	return Route{KindReceipt, RoleManager, RoleNode, m.Node, m.Serial, 0}
}

func (n *TallyName) fields(c *codec) {
	number(c, &n.Job)
	number(c, &n.ID)
	number(c, &n.Run)
}

func (m *Tallied) fields(c *codec) {
	m.Session.fields(c)
	list(c, &m.List)
}

func (m *Receipt) fields(c *codec) {
	c.node(&m.Node, &m.Serial)
	list(c, &m.List)
}

func (t *Tally) fields(c *codec) {
	number(c, &t.Job)
	number(c, &t.ID)
	number(c, &t.Previous)
	number(c, &t.Age)
	number(c, &t.Missed)
	number(c, &t.Millis)
	number(c, &t.Joules)
	number(c, &t.Withheld)
	for i := range t.Throttled {
		number(c, &t.Throttled[i])
	}
	closed := t.Closed()
	c.flags(&closed)
	if c.decoding {
		t.Edges = nil // whoever got the last may have kept it
	}
	if closed {
		t.Edges = cmp.Or(t.Edges, new(Edges))
		t.Edges.Opening.fields(c)
		t.Edges.Closing.fields(c)
	}
	number(c, &t.Run)
	for i := 0; closed && i < Stretches; i++ {
		number(c, &t.Edges.Opening[i].Uneven)
		number(c, &t.Edges.Closing[i].Uneven)
	}
	if closed {
		t.Edges.throttleFields(c)
	}
}

func (e *Edges) throttleFields(c *codec) {
	c.flags(&e.Timed)
	c.watts(&e.MayLack)
	for _, recent := range []*Recent{&e.Opening, &e.Closing} {
		for i := range recent {
			number(c, &recent[i].Throttled)
			number(c, &recent[i].Cause)
		}
	}
}

func (r *Recent) fields(c *codec) {
	for i := range r {
		number(c, &r[i].Millis)
		number(c, &r[i].Watts)
	}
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
