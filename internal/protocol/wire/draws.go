package wire

import "wattlease/internal/base/power"

// Draws tells a root, once a second, what the jobs of each priority draw on all of a manager's nodes. It serves only the metrics.
type Draws struct {
	Session
	Classes [3]ClassDraw // by power.Priority
}

// ClassDraw sums the readings of some nodes.
type ClassDraw struct {
	Nodes, Throttled uint32
	Draw             power.Watts
}

// PartDraws tells a root, once a second, what the parts of circuits in one enclave draw.
type PartDraws struct {
	Session
	Enclave string
	Parts   []PartDraw
}

// PartDraw sums the readings of a part's nodes.
type PartDraw struct {
	Part  uint32
	Draw  power.Watts // of those that answer
	Bound power.Watts // all its settings, and what overdrawn nodes draw above theirs
}

// Route implements Message.
func (m *Draws) Route() Route { return m.up(KindDraws) }

// Route implements Message.
func (m *PartDraws) Route() Route { return m.up(KindPartDraws) }

func (m *Draws) fields(c *codec) {
	m.Session.fields(c)
	c.skipList()
	for i := range m.Classes {
		number(c, &m.Classes[i].Nodes)
		number(c, &m.Classes[i].Throttled)
		c.watts(&m.Classes[i].Draw)
	}
}

func (m *PartDraws) fields(c *codec) {
	m.Session.fields(c)
	c.name(&m.Enclave)
	list(c, &m.Parts)
}

func (p *PartDraw) fields(c *codec) {
	number(c, &p.Part)
	c.watts(&p.Draw)
	c.watts(&p.Bound)
}
