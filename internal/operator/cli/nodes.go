package cli

import (
	"context"
	"fmt"

	"github.com/alecthomas/kong"

	"wattlease/internal/operator/api"
	"wattlease/internal/operator/client"
)

type nodeCmd struct {
	kong.Plugins
	List   nodeListCmd   `cmd:"" help:"Show nodes with their readings."`
	Add    nodeAddCmd    `cmd:"" help:"Register nodes and reserve their floors."`
	Remove nodeRemoveCmd `cmd:"" help:"Give up nodes. Their floors stay reserved until their agents have been silent for 15 s."`
	Move   nodeMoveCmd   `cmd:"" help:"Move nodes to another enclave."`
}

type nodeListCmd struct {
	common
	Nodes string `arg:"" optional:"" help:"A hostlist; all nodes by default."`
	State string `enum:"any,ok,throttled,departing,silent,off" default:"any" help:"Show only nodes in this state: ${enum}."`
}

func (cmd *nodeListCmd) Run(ctx context.Context) error {
	fetch := func(c *client.Client, ctx context.Context) ([]api.Node, error) {
		if cmd.State == "any" {
			cmd.State = ""
		}
		return c.Nodes(ctx, cmd.Nodes, cmd.State)
	}
	return query(ctx, &cmd.common, fetch, func(p printer, nodes []api.Node) {
		p.row("NODE", "ENCLAVE", "STATE", "FLOOR", "SETTING", "DRAW", "WANT", "JOB", "RANGE", "DEVICE")
		for _, n := range nodes {
			if n.MovingTo != "" {
				n.Enclave += " -> " + n.MovingTo
			}
			device := n.Device
			if r := n.Reported; r != nil {
				device += fmt.Sprintf(" (its agent reports %s %s)", rangeOf(*r), r.Device)
			}
			p.row(n.Name, n.Enclave, n.State, exact(n.FloorW), about(n.SettingW), aboutOrUnknown(n.DrawW), aboutOrUnknown(n.WantW),
				orDash(n.Job), rangeOf(n.Hardware), device)
		}
	})
}

func rangeOf(h api.Hardware) string { return fmt.Sprintf("%s-%s", exact(h.MinW), exact(h.MaxW)) }

type nodeAddCmd struct {
	changing
	Nodes string `arg:"" help:"A hostlist."`
	To    string `placeholder:"ENCLAVE" help:"Their enclave; by default the root chooses."`
}

func (cmd *nodeAddCmd) Run(ctx context.Context) error {
	return apply(ctx, &cmd.changing, (*client.Client).AddNodes, api.AddNodes{Change: cmd.change(), Nodes: cmd.Nodes, To: cmd.To})
}

type nodeRemoveCmd struct {
	changing
	Nodes string `arg:"" help:"A hostlist."`
}

func (cmd *nodeRemoveCmd) Run(ctx context.Context) error {
	return apply(ctx, &cmd.changing, (*client.Client).RemoveNodes, api.RemoveNodes{Change: cmd.change(), Nodes: cmd.Nodes})
}

type nodeMoveCmd struct {
	changing
	Nodes string `arg:"" help:"A hostlist."`
	To    string `arg:"" name:"enclave" help:"A new name makes an enclave; an emptied one ends."`
}

func (cmd *nodeMoveCmd) Run(ctx context.Context) error {
	return apply(ctx, &cmd.changing, (*client.Client).Move, api.Move{Change: cmd.change(), Nodes: cmd.Nodes, To: cmd.To})
}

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
	Nodes string `arg:"" help:"A hostlist."`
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
