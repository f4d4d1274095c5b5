package datagram

import "net/netip"

// bothFamilies is the medium of a hall's root that is bound to one address. Its site's addresses
// may be of the other IP family, so those get a socket of their own, which is opened when it is first needed.
type bothFamilies struct {
	*udp
	other *socket
}

func (l *Loop) useBothFamilies() {
	if u, isUDP := l.medium.(*udp); isUDP && u.addr.Addr() != netip.IPv6Unspecified() {
		l.medium = &bothFamilies{udp: u}
	}
}

func (b *bothFamilies) send(out *batch, from, end int) (int, error) {
	own := from
	for own < end && out.peers[own].get().Addr().Is4() == b.addr.Addr().Is4() {
		own++
	}
	if own > from {
		return b.udp.send(out, from, own)
	}
	if b.other == nil {
		s, err := listen(netip.AddrPort{}, 0, false)
		if err != nil {
			return 0, err
		}
		b.other, b.sockets = &s, append(b.sockets, s)
		if err := b.watch(s.fd, len(b.sockets)-1, 0); err != nil {
			return 0, err
		}
	}
	return out.send(b.other.fd, from, from+1)
}
