package agentd

import (
	"context"
	"net/netip"
	"testing"
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/power"
	"wattlease/internal/node/hardware"
	"wattlease/internal/protocol/datagram"
	"wattlease/internal/protocol/lease"
	"wattlease/internal/protocol/seal"
	"wattlease/internal/protocol/wire"
)

var (
	secret   = seal.Key{1}
	loopback = netip.MustParseAddrPort("127.0.0.1:0")
	fence    = lease.Fence{Epoch: 1, Revision: 1}
)

// party stands in for a root or a manager.
type party struct {
	*datagram.Loop
	receive func(from netip.AddrPort, m wire.Message)
}

func (p *party) Receive(_ clock.Time, _ int, from netip.AddrPort, m wire.Message) { p.receive(from, m) }
func (p *party) Step(clock.Time) clock.Time                                       { return clock.Never }

func listen(t *testing.T, s *seal.Sealer) *party {
	l, err := datagram.Listen(datagram.Config{Addrs: []netip.AddrPort{loopback}, Sealer: s})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(l.Close)
	return &party{Loop: l}
}

func TestAGrantHasLandedWhenItIsAcknowledged(t *testing.T) {
	ctx, done := context.WithTimeout(t.Context(), 20*time.Second)
	defer done()
	dir, demand := t.TempDir(), func(clock.Time) power.Watts { return 3000 }
	rack, err := hardware.Open(hardware.Config{Dir: dir, Min: 1200, Max: 3100, Nodes: []hardware.Node{{Name: "a", Demand: demand}, {Name: "b", Demand: demand}}})
	if err != nil {
		t.Fatal(err)
	}
	defer rack.Close()

	root, manager := listen(t, seal.ForRoot(secret)), listen(t, seal.ForManager(secret, 1))
	root.receive = func(from netip.AddrPort, m wire.Message) {
		call := &wire.Call{Node: m.Route().Node, Fence: fence}
		_ = manager.Post(ctx, func() { manager.Outbox(0).Send(from, call) })
	}
	headroom, settings := map[string]power.Watts{"a": 300, "b": 700}, map[string]power.Watts{}
	manager.receive = func(from netip.AddrPort, m wire.Message) {
		r := m.(*wire.Report)
		if r.Acked == 0 {
			manager.Outbox(0).Send(from, &wire.Grant{
				Node: r.Node, Run: r.Run, Fence: fence, Seq: 1, Floor: 1200, Headroom: headroom[r.Node],
				Until: r.Clock.Add(lease.NodeTerm), Anchor: r.Clock, Ack: true,
			})
		} else if _, seen := settings[r.Node]; !seen {
			state, _ := hardware.Inspect(dir, r.Node)
			if settings[r.Node] = state.Cap; len(settings) == len(headroom) {
				done()
			}
		}
	}
	for _, p := range []*party{root, manager} {
		go func() { _ = p.Run(ctx, p) }()
	}
	err = Run(ctx, Config{
		Rack: rack, Addrs: []netip.AddrPort{loopback, loopback}, Keys: []seal.Key{secret.Node("a"), secret.Node("b")},
		Roots: []netip.AddrPort{root.Addr(0)},
	})
	<-root.Stopped()
	<-manager.Stopped()
	if err != nil || settings["a"] != 1500 || settings["b"] != 1900 {
		t.Errorf("at their acknowledgements the devices held %v; %v", settings, err)
	}
}
