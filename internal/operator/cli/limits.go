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
	"wattlease/internal/operator/api"
	"wattlease/internal/operator/client"
)

type limitCmd struct {
	List    limitListCmd    `cmd:"" default:"withargs" help:"Show the limits that are in effect or still to come."`
	Add     limitAddCmd     `cmd:"" help:"Add a limit, as in: limit add dr-4711 18MW --from 'tomorrow 14:00' --until 18:00"`
	Remove  limitRemoveCmd  `cmd:"" help:"End a limit. One with a ramp is left at that rate, unless you remove it again."`
	Confirm limitConfirmCmd `cmd:"" help:"Say that the limits and loads are right after a recovery. Until then, nodes stay at their floors."`
}

type limitListCmd struct{ common }

func (cmd *limitListCmd) Run(ctx context.Context) error {
	return query(ctx, &cmd.common, (*client.Client).Limits, func(p printer, list api.Limits) {
		printCap(p, list.Cap)
		if len(list.Limits) == 0 {
			p.linef("there are no limits; `wattlease limit add` makes one")
			return
		}
		p.linef("")
		p.row("NAME", "LIMIT", "STATE", "RAMP", "BY", "WHEN", "REASON")
		for _, l := range list.Limits {
			p.row(l.Name, exact(l.LimitW), limitState(l), orDash(rateOf(l.RampWPerMin)), l.Actor, l.When, orDash(l.Reason))
		}
	})
}

func limitState(l api.NamedLimit) string {
	state := strings.ReplaceAll(l.State, "_", " ")
	if l.NowW > l.LimitW {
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
		return fmt.Sprintf("%s of %s (%s): %s", l.Name, exact(l.LimitW), limitState(l), l.When)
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
		p.row("load", fmt.Sprintf("%s takes %s (%s)", l.Name, exact(l.LoadW), meterState(l)))
	}
	if s.RampWPerMin != 0 {
		p.row("ramp", describeRamp(s))
	}
}

type limitAddCmd struct {
	changing
	Name  string         `arg:"" help:"A name for it, such as the utility's number for the event."`
	Power []string       `arg:"" name:"limit" help:"The most that the machine and the other loads may draw together, with its unit."`
	From  string         `placeholder:"TIME" help:"When it must be in force: 14:00 (today), 'tomorrow 14:00', '2027-01-06 14:00' or 2027-01-06T14:00+01:00. Now by default."`
	Until string         `placeholder:"TIME" xor:"end" help:"When it ends. A bare time of day is the next after its start. Never by default."`
	For   *time.Duration `placeholder:"4h" xor:"end" help:"How long it lasts."`
	Daily string         `placeholder:"22:00-06:00" help:"It is in effect only in these hours of each day."`
	Zone  string         `placeholder:"Europe/Berlin" help:"The zone of its times. This machine's by default."`
	Ramp  power.Rate     `placeholder:"RATE" help:"Approach and leave it at this rate, such as 1MW/min. It is still reached by its start."`
}

func (cmd *limitAddCmd) Run(ctx context.Context) error {
	request, err := cmd.request()
	if err != nil {
		return Report(err, cmd.JSON)
	}
	return applyLimit(ctx, &cmd.changing, cmd.Name, (*client.Client).AddLimit, request)
}

func (cmd *limitAddCmd) request() (api.AddLimit, error) {
	watts, err := parsePower(cmd.Power)
	if err != nil {
		return api.AddLimit{}, err
	}
	r := api.AddLimit{Change: cmd.change(), Name: cmd.Name, LimitW: watts, Daily: cmd.Daily, Zone: cmd.Zone, RampWPerMin: int64(cmd.Ramp)}
	for _, read := range []func(*api.AddLimit) error{cmd.readLength, cmd.readZone, cmd.readTimes} {
		if err := read(&r); err != nil {
			return api.AddLimit{}, err
		}
	}
	return r, r.Check()
}

func (cmd *limitAddCmd) readLength(r *api.AddLimit) (err error) {
	if cmd.For == nil {
		return nil
	}
	if *cmd.For == 0 {
		return errors.New("--for must be above zero")
	}
	r.ForS, err = wholeSeconds("--for", *cmd.For)
	return err
}

// readZone does without this machine's zone if the limit names no time.
func (cmd *limitAddCmd) readZone(r *api.AddLimit) (err error) {
	if r.Zone == "" {
		r.Zone, err = calendar.LocalZone()
	}
	if cmp.Or(cmd.From, cmd.Until, cmd.Daily) == "" {
		return nil
	}
	return err
}

func (cmd *limitAddCmd) readTimes(r *api.AddLimit) error {
	location, err := calendar.Location(r.Zone)
	if err != nil {
		return err
	}
	if err := cmd.checkZones(location); err != nil {
		return err
	}
	now := time.Now().In(location)
	start := now
	if cmd.From != "" && cmd.From != "now" { // which is left to the roots' clocks
		start, err = calendar.ParseStart(cmd.From, now)
		r.From = start
	}
	if err == nil && cmd.Until != "" {
		r.Until, err = calendar.ParseEnd(cmd.Until, now, start)
	}
	return err
}

// checkZones refuses to guess whether a time with no offset is in this machine's zone, or in that of another flag's time.
func (cmd *limitAddCmd) checkZones(local *time.Location) error {
	var foreign, bare string
	for _, text := range []string{cmd.From, cmd.Until, cmd.Daily} {
		switch t, hasOffset := calendar.ParseWithOffset(text); {
		case hasOffset && !calendar.SameOffset(t, local):
			foreign = text
		case !hasOffset && text != "" && !strings.EqualFold(text, "now"):
			bare = text
		}
	}
	if cmd.Zone != "" || foreign == "" || bare == "" {
		return nil
	}
	return fmt.Errorf("%.40q could be in this machine's zone, %s, or in that of %.40q; say which with --zone, as in --zone America/New_York", bare, local, foreign)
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
	list, _ := c.Limits(ctx) // the change is saved either way, and the wait reports an outage
	i := slices.IndexFunc(list.Limits, func(l api.NamedLimit) bool { return l.Name == name })
	if i < 0 {
		return ""
	}
	if !f.JSON {
		fmt.Println(describeLimit(list.Limits[i]))
	}
	return list.Limits[i].State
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
