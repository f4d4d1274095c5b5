package cli

import (
	"context"

	"wattlease/internal/operator/api"
	"wattlease/internal/operator/client"
)

// RootList is the command that lists the root replicas.
type RootList struct{ common }

// Run asks every root what it is, so it works without a quorum.
func (cmd *RootList) Run(ctx context.Context) error {
	cmd.Anonymous = true
	return cmd.run(func(c *client.Client) error { return show(&cmd.common, c.Roots(ctx, cmd.Timeout), printRoots) })
}

func printRoots(p printer, roots []api.Root) {
	p.row("ROOT", "ADDRESS", "STATE", "NOTE")
	missing, counting := false, 0
	for _, root := range roots {
		p.row(root.ID, root.Address, root.State, orDash(root.Note))
		missing = missing || root.State == api.RootMissing && root.Note != client.Untrusted
		if (root.State == api.RootLeader || root.State == api.RootFollower) && !root.DiskStalled {
			counting++
		}
	}
	if counting == len(roots)/2+1 && counting < len(roots) {
		p.linef("do not restart a root that counts: the rest are no majority, so all nodes would fall to their floors")
	}
	if missing {
		p.linef("start each missing root again; if its disk or machine is lost, see `wattlease root replace --help`")
	}
}
