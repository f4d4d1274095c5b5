package cli

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"strings"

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
	if j.JobRange != (api.JobRange{}) {
		p.row("range", j.Range())
	}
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
	return fmt.Sprintf("%s to %s (%s)", stamp(run.Started), stamp(run.Ended), api.Seconds(run.MeasuredS+run.GapS-run.UnwitnessedS))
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
	if run.UnwitnessedS > 0 {
		described += fmt.Sprintf("; %s of that is unwitnessed after a restore, and is no node time", api.Seconds(run.UnwitnessedS))
	}
	if run.SharedS > 0 {
		described += fmt.Sprintf("; for %s that is its share of nodes that other jobs had too", api.Seconds(run.SharedS))
	}
	if run.Corrected {
		described += " (corrected)"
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
	for math.Abs(amount) >= 999.95 && len(units) > 1 {
		amount, units = amount/1000, units[1:]
	}
	return fmt.Sprintf("%.4g%s", amount, units[0])
}

func share(part, whole float64) string {
	switch {
	case part == 0:
		return "-"
	case part < whole/1000:
		return "<0.1%"
	}
	return fmt.Sprintf("%.1f%%", 100*min(part/whole, 1))
}
