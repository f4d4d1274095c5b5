package wire

import "wattlease/internal/base/power"

// maxAsk is 268 MW. A Use beside the longest curve has room for no larger numbers.
const maxAsk = 1<<28 - 1

// Ask is what a child wants in place of its share, since its nodes cannot follow every change of that.
type Ask struct {
	Watts power.Watts // what they will have once their raises are made and their cuts have settled; never 0
	Held  power.Watts // what they may have until then
}

func (a *Ask) fields(c *codec) {
	for _, watts := range [...]*power.Watts{&a.Watts, &a.Held} {
		sent := min(*watts, maxAsk)
		if c.watts(&sent); c.decoding {
			*watts = sent
		}
	}
}

// Distance returns the larger of the two differences from another ask.
func (a Ask) Distance(b Ask) power.Watts {
	return max(a.Watts-b.Watts, b.Watts-a.Watts, a.Held-b.Held, b.Held-a.Held)
}

// HallAsk goes just before a HallSummary, which has no room for Use.Ask. A hall that takes its share sends none.
type HallAsk struct {
	HallID
	Leader Session // the hall's
	Ask    Ask
}

// Route implements Message.
func (m *HallAsk) Route() Route { return Route{KindHallAsk, RoleHall, RoleRoot, m.Hall, m.Serial, 0} }

func (m *HallAsk) fields(c *codec) {
	c.node(&m.Hall, &m.Serial)
	m.Leader.fields(c)
	m.Ask.fields(c)
}
