// Package child is a root, manager or agent as the lab runs it: the production
// shell, with the fault layer below it and the record beside it.
package child

import (
	"context"
	"encoding/json"
	"log/slog"
	"os"
	"runtime"
	"time"

	"wattlease/internal/base/priority"
	"wattlease/internal/manager/managerd"
	"wattlease/internal/protocol/seal"
	"wattlease/internal/verify/lab/fault"
	"wattlease/internal/verify/lab/layout"
	"wattlease/internal/verify/profile"
	"wattlease/internal/verify/scenario"
)

// OwnReason marks the requests that the lab sends, and so records itself.
const OwnReason = "an event of the lab's scenario"

// Plan is all that a child is told.
type Plan struct {
	Layout  layout.Layout
	First   layout.Endpoint // of this process
	Board   string          // directory
	Record  string          // its file of ledger lines or settings
	Profile string          // file for a CPU profile; empty for none

	Cluster    string // a root's, as are the fields below
	Disk       string
	Visitors   string // file for the changes that others than the lab asked for
	Unrecorded string // file that is made if they ask for one that Visitors cannot hold

	EnclavesBefore int           // a root's too, as in rootd.Config
	Metered        bool          // the cluster has the scenario's meter
	SiteRoundTrip  time.Duration // a site's roots add it to their datagrams

	Keys     []seal.Key         // a manager's secret, or one key for each node
	Share    *scenario.Scenario // an agent's, as are the fields below
	Devices  string             // directory
	Drifting []bool             // which nodes' clocks the scenario ever drifts
	Paced    bool               // the lab works out the demand, for a synchronous job or a meter
}

// child is a Plan in action.
type child struct {
	Plan
	n           int // First's number in its role
	cluster, id int // whose it is, and its number there
	board       *fault.Board
	log         *slog.Logger
}

// Run carries out the plan in a file until ctx ends.
func Run(ctx context.Context, path string) error {
	data, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	c := &child{log: slog.New(slog.NewTextHandler(os.Stderr, nil))}
	if err := json.Unmarshal(data, &c.Plan); err != nil {
		return err
	}
	if c.board, err = fault.Open(c.Board); err != nil {
		return err
	}
	return profile.While(c.Profile, func() error { return c.run(ctx) })
}

func (c *child) run(ctx context.Context) error {
	var role layout.Role
	role, c.n = c.Layout.Role(c.First)
	c.cluster, c.id = c.Layout.ClusterOf(c.First)
	switch role {
	case layout.Root:
		return c.root(ctx)
	case layout.Manager:
		return c.manager(ctx)
	default:
		return c.nodes(ctx)
	}
}

func (c *child) manager(ctx context.Context) error {
	return managerd.Run(ctx, managerd.Config{
		ID: uint32(c.id), Addr: c.Layout.Addr(c.First), Secret: c.Keys[0], Roots: c.Layout.RootAddrs(c.cluster), Log: c.log,
		Clock: c.board.Clock(c.First), Filter: c.board.Filter(c.Layout, c.First), Cores: runtime.NumCPU(), UseCores: runtime.GOMAXPROCS, Hurry: priority.ForManager(),
	})
}
