package cli

import (
	"context"
	"fmt"
	"strings"

	"wattlease/internal/base/power"
	"wattlease/internal/operator/api"
	"wattlease/internal/operator/client"
)

type rampCmd struct {
	Get rampGetCmd `cmd:"" default:"withargs" aliases:"show" help:"Show how fast the machine's draw may rise."`
	Set rampSetCmd `cmd:"" help:"Bound how fast the machine's draw may rise, as in: ramp set 20MW/min --band 10MW"`
	Off rampOffCmd `cmd:"" help:"Let the draw rise at once again."`
}

type rampGetCmd struct{ common }

func (cmd *rampGetCmd) Run(ctx context.Context) error {
	return query(ctx, &cmd.common, (*client.Client).Limits, func(p printer, list api.Limits) { p.row("ramp", describeRamp(list.Schedule)) })
}

func describeRamp(s api.Schedule) string {
	rise := "the draw may rise by " + power.Rate(s.RampWPerMin).Beyond(exact(s.BandW))
	switch {
	case s.RampWPerMin == 0:
		return "off"
	case s.Ramping:
		return rise + ", which holds nodes back now"
	}
	return rise
}

type rampSetCmd struct {
	changing
	Rate []string    `arg:"" help:"Such as 2MW/min or 30kW/s."`
	Band power.Watts `placeholder:"POWER" help:"In any period the draw may rise by this much, plus the rate's worth, so that jobs can swing within it. Jobs that swing by more lose power: the reply and --dry-run say how much, and which band fits. None by default."`
}

func (cmd *rampSetCmd) Run(ctx context.Context) error {
	rate, err := power.ParseRate(strings.Join(cmd.Rate, " "))
	if err != nil {
		return Report(err, cmd.JSON)
	}
	cmd.afterSaving = func(*client.Client) (later bool) {
		if !cmd.JSON {
			fmt.Println(describeRamp(api.Schedule{RampWPerMin: int64(rate), BandW: int64(cmd.Band)}))
		}
		return false
	}
	return apply(ctx, &cmd.changing, (*client.Client).SetRamp, api.SetRamp{Change: cmd.change(), RampWPerMin: int64(rate), BandW: int64(cmd.Band)})
}

type rampOffCmd struct{ changing }

func (cmd *rampOffCmd) Run(ctx context.Context) error {
	return apply(ctx, &cmd.changing, (*client.Client).SetRamp, api.SetRamp{Change: cmd.change()})
}
