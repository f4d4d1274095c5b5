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

// useBothFamilies is for a hall's root that is bound to one address. Its site's addresses
// may be of the other IP family, so those get a socket of their own, which is opened when it is first needed.
func (l *Loop) useBothFamilies() {
	if u, isUDP := l.medium.(*udp); isUDP {
		u.bothFamilies = u.addr.Addr() != netip.IPv6Unspecified()
	}
}

// endOfOwnFamily returns the place of the first datagram that needs that socket, or end.
func (u *udp) endOfOwnFamily(out *batch, from, end int) int {
	for from < end && out.peers[from].get().Addr().Is4() == u.addr.Addr().Is4() {
		from++
	}
	return from
}

func (u *udp) sendInOtherFamily(out *batch, place int) (int, error) {
	if u.other == nil {
		s, err := listen(netip.AddrPort{}, 0, false)
		if err != nil {
			return 0, err
		}
		u.other, u.sockets = &s, append(u.sockets, s)
		if err := u.watch(s.fd, len(u.sockets)-1, 0); err != nil {
			return 0, err
		}
	}
	return out.send(u.other.fd, place, place+1)
}
