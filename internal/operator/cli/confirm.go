package cli

import (
	"bufio"
	"cmp"
	"context"
	"fmt"
	"os"
	"slices"
	"strings"

	"wattlease/internal/base/power"
	"wattlease/internal/base/text"
	"wattlease/internal/operator/api"
	"wattlease/internal/operator/client"
)

type confirmCmd struct {
	changing
	Cap  power.Watts `placeholder:"POWER" help:"Today's cap, if it is not the last one known."`
	Feed power.Watts `placeholder:"POWER" help:"What the building delivers today, if it is not the last feed known. Only an admin may."`
	Yes  bool        `short:"y" help:"Do not ask."`
}

// Help is kong's longer description.
func (*confirmCmd) Help() string {
	return `A restore or an accepted loss may have lost a lowering, so nodes stay at their floors until this command. If a circuit, a limit or a load is wrong or missing, answer no, correct it as usual, and run this again. With --dry-run it only shows them.`
}

// trusted is what a cluster will go by once its recovery is confirmed.
type trusted struct {
	CapW     int64  `json:"cap_w"`
	FeedW    int64  `json:"feed_w"`
	Revision uint64 `json:"revision"`
	api.Schedule
	Circuits []api.Circuit `json:"circuits"`

	now     api.Cap
	isAdmin bool
}

func (cmd *confirmCmd) Run(ctx context.Context) error {
	var t trusted
	err := cmd.run(func(c *client.Client) (err error) {
		if t, err = cmd.read(ctx, c); err != nil || cmd.JSON && !cmd.DryRun {
			return err
		}
		return show(&cmd.common, t, printTrusted)
	})
	switch {
	case err != nil || cmd.DryRun:
		return err
	case !cmd.Yes && (cmd.JSON || !agrees("Is all of this right today?")):
		return Report(&exitError{exitRefused, "nothing was confirmed; correct what is wrong and run this again, or give --yes"}, cmd.JSON)
	}
	return cmd.applyBy(ctx, func(c *client.Client) (api.Saved, error) { return t.save(ctx, c, cmd.change()) })
}

func (cmd *confirmCmd) read(ctx context.Context, c *client.Client) (t trusted, _ error) {
	limits, err := c.Limits(ctx) // first, so that its revision is no later than anything that is shown
	if err != nil {
		return t, err
	}
	circuits, err := c.Circuits(ctx, "")
	account, accountErr := c.WhoAmI(ctx)
	now := limits.Cap
	t = trusted{
		CapW: cmp.Or(int64(cmd.Cap), now.CapW, now.FormerW), FeedW: cmp.Or(int64(cmd.Feed), now.FeedW), Revision: now.Revision,
		Schedule: limits.Schedule, Circuits: circuits.Circuits, now: now, isAdmin: account.Role == api.RoleAdmin,
	}
	switch {
	case err != nil || accountErr != nil:
		return t, cmp.Or(err, accountErr)
	case len(now.Unconfirmed) == 0:
		return t, &exitError{exitRefused, "no recovery waits to be confirmed; `wattlease status` shows what holds now"}
	case cmd.Feed != 0 && !t.isAdmin:
		return t, &exitError{exitDenied, "only an admin may name the feed; leave out --feed"}
	case t.CapW > t.FeedW:
		return t, &exitError{exitRefused, fmt.Sprintf("a cap of %s is above the feed of %s; name another with --cap or --feed", exact(t.CapW), exact(t.FeedW))}
	case !t.isAdmin && t.lacks(api.UnconfirmedFeed): // the roots then take the cap for it
		t.FeedW = t.CapW
	}
	return t, nil
}

func (t trusted) lacks(part string) bool { return slices.Contains(t.now.Unconfirmed, part) }

// printTrusted ends with the cap and the feed, which thousands of circuits would otherwise push off the screen.
func printTrusted(p printer, t trusted) {
	for _, c := range t.Circuits {
		p.row("circuit", fmt.Sprintf("%s: %s on %s", c.Name, exact(c.LimitW), brief(c.Members)))
	}
	for _, l := range t.Limits {
		p.row("limit", fmt.Sprintf("%s: %s %s", l.Name, exact(l.LimitW), l.When))
	}
	printSchedule(p, api.Schedule{Loads: t.Loads, RampWPerMin: t.RampWPerMin})
	p.row("in all", fmt.Sprintf("%s, %s, %s", text.Count(len(t.Circuits), "circuit", "circuits"), text.Count(len(t.Limits), "limit", "limits"), text.Count(len(t.Loads), "load", "loads")))
	p.row("cap", exact(t.CapW))
	if t.FeedW < t.now.FeedW && !t.isAdmin {
		p.row("feed", fmt.Sprintf("%s, since only an admin may confirm the %s that it was", exact(t.FeedW), exact(t.now.FeedW)))
	} else {
		p.row("feed", exact(t.FeedW))
	}
}

// agrees asks the person at the terminal. The end of the input is a no.
func agrees(question string) bool {
	fmt.Fprint(os.Stderr, question, " [y/N] ")
	answer, _ := bufio.NewReader(os.Stdin).ReadString('\n')
	return slices.Contains([]string{"y", "yes"}, strings.ToLower(strings.TrimSpace(answer)))
}

// save confirms each part by a change of its own, and returns the cap's if there is one. Each is refused if anybody has
// changed anything since the one before, so only what was shown is confirmed. No node rises until the last has been saved.
func (t trusted) save(ctx context.Context, c *client.Client, change api.Change) (last api.Saved, err error) {
	last.Revision = cmp.Or(change.IfRevision, t.Revision)
	step := func(needed bool, request api.Request) {
		if needed && err == nil {
			change.IfRevision = last.Revision
			last, err = c.Change(ctx, api.With(request, change))
		}
	}
	setFeed := api.SetFeed{FeedW: t.FeedW}
	newFeed := t.isAdmin && (t.lacks(api.UnconfirmedFeed) || t.FeedW != t.now.FeedW)
	step(newFeed && t.FeedW >= t.now.CapW, setFeed)
	step(t.CapW != t.now.CapW, api.SetCap{CapW: t.CapW})
	capSet := last.Revision
	step(newFeed && t.FeedW < t.now.CapW, setFeed) // no feed may be under the cap
	step(t.lacks(api.UnconfirmedCircuits), api.ConfirmCircuits{})
	step(t.lacks(api.UnconfirmedLimits), api.ConfirmLimits{})
	if t.CapW != t.now.CapW {
		return api.Saved{Revision: capSet}, err
	}
	return last, err
}
