package child

import (
	"context"
	"net/netip"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/power"
	"wattlease/internal/node/agentd"
	"wattlease/internal/node/hardware"
	"wattlease/internal/verify/lab/layout"
)

func (c *child) nodes(ctx context.Context) error {
	m := &c.Share.Machine
	var nodes []hardware.Node
	var addrs []netip.AddrPort
	for i, trace := range c.Share.Traces(c.n, c.n+len(c.Keys)-1) {
		e := c.First + layout.Endpoint(i)
		node := hardware.Node{Name: m.NodeName(c.n + i), Demand: func(t clock.Time) power.Watts {
			return trace.Demand(t.Sub(c.board.Zero())) // idle until time zero
		}}
		if c.Drifting[i] {
			node.Dial = c.board.Clock(e)
		}
		nodes, addrs = append(nodes, node), append(addrs, c.Layout.Addr(e))
	}
	rack, err := hardware.Open(hardware.Config{Dir: c.Devices, Min: m.Min, Max: m.Max, Nodes: nodes, Settings: c.Record})
	if err != nil {
		return err
	}
	defer rack.Close()
	return agentd.Run(ctx, agentd.Config{
		Rack: rack, Addrs: addrs, Keys: c.Keys, Roots: c.Layout.RootAddrs(), Log: c.log,
		Filter: c.board.Filter(c.Layout, c.First),
	})
}
