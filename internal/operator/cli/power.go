package cli

import (
	"bufio"
	"cmp"
	"context"
	"fmt"
	"math"
	"os"
	"time"

	"wattlease/internal/base/calendar"
	"wattlease/internal/operator/api"
	"wattlease/internal/operator/client"
)

type powerCmd struct {
	tabular
	Since string `aliases:"from" placeholder:"TIME" help:"The start: 12h, 7d, 'yesterday 22:00' or 2026-12-01. By default an hour before the end."`
	Until string `aliases:"to" placeholder:"TIME" help:"The end, or the last day. By default now."`
	Step  string `placeholder:"LENGTH" help:"One row for each: 1m, 15m, 1h or 1d. By default it fits the time."`
}

func parseStep(text string) (seconds int64, _ error) {
	step, err := calendar.ParseLength(cmp.Or(text, "0"))
	if err != nil || text != "" && step <= 0 || step%time.Minute != 0 {
		return 0, fmt.Errorf("the draw is kept by the minute, so give a step of whole minutes, such as 1m, 15m, 1h or 1d, and not %.40q", text)
	}
	return int64(step / time.Second), nil
}

func (cmd *powerCmd) Run(ctx context.Context) error {
	since, until, periodErr := calendar.ParsePeriod(cmd.Since, cmd.Until, time.Now())
	step, stepErr := parseStep(cmd.Step)
	if err := cmp.Or(periodErr, stepErr); err != nil {
		return Report(err, cmd.JSON)
	}
	zone, _ := calendar.LocalZone() // with none, the steps follow UTC
	return cmd.run(func(c *client.Client) error {
		report, err := c.Power(ctx, api.PowerQuery{Since: since, Until: until, StepS: step, Zone: zone})
		switch {
		case err != nil:
			return err
		case report.Oldest.IsZero():
			notef("note: no draw has been recorded yet; that begins once every root runs this version")
		case len(report.Steps) == 0 || !since.IsZero() && since.Before(report.Oldest):
			notef("note: the record begins at %s", stamp(report.Oldest))
		}
		if cmd.CSV {
			return writePowerCSV(report)
		}
		return show(&cmd.common, report, printPower)
	})
}

func printPower(p printer, report api.PowerReport) {
	metered := report.HighestQuarter != nil
	row := func(name string, s api.PowerStep) {
		ceiling := aboutOrUnknown(s.LowestCeilingW)
		if highest := aboutOrUnknown(s.HighestCeilingW); highest != ceiling {
			ceiling += " to " + highest
		}
		cells := []any{name, aboutOrUnknown(s.MeanW), aboutOrUnknown(s.PeakW), ceiling, energy(s.EnergyJ), secondsOrDash(s.UnmeasuredS)}
		if m := s.Meter; m != nil {
			cells = append(cells, about(m.MeanW), about(m.PeakW))
		} else if metered {
			cells = append(cells, "unknown", "unknown")
		}
		p.row(cells...)
	}
	heads := []any{"FROM", "MEAN", "PEAK", "CEILING", "ENERGY", "UNMEASURED"}
	if metered {
		heads = append(heads, "METER", "METER-PEAK")
	}
	p.row(heads...)
	for _, s := range report.Steps {
		row(s.From.Local().Format("2006-01-02 15:04 MST"), s)
	}
	if report.Total != nil {
		row("all", *report.Total)
	}
	if metered {
		p.linef("the highest 15-minute mean at the meter is %s", describeQuarter(report.HighestQuarter))
	}
}

func describeQuarter(q *api.Quarter) string {
	words := fmt.Sprintf("%s, from %s", about(q.MeanW), stamp(q.From))
	if read := q.Until.Sub(q.From).Seconds() - q.UnreadS; read < 0.99*(15*time.Minute).Seconds() {
		words += ", of which " + api.Seconds(math.Round(read)) + " were read"
	}
	return words
}

func secondsOrDash(seconds float64) string {
	if seconds == 0 {
		return "-"
	}
	return api.Seconds(seconds)
}

func writePowerCSV(report api.PowerReport) error {
	out := bufio.NewWriter(os.Stdout)
	fmt.Fprintln(out, "from,until,mean_w,peak_w,lowest_ceiling_w,highest_ceiling_w,energy_j,unmeasured_s"+map[bool]string{true: ",meter_mean_w,meter_peak_w"}[report.HighestQuarter != nil])
	for _, s := range report.Steps {
		fmt.Fprintf(out, "%s,%s,%s,%s,%s,%s,%s,%.3f", timeCell(s.From), timeCell(s.Until),
			numberCell(s.MeanW), numberCell(s.PeakW), numberCell(s.LowestCeilingW), numberCell(s.HighestCeilingW), numberCell(s.EnergyJ), s.UnmeasuredS)
		if m := s.Meter; m != nil {
			fmt.Fprintf(out, ",%d,%d", m.MeanW, m.PeakW)
		} else if report.HighestQuarter != nil {
			fmt.Fprint(out, ",,")
		}
		fmt.Fprintln(out)
	}
	return out.Flush()
}
