package child

import (
	"context"
	"errors"

	"wattlease/internal/apiserver"
	"wattlease/internal/cluster"
	"wattlease/internal/datagram"
	"wattlease/internal/lab/fault"
	"wattlease/internal/lab/layout"
	"wattlease/internal/record"
	"wattlease/internal/rootd"
	"wattlease/internal/scenario"
	"wattlease/internal/state"
)

func (c *child) root(ctx context.Context) error {
	config, err := cluster.Load(c.Cluster)
	if err != nil {
		return err
	}
	ledger, err := record.OpenLog[record.Ledger](c.Record)
	if err != nil {
		return err
	}
	defer ledger.Close()
	visitors, err := record.OpenLog[record.Request](c.Visitors)
	if err != nil {
		return err
	}
	defer visitors.Close()
	var encoder ledgerEncoder
	filter, traffic := c.board.Filter(c.Layout, c.First), c.board.Traffic(c.n)
	server, err := rootd.Start(rootd.Config{
		Cluster: config, ID: c.n, DataDir: c.Disk, Log: c.log, Handler: apiserver.Handler,
		Create: fault.True.Now() < c.board.Zero(), // later, an empty disk is a fault
		Clock:  c.board.Clock(c.First),
		Filter: func(p datagram.Packet) datagram.Verdict {
			traffic.Datagrams.Add(1)
			return filter(p)
		},
		PeerFilter: func(peer int, outbound bool) datagram.Verdict {
			traffic.Peer.Add(1)
			return c.board.Judge(c.First, c.Layout.Endpoint(layout.Root, peer), outbound)
		},
		Applied: func(s *state.State) {
			us := fault.True.Now().Microseconds()
			err := ledger.AppendEncoded(encoder.line(s, us))
			if request, ok := visitorsChange(s, us); ok {
				err = errors.Join(err, visitors.Append(request))
			}
			if err != nil { // nothing may be sent that the record lacks
				panic("record the ledger: " + err.Error())
			}
		},
	})
	if err != nil {
		return err
	}
	return server.Wait(ctx)
}

// visitorsChange returns the cap or floor that was just saved, unless the lab asked
// for it. All that is known of its times is when it was applied.
func visitorsChange(s *state.State, us int64) (line record.Request, ok bool) {
	if len(s.History) == 0 {
		return line, false
	}
	change := &s.History[len(s.History)-1]
	if change.Result.Revision != s.Revision || change.Result.Refusal != nil || change.Request.Reason == OwnReason {
		return line, false
	}
	line = record.Request{SentUS: us, SavedUS: new(us), Revision: new(s.Revision), Outcome: scenario.OK}
	switch r := &change.Request; r.Kind {
	case state.SetCap:
		line.Do, line.Cap = scenario.SetCap, &r.Watts
	case state.SetFloor:
		line.Do, line.Nodes, line.Floor = scenario.SetFloor, &r.Nodes, &r.Watts
	}
	return line, line.Do != ""
}
