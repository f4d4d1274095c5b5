package child

import (
	"context"
	"errors"
	"os"
	"path/filepath"

	"wattlease/internal/base/limit"
	"wattlease/internal/base/priority"
	"wattlease/internal/config/cluster"
	"wattlease/internal/protocol/datagram"
	"wattlease/internal/root/rootd"
	"wattlease/internal/root/state"
	"wattlease/internal/verify/lab/fault"
	"wattlease/internal/verify/lab/layout"
	"wattlease/internal/verify/record"
	"wattlease/internal/verify/scenario"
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
	encoder := ledgerEncoder{metered: c.Metered}
	traffic := c.board.Traffic(c.n)
	priority.Raise(priority.Root)
	server, err := rootd.Start(rootd.Config{
		Cluster: config, ID: c.id, DataDir: c.Disk, Log: c.log, Handler: c.handler,
		Mark:       c.Disk + ".mark",                  // on a real disk, which the cluster directory is not, so that its syncs count
		Create:     fault.True.Now() < c.board.Zero(), // later, an empty disk is a fault
		Ticket:     filepath.Join(c.Board, filepath.Base(c.Disk)+".ticket"),
		Disposable: true, EnclavesBefore: c.EnclavesBefore,
		Clock:  c.board.Clock(c.First),
		Filter: c.rootFilter(),
		PeerFilter: func(peer int, outbound bool) datagram.Verdict {
			traffic.Peer.Add(1)
			return c.board.Judge(c.First, c.Layout.Endpoint(layout.Root, c.Layout.Number(c.cluster, layout.Root, peer)), outbound)
		},
		Applied: func(s *state.State) {
			us := fault.True.Now().Microseconds()
			err := ledger.AppendEncoded(encoder.line(s, us))
			if request, ok := visitorsChange(s, us); ok {
				err = errors.Join(err, visitors.Append(request))
			}
			if movesTheCeiling(s) {
				err = errors.Join(err, os.WriteFile(c.Unrecorded, nil, 0o600))
			}
			if err != nil { // nothing may be sent that the record lacks
				panic("record the ledger: " + err.Error())
			}
		},
	})
	if err != nil {
		return err
	}
	go limit.SpaceCollections(ctx)
	return server.Wait(ctx)
}

func (c *child) rootFilter() datagram.Filter {
	faults := c.board.Filter(c.Layout, c.First)
	if c.cluster != scenario.Top || c.SiteRoundTrip == 0 {
		return faults
	}
	return func(p datagram.Packet) datagram.Verdict {
		v := faults(p)
		v.Delay, v.DuplicateDelay = v.Delay+c.SiteRoundTrip/2, v.DuplicateDelay+c.SiteRoundTrip/2
		return v
	}
}
