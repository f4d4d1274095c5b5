package cli

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"wattlease/internal/base/calendar"
	"wattlease/internal/base/power"
	"wattlease/internal/base/text"
	"wattlease/internal/operator/api"
	"wattlease/internal/operator/client"
)

type loadCmd struct {
	List   loadListCmd   `cmd:"" default:"withargs" help:"Show the other loads, and whether their meters are heard."`
	Set    loadSetCmd    `cmd:"" help:"Give a meter's reading, as in: load set cooling 3.1MW --ttl 60s --fallback 4MW"`
	Remove loadRemoveCmd `cmd:"" help:"Forget a load."`
}

type loadListCmd struct{ common }

func (cmd *loadListCmd) Run(ctx context.Context) error {
	return query(ctx, &cmd.common, (*client.Client).Limits, func(p printer, list api.Limits) {
		if len(list.Loads) == 0 {
			p.linef("there are no other loads; `wattlease load set` gives one")
			return
		}
		p.row("NAME", "TAKES", "STATE", "READING", "TTL", "FALLBACK", "READ")
		for _, l := range list.Loads {
			if l.Circuits > 0 {
				p.row(l.Name, text.Count(l.Circuits, "circuit", "circuits"), meterState(l), "-", fmt.Sprint(l.TTLS, "s"), "-", calendar.Format(l.Read.Local()))
				continue
			}
			ttl, fallback := "-", "-"
			if l.TTLS != 0 {
				ttl, fallback = fmt.Sprint(l.TTLS, "s"), exact(max(l.FallbackW, l.ReadingW)).String()
			}
			p.row(l.Name, exact(l.LoadW), meterState(l), exact(l.ReadingW), ttl, fallback, calendar.Format(l.Read.Local()))
		}
	})
}

func meterState(l api.Load) string {
	switch {
	case l.BehindMeter:
		return "behind the site's meter"
	case l.Impossible:
		return "impossible reading"
	case l.Silent:
		return "meter silent"
	case l.TTLS == 0 && l.FallbackW == 0 && !l.Meter.HasReading(): // the sum of a hall's loads has no TTL of its own
		return "fixed"
	case l.Meter.ByReader && !l.Meter.HasReading():
		return "no reading yet"
	}
	return "metered"
}

// describeMeter is for a load whose reader has a reading.
func describeMeter(l api.Load) string {
	m := l.Meter
	words := fmt.Sprintf("%s reads %s", l.Name, about(m.ReadingW))
	if m.IncludesNodes {
		words += fmt.Sprintf(", of which %s is not the nodes'", about(m.OtherW))
	}
	return words + fmt.Sprintf("; the margin is %s", about(max(l.LoadW-m.OtherW, 0)))
}

type loadSetCmd struct {
	changing
	Name     string         `arg:"" help:"The load, which may be new."`
	Power    []string       `arg:"" name:"reading" help:"What it draws, with its unit."`
	TTL      *time.Duration `name:"ttl" placeholder:"60s" help:"How long after a reading the fallback must be in force, or 0 for never. Cuts begin 10 s and the devices' settle earlier, so give that much more than the longest time between readings: 12s, or 16s on redfish. As before by default."`
	Fallback *string        `placeholder:"POWER" help:"What it counts for after that, unless its last reading is more. As before by default."`
}

func (cmd *loadSetCmd) Run(ctx context.Context) error {
	request := api.SetLoad{Change: cmd.change(), Name: cmd.Name}
	reading, readingErr := power.ParseReading(strings.Join(cmd.Power, " "))
	request.LoadW = int64(reading)
	var ttlErr, fallbackErr error
	if cmd.TTL != nil {
		request.TTLS = new(int64)
		*request.TTLS, ttlErr = wholeSeconds("--ttl", *cmd.TTL)
	}
	if cmd.Fallback != nil {
		var fallback power.Watts
		fallback, fallbackErr = power.ParseReading(*cmd.Fallback)
		request.FallbackW = new(int64(fallback))
	}
	if err := errors.Join(readingErr, ttlErr, fallbackErr); err != nil {
		return Report(err, cmd.JSON)
	}
	return apply(ctx, &cmd.changing, func(c *client.Client, ctx context.Context, request api.SetLoad) (api.Saved, error) {
		saved, err := c.SetLoad(ctx, request)
		// A note says that the floors do not fit. A meter's loop must not wait for room that cannot be made.
		cmd.NoWait = cmd.NoWait || saved.Note != ""
		return saved, err
	}, request)
}

type loadRemoveCmd struct {
	changing
	Name string `arg:"" help:"The load."`
}

func (cmd *loadRemoveCmd) Run(ctx context.Context) error {
	return apply(ctx, &cmd.changing, (*client.Client).RemoveLoad, api.RemoveLoad{Change: cmd.change(), Name: cmd.Name})
}
