package datagram

import (
	"cmp"
	"net/netip"
	"slices"
	"time"

	"wattlease/internal/base/clock"
)

// searchAfter is the silence after which a firewall is suspected of dropping one IP family.
const searchAfter = 3 * time.Second

// search finds out which family leads to roots whose names have both.
type search struct {
	unanswered clock.Time // since when the roots have been sent something, and nobody at all has been heard; 0 if that is not so
	begun      bool
}

// tryOtherFamily repeats the sealed message to a root's other address, after a long silence. The root takes only the first copy.
func (l *Loop) tryOtherFamily(root netip.AddrPort) {
	i := slices.Index(l.roots, root)
	if i < 0 || !l.others[i].IsValid() {
		return
	}
	now := l.config.Clock.Now()
	if l.search.unanswered = cmp.Or(l.search.unanswered, now); now.Sub(l.search.unanswered) > searchAfter {
		l.search.begun = true
		l.sendSealed(l.others[i])
	}
}

// noteAnswer goes over to a root's other address once that has answered.
func (l *Loop) noteAnswer(from netip.AddrPort) {
	if l.search.unanswered = 0; !l.search.begun {
		return
	}
	if i := slices.Index(l.others, from); i >= 0 {
		l.roots[i], l.others[i] = from, l.roots[i]
	}
}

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
