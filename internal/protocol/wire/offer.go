package wire

import (
	"wattlease/internal/base/power"
	"wattlease/internal/protocol/lease"
	"wattlease/internal/protocol/water"
)

// Offer is an enclave's lease. If its parts do not fit one message, it counts only once all its
// pages have come, or earlier ones that may stand in for them: a confirmation must not prolong grants under a circuit's old limit.
type Offer struct {
	Tenure
	Leader    lease.Fence
	Seq       uint64
	Headroom  power.Watts
	Share     power.Watts // what Headroom will rise to, once other enclaves have made room
	Held      power.Watts // what a successor inherits
	Excess    power.Watts // by how much all that the root holds passes the limit, if nodes under that have holds
	Confirmed Renewal     // the newest that a quorum has confirmed
	Level     water.Level
	Inspect   bool // answer with Readings
	Proving   bool // a change waits for Summary.Unproven to rise
	Ramping   bool // the ramp holds nodes under their wants
	Scarce    bool // a few throttled nodes pay for all that the others leave unused under the cap
	Tight     bool // they do so under a cap that is hardly above the floors
	Quick     bool // some devices settle quickly; it may be left unset if all do
	Holds     bool // some member has a Hold
	Short     bool // raises wait for watts that some nodes have above their shares; see Use.Ask
	Pressed   bool // overdue raises find no watts, so newer ones should give way; see Ask.Patient
	Loose     bool // nodes on slow devices may stay near their shares, and ask for the difference

	Wired        uint64 // the oldest roster that says which nodes are in these parts
	First, Total uint32 // as in a Page
	Parts        []PartOffer
	Since        uint64 // the oldest Seq whose pages may stand in, as no part has been cut, added or ended after it; 0 for none

	Ramp power.Rate  // one node's even part of how fast the machine's draw may rise; 0 for no ramp
	Band power.Watts // how far above its last dip a node may rise at once; 0 if the ramp has no band

	Allowance     Allowance // zero for no ramp
	FloorsCounted uint64    // the ramp has counted the changes of floors up to this version of the roster; 0 if that is unknown

	Nodes uint32 // in the whole cluster
}

// Route implements Message.
func (m *Offer) Route() Route { return m.down(KindOffer) }

func (m *Offer) fields(c *codec) {
	m.Tenure.fields(c)
	c.fence(&m.Leader)
	number(c, &m.Seq)
	c.watts(&m.Headroom)
	c.watts(&m.Share)
	c.watts(&m.Held)
	m.Confirmed.fields(c)
	c.level(&m.Level)
	c.flags(&m.Inspect, &m.Ramping, &m.Proving, &m.Scarce, &m.Tight, &m.Holds, &m.Quick, &m.Short, &m.Loose, &m.Pressed)
	number(c, &m.Wired)
	number(c, &m.First)
	number(c, &m.Total)
	list(c, &m.Parts)
	number(c, &m.Ramp)
	number(c, &m.Since)
	m.Allowance.fields(c)
	number(c, &m.FloorsCounted)
	c.watts(&m.Band)
	c.watts(&m.Excess)
	number(c, &m.Nodes)
}

// PartOffer is a part's lease from its circuit. Its watts mean what an Offer's do.
type PartOffer struct {
	Part                  uint32
	Headroom, Share, Held power.Watts
	Excess                power.Watts
	Shared                bool        // the root divides the circuit by what its parts want
	Level                 water.Level // of a shared circuit
	// OverLimit says that the circuit's parts together may hold more than it has room for. No node
	// in it may rise until they fit, even if this part is under its own offer.
	OverLimit bool
	Scarce    bool // as in an Offer, under a shared circuit
	Short     bool // likewise
	Pressed   bool // likewise
}

func (p *PartOffer) fields(c *codec) {
	number(c, &p.Part)
	c.watts(&p.Headroom)
	c.watts(&p.Share)
	c.watts(&p.Held)
	c.flags(&p.Shared, &p.OverLimit, &p.Scarce, &p.Short, &p.Pressed)
	c.level(&p.Level)
	c.watts(&p.Excess)
}

// Revoke tells a manager that its tenure has ended.
type Revoke struct {
	Tenure
}

// Route implements Message.
func (m *Revoke) Route() Route { return m.down(KindRevoke) }
