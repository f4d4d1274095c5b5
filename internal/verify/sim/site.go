package sim

import (
	"net/netip"

	"wattlease/internal/base/power"
	"wattlease/internal/protocol/wire"
	"wattlease/internal/root/state"
)

// siteLayout is a site that has no hall yet.
func siteLayout(roots int, limit, feed power.Watts) layout {
	return layout{roots: roots, genesis: state.Genesis{Epoch: 1, IsSite: true, Cap: limit, Feed: feed}}
}

// ticket returns the site's ticket for one of its halls, or nil. Simulated messages are not signed, so it has no key.
func (w *world) ticket(hall string) *state.Ticket {
	e := w.log.state.Enclave(hall)
	if e == nil {
		return nil
	}
	t := &state.Ticket{HallID: wire.HallID{Hall: hall, Serial: e.Hall.Serial}}
	for _, addr := range w.rootAddrs {
		t.Roots = append(t.Roots, addr.String())
	}
	return t
}

func siteRoots(t *state.Ticket) (addrs []netip.AddrPort) {
	for _, root := range t.Roots {
		addrs = append(addrs, netip.MustParseAddrPort(root))
	}
	return addrs
}

// admit does what operators do to bring a healthy cluster under a healthy site, and reports whether that has worked.
func (w *world) admit(hall *world, name string, base power.Watts) bool {
	return w.carryOut(state.Request{Kind: state.AddHall, Name: name, Watts: base}) && hall.carryOut(state.Request{Kind: state.JoinSite, Ticket: w.ticket(name)})
}

// carryOut asks for a change, and reports whether it is enforced in time.
func (w *world) carryOut(r state.Request) bool {
	q := w.ask(r)
	return w.await(joinLimit, func() bool { return q.answered && w.log.state.Enforced(q.result.Revision) })
}

// across matches what passes between this cluster and any other.
func (w *world) across(from, to *process, _ wire.Message) bool { return (from.w == w) != (to.w == w) }
