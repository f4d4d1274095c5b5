package cli

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"

	"wattlease/internal/base/power"
	"wattlease/internal/base/text"
	"wattlease/internal/operator/api"
	"wattlease/internal/operator/client"
	"wattlease/internal/operator/warning"
)

type confirmCmd struct {
	changing
	goneFlag
	Cap  power.Watts `placeholder:"POWER" help:"Today's cap, if it is not the one shown or none named yet."`
	Feed power.Watts `placeholder:"POWER" help:"What the building delivers today, if it is not the feed shown."`
	Yes  bool        `short:"y" help:"Do not ask."`
}

// Help is kong's longer description.
func (*confirmCmd) Help() string {
	return `A restore, an accepted loss or a reboot of all roots that no cache vouches for may have lost a lowering or a revocation, so nodes stay at their floors until an admin confirms what was kept. If anything shown is wrong or missing, answer no, correct it as usual, and run this again. Nodes' keys are not shown: first repeat any revocation of one. With --dry-run it only shows that, and any refusal.`
}

// trusted is what a cluster will go by once its recovery is confirmed.
type trusted struct {
	CapW       int64  `json:"cap_w"`
	FormerCapW int64  `json:"former_cap_w,omitempty"` // while no cap is named
	FeedW      int64  `json:"feed_w"`
	Revision   uint64 `json:"revision"`
	api.Schedule
	Circuits []api.Circuit `json:"circuits"`
	Tokens   []api.Account `json:"tokens"`

	gone     string
	now      api.Cap
	warnings []api.Warning
	pending  []uint64 // the revisions that have set the named cap already, and are not yet enforced
}

func (cmd *confirmCmd) Run(ctx context.Context) error {
	if cmd.DryRun {
		return cmd.run(func(c *client.Client) error {
			t, err := cmd.read(ctx, c)
			if err != nil {
				return err
			}
			return errors.Join(show(&cmd.common, t, printTrusted), t.checkKeys(ctx, c))
		})
	}
	return apply(ctx, &cmd.changing, func(c *client.Client, ctx context.Context, change api.Change) (api.Saved, error) {
		t, err := cmd.read(ctx, c)
		if err == nil {
			err = t.checkKeys(ctx, c)
		}
		if err == nil {
			err = cmd.ask(t)
		}
		if err != nil {
			return api.Saved{}, err
		}
		return t.save(ctx, c, change, &cmd.earlier)
	}, cmd.change())
}

func (cmd *confirmCmd) read(ctx context.Context, c *client.Client) (trusted, error) {
	limits, err := c.Limits(ctx) // first, so that its revision is no later than anything that is shown
	if err != nil {
		return trusted{}, err
	}
	status, statusErr := c.Status(ctx)
	circuits, circuitsErr := c.Circuits(ctx, "")
	tokens, tokensErr := c.Tokens(ctx)
	now := limits.Cap
	t := trusted{
		CapW: cmp.Or(int64(cmd.Cap), now.CapW), FeedW: cmp.Or(int64(cmd.Feed), now.FeedW), Revision: now.Revision,
		FormerCapW: now.FormerW, Schedule: limits.Schedule, Circuits: circuits.Circuits, Tokens: tokens, now: now, warnings: status.Warnings,
		gone: cmd.Gone,
	}
	for _, p := range status.Pending {
		if cmd.Cap != 0 && t.CapW == now.CapW && (p.Action == "restore" || p.Action == "set_cap") {
			t.pending = append(t.pending, p.Revision)
		}
	}
	switch err = cmp.Or(statusErr, circuitsErr, tokensErr); {
	case err != nil:
		return t, err
	case !slices.ContainsFunc([]*warning.Kind{warning.CapUnnamed, warning.CircuitsInDoubt, warning.LimitsInDoubt, warning.TokensInDoubt, warning.DisksInDoubt}, t.awaits):
		return t, &exitError{exitRefused, "no recovery waits to be confirmed; `wattlease status` shows what holds now"}
	case t.CapW > t.FeedW:
		return t, &exitError{exitRefused, fmt.Sprintf("a cap of %s is above the feed of %s; name another with --cap or --feed", exact(t.CapW), exact(t.FeedW))}
	case t.CapW != now.CapW && t.CapW < now.LowestW:
		return t, &exitError{exitRefused, fmt.Sprintf("a cap of %s does not fit the floors and loads of %s; name another with --cap", exact(t.CapW), exact(now.LowestW))}
	}
	return t, nil
}

// checkKeys returns the refusal that the last step of save would get, so that the earlier steps are not saved in vain.
func (t trusted) checkKeys(ctx context.Context, c *client.Client) (err error) {
	if t.awaits(warning.TokensInDoubt) {
		_, err = c.ConfirmTokens(ctx, api.ConfirmTokens{Change: api.Change{DryRun: true}, Gone: t.gone})
	}
	return err
}

func (t trusted) awaits(kind *warning.Kind) bool { return kind.IsAmong(t.warnings) }

// printTrusted ends with the cap and the feed, which thousands of circuits would otherwise push off the screen.
func printTrusted(p printer, t trusted) {
	for _, c := range t.Circuits {
		p.row("circuit", fmt.Sprintf("%s: %s on %s", c.Name, exact(c.LimitW), brief(c.Members)))
	}
	for _, a := range t.Tokens {
		p.row("token", fmt.Sprintf("%s: %s", a.Name, a.Role))
	}
	for _, l := range t.Limits {
		p.row("limit", fmt.Sprintf("%s: %s %s", l.Name, api.DescribeLimit(l.LimitW, l.Share, l.Circuit), l.When))
	}
	printSchedule(p, api.Schedule{Loads: t.Loads, RampWPerMin: t.RampWPerMin, BandW: t.BandW})
	p.row("in all", strings.Join([]string{
		text.Count(len(t.Circuits), "circuit", "circuits"), text.Count(len(t.Tokens), "token", "tokens"),
		text.Count(len(t.Limits), "limit", "limits"), text.Count(len(t.Loads), "load", "loads"),
	}, ", "))
	if t.CapW == 0 {
		p.row("cap", exact(t.FormerCapW).String()+" was the last known, but there is none now: nodes stay at their floors until --cap or `wattlease cap set` names one")
	} else {
		p.row("cap", exact(t.CapW))
	}
	p.row("feed", exact(t.FeedW))
}

// ask shows what will be trusted, and returns nil if the person at the terminal agrees. The end of the input is a no.
func (cmd *confirmCmd) ask(t trusted) error {
	if cmd.Yes && t.now.CapW == 0 && (cmd.Cap == 0 || cmd.Feed == 0) { // nobody would have looked at them
		return &exitError{exitRefused, "the recovery named no cap, and a lowering may have been lost: with --yes, give --cap and --feed"}
	}
	if !cmd.JSON {
		if err := show(&cmd.common, t, printTrusted); err != nil {
			return err
		}
	}
	if cmd.Yes || !cmd.JSON && agrees("Is all of this right today?") {
		return nil
	}
	return &exitError{exitRefused, "nothing was confirmed; correct what is wrong and run this again, or give --yes"}
}

func agrees(question string) bool {
	fmt.Fprint(os.Stderr, question, " [y/N] ")
	answer, _ := bufio.NewReader(os.Stdin).ReadString('\n')
	return slices.Contains([]string{"y", "yes"}, strings.ToLower(strings.TrimSpace(answer)))
}

// save confirms each part by a change of its own, returns the last, and lists the revisions of the others. Each is refused if anybody has changed
// anything since the one before, so only what was shown is confirmed. No node rises until the last has been saved.
func (t trusted) save(ctx context.Context, c *client.Client, change api.Change, earlier *[]uint64) (last api.Saved, err error) {
	*earlier = append(*earlier, t.pending...)
	step := func(needed bool, send func() (api.Saved, error)) {
		if needed && err == nil {
			if last.Revision != 0 {
				*earlier = append(*earlier, last.Revision)
			}
			change.IfRevision = cmp.Or(last.Revision, change.IfRevision, t.Revision)
			last, err = send()
		}
	}
	setFeed := func() (api.Saved, error) { return c.SetFeed(ctx, api.SetFeed{Change: change, FeedW: t.FeedW}) }
	newFeed := t.FeedW != t.now.FeedW || t.now.CapW == 0 // or the first cap would become the feed
	step(newFeed && t.FeedW >= t.now.CapW, setFeed)
	step(t.CapW != t.now.CapW, func() (api.Saved, error) { return c.SetCap(ctx, api.SetCap{Change: change, CapW: t.CapW}) })
	step(newFeed && t.FeedW < t.now.CapW, setFeed) // no feed may be under the cap
	step(t.awaits(warning.CircuitsInDoubt), func() (api.Saved, error) { return c.ConfirmCircuits(ctx, api.ConfirmCircuits{Change: change}) })
	step(t.awaits(warning.LimitsInDoubt) || t.awaits(warning.DisksInDoubt), func() (api.Saved, error) {
		return c.ConfirmLimits(ctx, api.ConfirmLimits{Change: change})
	})
	step(t.awaits(warning.TokensInDoubt), func() (api.Saved, error) {
		return c.ConfirmTokens(ctx, api.ConfirmTokens{Change: change, Gone: t.gone})
	})
	return last, err
}
