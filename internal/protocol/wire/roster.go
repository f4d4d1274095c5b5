package wire

import "wattlease/internal/base/datasheet"

// common is what neighbours in a roster nearly always have in common.
type common struct {
	settings datasheet.Range
	timing   datasheet.Timing
	parts    Parts
}

func (m *Roster) fields(c *codec) {
	m.Tenure.fields(c)
	m.Page.fields(c)
	list(c, &m.Members)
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
	c.flags(&m.FloorPending, &differs)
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
}

func (m *Jobs) fields(c *codec) {
	m.Tenure.fields(c)
	m.Page.fields(c)
	number(c, &m.Since)
	list(c, &m.Runs)
}

func (r *JobRun) fields(c *codec) {
	number(c, &r.Members)
	number(c, &r.Job)
	number(c, &r.Priority)
}
