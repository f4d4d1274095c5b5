package datagram

import (
	"net/netip"
	"testing"

	"wattlease/internal/protocol/wire"
	"wattlease/internal/testutil/netns"
	"wattlease/internal/testutil/poll"
)

const deadMachines = 250

var onSubnet = netip.AddrPortFrom(netns.Here, 0)

// callTheDead sends to every dead machine, rounds times over, and then a grant to one that lives.
func callTheDead(t *testing.T, e *echo, rounds int, living *peer, seq uint64) {
	_ = e.Post(t.Context(), func() {
		for n := range rounds * deadMachines {
			e.Send(netip.AddrPortFrom(netns.Machine(n%deadMachines), 7401), &wire.Call{Node: "gone"})
		}
		e.Send(living.addr(), &wire.Grant{Node: "a", Seq: seq})
	})
}

func socketsOf(t *testing.T, e *echo) int {
	count := make(chan int, 1)
	_ = e.Post(t.Context(), func() { count <- len(e.medium.(*udp).sockets) })
	return await(t, count)
}

// Roots, managers and agents all send through this loop. The load is 40,000
// datagrams, which is what 2,000 dead nodes draw after a takeover.
func TestPoweredOffPeersDoNotBlockTheLiving(t *testing.T) {
	netns.Run(t, func() {
		e, living := start(t, Config{Addr: onSubnet, Buffer: netns.StockBuffer}, nil), newPeer(t, loopback)
		netns.Accumulate(t, func() {
			for seq := range uint64(40) {
				callTheDead(t, e, 4, living, seq)
				if got, from := living.grant(); got != seq || from != e.Addr() {
					t.Fatalf("grant %d came as %d from %v", seq, got, from)
				}
			}
			if waiting := netns.Waiting(t, e.Addr().Port()); waiting <= 2*netns.StockBuffer {
				t.Fatalf("only %d bytes wait for ARP, which proves nothing", waiting)
			}
		})
		for seq := range uint64(100) { // the kernel deals these peers out among all the sockets
			p := newPeer(t, loopback)
			p.send(e.Addr(), p.report(seq))
			p.grant()
		}
		if dropped := e.Stats().Dropped; len(dropped) != 0 {
			t.Error(dropped)
		}
		if _, err := Listen(Config{Addr: e.Addr()}); err == nil {
			t.Error("a second loop could take the address")
		}

		opened := socketsOf(t, e)
		poll.Until(func() bool { return netns.Waiting(t, e.Addr().Port()) == 0 })
		callTheDead(t, e, 4, living, 0)
		living.grant()
		if now := socketsOf(t, e); now != opened {
			t.Errorf("%d sockets became %d, though all had drained", opened, now)
		}
	})
}

func TestSocketsForSendingAreBounded(t *testing.T) {
	netns.Run(t, func() {
		e, living := start(t, Config{Addr: onSubnet, Buffer: 1}, nil), newPeer(t, loopback) // the kernel's least holds a few datagrams
		netns.Accumulate(t, func() {
			callTheDead(t, e, 100, living, 0)
			if n, lost := socketsOf(t, e), e.Stats().Dropped[unsent]; n != maxSenders || lost == 0 {
				t.Errorf("%d sockets, and %d datagrams counted as unsent", n, lost)
			}
		})
		poll.Until(func() bool { return netns.Waiting(t, e.Addr().Port()) == 0 })
		callTheDead(t, e, 0, living, 1)
		for seq := uint64(0); seq != 1; {
			seq, _ = living.grant()
		}
	})
}
