package root

import (
	"net/netip"

	"wattlease/internal/base/clock"
	"wattlease/internal/protocol/wire"
)

func (l *leader) receiveAnnounce(now clock.Time, from netip.AddrPort, a *wire.Announce) {
	n := l.state.Node(a.Node)
	if n == nil {
		l.departures.hear(a.Node)
		return
	}
	if n.Addr != from {
		l.next.addAddress(n.Name, from)
		l.news = true
	} else if a.Orphaned {
		l.byName[n.Enclave].tenure.orphans.add(now, n.Name)
	}
}
