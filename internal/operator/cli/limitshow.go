package cli

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"wattlease/internal/operator/api"
	"wattlease/internal/operator/client"
)

type limitShowCmd struct {
	common
	Name string `arg:"" optional:"" help:"The limit's name. With none, one line for each limit of the last 13 months."`
	Last int    `placeholder:"N" default:"50" help:"Show at most this many periods. A daily limit has one for each day."`
}

func (cmd *limitShowCmd) Run(ctx context.Context) error {
	fetch := func(c *client.Client, ctx context.Context) (api.LimitReport, error) {
		return c.LimitPeriods(ctx, api.LimitQuery{Name: cmd.Name, Limit: cmd.Last})
	}
	return query(ctx, &cmd.common, fetch, cmd.print)
}

func (cmd *limitShowCmd) print(p printer, report api.LimitReport) {
	if report.OwnOnly {
		p.linef(seesOwnLimits)
	}
	switch {
	case len(report.Periods) == 0:
		p.linef("%s; `wattlease limit add` makes one", noLimits(report.OwnOnly, "no limit has been in effect"))
	case len(report.Periods) == 1 && cmd.Name != "":
		printLimitPeriod(p, report.Periods[0], report.TolerancePct)
	default:
		printLimitPeriods(p, report.Periods)
	}
	if slices.ContainsFunc(report.Periods, peaksAbove) {
		p.linef("while the nodes' settings fit a limit, readings up to %v%% above it are the sensors' error, and do not count as over", report.TolerancePct)
	}
	if report.More {
		p.linef("there are earlier periods; raise --last to see them")
	}
}

func peaksAbove(l api.LimitPeriod) bool { return l.PeakW != nil && *l.PeakW > l.LimitW }

func printLimitPeriod(p printer, l api.LimitPeriod, tolerancePct float64) {
	p.row("limit", l.Name+" of "+api.DescribeLimit(l.LimitW, l.Share, l.Circuit))
	p.row("time", l.When+map[string]string{api.LimitComing: ", still to come", api.LimitInEffect: ", in effect now"}[l.State])
	if l.Reason != "" {
		l.Actor += `, because "` + l.Reason + `"`
	}
	if p.row("set by", l.Actor); l.State == api.LimitComing {
		return
	}
	p.row("draw before", aboutOrUnknown(l.BeforeW))
	p.row("met", describeMet(l))
	p.row("mean", aboutOrUnknown(l.MeanW))
	p.row("peak", describePeak(l, tolerancePct))
	p.row("energy", energy(l.EnergyJ))
	p.row("over", api.Seconds(l.OverS))
	p.row("unmeasured", api.Seconds(l.UnmeasuredS))
	if m := l.Meter; m != nil {
		p.row("at the meter", fmt.Sprintf("a mean of %s, and a peak of %s", about(m.MeanW), about(m.PeakW)))
	}
	if q := l.HighestQuarter; q != nil {
		p.row("highest 15 min", describeQuarter(q))
	}
}

func printLimitPeriods(p printer, periods []api.LimitPeriod) {
	p.row("NAME", "LIMIT", "ON", "FROM", "UNTIL", "BEFORE", "MET", "MEAN", "PEAK-SINCE-MET", "OVER", "UNMEASURED", "WHO")
	for _, l := range periods {
		peak := aboutOrUnknown(l.PeakSinceMetW)
		if neverMet(l) {
			peak = "-"
		}
		p.row(l.Name, exact(l.LimitW), cmp.Or(l.Circuit, "(machine)"), stamp(l.From), stamp(l.Until), aboutOrUnknown(l.BeforeW), describeMet(l),
			aboutOrUnknown(l.MeanW), peak, secondsOrDash(l.OverS), secondsOrDash(l.UnmeasuredS), l.Actor)
	}
}

func neverMet(l api.LimitPeriod) bool { return l.Met.IsZero() && l.OverS > 0 }

func describeMet(l api.LimitPeriod) string {
	switch {
	case l.State == api.LimitComing:
		return "to come"
	case neverMet(l):
		return "no"
	case l.Met.IsZero():
		return "not known"
	case !l.Met.After(l.From):
		return "at its start"
	case l.OverS == 0 && l.UnmeasuredS > 0: // it may have been met before anything was measured
		return "after at most " + api.Seconds(l.Met.Sub(l.From).Seconds())
	}
	return "after " + api.Seconds(l.Met.Sub(l.From).Seconds())
}

func describePeak(l api.LimitPeriod, tolerancePct float64) string {
	peak := aboutOrUnknown(l.PeakW)
	switch {
	case !peaksAbove(l):
	case l.OverS == 0 && float64(*l.PeakW) > float64(l.LimitW)*(1+tolerancePct/100):
		peak += " if silent nodes and loads drew all that they may, so the limit may have been passed"
	case l.OverS == 0:
		peak += ", which passes the limit only by the sensors' error"
	case l.PeakSinceMetW != nil && *l.PeakSinceMetW < *l.PeakW:
		peak += fmt.Sprintf(", and %s once it was met", about(*l.PeakSinceMetW))
	}
	return peak
}
