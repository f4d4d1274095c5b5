package wire

import "net/netip"

// A survey shows the root which managers reach an enclave's nodes, without moving it. The four
// messages pass from the root to a manager, to a node, and back. Neither keeps anything.

// Survey asks a manager to ping some nodes, which need not be its own.
type Survey struct {
	Session
	Number  uint64
	Targets []Target
	Padded  bool // see Ping.Pad
}

// Target is a node to be pinged.
type Target struct {
	Node   string
	Addr   netip.AddrPort
	Serial uint64 // of its valid key
}

// Ping asks a node for a Pong. Unlike a Call, it changes nothing there.
type Ping struct {
	Node   string
	Serial uint64
	Survey uint64 // or 0, if the manager is measuring its own way to the node
	Beat   uint64 // and then the number of its heartbeat

	Padding Padding // its Pong has the same
}

// Padding is a number of bytes that only make a message longer.
type Padding int

// Pad makes the ping as long as a message can be. A link that drops long datagrams
// passes every short ping, and few of the grants and reports that share one.
func (m *Ping) Pad() {
	m.Padding = 0
	m.Padding = Padding(MaxMessage - len(new(Encoder).Append(nil, m)) - 1) // the count takes one more byte
}

// Pong is a node's answer to a Ping.
type Pong Ping

// Reached passes a Pong on to the root.
type Reached struct {
	Session
	Pong
}

// Route implements Message.
func (m *Survey) Route() Route { return m.down(KindSurvey) }

// Route implements Message.
func (m *Ping) Route() Route { return Route{KindPing, RoleManager, RoleNode, m.Node, m.Serial, 0} }

// Route implements Message.
func (m *Pong) Route() Route { return Route{KindPong, RoleNode, RoleManager, m.Node, m.Serial, 0} }

// Route implements Message.
func (m *Reached) Route() Route { return m.up(KindReached) }

func (m *Survey) fields(c *codec) {
	m.Session.fields(c)
	number(c, &m.Number)
	list(c, &m.Targets)
	c.flags(&m.Padded)
}

func (t *Target) fields(c *codec) {
	c.name(&t.Node)
	c.addr(&t.Addr)
	number(c, &t.Serial)
}

func (m *Ping) fields(c *codec) {
	c.node(&m.Node, &m.Serial)
	number(c, &m.Survey)
	number(c, &m.Beat)
	c.padding(&m.Padding)
}

func (m *Pong) fields(c *codec) { (*Ping)(m).fields(c) }

func (m *Reached) fields(c *codec) {
	m.Session.fields(c)
	m.Pong.fields(c)
}
