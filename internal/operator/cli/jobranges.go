package cli

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"wattlease/internal/base/calendar"
	"wattlease/internal/base/power"
	"wattlease/internal/operator/api"
	"wattlease/internal/operator/client"
)

type jobSetCmd struct {
	changing
	ID  string `arg:"" help:"The job's id."`
	Min string `placeholder:"POWER" help:"What each node gets before any priority, as far as it wants that, or none. It gives way to a lower cap or limit."`
	Max string `placeholder:"POWER" help:"The most that each node gets, or none."`
}

func (cmd *jobSetCmd) Run(ctx context.Context) error {
	least, minErr := parseEnd(cmd.Min)
	most, maxErr := parseEnd(cmd.Max)
	request := api.SetJobRange{Change: cmd.change(), ID: cmd.ID, MinW: least, MaxW: most}
	if err := cmp.Or(minErr, maxErr, request.Check()); err != nil {
		return Report(err, cmd.JSON)
	}
	return apply(ctx, &cmd.changing, (*client.Client).SetJobRange, request)
}

// parseEnd reads one end of a range. It returns nil if that is not given.
func parseEnd(typed string) (end *int64, err error) {
	if typed != "" {
		end = new(int64)
	}
	if typed != "" && typed != "none" {
		*end, err = parsePower([]string{typed})
	}
	return end, err
}

type jobCheckCmd struct {
	common
	Nodes    string        `arg:"" help:"The nodes or circuits that it would run on, as a hostlist and not a count."`
	Want     power.Watts   `required:"" placeholder:"POWER" help:"What each node would draw if it could."`
	Priority string        `enum:"high,normal,low" default:"normal" help:"Low jobs go short first: ${enum}."`
	For      time.Duration `default:"4h" help:"How long it would run. The limits that start in that time count too."`
}

func (cmd *jobCheckCmd) Run(ctx context.Context) error {
	seconds, err := wholeSeconds("--for", cmd.For)
	if err != nil {
		return Report(err, cmd.JSON)
	}
	var check api.JobCheck
	err = query(ctx, &cmd.common, func(c *client.Client, ctx context.Context) (_ api.JobCheck, err error) {
		check, err = c.CheckJob(ctx, api.CheckJob{Nodes: cmd.Nodes, WantW: int64(cmd.Want), Priority: cmd.Priority, ForS: seconds})
		return check, err
	}, printJobCheck)
	if err == nil && check.Refused != "" {
		return &exitError{exitRefused, "the job's nodes that are off cannot be switched on: " + check.Refused}
	}
	if err == nil && !check.Fits {
		return &exitError{exitRefused, "the job would be throttled"}
	}
	return err
}

func printJobCheck(p printer, check api.JobCheck) {
	describe := func(when string, o *api.Outlook) {
		p.linef("%s, each node would get about %s of its %s", when, about(o.GetsW), exact(check.WantW))
		if o.Binds != "" {
			p.linef("what would bind: %s", o.Binds)
		}
		if o.Displaces {
			p.linef(displacesText)
		} else if len(o.Effects) == 0 {
			p.linef("no other job would lose power")
		}
		printEffects(p, o.Effects, "NOW", "AFTER")
	}
	describe("now", &check.Now)
	if check.Coming != nil {
		p.linef("")
		describe(fmt.Sprint("from ", calendar.Format(check.Coming.From.Local())), check.Coming)
	}
}
