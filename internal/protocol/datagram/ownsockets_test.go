package datagram

import (
	"net/netip"
	"testing"

	"wattlease/internal/base/clock"
	"wattlease/internal/protocol/seal"
	"wattlease/internal/protocol/wire"
)

// grantees is an agent that passes on the names in its grants.
type grantees chan string

func (g grantees) Receive(_ clock.Time, _ netip.AddrPort, m wire.Message) { g <- m.Route().Node }
func (grantees) Step(clock.Time) clock.Time                               { return clock.Never }

func TestNodesWithTheirOwnAddressesShareNoDatagram(t *testing.T) {
	senders := make(chan netip.AddrPort, 2)
	manager := start(t, Config{Filter: func(p Packet) Verdict {
		if !p.Outbound {
			senders <- p.Peer
		}
		return Verdict{Drop: p.Joined}
	}}, nil)
	agent, err := Listen(Config{
		NodeAddrs: map[string]netip.AddrPort{"a": loopback, "b": loopback},
		Sealer:    seal.ForNodes(map[string]seal.Key{"a": secret.Node("a"), "b": secret.Node("b")}),
	})
	if err != nil {
		t.Fatal(err)
	}
	agent.Send(manager.Addr(), &wire.Report{Node: "a"})
	agent.Send(manager.Addr(), &wire.Report{Node: "b"})
	granted := make(grantees, 2)
	go func() { _ = agent.Run(t.Context(), granted) }()
	t.Cleanup(func() { <-agent.Stopped(); agent.Close() })
	if first, second := <-senders, <-senders; first == second {
		t.Fatalf("both nodes sent from %v", first)
	}
	if first, second := <-granted, <-granted; first == second {
		t.Errorf("both grants were for %s", first)
	}
}
