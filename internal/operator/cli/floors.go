package cli

import (
	"context"

	"wattlease/internal/operator/api"
	"wattlease/internal/operator/client"
)

type floorCmd struct {
	List floorListCmd `cmd:"" default:"withargs" aliases:"get" help:"Show the nodes' floors."`
	Set  floorSetCmd  `cmd:"" help:"Set the floor of some nodes, as in: floor set 'n[0001-0064]' 1.5kW"`
}

type floorListCmd struct{ common }

func (cmd *floorListCmd) Run(ctx context.Context) error {
	return query(ctx, &cmd.common, (*client.Client).Floors, func(p printer, floors []api.Floor) {
		p.row("FLOOR", "COUNT", "NODES", "NOT YET ENFORCED ON")
		for _, f := range floors {
			p.row(exact(f.FloorW), f.Count, brief(f.Nodes), orDash(brief(f.WaitingFor)))
		}
	})
}

type floorSetCmd struct {
	changing
	Nodes string   `arg:"" help:"A hostlist of nodes or circuits."`
	Power []string `arg:"" help:"Each node's new floor, with its unit."`
}

func (cmd *floorSetCmd) Run(ctx context.Context) error {
	return applyPower(ctx, &cmd.changing, cmd.Power, (*client.Client).SetFloor, func(watts int64) api.SetFloor {
		return api.SetFloor{Change: cmd.change(), Nodes: cmd.Nodes, FloorW: watts}
	})
}
