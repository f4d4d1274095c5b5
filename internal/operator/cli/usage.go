package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"time"

	"wattlease/internal/base/calendar"
	"wattlease/internal/base/text"
	"wattlease/internal/operator/api"
	"wattlease/internal/operator/client"
)

type usageCmd struct {
	tabular
	Month string  `placeholder:"MONTH" help:"A month's bill, in UTC: 2026-12, this or last. With --csv it has the rows for the machine's total too."`
	Since string  `aliases:"from" placeholder:"DAY" help:"The first day, in UTC: 2026-12-01, yesterday or 7d. By default the first of the month."`
	Until string  `aliases:"to" placeholder:"DAY" help:"The last day. By default today."`
	By    *string `enum:"account,user,partition" help:"One row for each: ${enum}. By default account, or user for a researcher."`
	Unit  string  `placeholder:"UNIT" help:"Give every energy in J, Wh, kWh or MWh."`
}

// energyUnit is one that --unit names. With the zero value, each energy gets the unit that fits it, and a CSV file joules.
type energyUnit struct {
	name     string
	joules   float64
	decimals int
}

var energyUnits = map[string]energyUnit{
	"": {}, "j": {"J", 1, 0}, "wh": {"Wh", joulesPerWh, 1}, "kwh": {"kWh", 1e3 * joulesPerWh, 3}, "mwh": {"MWh", 1e6 * joulesPerWh, 6},
}

// cell leaves an unknown energy empty.
func (u energyUnit) cell(joules *int64) string {
	if joules == nil || u.name == "" {
		return numberCell(joules)
	}
	return fmt.Sprintf("%.*f", u.decimals, float64(*joules)/u.joules)
}

func (u energyUnit) words(joules *int64) string {
	if joules == nil || u.name == "" {
		return energy(joules)
	}
	return u.cell(joules) + u.name
}

func (cmd *usageCmd) query() (q api.UsageQuery, _ error) {
	if cmd.By != nil {
		q.By = *cmd.By
	}
	since, sinceErr := parseDay(cmd.Since)
	until, untilErr := parseDay(cmd.Until)
	switch _, known := energyUnits[strings.ToLower(cmd.Unit)]; {
	case !known:
		return q, fmt.Errorf("--unit must be J, Wh, kWh or MWh, not %.40q", cmd.Unit)
	case cmd.Unit != "" && cmd.JSON:
		return q, errors.New("JSON always has joules, so give --unit or --json, not both")
	case cmd.Month == "":
		return api.UsageQuery{By: q.By, Since: since, Until: until}, cmp.Or(sinceErr, untilErr)
	case cmd.Since != "" || cmd.Until != "":
		return q, errors.New("give either --month, or --since and --until")
	}
	first, err := parseMonth(cmd.Month, time.Now().UTC())
	return api.UsageQuery{By: q.By, Since: first, Until: first.AddDate(0, 1, -1)}, err
}

func parseMonth(month string, now time.Time) (time.Time, error) {
	if back, isWord := map[string]time.Month{"this": 0, "last": 1}[month]; isWord {
		return time.Date(now.Year(), now.Month()-back, 1, 0, 0, 0, 0, time.UTC), nil
	}
	first, err := time.Parse("2006-1", month)
	switch {
	case err != nil || first.Year() < 1970:
		return first, fmt.Errorf("the month %.40q is not understood: write it like 2026-12, this or last", month)
	case first.After(now):
		return first, fmt.Errorf("the month %s has not begun", month)
	}
	return first, nil
}

func parseDay(day string) (time.Time, error) {
	if day == "" {
		return time.Time{}, nil
	}
	now := time.Now().UTC()
	t, err := calendar.ParsePast(day, now)
	if err == nil && t.IsZero() {
		return t, fmt.Errorf("%.40q is too early; give a day such as 1970-01-01", day)
	}
	// 7d names a day, although it is read as the present time of that day.
	if whole := 24 * time.Hour; err == nil && !t.Equal(t.Truncate(whole)) && now.Sub(t)%whole != 0 {
		err = fmt.Errorf("usage is summed by whole days in UTC, and %.40q has a time of day; give a day, such as %s", day, t.UTC().Format(time.DateOnly))
	}
	return t, err
}

func rowName(row api.UsageRow) string {
	if row.Others {
		return "(others)"
	}
	return cmp.Or(row.Name, "(none)")
}

func (cmd *usageCmd) Run(ctx context.Context) error {
	q, err := cmd.query()
	if err != nil {
		return Report(err, cmd.JSON)
	}
	unit := energyUnits[strings.ToLower(cmd.Unit)]
	return cmd.run(func(c *client.Client) error {
		report, err := c.Usage(ctx, q)
		if err != nil {
			return err
		}
		noteLost(report.Lost)
		if report.Incomplete {
			notef("note: jobs may be missing, as some days had too many users to keep all apart; `wattlease job list --csv` has every recent one")
		}
		if !cmd.CSV {
			return show(&cmd.common, report, unit.printUsage)
		}
		var totals []api.UsageRow
		if cmd.Month != "" { // a program that adds up the rows of other days must not meet a total among them
			totals = totalRows(report)
			for _, remark := range remarksOnTotal(report) {
				notef("note: %s", remark)
			}
		}
		_, err = os.Stdout.WriteString(unit.usageCSV(report, totals...))
		return err
	})
}

// totalRows returns the rows that make a report add up to the machine's energy, or only the jobs' total if that is not known.
func totalRows(report api.UsageReport) []api.UsageRow {
	total := report.Total()
	if report.MachineJ == nil {
		total.Name = "(all ended jobs)"
		return []api.UsageRow{total}
	}
	total.Name, total.EnergyJ = "(total)", report.MachineJ
	return []api.UsageRow{{Name: "(outside ended jobs)", EnergyJ: report.OutsideJobsJ}, total}
}

func remarksOnTotal(report api.UsageReport) (remarks []string) {
	if report.Own {
		return []string{"a researcher sees only its own jobs"}
	}
	if report.MachineJ == nil {
		return []string{"the machine's total is not known, since its draw was not recorded from the first of these days"}
	}
	if *report.OutsideJobsJ < 0 {
		remarks = append(remarks, "the row outside ended jobs is negative, since a job counts whole on the day of its end, with what it drew before these days or while the total was not measured")
	}
	if report.MachineUnmeasuredS >= 1 {
		remarks = append(remarks, fmt.Sprintf("the total leaves out %s in which the machine was not measured", api.Seconds(report.MachineUnmeasuredS)))
	}
	return remarks
}

func (u energyUnit) printUsage(p printer, report api.UsageReport) {
	columns := []any{strings.ToUpper(report.By), "JOBS", "RUNS", "NODE-HOURS", "ENERGY", "SEEN-THROTTLED", "MAX-WITHHELD", "UNMEASURED"}
	remarks := remarksOnTotal(report)
	if report.Total().UnwitnessedNodeS > 0 {
		columns = append(columns, "UNWITNESSED")
		remarks = append(remarks, "unwitnessed node-hours count in no other column: a restore lost that time, and nothing shows that the jobs ran in it")
	}
	printRow := func(cells ...any) { p.row(cells[:len(columns)]...) }
	printRow(columns...)
	for _, row := range append(report.Rows, totalRows(report)...) {
		if row.Runs == 0 && row.Jobs == 0 {
			printRow(rowName(row), "-", "-", "-", u.words(cmp.Or(row.EnergyJ, new(int64))), "-", "-", "-", "-")
			continue
		}
		printRow(rowName(row), row.Jobs, row.Runs, fmt.Sprintf("%.1f", row.NodeS/3600), u.words(row.EnergyJ),
			share(row.ThrottledNodeS, row.NodeS), u.words(row.WithheldJ), share(row.GapNodeS-row.UnwitnessedNodeS, row.NodeS), fmt.Sprintf("%.1f", row.UnwitnessedNodeS/3600))
	}
	footer := fmt.Sprintf("jobs that ended from %s to %s, in UTC", report.Since, report.Until)
	if report.Oldest > report.Since {
		footer += "; the records begin on " + report.Oldest
	}
	for _, line := range append([]string{footer}, remarks...) {
		p.linef("%s", line)
	}
}

func (u energyUnit) usageCSV(report api.UsageReport, totals ...api.UsageRow) string {
	var table strings.Builder
	fmt.Fprintf(&table, "%s,jobs,node_s,energy_%[2]s,throttled_node_s,withheld_%[2]s,gap_node_s,unwitnessed_node_s\n", report.By, strings.ToLower(cmp.Or(u.name, "J")))
	for i, row := range slices.Concat(report.Rows, totals) {
		name := text.Cell(row.Name)
		if row.Others || row.Name == "" || i >= len(report.Rows) {
			name = text.Field(rowName(row))
		}
		fmt.Fprintf(&table, "%s,%d,%.3f,%s,%.3f,%s,%.3f,%.3f\n",
			name, row.Jobs, row.NodeS, u.cell(row.EnergyJ), row.ThrottledNodeS, u.cell(row.WithheldJ), row.GapNodeS, row.UnwitnessedNodeS)
	}
	return table.String()
}
