package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"wattlease/internal/base/calendar"
	"wattlease/internal/base/power"
	"wattlease/internal/base/text"
	"wattlease/internal/operator/api"
	"wattlease/internal/operator/client"
)

type limitCmd struct {
	List    limitListCmd    `cmd:"" default:"withargs" help:"Show the limits that are in effect or still to come."`
	Show    limitShowCmd    `cmd:"" help:"Show whether the draw kept to a limit, also after its end."`
	Add     limitAddCmd     `cmd:"" help:"Add a limit, as in: limit add dr --less 20% --from +10m --for 2h"`
	Set     limitSetCmd     `cmd:"" help:"Extend or change a limit with no gap, as in: limit set dr --until 19:30"`
	Remove  limitRemoveCmd  `cmd:"" aliases:"delete" help:"End a limit. One with a ramp is left at that rate, unless you remove it again."`
	Confirm limitConfirmCmd `cmd:"" hidden:"" help:"Confirm only the limits after a recovery. 'wattlease confirm' does it all."`
}

type limitListCmd struct{ common }

func (cmd *limitListCmd) Run(ctx context.Context) error {
	return query(ctx, &cmd.common, (*client.Client).Limits, func(p printer, list api.Limits) {
		printCap(p, list.Cap)
		if list.OwnOnly {
			p.linef(seesOwnLimits)
		}
		if len(list.Limits) == 0 {
			p.linef("%s; `wattlease limit add` makes one, and `wattlease limit show` lists those that have ended", noLimits(list.OwnOnly, "there are no limits"))
			return
		}
		p.linef("")
		p.row("NAME", "LIMIT", "STATE", "RAMP", "BY", "WHEN", "REASON")
		for _, l := range list.Limits {
			p.row(l.Name, api.DescribeLimit(l.LimitW, l.Share, l.Circuit), limitState(l), orDash(rateOf(l.RampWPerMin)), l.Actor, l.When, orDash(l.Reason))
		}
	})
}

const seesOwnLimits = "this token sees only its own limits"

// noLimits returns the words for an empty list, which may speak of all limits only if the token sees all.
func noLimits(ownOnly bool, ofAll string) string {
	if ownOnly {
		return "it has none"
	}
	return ofAll
}

func limitState(l api.NamedLimit) string {
	state := strings.ReplaceAll(l.State, "_", " ")
	if l.NowW != 0 && l.NowW != l.LimitW {
		state += fmt.Sprintf(", now at %s", about(l.NowW))
	}
	if l.Binds {
		state += ", binds"
	}
	return state
}

func rateOf(perMinute int64) string {
	if perMinute == 0 {
		return ""
	}
	return power.Rate(perMinute).String()
}

func describeLimit(l api.NamedLimit) string {
	if l.Name != api.CapRamp {
		return fmt.Sprintf("%s of %s (%s): %s", l.Name, api.DescribeLimit(l.LimitW, l.Share, l.Circuit), limitState(l), l.When)
	}
	if l.From.IsZero() {
		return fmt.Sprintf("the cap is rising at %s, and is now at %s", rateOf(l.RampWPerMin), about(l.NowW))
	}
	return fmt.Sprintf("the cap is falling at %s, and is %s by %s", rateOf(l.RampWPerMin), exact(l.LimitW), calendar.Format(l.From.Local()))
}

// printSchedule is for status, which has room only for the first limits.
func printSchedule(p printer, s api.Schedule) {
	const shown = 5
	for _, l := range s.Limits[:min(shown, len(s.Limits))] {
		p.row("limit", describeLimit(l))
	}
	if more := len(s.Limits) - shown; more > 0 {
		p.row("limit", fmt.Sprintf("and %d more; `wattlease limit list` shows all", more))
	}
	for _, l := range s.Loads {
		if l.Circuits > 0 {
			p.row("load", fmt.Sprintf("%s is on %s (%s)", l.Name, text.Count(l.Circuits, "circuit", "circuits"), meterState(l)))
			continue
		}
		p.row("load", fmt.Sprintf("%s takes %s (%s)", l.Name, exact(l.LoadW), meterState(l)))
		if m := l.Meter; m.HasReading() && !l.Silent {
			p.row("meter", describeMeter(l))
		}
	}
	if q := s.HighestQuarter; q != nil {
		p.row("demand", "the highest 15-minute mean of the last 30 days is "+describeQuarter(q))
	}
	if s.RampWPerMin != 0 {
		p.row("ramp", describeRamp(s))
	}
}

type limitAddCmd struct {
	changing
	Name string `arg:"" help:"A name for it, such as the utility's number for the event."`
	limitFlags
	Circuit string `placeholder:"NAME" help:"Limit only this circuit, and not the whole machine."`
}

// Help is kong's longer description.
func (*limitAddCmd) Help() string {
	return `A limit starts now and never ends, unless you say otherwise. The lowest of all limits wins.

  wattlease limit add dr --less 20% --from +10m --for 2h
  wattlease limit add peak 20MW --days mon-fri --from 08:00 --until 18:00
  wattlease limit add winter 22MW --daily 16:00-19:00 --for 90d
  wattlease limit add cdu3 100kW --circuit rack001 --for 4h`
}

func (cmd *limitAddCmd) Run(ctx context.Context) error {
	terms, err := cmd.terms(api.NamedLimit{}, time.Now())
	request := api.AddLimit{Change: cmd.change(), Name: cmd.Name, Circuit: cmd.Circuit, LimitTerms: terms.LimitTerms}
	if cmd.From == "now" { // which is left to the roots' clocks
		request.From = time.Time{}
	}
	if err == nil && len(cmd.Power) == 0 && cmd.Less == "" {
		err = errors.New("give the limit a name and its power, as in `limit add dr 18MW`, or how much less, as in `limit add dr --less 20%`")
	}
	if err = cmp.Or(err, request.Check()); err != nil {
		return Report(err, cmd.JSON)
	}
	return applyLimit(ctx, &cmd.changing, cmd.Name, (*client.Client).AddLimit, request)
}

type limitSetCmd struct {
	changing
	Name string `arg:"" help:"The limit."`
	limitFlags
}

// Help is kong's longer description.
func (*limitSetCmd) Help() string {
	return `What you leave out stays as it is. Times are in the limit's zone, and --for counts from its start. If the limit repeats, a bare time of day or a --for under a day changes the hours of every day, and an --until with a date ends the repeating.

  wattlease limit set dr --until 19:30
  wattlease limit set dr --for +1h          # an hour longer
  wattlease limit set dr --less 30%
  wattlease limit set heat --until never`
}

func (cmd *limitSetCmd) Run(ctx context.Context) error {
	request := api.ChangeLimit{Change: cmd.change(), Name: cmd.Name}
	return applyLimit(ctx, &cmd.changing, cmd.Name, cmd.send, request)
}

// send reads the limit first, for the zone and the day of the times that were typed.
func (cmd *limitSetCmd) send(c *client.Client, ctx context.Context, r api.ChangeLimit) (api.Saved, error) { //nolint:revive // the order of a sender
	old, revision, err := findLimit(ctx, c, r.Name)
	if err != nil {
		return api.Saved{}, err
	}
	namedZone := cmd.Zone != ""
	cmd.Zone = cmp.Or(cmd.Zone, old.Zone)
	terms, err := cmd.terms(old, time.Now())
	r.Forever, r.LimitTerms = terms.Forever, terms.LimitTerms
	if cmd.buildsOn(old, terms) {
		r.IfRevision = cmp.Or(r.IfRevision, revision)
	}
	if !namedZone && cmp.Or(cmd.From, cmd.Until, r.Daily, r.Days) == "" {
		r.Zone = ""
	}
	if err = cmp.Or(err, r.Check()); err != nil {
		return api.Saved{}, err
	}
	return c.ChangeLimit(ctx, r)
}

// findLimit returns a zero limit if none has the name.
func findLimit(ctx context.Context, c *client.Client, name string) (_ api.NamedLimit, revision uint64, _ error) {
	list, err := c.Limits(ctx)
	if i := slices.IndexFunc(list.Limits, func(l api.NamedLimit) bool { return l.Name == name }); i >= 0 {
		return list.Limits[i], list.Revision, nil
	}
	return api.NamedLimit{}, list.Revision, err
}

func wholeSeconds(flag string, d time.Duration) (int64, error) {
	if d < 0 || d%time.Second != 0 {
		return 0, fmt.Errorf("%s must be a whole number of seconds, and not negative", flag)
	}
	return int64(d / time.Second), nil
}

// applyLimit prints back the limit that a change has made. It waits for one that is approaching too, as that may start in a moment.
func applyLimit[R any](ctx context.Context, f *changing, name string, send sender[R], request R) error {
	f.afterSaving = func(c *client.Client) (later bool) {
		state := f.printLimit(ctx, c, name)
		return state == api.LimitComing || state == api.LimitLeaving
	}
	return apply(ctx, f, send, request)
}

// printLimit returns the limit's state, or "" if it is not listed.
func (f *changing) printLimit(ctx context.Context, c *client.Client, name string) (state string) {
	l, _, _ := findLimit(ctx, c, name) // the change is saved either way, and the wait reports an outage
	if l.Name != "" && !f.JSON {
		fmt.Println(describeLimit(l))
	}
	return l.State
}

type limitRemoveCmd struct {
	changing
	Name string `arg:"" help:"The limit."`
}

func (cmd *limitRemoveCmd) Run(ctx context.Context) error {
	return applyLimit(ctx, &cmd.changing, cmd.Name, (*client.Client).RemoveLimit, api.RemoveLimit{Change: cmd.change(), Name: cmd.Name})
}

type limitConfirmCmd struct{ changing }

func (cmd *limitConfirmCmd) Run(ctx context.Context) error {
	return apply(ctx, &cmd.changing, (*client.Client).ConfirmLimits, api.ConfirmLimits{Change: cmd.change()})
}
