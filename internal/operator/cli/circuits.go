package cli

import (
	"context"
	"fmt"
	"strings"

	"wattlease/internal/base/hostlist"
	"wattlease/internal/operator/api"
	"wattlease/internal/operator/client"
)

type circuitCmd struct {
	List    circuitListCmd    `cmd:"" default:"withargs" help:"Show the circuits as a tree, with their draws and margins."`
	Add     circuitAddCmd     `cmd:"" help:"Give some nodes a limit of their own, as in: circuit add rack001 'n[0001-0064]' 178kW"`
	Set     circuitSetCmd     `cmd:"" help:"Set a circuit's limit, as in: circuit set rack001 150kW"`
	Remove  circuitRemoveCmd  `cmd:"" help:"End a circuit. Those inside it stay."`
	Import  circuitImportCmd  `cmd:"" help:"Add and change circuits from a CSV file of name, nodes and limit, as one change."`
	Confirm circuitConfirmCmd `cmd:"" hidden:"" help:"Confirm only the circuits after a recovery; see 'wattlease confirm'."`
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
			p.row(indent+c.Name, exact(c.LimitW), drawOf(c.Usage), marginOf(c), about(c.FloorsW), stateOf(c), brief(c.Members))
		}
	})
}

// marginOf gives only the least where some nodes do not answer.
func marginOf(c api.Circuit) string {
	if c.UnmeasuredW > 0 {
		return fmt.Sprintf("at least %s", about(c.MarginW))
	}
	return about(c.MarginW).String()
}

func stateOf(c api.Circuit) string {
	switch {
	case c.Advisory != nil:
		return c.Advisory.Text
	case c.EnforcedW > c.LimitW:
		return fmt.Sprintf("NOT in force: may take %s", about(c.EnforcedW))
	case c.Unsensed:
		return "not yet known to be in force"
	case c.Binds:
		return "binds"
	}
	return "ok"
}

type circuitAddCmd struct {
	changing
	Name  string `arg:"" help:"A name for it."`
	Nodes string `arg:"" help:"A hostlist of registered nodes."`
	Power watts  `arg:"" name:"limit" help:"The most that they may draw together, with its unit."`
}

func (cmd *circuitAddCmd) Run(ctx context.Context) error {
	return cmd.apply(ctx, api.AddCircuit{ListedCircuit: api.ListedCircuit{Name: cmd.Name, Nodes: cmd.Nodes, LimitW: int64(cmd.Power)}})
}

type circuitSetCmd struct {
	changing
	Name  string `arg:"" help:"The circuit."`
	Power watts  `arg:"" name:"limit" help:"Its new limit, with its unit."`
}

func (cmd *circuitSetCmd) Run(ctx context.Context) error {
	return cmd.apply(ctx, api.SetLimit{Name: cmd.Name, LimitW: int64(cmd.Power)})
}

type circuitRemoveCmd struct {
	changing
	Name string `arg:"" help:"The circuit."`
}

func (cmd *circuitRemoveCmd) Run(ctx context.Context) error {
	return cmd.apply(ctx, api.RemoveCircuit{Name: cmd.Name})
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

Nodes may also be a range, such as gpu001-gpu032, or a list of other circuits. Or the file has a row for each device, under node,rack,limit. Other columns are ignored. A limit needs its unit, in the cell or in the header, as in "limit (kW)". A circuit that exists takes the file's nodes and limit. If any row is refused, nothing is changed.`
}

func (cmd *circuitImportCmd) Run(ctx context.Context) error {
	file, err := readCircuitFile(cmd.File)
	if err != nil {
		return Report(err, cmd.JSON)
	}
	return cmd.applyBy(ctx, func(c *client.Client) (api.Saved, error) {
		request := api.ImportCircuits{Prune: cmd.Prune}
		before, err := c.Circuits(ctx, "")
		if err != nil {
			return api.Saved{}, err
		}
		registered, err := registeredNodes(ctx, c)
		if err != nil {
			return api.Saved{}, err
		}
		if request.Circuits, err = file.resolve(registered, before.Circuits, cmd.Prune); err != nil {
			return api.Saved{}, fmt.Errorf("%s: %w", cmd.File, err)
		}
		saved, err := cmd.save(ctx, c, request)
		if err != nil {
			return saved, err
		}
		for _, note := range file.notes {
			notef("note: %s", note)
		}
		if cmd.JSON {
			return saved, nil
		}
		return saved, show(&cmd.common, compareCircuits(before.Circuits, request), printDifferences)
	})
}

// registeredNodes asks for the floors, which name all nodes that are on in a few hostlists.
func registeredNodes(ctx context.Context, c *client.Client) (names []string, _ error) {
	floors, err := c.Floors(ctx)
	if err != nil {
		return nil, err
	}
	for _, floor := range floors {
		nodes, _ := hostlist.Expand(floor.Nodes) // the roots have written it
		names = append(names, nodes...)
	}
	off, err := c.Nodes(ctx, "", api.NodeOff)
	for _, n := range off {
		names = append(names, n.Name)
	}
	return names, err
}

type circuitConfirmCmd struct{ changing }

func (cmd *circuitConfirmCmd) Run(ctx context.Context) error {
	return cmd.apply(ctx, api.ConfirmCircuits{})
}
