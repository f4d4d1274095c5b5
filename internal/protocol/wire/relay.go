package wire

import "net/netip"

// A machine that is cut off from the roots draws its floor all the same. So the leader also sends its
// probes through managers, and they pass on every Announce that they hear. A manager decides nothing by them.

// RelayedProbe asks a manager to send a Probe to an address.
type RelayedProbe struct {
	Session
	To    netip.AddrPort
	Probe Probe
}

// Route implements Message.
func (m *RelayedProbe) Route() Route { return m.down(KindRelayedProbe) }

func (m *RelayedProbe) fields(c *codec) {
	m.Session.fields(c)
	c.addr(&m.To)
	framed(c, &m.Probe)
}

// RelayedAnnounce gives the leader an Announce that a manager has heard.
type RelayedAnnounce struct {
	Session
	From     netip.AddrPort // as the manager sees it
	Announce Announce
}

// Route implements Message.
func (m *RelayedAnnounce) Route() Route { return m.up(KindRelayedAnnounce) }

func (m *RelayedAnnounce) fields(c *codec) {
	m.Session.fields(c)
	c.addr(&m.From)
	if framed(c, &m.Announce); c.decoding { // the manager has written zeros for the fields that it lacked
		m.Announce.age.tooOld = m.Announce.Rules == 0
	}
}

// SentBy reports whether a process of that role may send on the route.
func (r Route) SentBy(role Role) bool {
	return r.From == role || r.Kind == KindProbe && role == RoleManager || r.From == RoleHall && role == RoleRoot
}

// ReadBy reports whether a process of that role may receive on the route.
func (r Route) ReadBy(role Role) bool {
	return r.To == role || r.Kind == KindAnnounce && role == RoleManager || r.To == RoleHall && role == RoleRoot
}
