package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/alecthomas/kong"

	"wattlease/internal/base/power"
	"wattlease/internal/operator/api"
	"wattlease/internal/operator/client"
)

type nodeCmd struct {
	kong.Plugins
	List   nodeListCmd   `cmd:"" help:"Show nodes with their readings."`
	Add    nodeAddCmd    `cmd:"" help:"Register nodes and reserve their floors."`
	Set    nodeSetCmd    `cmd:"" help:"Change the range, device or mode that is registered for nodes, or what they do when cut off."`
	Off    nodeOffCmd    `cmd:"" help:"Say that nodes have been powered down, which frees their floors. Refused while their agents are heard."`
	On     nodeOnCmd     `cmd:"" help:"Reserve the floors of nodes that are off. Power them up once this is enforced."`
	Remove nodeRemoveCmd `cmd:"" help:"Give up nodes. Each keeps its floor reserved until it is off; see 'node off'."`
	Move   nodeMoveCmd   `cmd:"" help:"Move nodes to another enclave."`

	Test  nodeTestCmd  `cmd:"" help:"Test whether nodes' devices obey. Run a load on the nodes meanwhile, between jobs."`
	Clear nodeClearCmd `cmd:"" help:"Vouch for mended devices, which ends their quarantines and frees their ranges. If one still ignores its limit, the cap can be passed."`

	RotateKey rotateKeyCmd `cmd:"" help:"End a node's key and print a new one. The node stays at its floor until its agent runs with that."`
	RevokeKey revokeKeyCmd `cmd:"" help:"End nodes' keys. They stay at their floors, which stay reserved, until 'node rotate-key'."`
}

type nodeListCmd struct {
	common
	Nodes string `arg:"" optional:"" help:"A hostlist of nodes or circuits; all nodes by default."`
	State string `enum:"any,ok,throttled,departing,silent,off,removed,unknown,quarantined,testing" default:"any" help:"Show only nodes in this state: ${enum}."`
}

func (cmd *nodeListCmd) Run(ctx context.Context) error {
	fetch := func(c *client.Client, ctx context.Context) ([]api.Node, error) {
		if cmd.State == "any" {
			cmd.State = ""
		}
		if cmd.Nodes == "" && cmd.State == "" {
			return c.AllNodes(ctx)
		}
		return c.Nodes(ctx, cmd.Nodes, cmd.State)
	}
	return query(ctx, &cmd.common, fetch, printNodes)
}

func printNodes(p printer, nodes []api.Node) {
	p.row("NODE", "ENCLAVE", "STATE", "FLOOR", "SETTING", "DRAW", "WANT", "JOB", "HARDWARE")
	describe, watts := remembered(api.Hardware.Describe), remembered(power.Watts.String)
	reading := func(w *int64) string {
		if w == nil {
			return "?"
		}
		return watts(about(*w))
	}
	for _, n := range nodes {
		if n.MovingTo != "" {
			n.Enclave += " -> " + n.MovingTo
		}
		if n.Doubt != "" && (n.State == api.NodeOK || n.State == api.NodeThrottled) {
			n.State, n.Doubt = n.Doubt, ""
		}
		p.textRow(n.Name, orDash(n.Enclave), n.State, watts(exact(n.FloorW)), reading(&n.SettingW), reading(n.DrawW), reading(n.WantW),
			orDash(n.Job), describeHardware(n, describe))
	}
}

// remembered returns a function that puts each value into words only once.
func remembered[T comparable](describe func(T) string) func(T) string {
	known := map[T]string{}
	return func(value T) string {
		words, found := known[value]
		if !found {
			words = describe(value)
			known[value] = words
		}
		return words
	}
}

func describeHardware(n api.Node, describe func(api.Hardware) string) string {
	notes := make([]string, 0, 2)
	if n.Simulated {
		notes = append(notes, "simulated")
	}
	if n.Device != "" {
		notes = append(notes, describe(n.Hardware))
	}
	if n.Doubt != "" {
		notes = append(notes, "("+n.Doubt+")")
	}
	if n.Key != "" {
		notes = append(notes, fmt.Sprintf("(its key is %s)", n.Key))
	}
	if n.Reported != nil {
		notes = append(notes, fmt.Sprintf("(its agent reports %s)", describe(*n.Reported)))
	}
	if n.Unserved != nil && n.Address != "" {
		notes = append(notes, fmt.Sprintf("(served at %s)", n.Address))
	}
	for _, m := range n.Unserved {
		notes = append(notes, fmt.Sprintf("(%s reserved for a machine at %s)", exact(m.ReservedW), cmp.Or(m.Address, "an unknown address")))
	}
	return strings.Join(notes, " ")
}

// hardwareFlags describe nodes' hardware. Each may be left out.
type hardwareFlags struct {
	Min    power.Watts `placeholder:"POWER" help:"Each node's lowest setting."`
	Max    power.Watts `placeholder:"POWER" help:"Each node's highest setting."`
	Device api.Device  `placeholder:"DEVICE" help:"ideal, inband, bmc, gpu, redfish, or fields such as write=20ms,settle=100ms."`

	ReclaimAfter api.ReclaimAfter `placeholder:"TIME" help:"For how long after its deadline a silent node's watts stay reserved, or never."`
	WhenCutOff   api.WhenCutOff   `placeholder:"floor|keep" help:"What a node does when its grants stop. With keep, its watts are never reclaimed."`
	Mode         api.Mode         `placeholder:"MODE" help:"simulate, or for a real node watch or enforce. A limit is enforced only once none of its nodes is watched."`
}

func (f hardwareFlags) hardware() api.HardwareChange {
	return api.HardwareChange{MinW: int64(f.Min), MaxW: int64(f.Max), Device: f.Device, ReclaimAfter: f.ReclaimAfter, WhenCutOff: f.WhenCutOff, Mode: f.Mode}
}

type nodeAddCmd struct {
	changing
	hardwareFlags
	Nodes string `arg:"" help:"A hostlist of nodes or circuits."`
	To    string `placeholder:"ENCLAVE" help:"Their enclave; by default the root chooses."`
}

func (cmd *nodeAddCmd) Run(ctx context.Context) error {
	request := api.AddNodes{Change: cmd.change(), Nodes: cmd.Nodes, To: cmd.To, HardwareChange: cmd.hardware()}
	return apply(ctx, &cmd.changing, (*client.Client).AddNodes, request)
}

type nodeSetCmd struct {
	changing
	hardwareFlags
	Nodes string `arg:"" help:"A hostlist of nodes or circuits."`
}

func (cmd *nodeSetCmd) Run(ctx context.Context) error {
	if cmd.hardwareFlags == (hardwareFlags{}) {
		return Report(errors.New("give --min, --max, --device, --mode, --reclaim-after or --when-cut-off; for a floor, see `wattlease floor set`"), cmd.JSON)
	}
	return apply(ctx, &cmd.changing, (*client.Client).SetNodes, api.SetNodes{Change: cmd.change(), Nodes: cmd.Nodes, HardwareChange: cmd.hardware()})
}

type nodeOffCmd struct {
	changing
	Nodes string `arg:"" help:"A hostlist of nodes or circuits. It may name removed or unknown nodes whose floors are reserved."`
	Spare bool   `help:"Only the second machines under these names are down. The nodes stay on."`
}

func (cmd *nodeOffCmd) Run(ctx context.Context) error {
	return apply(ctx, &cmd.changing, (*client.Client).NodesOff, api.NodesOff{Change: cmd.change(), Nodes: cmd.Nodes, Spare: cmd.Spare})
}

type nodeOnCmd struct {
	changing
	Nodes string `arg:"" help:"A hostlist of nodes or circuits."`
}

func (cmd *nodeOnCmd) Run(ctx context.Context) error {
	return apply(ctx, &cmd.changing, (*client.Client).NodesOn, api.NodesOn{Change: cmd.change(), Nodes: cmd.Nodes})
}

type nodeRemoveCmd struct {
	changing
	Nodes string `arg:"" help:"A hostlist of nodes or circuits."`
}

func (cmd *nodeRemoveCmd) Run(ctx context.Context) error {
	return apply(ctx, &cmd.changing, (*client.Client).RemoveNodes, api.RemoveNodes{Change: cmd.change(), Nodes: cmd.Nodes})
}

type nodeMoveCmd struct {
	changing
	Nodes string `arg:"" help:"A hostlist of nodes or circuits."`
	To    string `arg:"" name:"enclave" help:"A new name makes an enclave; an emptied one ends."`
}

func (cmd *nodeMoveCmd) Run(ctx context.Context) error {
	return apply(ctx, &cmd.changing, (*client.Client).Move, api.Move{Change: cmd.change(), Nodes: cmd.Nodes, To: cmd.To})
}
