package wire

import (
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/datasheet"
	"wattlease/internal/base/power"
	"wattlease/internal/protocol/lease"
)

// Grant is a node's lease.
type Grant struct {
	Node         string
	Serial       uint64
	Handle       Handle
	Run          uint64
	Fence        lease.Fence
	Seq          uint64
	Enclave      string
	Manager      uint32
	Floor        power.Watts
	FloorVersion uint64
	Headroom     power.Watts   // above Floor
	Want         power.Watts   // what the manager thinks that the node wants
	Job          uint32        // changes when an announced job starts or ends; 0 for none
	Until        clock.Time    // on the device's clock
	Anchor       clock.Time    // the newest Report.Clock heard
	Pace         time.Duration // the least time between reports, from an overloaded manager
	Witness      bool          // tell the roots soon if grants stop
	Ack          bool          // answer with a report once the device has taken it
	Ramped       bool          // report a fall of the draw at once
	Cause        Cause         // of any want that it does not meet
	AtMax        bool          // it is about the highest setting that the node is registered for

	Timing datasheet.Timing // the Member's, which counts where it is slower than the device's own

	Reprieve Reprieve // zero for none
	Moved    bool     // the roots have another address for the node than its reports come from

	Held bool // its watts stay reserved after Until, if the node is silent
	Keep bool // the setting has no deadline. The grant must still be taken before Until

	OnTrial bool // an earlier run left its device on trial, as in Report, and this run has yet to say so
	Test    bool // the setting is a test; say when the device has Passed it
	Rests   bool // the test is to begin no step down for now
	Cleared bool // an operator has ended the device's quarantine

	Dating Dating
	Asks   []Span // answer each with a Tally

	Writes Writes // with this grant's; zero if the device has no budget
}

// Route implements Message.
func (m *Grant) Route() Route { return Route{KindGrant, RoleManager, RoleNode, m.Node, m.Serial, 0} }

func (m *Grant) fields(c *codec) {
	c.node(&m.Node, &m.Serial)
	number(c, &m.Run)
	c.fence(&m.Fence)
	number(c, &m.Seq)
	c.name(&m.Enclave)
	number(c, &m.Manager)
	c.watts(&m.Floor)
	number(c, &m.FloorVersion)
	c.watts(&m.Headroom)
	c.watts(&m.Want)
	number(c, &m.Job)
	number(c, &m.Until)
	number(c, &m.Anchor)
	number(c, &m.Pace)
	reprieved, metered := m.hasExtras()
	counted := m.Writes != Writes{}
	c.flags(&m.Witness, &m.Ack, &m.Ramped, new(bool), &m.Moved, &reprieved, new(bool), &m.AtMax, &m.Held, &m.Keep, &metered, &m.OnTrial, &m.Test, &m.Cleared, &counted, &m.Rests)
	number(c, &m.Cause)
	c.skipNumbers(1)
	c.timing(&m.Timing)
	m.extras(c, reprieved, metered)
	m.Writes.fieldsIf(c, counted)
}

func (m *Grant) packed(c *codec) {
	c.node(&m.Node, &m.Serial)
	c.name(&m.Enclave)
	reprieved, metered := m.hasExtras()
	counted := m.Writes != Writes{}
	const size = 73
	b, t := c.beginBlock(size), &m.Timing
	c.endBlock(size, fixed(b, 0, 8, &m.Run)|fixed(b, 8, 8, &m.Fence.Epoch)|fixed(b, 16, 7, &m.Fence.Revision)|fixed(b, 23, 4, &m.Seq)|
		fixed(b, 27, 2, &m.Manager)|fixed(b, 29, 2, &m.Floor)|fixed(b, 31, 7, &m.FloorVersion)|fixed(b, 38, 2, &m.Headroom)|fixed(b, 40, 2, &m.Want)|
		fixed(b, 42, 4, &m.Job)|fixed(b, 46, 7, &m.Until)|fixed(b, 53, 7, &m.Anchor)|fixed(b, 60, 4, &m.Pace)|fixed(b, 64, 1, &m.Cause)|
		millis(b, 65, &t.Write)|millis(b, 67, &t.Settle)|millis(b, 69, &t.Sample)|millis(b, 71, &t.Window))
	c.flags(&reprieved, &metered, &m.Witness, &m.Ack, &m.Ramped, &m.AtMax, &m.Moved, &m.Held, &m.Keep, &m.OnTrial, &m.Test, &m.Cleared, &counted, &m.Rests)
	m.extras(c, reprieved, metered)
	m.Writes.fieldsIf(c, counted)
}

func (m *Grant) hasExtras() (reprieved, metered bool) {
	return m.Reprieve != Reprieve{}, m.Dating != Dating{} || len(m.Asks) > 0
}

// extras codes the parts that most grants lack.
func (m *Grant) extras(c *codec, reprieved, metered bool) {
	if reprieved {
		c.watts(&m.Reprieve.Headroom)
		number(c, &m.Reprieve.Until)
	} else if c.decoding {
		m.Reprieve = Reprieve{}
	}
	if metered {
		m.Dating.fields(c)
		list(c, &m.Asks)
	} else if c.decoding {
		m.Dating, m.Asks = Dating{}, m.Asks[:0]
	}
}

// Reprieve lets the setting in a device last until a grant that replaces it has landed.
type Reprieve struct {
	Headroom power.Watts // it is for a setting that is at most this far above its own floor
	Until    clock.Time
}

// skipNumbers stands in the place of numbers that are no longer used.
func (c *codec) skipNumbers(count int) {
	for range count {
		var unused uint64
		number(c, &unused)
	}
}
