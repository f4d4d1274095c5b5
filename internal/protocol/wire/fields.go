package wire

import (
	"wattlease/internal/base/datasheet"
	"wattlease/internal/protocol/lease"
)

// Each fields method lists a type's fields once, for both encoding and decoding.

// node codes what every message to or from a node starts with.
func (c *codec) node(name *string, serial *uint64) {
	c.name(name)
	number(c, serial)
}

func (c *codec) fence(f *lease.Fence) {
	number(c, &f.Epoch)
	number(c, &f.Revision)
}

func (c *codec) settings(r *datasheet.Range) {
	c.watts(&r.Min)
	c.watts(&r.Max)
}

func (c *codec) timing(t *datasheet.Timing) {
	number(c, &t.Write)
	number(c, &t.Settle)
	number(c, &t.Sample)
	number(c, &t.Window)
}

func (m *Announce) fields(c *codec) {
	c.node(&m.Node, &m.Serial)
	c.flags(&m.Orphaned, &m.Hardware.Flag, &m.Overdrawn, &m.Within)
	number(c, &m.Hardware.ID)
	c.settings(&m.Hardware.Range)
	c.timing(&m.Hardware.Timing)
	c.float(&m.Hardware.Error)
	c.float(&m.Hardware.Bias)
	c.watts(&m.Floor)
	c.name(&m.Version)
	number(c, &m.Run)
	number(c, &m.Echo)
	number(c, &m.Doubted)
}

func (m *Probe) fields(c *codec) {
	c.node(&m.Node, &m.Serial)
	c.flags(&m.Copy)
	number(c, &m.Echo)
	number(c, &m.Epoch)
}

func (m *Call) fields(c *codec) {
	c.node(&m.Node, &m.Serial)
	c.fence(&m.Fence)
	c.timing(&m.Timing)
	number(c, &m.Wall)
	c.addr(&m.Root)
}

func (m *Report) fields(c *codec) {
	c.node(&m.Node, &m.Serial)
	number(c, &m.Run)
	number(c, &m.Hardware)
	c.fence(&m.Fence)
	number(c, &m.Clock)
	number(c, &m.Acked)
	c.watts(&m.Holding)
	c.watts(&m.Landed)
	number(c, &m.Until)
	number(c, &m.FloorVersion)
	c.watts(&m.Draw)
	number(c, &m.Belief.Job)
	c.watts(&m.Belief.Want)
	c.watts(&m.Belief.Peak)
	c.watts(&m.Belief.Watch)
	c.watts(&m.Belief.Idle)
	c.flags(&m.Departing, &m.Renew, &m.Obeying, &m.Unsure, &m.Belief.Dip, &m.Belief.FirstDip, &m.Within, &m.Fell, &m.Excused, &m.Missed, &m.SoFar)
	list(c, &m.Tallies)
	number(c, &m.Awaits)
	c.watts(&m.Above)
	c.watts(&m.Floor)
	c.watts(&m.Belief.Start)
}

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
	c.flags(&m.Witness, &m.Ack, &m.Ramped, &m.Scarce, &m.Moved, &reprieved, &m.Tight, &m.AtMax)
	number(c, &m.Cause)
	number(c, &m.RootTicks)
	c.timing(&m.Timing)
	if reprieved {
		c.watts(&m.Reprieve.Headroom)
		number(c, &m.Reprieve.Until)
	} else if c.decoding {
		m.Reprieve = Reprieve{}
	}
}

func (s *Session) fields(c *codec) {
	number(c, &s.Manager)
	number(c, &s.Run)
}

func (m *Hello) fields(c *codec) {
	m.Session.fields(c)
	c.fence(&m.Leader)
	number(c, &m.Stamp)
	number(c, &m.NeighbourLimit)
	m.Beat.fields(c)
	number(c, &m.Lag)
	number(c, &m.Pace)
	c.flags(&m.Favoured)
	m.Saved.fields(c)
	c.name(&m.Version)
}

func (m *Commit) fields(c *codec) {
	number(c, &m.Lineage)
	number(c, &m.Term)
	number(c, &m.Index)
}

func (b *Beat) fields(c *codec) {
	number(c, &b.Root)
	number(c, &b.Number)
}

func (m *Welcome) fields(c *codec) {
	m.Session.fields(c)
	c.fence(&m.Leader)
	number(c, &m.Stamp)
	m.Beat.fields(c)
	c.flags(&m.Follower)
	m.Saved.fields(c)
	number(c, &m.Wall)
}

func (t *Tenure) fields(c *codec) {
	t.Session.fields(c)
	c.name(&t.Enclave)
	c.fence(&t.Fence)
}

func (r *Renewal) fields(c *codec) {
	number(c, &r.Number)
	number(c, &r.Sent)
}

func (m *Summary) fields(c *codec) {
	m.Tenure.fields(c)
	m.Renewal.fields(c)
	c.flags(&m.Urgent, &m.Lossy)
	c.fence(&m.Leader)
	number(c, &m.Seen)
	number(c, &m.Roster)
	c.watts(&m.Totals.Setting)
	c.watts(&m.Totals.Draw)
	c.watts(&m.Totals.Want)
	number(c, &m.Totals.Answering)
	number(c, &m.Totals.Throttled)
	number(c, &m.Totals.Departing)
	c.watts(&m.Totals.Unmeasured)
	c.watts(&m.Totals.Excess)
	list(c, &m.Uses)
	c.watts(&m.Fallen)
	c.watts(&m.Shed)
	c.watts(&m.Totals.Floors)
	c.watts(&m.Unheard.Fallen)
	c.watts(&m.Uncovered)
	number(c, &m.Unproven)
	c.watts(&m.Leaving)
	c.watts(&m.Unheard.Uncovered)
	m.Allowance.fields(c)
}

func (a *Allowance) fields(c *codec) {
	number(c, &a.Leader)
	number(c, &a.Seq)
	c.watts(&a.Headroom)
	c.watts(&a.InTransit)
}

func (u *Use) fields(c *codec) {
	number(c, &u.Part)
	c.watts(&u.Holding)
	c.watts(&u.Stuck)
	c.curve(&u.Wants)
	c.level(&u.Level)
}

func (m *Offer) fields(c *codec) {
	m.Tenure.fields(c)
	c.fence(&m.Leader)
	number(c, &m.Seq)
	c.watts(&m.Headroom)
	c.watts(&m.Share)
	c.watts(&m.Held)
	m.Confirmed.fields(c)
	c.level(&m.Level)
	c.flags(&m.Inspect, &m.Ramping, &m.Proving, &m.Scarce, &m.Tight)
	number(c, &m.Wired)
	number(c, &m.First)
	number(c, &m.Total)
	list(c, &m.Parts)
	number(c, &m.Ramp)
	number(c, &m.Since)
	m.Allowance.fields(c)
}

func (p *PartOffer) fields(c *codec) {
	number(c, &p.Part)
	c.watts(&p.Headroom)
	c.watts(&p.Share)
	c.watts(&p.Held)
	c.flags(&p.Shared, &p.OverLimit, &p.Scarce)
	c.level(&p.Level)
}

func (p *Page) fields(c *codec) {
	number(c, &p.Version)
	number(c, &p.First)
	number(c, &p.Total)
}

func (m *Progress) fields(c *codec) {
	m.Tenure.fields(c)
	list(c, &m.Steps)
}

func (s *Step) fields(c *codec) {
	c.name(&s.Node)
	number(c, &s.Released)
	c.flags(&s.Answering)
	number(c, &s.Floor)
}

func (m *Readings) fields(c *codec) {
	m.Tenure.fields(c)
	m.Page.fields(c)
	list(c, &m.Nodes)
}

func (r *Reading) fields(c *codec) {
	c.watts(&r.Setting)
	c.watts(&r.Draw)
	c.watts(&r.Want)
	c.flags(&r.Throttled, &r.Answering, &r.Departing, &r.Within, &r.Excused, &r.OneWay)
}
