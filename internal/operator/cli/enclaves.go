package cli

import (
	"context"

	"wattlease/internal/operator/api"
	"wattlease/internal/operator/client"
)

type enclaveCmd struct {
	List   enclaveListCmd   `cmd:"" default:"withargs" help:"Show the enclaves."`
	Create enclaveCreateCmd `cmd:"" help:"Make an enclave of 64 to 512 nodes from other enclaves."`
	Split  enclaveSplitCmd  `cmd:"" help:"Move the second half of an enclave to a new one."`
	Merge  enclaveMergeCmd  `cmd:"" help:"Move all nodes of some enclaves into the first one named."`
	End    enclaveEndCmd    `cmd:"" help:"Spread an enclave's nodes over the others."`
}

type enclaveListCmd struct{ common }

func (cmd *enclaveListCmd) Run(ctx context.Context) error {
	return query(ctx, &cmd.common, (*client.Client).Enclaves, func(p printer, enclaves []api.Enclave) {
		p.row("ENCLAVE", "MANAGER", "NODES", "ANSWERING", "THROTTLED", "FLOORS", "OFFER", "HELD", "DRAW", "MEMBERS")
		for _, e := range enclaves {
			var manager any = e.Manager
			if e.Manager == 0 {
				manager = "-"
			}
			p.row(e.Name, manager, e.Nodes, e.Answering, e.Throttled, about(e.FloorsW), about(e.OfferW), about(e.HeldW), drawOf(e.Usage), brief(e.Members))
		}
	})
}

type enclaveCreateCmd struct {
	changing
	Name  string `arg:"" help:"The new enclave's name."`
	Nodes string `arg:"" help:"A hostlist of nodes or circuits."`
}

func (cmd *enclaveCreateCmd) Run(ctx context.Context) error {
	return apply(ctx, &cmd.changing, (*client.Client).CreateEnclave, api.Move{Change: cmd.change(), Nodes: cmd.Nodes, To: cmd.Name})
}

type enclaveSplitCmd struct {
	changing
	Enclave string `arg:"" help:"It needs 128 nodes or more."`
	Name    string `arg:"" help:"The new enclave's name."`
}

func (cmd *enclaveSplitCmd) Run(ctx context.Context) error {
	return apply(ctx, &cmd.changing, (*client.Client).SplitEnclave, api.SplitEnclave{Change: cmd.change(), Enclave: cmd.Enclave, To: cmd.Name})
}

type enclaveMergeCmd struct {
	changing
	Into   string   `arg:"" help:"The enclave that stays."`
	Others []string `arg:"" help:"The enclaves that end."`
}

func (cmd *enclaveMergeCmd) Run(ctx context.Context) error {
	return apply(ctx, &cmd.changing, (*client.Client).MergeEnclaves, api.MergeEnclaves{Change: cmd.change(), Enclaves: cmd.Others, To: cmd.Into})
}

type enclaveEndCmd struct {
	changing
	Enclave string `arg:"" help:"The enclave that ends."`
}

func (cmd *enclaveEndCmd) Run(ctx context.Context) error {
	return apply(ctx, &cmd.changing, (*client.Client).EndEnclave, api.EndEnclave{Change: cmd.change(), Enclave: cmd.Enclave})
}
