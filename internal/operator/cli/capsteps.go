package cli

import (
	"cmp"
	"context"
	"fmt"

	"wattlease/internal/base/power"
	"wattlease/internal/operator/api"
	"wattlease/internal/operator/client"
)

type capLowerCmd struct{ capStep }

func (cmd *capLowerCmd) Run(ctx context.Context) error { return cmd.take(ctx, "lowering", stepDown) }

type capRaiseCmd struct{ capStep }

func (cmd *capRaiseCmd) Run(ctx context.Context) error { return cmd.take(ctx, "raising", stepUp) }

type capStep struct {
	capChange
	Power []string `arg:"" help:"By how much, with its unit."`
}

// step is a change of the cap by an amount.
type step struct {
	from, to int64
	ramp     power.Rate // 0 for at once
}

// stepDown starts from the lowest point that a ramp has yet to pass: the end of a fall, or where a rise
// has got to. From anywhere higher, a lowering could let the machine take more. So could one that slowed a fall.
func stepDown(c api.Cap, amount int64, ramp power.Rate) (step, error) {
	from := cmp.Or(c.FallingToW, c.CapRampAtW, c.CapW)
	if amount >= from {
		return step{}, &exitError{exitRefused, fmt.Sprintf("refused: the cap is only %s, and can be lowered by at most %s, to %s",
			exact(from), exact(max(from-c.LowestW, 0)), exact(c.LowestW))}
	}
	if c.FallingToW != 0 && ramp != 0 {
		ramp = max(ramp, power.Rate(c.CapRampWPerMin))
	}
	return step{from, from - amount, ramp}, nil
}

// stepUp moves the end of a ramp and keeps its rate. If it ended the ramp, the machine would
// jump by all that is left of that, and in a fall it would jump down.
func stepUp(c api.Cap, amount int64, ramp power.Rate) (step, error) {
	from, present := cmp.Or(c.FallingToW, c.CapW), power.Rate(c.CapRampWPerMin)
	if from+amount < c.CapRampAtW && ramp > present {
		return step{}, &exitError{exitRefused, fmt.Sprintf("refused: the cap is at %s, and falling to %s at %s, so this raise would take power away sooner; leave out --ramp to move the end of that fall",
			exact(c.CapRampAtW), exact(from), present)}
	}
	return step{from, from + amount, cmp.Or(ramp, present)}, nil
}

// take ties the change to the cap that it read, so that it cannot undo another
// operator's change in between.
func (cmd *capStep) take(ctx context.Context, verb string, plan func(api.Cap, int64, power.Rate) (step, error)) error {
	return cmd.apply(ctx, func(c *client.Client, ctx context.Context, request api.SetCap) (api.Saved, error) {
		amount, err := parsePower(cmd.Power)
		if err != nil {
			return api.Saved{}, err
		}
		current, err := c.Cap(ctx)
		if err != nil {
			return api.Saved{}, err
		}
		if current.FormerW != 0 {
			return api.Saved{}, &exitError{exitRefused, "refused: no cap has been named yet; name one with `wattlease cap set`"}
		}
		s, err := plan(current, amount, cmd.Ramp)
		if err != nil {
			return api.Saved{}, err
		}
		cmd.Ramp = s.ramp
		request.CapW, request.RampWPerMin = s.to, int64(s.ramp)
		request.IfRevision = cmp.Or(request.IfRevision, current.Revision)
		if !cmd.JSON && !cmd.DryRun {
			fmt.Printf("%s the cap from %s to %s\n", verb, exact(s.from), exact(s.to))
		}
		return c.SetCap(ctx, request)
	})
}
