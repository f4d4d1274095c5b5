package child

import (
	"context"
	"net/netip"
	"os"
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/power"
	"wattlease/internal/base/priority"
	"wattlease/internal/node/agentd"
	"wattlease/internal/node/hardware"
	"wattlease/internal/node/hardware/model"
	"wattlease/internal/verify/lab/fault"
	"wattlease/internal/verify/lab/layout"
	"wattlease/internal/verify/lab/pace"
	"wattlease/internal/verify/record"
	"wattlease/internal/verify/scenario"
)

// zeroPoll is how late a sensor may learn that time zero has come.
const zeroPoll = 10 * time.Millisecond

func (c *child) nodes(ctx context.Context) error {
	m := &c.Share.Machine
	var paced pace.Table
	if c.Paced {
		var err error
		if paced, err = pace.Open(c.Board, m.Nodes); err != nil {
			return err
		}
	}
	indexes := map[string]int{}
	var nodes []hardware.Node
	agents := agentd.Config{Hurry: priority.ForAgent(), Addr: c.Layout.Addr(c.First), Log: c.log, Filter: c.board.Filter(c.Layout, c.First), Roots: c.Layout.RootAddrs(c.cluster)}
	if c.Layout.OwnAddresses {
		agents.NodeAddrs = map[string]netip.AddrPort{}
	}
	for i, trace := range c.Share.Traces(c.n, c.n+len(c.Keys)-1) {
		e := c.First + layout.Endpoint(i)
		node := hardware.Node{Name: m.NodeName(c.n + i), Sheet: m.Sheet(c.n + i), Demand: c.demand(&trace, paced, c.n+i-1)}
		indexes[node.Name] = c.n + i - 1
		if c.Drifting[i] {
			node.Dial = c.board.Clock(e)
		}
		if agents.NodeAddrs != nil {
			agents.NodeAddrs[node.Name] = c.Layout.Addr(e)
		}
		nodes = append(nodes, node)
		agents.Nodes = append(agents.Nodes, agentd.Node{Name: node.Name, Key: c.Keys[i]})
	}
	settings := &hardware.SettingsFile{Open: func() (*os.File, error) { return record.OpenSettings(c.Record) }, Append: appendRow}
	if c.Paced {
		settings.Append = func(rows []byte, r hardware.Row) []byte {
			paced.Landed(indexes[r.Node], pace.Setting{At: r.At, Expires: r.Expires, Cap: r.Setting.Cap, Floor: r.Setting.Floor})
			return appendRow(rows, r)
		}
	}
	hungUntil := func(i int) clock.Time { return c.board.HungUntil(c.First + layout.Endpoint(i)) }
	rack, err := hardware.Open(hardware.Config{Dir: c.Devices, Nodes: nodes, Settings: settings, HungUntil: hungUntil})
	if err != nil {
		return err
	}
	defer rack.Close()
	agents.Rack = rack
	agents.Hung = func(i int) bool {
		until := hungUntil(i)
		return until != 0 && fault.True.Now() < until
	}
	return agentd.Run(ctx, agents)
}

// demand is idle until time zero, which is not known in advance. Then it comes from the table, if there is one.
func (c *child) demand(trace *scenario.Trace, paced pace.Table, index int) model.Demand {
	return func(at clock.Time) (power.Watts, clock.Time) {
		zero := c.board.Zero()
		if at < zero {
			return trace.Idle(), min(zero, at.Add(zeroPoll))
		}
		since := at.Sub(zero)
		if c.Paced {
			demand, until := paced.Demand(index, since)
			return demand, zero.Add(until)
		}
		return trace.Span(since).On(zero, at)
	}
}

func appendRow(rows []byte, r hardware.Row) []byte {
	s := &r.Setting
	return record.AppendSetting(rows, record.Setting{
		TimeUS: r.At.Microseconds(), UntilUS: r.Expires.Microseconds(),
		Node: r.Node, Cap: s.Cap, Floor: s.Floor, Enclave: s.Enclave, Manager: s.Manager,
	})
}
