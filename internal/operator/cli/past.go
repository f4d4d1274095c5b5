package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"strconv"
	"strings"
	"time"

	"wattlease/internal/base/calendar"
	"wattlease/internal/base/text"
	"wattlease/internal/operator/api"
	"wattlease/internal/operator/client"
)

type jobShowCmd struct {
	common
	ID string `arg:"" help:"The job's id."`
}

func (cmd *jobShowCmd) Run(ctx context.Context) error {
	fetch := func(c *client.Client, ctx context.Context) (api.JobReport, error) { return c.Job(ctx, cmd.ID) }
	return query(ctx, &cmd.common, fetch, printJob)
}

func printJob(p printer, j api.JobReport) {
	p.row("job", strings.TrimSpace(j.ID+" "+j.Name))
	for _, fact := range [][2]string{{"user", j.User}, {"account", j.Account}, {"qos", j.QOS}, {"partition", j.Partition}} {
		if fact[1] != "" {
			p.row(fact[0], fact[1])
		}
	}
	p.row("priority", j.Priority)
	p.row("nodes", fmt.Sprintf("%d: %s", j.Nodes, brief(j.Members)))
	all := *cmp.Or(j.Total, &j.JobRun)
	if j.Total == nil {
		p.row("time", describeSpan(all))
	} else {
		p.row("time", fmt.Sprintf("%s, in %d runs", describeSpan(all), j.Runs))
	}
	p.row("energy", describeEnergy(all))
	if all.MeanDrawW != nil {
		p.row("draw", fmt.Sprintf("mean %s, peak %s", aboutOrUnknown(all.MeanDrawW), aboutOrUnknown(all.PeakDrawW)))
	}
	if all.EnergyJ != nil {
		printHolds(p, all)
	}
	if all.WouldWithholdJ > 0 {
		p.row("in shadow", fmt.Sprintf("enforcing would have withheld %s, or %s of its energy", energy(&all.WouldWithholdJ), share(float64(all.WouldWithholdJ), float64(*all.EnergyJ))))
	}
	list := func(label string, run api.JobRun) {
		p.row(label, fmt.Sprintf("%s: %s; throttled for %s", describeSpan(run), describeEnergy(run), api.Seconds(run.ThrottledS)))
	}
	if j.Total != nil {
		list("last run", j.JobRun)
	}
	for _, run := range j.Earlier {
		list("earlier", run)
	}
	for _, run := range j.Parts {
		list(run.ID, run)
	}
	for _, run := range j.Others {
		p.row("other job", fmt.Sprintf("of %s, with the same id: %s: %s", strings.TrimSpace(run.User+" "+run.Account), describeSpan(run), describeEnergy(run)))
	}
}

func printHolds(p printer, run api.JobRun) {
	if len(run.ThrottledBy) == 0 {
		p.row("throttled", "not while it was measured")
		return
	}
	p.row("throttled", fmt.Sprintf("%s of the %s measured, on the average node", api.Seconds(run.ThrottledS), api.Seconds(run.MeasuredS)))
	for _, h := range run.ThrottledBy {
		p.row("", fmt.Sprintf("%s by %s", api.Seconds(h.Seconds), h.Text))
	}
	withheld := "roughly " + energy(run.WithheldJ)
	if r := run.WithheldRange; r != nil {
		withheld = fmt.Sprintf("between %s and %s; the estimate is %s", energy(&r.LeastJ), energy(&r.MostJ), energy(run.WithheldJ))
	}
	p.row("withheld", withheld)
}

func describeSpan(run api.JobRun) string {
	switch {
	case run.Running:
		return "running since " + stamp(run.Started)
	case run.EndGuessed:
		return fmt.Sprintf("%s to some time after %s", stamp(run.Started), stamp(run.Ended))
	}
	return fmt.Sprintf("%s to %s (%s)", stamp(run.Started), stamp(run.Ended), api.Seconds(run.Ended.Sub(run.Started).Seconds()))
}

func describeEnergy(run api.JobRun) string {
	if run.EnergyJ == nil {
		return "unknown: nothing has been measured"
	}
	described := energy(run.EnergyJ)
	if run.Running {
		described += " in the " + api.Seconds(run.MeasuredS) + " measured so far"
	}
	if run.GapS > 0 {
		described = fmt.Sprintf("at least %s, with a gap: %s of the average node's time was not measured", described, api.Seconds(run.GapS))
	}
	return described
}

const joulesPerWh = 3600

// energy is for one that may be unknown.
func energy(joules *int64) string {
	if joules == nil {
		return "?"
	}
	amount, units := float64(*joules)/joulesPerWh, []string{"Wh", "kWh", "MWh", "GWh", "TWh"}
	for amount >= 999.95 && len(units) > 1 {
		amount, units = amount/1000, units[1:]
	}
	return fmt.Sprintf("%.4g%s", amount, units[0])
}

// tabular holds the flags of a command that can print for a spreadsheet.
type tabular struct {
	common
	CSV bool `name:"csv" help:"Print all rows, for a spreadsheet."`
}

// Validate is called by kong.
func (f *tabular) Validate() error {
	if f.CSV && f.JSON {
		return errors.New("give --csv or --json, not both")
	}
	return nil
}

type usageCmd struct {
	tabular
	Since string `placeholder:"DAY" help:"The first day, in UTC: 2026-12-01, yesterday or 7d. By default the first of the month."`
	Until string `placeholder:"DAY" help:"The last day. By default today."`
	By    string `enum:"account,user,partition" default:"account" help:"One row for each: ${enum}."`
}

func parseDay(day string) (time.Time, error) {
	if day == "" {
		return time.Time{}, nil
	}
	return calendar.ParsePast(day, time.Now().UTC())
}

func (cmd *usageCmd) Run(ctx context.Context) error {
	since, sinceErr := parseDay(cmd.Since)
	until, untilErr := parseDay(cmd.Until)
	if err := cmp.Or(sinceErr, untilErr, calendar.CheckOffsets(time.UTC, cmd.Since, cmd.Until)); err != nil {
		return Report(err, cmd.JSON)
	}
	return cmd.run(func(c *client.Client) error {
		report, err := c.Usage(ctx, api.UsageQuery{By: cmd.By, Since: since, Until: until})
		if err != nil {
			return err
		}
		if cmd.CSV {
			noteLost(report.Lost)
			_, err := os.Stdout.WriteString(usageCSV(report))
			return err
		}
		return show(&cmd.common, report, printUsage)
	})
}

func noteLost(lost []api.LostPeriod) {
	for _, period := range lost {
		notef("note: %s", period.Text)
	}
}

// usageRows returns a report's rows under the names that are printed, and then that of the idle nodes if there were any.
func usageRows(report api.UsageReport) (rows []api.UsageRow) {
	for _, row := range report.Rows {
		if row.Name = cmp.Or(row.Name, "(none)"); row.Others {
			row.Name = "(others)"
		}
		rows = append(rows, row)
	}
	if report.Idle.Name = "(idle)"; report.Idle.NodeS > 0 {
		rows = append(rows, report.Idle)
	}
	return rows
}

func printUsage(p printer, report api.UsageReport) {
	shadow := report.Total.WouldWithholdJ > 0 // otherwise the last column is left out
	line := func(cells ...any) {
		if !shadow {
			cells = cells[:len(cells)-1]
		}
		p.row(cells...)
	}
	line(strings.ToUpper(report.By), "JOBS", "NODE-HOURS", "ENERGY", "THROTTLED", "WITHHELD", "UNMEASURED", "WOULD WITHHOLD")
	rows := usageRows(report)
	if report.Total.Name = "(total)"; report.Total.NodeS > 0 { // an older root gives none
		rows = append(rows, report.Total)
	}
	for _, row := range rows {
		line(row.Name, row.Jobs, fmt.Sprintf("%.1f", row.NodeS/3600), energy(row.EnergyJ),
			share(row.ThrottledNodeS, row.NodeS), energy(row.WithheldJ), share(row.GapNodeS, row.NodeS), energy(&row.WouldWithholdJ))
	}
	footer := fmt.Sprintf("jobs that ended from %s to %s, in UTC", report.Since, report.Until)
	if report.Oldest > report.Since {
		footer += "; the records begin on " + report.Oldest
	}
	p.linef("%s", footer)
	for _, period := range report.Lost {
		p.linef("%s", period.Text)
	}
}

func share(part, whole float64) string {
	switch {
	case part == 0:
		return "-"
	case part < whole/1000:
		return "<0.1%"
	}
	return fmt.Sprintf("%.1f%%", 100*part/whole)
}

// orEmpty is for a cell of a spreadsheet whose number may be unknown.
func orEmpty(number *int64) string {
	if number == nil {
		return ""
	}
	return strconv.FormatInt(*number, 10)
}

// usageCSV has no total, which would double a column's sum.
func usageCSV(report api.UsageReport) string {
	var table strings.Builder
	shadow := report.Total.WouldWithholdJ > 0
	endLine := func(last any) {
		if shadow {
			fmt.Fprint(&table, ",", last)
		}
		table.WriteByte('\n')
	}
	fmt.Fprintf(&table, "%s,jobs,node_s,energy_j,throttled_node_s,withheld_j,gap_node_s", report.By)
	endLine("would_withhold_j")
	for _, row := range usageRows(report) {
		fmt.Fprintf(&table, "%s,%d,%.3f,%s,%.3f,%s,%.3f",
			text.Cell(row.Name), row.Jobs, row.NodeS, orEmpty(row.EnergyJ), row.ThrottledNodeS, orEmpty(row.WithheldJ), row.GapNodeS)
		endLine(row.WouldWithholdJ)
	}
	return table.String()
}
