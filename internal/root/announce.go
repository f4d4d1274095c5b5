package root

import (
	"net/netip"

	"wattlease/internal/base/clock"
	"wattlease/internal/protocol/wire"
	"wattlease/internal/root/state"
)

func (l *leader) receiveAnnounce(now clock.Time, from netip.AddrPort, a *wire.Announce) {
	n := l.state.Node(a.Node)
	if n == nil {
		l.departures.hear(a.Node)
		return
	}
	if n.Addr != from || n.Key != a.Hardware.Key() {
		l.next.addAnnouncement(state.Announcement{Node: n.Name, Addr: from, Hardware: a.Hardware, Floor: a.Floor})
		l.news = true
	} else if a.Orphaned {
		l.byName[n.Enclave].tenure.orphans.add(now, n.Name)
	}
}
