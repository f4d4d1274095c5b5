package cli

import (
	"context"

	"wattlease/internal/operator/api"
	"wattlease/internal/operator/client"
)

type whyCmd struct {
	common
	Subject string `arg:"" name:"node-or-job" help:"A node's name or a job's id; or else the name of a job, an enclave or a circuit, or a hostlist."`
}

func (cmd *whyCmd) Run(ctx context.Context) error {
	fetch := func(c *client.Client, ctx context.Context) (api.Why, error) { return c.Why(ctx, cmd.Subject) }
	return query(ctx, &cmd.common, fetch, func(p printer, why api.Why) {
		if why.Ended != nil {
			ran := "It ran"
			if len(why.Ended.Earlier) > 0 {
				ran = "Its last run lasted"
			}
			p.linef("job %s has ended. %s from %s; energy %s", brief(why.Subject), ran, describeSpan(why.Ended.JobRun), describeEnergy(why.Ended.JobRun))
			for _, limit := range why.Limits {
				p.linef("%s", limit.Text)
			}
			return
		}
		p.linef("%s %s: draw %s, setting %s, want %s", why.Kind, brief(why.Subject), drawOf(why.Usage), about(why.SettingW), about(why.WantW))
		for _, limit := range why.Limits {
			if why.Nodes == 1 {
				p.linef("%s", limit.Text)
			} else {
				p.linef("%d of %d nodes (%s): %s", limit.Count, why.Nodes, brief(limit.Nodes), limit.Text)
			}
		}
	})
}
