package wire

func (m *Roster) fields(c *codec) {
	m.Tenure.fields(c)
	m.Page.fields(c)
	list(c, &m.Members)
}

func (m *Member) fields(c *codec) {
	c.name(&m.Node)
	c.addr(&m.Addr)
	number(c, &m.Joined)
	number(c, &m.Leaving)
	c.watts(&m.Floor)
	number(c, &m.FloorVersion)
	c.flags(&m.FloorPending)
	number(c, &m.Job)
	number(c, &m.Priority)
	number(c, &m.Hardware)
	c.settings(&m.Range)
	c.timing(&m.Timing)
}
