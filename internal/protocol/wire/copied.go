package wire

import (
	"net/netip"

	"wattlease/internal/base/power"
)

// Copied tells the leader that a node's ID is on two running machines. Only managers of the last release send it.
type Copied struct {
	Tenure
	Node     string
	Serial   uint64
	Hardware uint32         // as in Member
	Listed   netip.AddrPort // the roster's address for the node
	Addr     netip.AddrPort // of the second machine
	Floor    power.Watts    // that the second machine has
}

// Route implements Message.
func (m *Copied) Route() Route { return m.up(KindCopied) }

func (m *Copied) fields(c *codec) {
	m.Tenure.fields(c)
	c.name(&m.Node)
	number(c, &m.Serial)
	number(c, &m.Hardware)
	c.addr(&m.Listed)
	c.addr(&m.Addr)
	c.watts(&m.Floor)
}
