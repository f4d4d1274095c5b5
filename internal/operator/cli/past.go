package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"strings"
	"time"

	"wattlease/internal/base/calendar"
	"wattlease/internal/base/text"
	"wattlease/internal/operator/api"
	"wattlease/internal/operator/client"
	"wattlease/internal/root/state"
)

type jobShowCmd struct {
	common
	ID string `arg:"" help:"The job's id, or a running job's name."`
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
	p.row("time", describeSpan(j.JobRun))
	p.row("energy", describeEnergy(j.JobRun))
	if j.EnergyJ != nil {
		p.row("draw", fmt.Sprintf("mean %s, peak %s", aboutOrUnknown(j.MeanDrawW), aboutOrUnknown(j.PeakDrawW)))
		printHolds(p, j.JobRun)
	}
	printEarlier(p, j)
}

// printEarlier keeps the job's own runs apart from those of other owners' jobs that had its id.
func printEarlier(p printer, j api.JobReport) {
	own := []api.JobRun{j.JobRun}
	var others []api.JobRun
	for _, run := range j.Earlier {
		if !ownerOf(run).MayBe(ownerOf(j.JobRun)) {
			others = append(others, run)
			continue
		}
		own = append(own, run)
		p.row("earlier", describeEarlier(run))
	}
	if len(own) > 1 {
		p.row("total", fmt.Sprintf("%s measured in these %d runs", energy(totalEnergy(own)), len(own)))
	}
	for _, run := range others {
		p.row("another job", fmt.Sprintf("of %s, %s", strings.Trim(run.User+"/"+run.Account, "/"), describeEarlier(run)))
	}
}

func ownerOf(run api.JobRun) state.Owner { return state.Owner{User: run.User, Account: run.Account} }

func describeEarlier(run api.JobRun) string {
	return fmt.Sprintf("%s: %s; seen throttled for %s", describeSpan(run), describeEnergy(run), api.Seconds(run.ThrottledS))
}

func totalEnergy(runs []api.JobRun) *int64 {
	var joules int64
	for _, run := range runs {
		joules += *cmp.Or(run.EnergyJ, new(int64))
	}
	return &joules
}

func printHolds(p printer, run api.JobRun) {
	switch {
	case len(run.ThrottledBy) > 0:
		p.row("throttled", fmt.Sprintf("seen for %s of the %s measured, on the average node", api.Seconds(run.ThrottledS), api.Seconds(run.MeasuredS)))
	case *run.WithheldJ > 0:
		p.row("throttled", "cannot tell: no reading showed it, but the sensors can miss short peaks")
	default:
		p.row("throttled", "not while it was measured")
		return
	}
	for _, h := range run.ThrottledBy {
		p.row("", fmt.Sprintf("%s by %s", api.Seconds(h.Seconds), h.Text))
	}
	p.row("withheld", "between 0 and "+energy(run.WithheldJ)+"; no sensor shows how much more it would have drawn")
}

func describeSpan(run api.JobRun) string {
	switch {
	case run.Running:
		return "running since " + stamp(run.Started)
	case run.EndGuessed:
		return fmt.Sprintf("%s to some time after %s", stamp(run.Started), stamp(run.Ended))
	}
	return fmt.Sprintf("%s to %s (%s)", stamp(run.Started), stamp(run.Ended), api.Seconds(run.MeasuredS+run.GapS))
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

type usageCmd struct {
	common
	Since string `placeholder:"DAY" help:"The first day, in UTC: 2026-12-01, yesterday or 7d. By default the first of the month."`
	Until string `placeholder:"DAY" help:"The last day. By default today."`
	By    string `enum:"account,user,partition" default:"account" help:"One row for each: ${enum}."`
	CSV   bool   `name:"csv" help:"Print a table for a spreadsheet."`
}

// Validate is called by kong.
func (cmd *usageCmd) Validate() error {
	if cmd.CSV && cmd.JSON {
		return errors.New("give --csv or --json, not both")
	}
	return nil
}

func parseDay(day string) (time.Time, error) {
	if day == "" {
		return time.Time{}, nil
	}
	now := time.Now().UTC()
	t, err := calendar.ParsePast(day, now)
	// 7d names a day, although it is read as the present time of that day.
	if whole := 24 * time.Hour; err == nil && !t.Equal(t.Truncate(whole)) && now.Sub(t)%whole != 0 {
		err = fmt.Errorf("usage is summed by whole days in UTC, and %.40q has a time of day; give a day, such as %s", day, t.UTC().Format(time.DateOnly))
	}
	return t, err
}

func (cmd *usageCmd) Run(ctx context.Context) error {
	since, sinceErr := parseDay(cmd.Since)
	until, untilErr := parseDay(cmd.Until)
	if err := cmp.Or(sinceErr, untilErr); err != nil {
		return Report(err, cmd.JSON)
	}
	return cmd.run(func(c *client.Client) error {
		report, err := c.Usage(ctx, api.UsageQuery{By: cmd.By, Since: since, Until: until})
		if err != nil {
			return err
		}
		for _, p := range report.Lost {
			notef("note: jobs that ended from %s to %s may be missing, since no root has records of that time", stamp(p.From), stamp(p.Until))
		}
		if cmd.CSV {
			_, err := os.Stdout.WriteString(usageCSV(report))
			return err
		}
		return show(&cmd.common, report, printUsage)
	})
}

func rowName(row api.UsageRow) string {
	if row.Others {
		return "(others)"
	}
	return cmp.Or(row.Name, "(none)")
}

func printUsage(p printer, report api.UsageReport) {
	p.row(strings.ToUpper(report.By), "RUNS", "NODE-HOURS", "ENERGY", "SEEN-THROTTLED", "MAX-WITHHELD", "UNMEASURED")
	for _, row := range report.Rows {
		p.row(rowName(row), row.Jobs, fmt.Sprintf("%.1f", row.NodeS/3600), energy(row.EnergyJ),
			share(row.ThrottledNodeS, row.NodeS), energy(row.WithheldJ), share(row.GapNodeS, row.NodeS))
	}
	footer := fmt.Sprintf("jobs that ended from %s to %s, in UTC", report.Since, report.Until)
	if report.Oldest > report.Since {
		footer += "; the records begin on " + report.Oldest
	}
	p.linef("%s", footer)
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

// usageCSV leaves an unknown energy empty.
func usageCSV(report api.UsageReport) string {
	known := func(joules *int64) string {
		if joules == nil {
			return ""
		}
		return fmt.Sprint(*joules)
	}
	var table strings.Builder
	fmt.Fprintf(&table, "%s,jobs,node_s,energy_j,throttled_node_s,withheld_j,gap_node_s\n", report.By)
	for _, row := range report.Rows {
		fmt.Fprintf(&table, "%s,%d,%.3f,%s,%.3f,%s,%.3f\n",
			text.Cell(rowName(row)), row.Jobs, row.NodeS, known(row.EnergyJ), row.ThrottledNodeS, known(row.WithheldJ), row.GapNodeS)
	}
	return table.String()
}
