package wire

import (
	"net/netip"

	"wattlease/internal/base/datasheet"
	"wattlease/internal/base/power"
	"wattlease/internal/protocol/lease"
)

// Page places a message in a list that is too long for one datagram.
type Page struct {
	Version uint64 // of the roster that the list follows
	First   uint32 // position of the page's first item
	Total   uint32 // items in the whole list
}

func (p *Page) fields(c *codec) {
	number(c, &p.Version)
	number(c, &p.First)
	number(c, &p.Total)
}

// Roster is a page of an enclave's members.
type Roster struct {
	Tenure
	Page
	Members []Member
}

// Route implements Message.
func (m *Roster) Route() Route { return m.down(KindRoster) }

func (m *Roster) fields(c *codec) {
	m.Tenure.fields(c)
	m.Page.fields(c)
	list(c, &m.Members)
}

// Member is what a manager must know of one node.
type Member struct {
	Node         string
	Addr         netip.AddrPort // invalid until the node has announced itself
	Joined       uint64         // revision
	Leaving      uint64         // revision; 0 while it stays
	Floor        power.Watts
	FloorVersion uint64
	FloorPending bool   // the root waits for the node to acknowledge FloorVersion
	WasWatched   bool   // it also waits for a reading from after FloorVersion
	Job          uint64 // the same for the nodes of one announced job; 0 for none
	Priority     power.Priority
	Parts        Parts
	Serial       uint64 // of its valid key
	Number       uint32 // names it in a Question
	JobRange     power.JobRange
	JobIsLocal   bool // all of the job's nodes were in this enclave when the roster was sent
	OnTrial      bool // as in Report, by the roots' record
	Testing      bool // an operator wants its device tested
	OddTest      bool // flips with each new test
	Cleared      bool // as in Grant
	Told         bool // the roots take it to simulate on purpose, so an agent that is Untold must first announce itself

	// Only the agent whose Report has this key is served, so one name has one lease.
	// It is 0 until an agent has announced itself.
	Hardware uint32
	Range    datasheet.Range  // grants stay within it, and none is sent while Floor is under it
	Timing   datasheet.Timing // of that hardware, or slower

	WritesPerMin uint32 // as registered; 0 for no limit

	// The rest is zero unless the node has a hold.
	Hold      datasheet.Hold // the more cautious one, while a change of it is not acknowledged
	Keep      bool           // as in Grant
	Widest    power.Watts    // the most headroom that any grant can have left it with
	Successor uint32         // the Hardware of another machine that has been heard at Addr; 0 for none
	Reserved  power.Watts    // as its floor, while FloorPending; 0 from a root that does not say

	Whole datasheet.Range // the hardware's own, if Range is narrower; else zero
}

// A member has its range, timing and parts only if they differ from those of the one before it.
func (m *Member) fields(c *codec) {
	c.name(&m.Node)
	c.addr(&m.Addr)
	number(c, &m.Joined)
	number(c, &m.Leaving)
	c.watts(&m.Floor)
	number(c, &m.FloorVersion)
	differs := common{m.Range, m.Timing, m.Parts} != c.previous
	budgeted := m.WritesPerMin != 0
	held, narrowed := m.Hold != 0, m.Whole != datasheet.Range{}
	c.flags(&m.FloorPending, &differs, &held, &m.Keep, &m.JobRange.Lockstep, &m.WasWatched, &m.JobIsLocal, &m.OnTrial, &narrowed, &m.Testing, &m.Cleared, &m.OddTest, &budgeted, &m.Told)
	number(c, &m.Job)
	number(c, &m.Priority)
	number(c, &m.Hardware)
	number(c, &m.Serial)
	if differs {
		c.settings(&m.Range)
		c.timing(&m.Timing)
		for i := range m.Parts {
			number(c, &m.Parts[i])
		}
		c.previous = common{m.Range, m.Timing, m.Parts}
	} else if c.decoding {
		m.Range, m.Timing, m.Parts = c.previous.settings, c.previous.timing, c.previous.parts
	}
	if held {
		number(c, &m.Hold)
		c.watts(&m.Widest)
		number(c, &m.Successor)
	} else if c.decoding {
		m.Hold, m.Widest, m.Successor, m.Reserved = 0, 0, 0, 0
	}
	number(c, &m.Number)
	c.jobRange(&m.JobRange)
	if held {
		c.watts(&m.Reserved)
	}
	if narrowed {
		c.settings(&m.Whole)
	} else if c.decoding {
		m.Whole = datasheet.Range{}
	}
	if budgeted {
		number(c, &m.WritesPerMin)
	} else if c.decoding {
		m.WritesPerMin = 0
	}
}

func (c *codec) jobRange(r *power.JobRange) {
	c.watts(&r.Min)
	c.watts(&r.Max)
}

// Jobs is a page of the jobs of an enclave's members, in roster order. It stands for the
// Roster of its Version, which is twenty times as long, if nothing else has changed.
type Jobs struct {
	Tenure
	Page
	Since uint64 // the oldest version of the roster that differs only in jobs
	Runs  []JobRun
}

// Route implements Message.
func (m *Jobs) Route() Route { return m.down(KindJobs) }

func (m *Jobs) fields(c *codec) {
	m.Tenure.fields(c)
	m.Page.fields(c)
	number(c, &m.Since)
	list(c, &m.Runs)
}

// JobRun gives the same Job, Priority and Range to the next members.
type JobRun struct {
	Members  uint32
	Job      uint64
	Priority power.Priority
	Range    power.JobRange
	Local    bool // as Member.JobIsLocal
}

func (r *JobRun) fields(c *codec) {
	number(c, &r.Members)
	number(c, &r.Job)
	number(c, &r.Priority)
	c.jobRange(&r.Range)
	c.flags(&r.Range.Lockstep, &r.Local)
}

// Parts are those that a node lies in, the outermost first. The rest are 0.
type Parts [lease.MaxCircuitDepth]uint32

// common is what neighbours in a roster nearly always have in common.
type common struct {
	settings datasheet.Range
	timing   datasheet.Timing
	parts    Parts
}
