package cli

import (
	"context"

	"wattlease/internal/operator/api"
	"wattlease/internal/operator/client"
)

type revokeKeyCmd struct {
	changing
	Nodes string `arg:"" help:"A hostlist of nodes or circuits. It may name removed nodes, and unknown ones whose floors are reserved."`
}

func (cmd *revokeKeyCmd) Run(ctx context.Context) error {
	return apply(ctx, &cmd.changing, (*client.Client).RevokeKeys, api.RevokeKeys{Change: cmd.change(), Nodes: cmd.Nodes})
}

type rotateKeyCmd struct {
	changing
	Node string `arg:"" help:"One node's name."`
}

// Run prints nothing but the key on standard output, so that it can go to a file. It does not wait
// for the old key's lease to run out, since the node is at its floor until it has the new key.
func (cmd *rotateKeyCmd) Run(ctx context.Context) error {
	request := api.RotateKey{Change: cmd.change(), Node: cmd.Node}
	if cmd.DryRun {
		return apply(ctx, &cmd.changing, (*client.Client).RotateKey, request)
	}
	return cmd.run(func(c *client.Client) error {
		saved, err := c.RotateKey(ctx, request)
		if err != nil {
			return err
		}
		notef("saved at revision %d; put the key on the node as nodes/%s.key with mode 600, and restart its agent", saved.Revision, cmd.Node)
		keepOutputPrivate()
		return show(&cmd.common, saved, func(p printer, saved api.Saved) { p.row(saved.Key) })
	})
}
