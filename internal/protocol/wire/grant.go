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

	Dating Dating
	Asks   []Span // answer each with a Tally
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
	reprieved := m.Reprieve != Reprieve{} // few grants have one
	metered := m.Dating != Dating{} || len(m.Asks) > 0
	c.flags(&m.Witness, &m.Ack, &m.Ramped, new(bool), &m.Moved, &reprieved, new(bool), &m.AtMax, &m.Held, &m.Keep, &metered)
	number(c, &m.Cause)
	c.skipNumbers(1)
	c.timing(&m.Timing)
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

// skipNumbers stands in the place of numbers that the last release sends and this one does not use.
func (c *codec) skipNumbers(count int) {
	for range count {
		var unused uint64
		number(c, &unused)
	}
}
