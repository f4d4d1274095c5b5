package wire

// Running tells the roots that a machine has power, although its agent cannot reach its guard and so has nothing to announce.
type Running struct {
	Node   string
	Serial uint64
}

// Route implements Message.
func (m *Running) Route() Route { return Route{KindRunning, RoleNode, RoleRoot, m.Node, m.Serial, 0} }

func (m *Running) fields(c *codec) { c.node(&m.Node, &m.Serial) }
