package cli

import (
	"cmp"
	"context"
	"fmt"
	"strings"

	"wattlease/internal/operator/api"
	"wattlease/internal/operator/client"
)

type circuitCmd struct {
	List    circuitListCmd    `cmd:"" default:"withargs" help:"Show the circuits as a tree, with their draws and margins."`
	Add     circuitAddCmd     `cmd:"" help:"Give some nodes a limit of their own, as in: circuit add rack001 'n[0001-0064]' 178kW"`
	Set     circuitSetCmd     `cmd:"" help:"Set a circuit's own limit, as in: circuit set rack001 150kW. To lower it for a while, use: limit add --circuit"`
	Remove  circuitRemoveCmd  `cmd:"" help:"End a circuit. Those inside it stay."`
	Import  circuitImportCmd  `cmd:"" help:"Add and change circuits from a CSV file of name, nodes and limit, as one change."`
	Confirm circuitConfirmCmd `cmd:"" hidden:"" help:"Confirm only the circuits after a recovery. 'wattlease confirm' does it all."`
}

type circuitListCmd struct {
	common
	Name string `arg:"" optional:"" help:"Show only this circuit and those inside it."`
}

func (cmd *circuitListCmd) Run(ctx context.Context) error {
	fetch := func(c *client.Client, ctx context.Context) (api.Circuits, error) { return c.Circuits(ctx, cmd.Name) }
	return query(ctx, &cmd.common, fetch, func(p printer, list api.Circuits) {
		if len(list.Circuits) == 0 {
			p.linef("there are no circuits; `wattlease circuit add` and `wattlease circuit import` make them")
			return
		}
		p.row("CIRCUIT", "LIMIT", "DRAW", "MARGIN", "FLOORS", "STATE", "NODES")
		for _, c := range list.Circuits {
			indent := strings.Repeat("  ", max(c.Depth-list.Circuits[0].Depth, 0))
			p.row(indent+c.Name, limitOf(c), drawOf(c.Usage), marginOf(c), about(c.FloorsW), stateOf(c), brief(c.Members))
		}
	})
}

func limitOf(c api.Circuit) string {
	var causes []string
	if c.BindingLimit != "" {
		causes = append(causes, "limit "+c.BindingLimit)
	}
	if c.AloneW != 0 {
		causes = append(causes, "one feed")
	}
	if c.LoadW != 0 {
		causes = append(causes, fmt.Sprintf("less %s by its meter", about(c.LoadW)))
	}
	if len(causes) == 0 {
		return exact(c.LimitW).String()
	}
	return fmt.Sprintf("%s (%s; its own is %s)", exact(c.CeilingW), strings.Join(causes, ", "), exact(c.LimitW))
}

// marginOf gives only the least where some nodes do not answer.
func marginOf(c api.Circuit) string {
	if c.UnmeasuredW > 0 {
		return fmt.Sprintf("at least %s", about(c.MarginW))
	}
	return about(c.MarginW).String()
}

func stateOf(c api.Circuit) string {
	switch why := whyUnenforced(c.Standing, cmp.Or(c.CeilingW, c.LimitW), c.EnforcedW, c.Overdrawn); {
	case c.Standing == api.Watched:
		return why + ": " + describeWatching(c.Watching)
	case why != "":
		return why
	case c.Binds:
		return "binds"
	}
	return "ok"
}

type circuitAddCmd struct {
	changing
	Name  string   `arg:"" help:"A name for it."`
	Nodes string   `arg:"" help:"A hostlist of nodes or circuits. Each node must be registered, or in another circuit."`
	Power []string `arg:"" name:"limit" help:"The most that they may draw together, with its unit."`
}

func (cmd *circuitAddCmd) Run(ctx context.Context) error {
	return applyPower(ctx, &cmd.changing, cmd.Power, (*client.Client).AddCircuit, func(watts int64) api.AddCircuit {
		return api.AddCircuit{Change: cmd.change(), ListedCircuit: api.ListedCircuit{Name: cmd.Name, Nodes: cmd.Nodes, LimitW: watts}}
	})
}

type circuitSetCmd struct {
	changing
	Name  string   `arg:"" help:"The circuit."`
	Power []string `arg:"" name:"limit" help:"Its new limit, with its unit."`
}

func (cmd *circuitSetCmd) Run(ctx context.Context) error {
	return applyPower(ctx, &cmd.changing, cmd.Power, (*client.Client).SetLimit, func(watts int64) api.SetLimit {
		return api.SetLimit{Change: cmd.change(), Name: cmd.Name, LimitW: watts}
	})
}

type circuitRemoveCmd struct {
	changing
	Name string `arg:"" help:"The circuit."`
}

func (cmd *circuitRemoveCmd) Run(ctx context.Context) error {
	return apply(ctx, &cmd.changing, (*client.Client).RemoveCircuit, api.RemoveCircuit{Change: cmd.change(), Name: cmd.Name})
}

type circuitImportCmd struct {
	changing
	File  string `arg:"" help:"The file, or - for standard input."`
	Prune bool   `help:"Remove the circuits that the file does not list."`
}

// Help is kong's longer description.
func (*circuitImportCmd) Help() string {
	return `The file has a row for each circuit, in any order:

  name,nodes,limit
  row001,n[0001-0960],2.48MW
  rack001,n[0001-0064],178kW

Other columns are ignored. A limit needs its unit, in the cell or in the header, as in "limit (kW)". A circuit that exists takes the file's nodes and limit. If any row is refused, nothing is changed.`
}

func (cmd *circuitImportCmd) Run(ctx context.Context) error {
	file, err := readCircuitFile(cmd.File)
	if err != nil {
		return Report(err, cmd.JSON)
	}
	return apply(ctx, &cmd.changing, func(c *client.Client, ctx context.Context, request api.ImportCircuits) (api.Saved, error) {
		if err := checkSpills(ctx, c, file.spills, request); err != nil {
			return api.Saved{}, err
		}
		if cmd.JSON {
			return c.ImportCircuits(ctx, request)
		}
		before, err := c.Circuits(ctx, "")
		if err != nil {
			return api.Saved{}, err
		}
		saved, err := c.ImportCircuits(ctx, request)
		if err != nil {
			return saved, err
		}
		return saved, show(&cmd.common, compareCircuits(before.Circuits, request), printDifferences)
	}, api.ImportCircuits{Change: cmd.change(), Circuits: file.circuits, Prune: cmd.Prune})
}

type circuitConfirmCmd struct{ changing }

func (cmd *circuitConfirmCmd) Run(ctx context.Context) error {
	return apply(ctx, &cmd.changing, (*client.Client).ConfirmCircuits, api.ConfirmCircuits{Change: cmd.change()})
}
