package cli

import (
	"context"
	"fmt"

	"wattlease/internal/base/power"
	"wattlease/internal/operator/api"
	"wattlease/internal/operator/client"
)

type capCmd struct {
	Get   capGetCmd   `cmd:"" default:"withargs" help:"Show the cap, and whether it is enforced."`
	Set   capSetCmd   `cmd:"" help:"Set the cap, as in: cap set 18MW"`
	Lower capLowerCmd `cmd:"" help:"Lower the cap for good, as in: cap lower 6MW. For some hours, use: limit add"`
	Raise capRaiseCmd `cmd:"" help:"Raise the cap by an amount, as in: cap raise 6MW"`
}

type capGetCmd struct{ common }

func (cmd *capGetCmd) Run(ctx context.Context) error {
	return query(ctx, &cmd.common, (*client.Client).Cap, func(p printer, c api.Cap) {
		printCap(p, c)
		takers := "the floors"
		if c.LoadsW != 0 {
			takers += " and other loads"
		}
		p.row("lowest", fmt.Sprintf("%s, which %s take", exact(c.LowestW), takers))
		p.row("highest", fmt.Sprintf("%s, which is the feed", exact(c.FeedW)))
		p.row("revision", c.Revision)
	})
}

// printCap has a second row if the machine is held under less than the cap.
func printCap(p printer, c api.Cap) {
	if c.CeilingW == c.CapW {
		p.row("cap", describeCeiling(c))
		return
	}
	source := "the cap"
	if c.BindingLimit != "" {
		source = "limit " + c.BindingLimit
	}
	if c.BindingLimit == api.CapRamp {
		source = "the cap's ramp"
	}
	if c.LoadsW != 0 {
		source += fmt.Sprintf(" less other loads of %s", exact(c.LoadsW))
	}
	p.row("cap", exact(c.CapW))
	p.row("ceiling", fmt.Sprintf("%s; set by %s", describeCeiling(c), source))
}

func describeCeiling(c api.Cap) string {
	if c.FormerW != 0 {
		return fmt.Sprintf("none named yet; the nodes are held at their floors, and may take %s", about(c.EnforcedW))
	}
	if c.Approaching && (c.Standing == api.Over || c.Standing == api.Unconfirmed) {
		return fmt.Sprintf("%s, and the nodes are being cut to that ahead of time", exact(c.CeilingW))
	}
	if why := whyUnenforced(c.Standing, c.CeilingW, c.EnforcedW, c.Overdrawn); why != "" {
		return fmt.Sprintf("%s saved, but %s", exact(c.CeilingW), why)
	}
	return fmt.Sprintf("%s, enforced", exact(c.CeilingW))
}

// capChange holds the flags of every command that changes the cap.
type capChange struct {
	changing
	Ramp power.Rate `placeholder:"RATE" help:"Go there at this rate, such as 1MW/min, and do not wait for that."`
}

func (f *capChange) apply(ctx context.Context, send sender[api.SetCap]) error {
	request := api.SetCap{Change: f.change(), RampWPerMin: int64(f.Ramp)}
	f.afterSaving = func(c *client.Client) (later bool) {
		return f.Ramp != 0 && f.printLimit(ctx, c, api.CapRamp) != ""
	}
	return apply(ctx, &f.changing, send, request)
}

type capSetCmd struct {
	capChange
	Power []string `arg:"" help:"The new cap, with its unit: 24MW, 24 MW or 24000kW."`
}

func (cmd *capSetCmd) Run(ctx context.Context) error {
	return cmd.apply(ctx, func(c *client.Client, ctx context.Context, request api.SetCap) (api.Saved, error) {
		watts, err := parsePower(cmd.Power)
		if err != nil {
			return api.Saved{}, err
		}
		request.CapW = watts
		return c.SetCap(ctx, request)
	})
}

type feedCmd struct {
	Get feedGetCmd `cmd:"" default:"withargs" help:"Show the feed."`
	Set feedSetCmd `cmd:"" help:"Set the feed, as in: feed set 26MW. Only an admin may, and the cap stays as it is."`
}

type feedGetCmd struct{ common }

func (cmd *feedGetCmd) Run(ctx context.Context) error {
	return query(ctx, &cmd.common, (*client.Client).Cap, func(p printer, c api.Cap) {
		p.row("feed", exact(c.FeedW))
		printCap(p, c)
		p.row("revision", c.Revision)
	})
}

type feedSetCmd struct {
	changing
	Power []string `arg:"" help:"What the building delivers, with its unit."`
}

func (cmd *feedSetCmd) Run(ctx context.Context) error {
	return applyPower(ctx, &cmd.changing, cmd.Power, (*client.Client).SetFeed, func(watts int64) api.SetFeed {
		return api.SetFeed{Change: cmd.change(), FeedW: watts}
	})
}
