package wire

import (
	"math"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/power"
	"wattlease/internal/base/ranges"
)

// The root leader asks what some nodes drew in some span of time. Their manager passes the span on in its grants, each
// agent answers in a report, and the manager returns the sum. No lease depends on any of it.
//
// All times in this file are milliseconds on the leader's clock for bills; see package billing.

// JobTag returns the short form of a job's key that grants carry. It is 0 for no job.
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
	Departing    // it is kept at its floor, since its device has not followed its grants
	UnderMinimum // its job's minimum has given way to a limit
	Causes       // counts them
)

// Throttled reports whether a node lacks more than the steps that shares move in.
func Throttled(lacks, span power.Watts) bool { return lacks > span/50 }

// Fell reports whether a node's draw has fallen by enough for a ramp to take note. A slow sensor shows a brief
// dip at a third of its depth, so a job can return from one three times as deep unnoticed.
func Fell(by, span power.Watts) bool { return by > span/32 }

// Dating tells an agent the leader's time. Both bounds hold however long any message was on its way.
type Dating struct {
	Earliest int64      // the time as the grant was sent is no earlier; 0 in a grant that says nothing of it
	Report   clock.Time // the Clock of an earlier report
	Latest   int64      // the time as that report was sent is no later
}

// Span is a time that nodes are asked about.
type Span struct {
	From, Until int64

	// Slack is by how many milliseconds of its draw a node's energy may be wrong at each end. If
	// the agent no longer remembers its draw there so finely, it leaves that time unmeasured.
	Slack uint32

	// If Job is not 0, only the time counts in which the node's grants vouched for that job. Those of Epoch do so by naming it.
	// Another epoch may have the job only from a backup, so its grants do so only if the node had kept the job until that epoch.
	Job, Epoch uint32
}

// Counts is what nodes' sensors have shown over some time.
type Counts struct {
	Millis    int64 // for which they were read
	Joules    int64
	Withheld  int64 // the most joules that their settings can have kept from them
	Throttled [Causes]int64
}

// Add takes a sign of 1 or -1. No count falls below 0.
func (c *Counts) Add(other Counts, sign int64) {
	add := func(to *int64, more int64) { *to = max(*to+sign*more, 0) }
	add(&c.Millis, other.Millis)
	add(&c.Joules, other.Joules)
	add(&c.Withheld, other.Withheld)
	for cause, millis := range other.Throttled {
		add(&c.Throttled[cause], millis)
	}
}

// Tally is the answer for a Span, of one node or summed over several.
type Tally struct {
	Span
	Counts
	Draws [4]power.Watts // at evenly spaced instants of the span
	Witness
}

// Witness is what nodes' grants had shown of a Span's job by the span's end. Each time is the latest of any node, or 0.
type Witness struct {
	Kept uint32 // nodes whose last grant vouched for the job
	Left uint32 // nodes that an epoch has since left idle, after it had vouched for the job

	Vouched int64 // the last grant that vouched for it while a root surely led
	Turned  int64 // the next, which named another job or none; the other may be a guest
	Freed   int64 // the first that showed a node to have left
}

// Raise takes in what some nodes say that may have spoken before.
func (w *Witness) Raise(other Witness) {
	*w = Witness{max(w.Kept, other.Kept), max(w.Left, other.Left), max(w.Vouched, other.Vouched), max(w.Turned, other.Turned), max(w.Freed, other.Freed)}
}

// Join adds other nodes' tally for the same span.
func (t *Tally) Join(other *Tally) {
	t.Add(other.Counts, 1)
	t.Kept, t.Left = t.Kept+other.Kept, t.Left+other.Left
	t.Raise(other.Witness)
	for i, draw := range other.Draws {
		t.Draws[i] += draw
	}
}

// Counter is all that one run of an agent had counted by some time. An agent has no disk, so its manager keeps the last few in case it dies.
type Counter struct {
	At int64
	Counts
}

// MaxAsked is how many nodes one Question names, so that it and its Answer fit a datagram however their numbers are scattered.
const MaxAsked = 128

// Question asks for the Tally of some nodes, by their Member.Number.
type Question struct {
	Run   uint64 // comes back in the answer
	Nodes ranges.Set
	Span
}

// Questions go from the leader to an enclave's manager, and are repeated until they are answered.
type Questions struct {
	Session
	Enclave string
	List    []Question
}

// Answer is for some or all of a Question's nodes. Its span may end sooner than was asked.
type Answer struct {
	Run   uint64
	Nodes ranges.Set
	Tally
	Parts []PartHold // divide its time throttled by circuits

	AtMaximum int64       // node-milliseconds for which a job's maximum held its nodes
	Maximum   power.Watts // one such maximum
}

// PartHold is for how many node-milliseconds a part's circuit throttled some nodes.
type PartHold struct {
	Part   uint32 // or see PacedAs
	Millis int64
}

// Answers go from an enclave's manager to the leader.
type Answers struct {
	Session
	Enclave string
	List    []Answer
}

// Route implements Message.
func (m *Questions) Route() Route { return m.down(KindQuestions) }

// Route implements Message.
func (m *Answers) Route() Route { return m.up(KindAnswers) }

func (d *Dating) fields(c *codec) {
	if number(c, &d.Earliest); d.Earliest != 0 {
		number(c, &d.Report)
		number(c, &d.Latest)
	} else if c.decoding {
		*d = Dating{}
	}
}

func (s *Span) fields(c *codec) {
	number(c, &s.From)
	number(c, &s.Until)
	number(c, &s.Slack)
	number(c, &s.Job)
	number(c, &s.Epoch)
}

func (c *codec) counts(n *Counts) {
	number(c, &n.Millis)
	number(c, &n.Joules)
	number(c, &n.Withheld)
	for i := range n.Throttled {
		number(c, &n.Throttled[i])
	}
}

func (t *Tally) fields(c *codec) {
	t.Span.fields(c)
	c.counts(&t.Counts)
	for i := range t.Draws {
		c.watts(&t.Draws[i])
	}
	number(c, &t.Kept)
	number(c, &t.Left)
	number(c, &t.Vouched)
	number(c, &t.Turned)
	number(c, &t.Freed)
}

func (n *Counter) fields(c *codec) {
	number(c, &n.At)
	c.counts(&n.Counts)
}

// set codes each entry as its distance from the one before. A decoded set has storage of its own, and may be kept.
func (c *codec) set(s *ranges.Set) {
	if n := c.length(len(*s), 2*MaxAsked); c.decoding {
		*s = append(ranges.Set(nil), make(ranges.Set, n)...)
	}
	var last uint32
	for i, entry := range *s {
		distance := entry - last
		number(c, &distance)
		if last += distance; c.decoding {
			(*s)[i] = last
		}
	}
}

// IsAskable reports whether a decoded list is a set that a Question or an Answer may have.
func IsAskable(nodes ranges.Set) bool {
	return len(nodes) > 0 && nodes.Valid() && nodes.Size() <= MaxAsked
}

func (q *Question) fields(c *codec) {
	number(c, &q.Run)
	c.set(&q.Nodes)
	q.Span.fields(c)
}

func (m *Questions) fields(c *codec) {
	m.Session.fields(c)
	c.name(&m.Enclave)
	list(c, &m.List)
}

func (a *Answer) fields(c *codec) {
	number(c, &a.Run)
	c.set(&a.Nodes)
	a.Tally.fields(c)
	list(c, &a.Parts)
	number(c, &a.AtMaximum)
	c.watts(&a.Maximum)
}

func (h *PartHold) fields(c *codec) {
	number(c, &h.Part)
	number(c, &h.Millis)
}

func (m *Answers) fields(c *codec) {
	m.Session.fields(c)
	c.name(&m.Enclave)
	list(c, &m.List)
}

// skipList stands in the place of a list that is no longer used.
func (c *codec) skipList() {
	for range c.length(0, MaxMessage) {
		c.take(c.length(0, MaxMessage))
	}
}
