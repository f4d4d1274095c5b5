package rootd

import (
	"context"
	"fmt"
	"net/netip"
	"slices"

	"wattlease/internal/protocol/seal"
	"wattlease/internal/protocol/wire"
	"wattlease/internal/root/state"
)

// siteLink is a hall's way to its site. It belongs to the loop.
type siteLink struct {
	ticket state.Ticket
	roots  []netip.AddrPort
	stop   context.CancelFunc // ends the lookups of their names
}

// WrapSiteKey hides a hall's key under the cluster's secret, or reveals it again.
func (s *Server) WrapSiteKey(id wire.HallID, key seal.Key) seal.Key {
	return s.secret.Wrap(fmt.Sprint(id.Serial, " ", id.Hall), key)
}

// reachSite is root.Config.Site.
func (s *Server) reachSite(t *state.Ticket) []netip.AddrPort {
	link := &s.site
	if t.Key != link.ticket.Key || !slices.Equal(t.Roots, link.ticket.Roots) {
		if link.stop != nil {
			link.stop()
		}
		ctx, stop := context.WithCancel(s.ctx)
		*link = siteLink{*t, s.loop.UseSite(ctx, s.WrapSiteKey(t.HallID, t.Key), t.Roots), stop}
	}
	return link.roots
}
