package overview

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"wattlease/internal/operator/api"
	"wattlease/internal/protocol/cause"
	"wattlease/internal/root/billing"
	"wattlease/internal/root/joblog"
	"wattlease/internal/root/state"
)

// shownMembers is how many bytes of a run's hostlist an answer has. Its record has more, for searches.
const shownMembers = 400

// DescribeJob takes a job's runs, the newest first.
func DescribeJob(runs []billing.Record) api.JobReport {
	report := api.JobReport{JobRun: describeRun(&runs[0])}
	for _, r := range runs[1:] {
		report.Earlier = append(report.Earlier, describeRun(&r))
	}
	return report
}

func describeRun(r *billing.Record) api.JobRun {
	perNode := func(nodeMillis int64) float64 { return seconds(int64(float64(nodeMillis) / r.MeanNodes())) }
	run := api.JobRun{
		ID: r.ID, Name: r.Title, Priority: r.Priority.String(), JobOwner: api.JobOwner{User: r.Owner.User, Account: r.Owner.Account, QOS: r.Owner.QOS, Partition: r.Owner.Partition}, Nodes: r.Nodes, Members: r.Members,
		JobRange: api.RangeOf(r.Range), Running: r.Ended == 0, Started: fromMillis(r.Started), Ended: fromMillis(r.Ended), EndGuessed: r.EndGuessed, Corrected: r.Corrects != 0,
		MeasuredS: perNode(r.Measured), SharedS: perNode(r.Shared), GapS: perNode(r.Sums.Gap), UnwitnessedS: perNode(r.Unwitnessed.Total()),
		ThrottledS: perNode(r.Sums.Throttled), ThrottledBy: []api.Hold{},
	}
	if len(r.Members) > shownMembers {
		run.Members = r.Members[:shownMembers] + billing.Cut
	}
	if r.Measured > 0 {
		run.EnergyJ, run.WithheldJ, run.MeanDrawW, run.PeakDrawW = new(r.Sums.Joules), new(r.Sums.Withheld), new(int64(r.Mean())), new(int64(r.Peak))
	}
	for _, h := range r.Holds {
		if held := perNode(h.NodeMillis); held > 0 && h.Code == cause.JobMax {
			run.AtMaximum = append(run.AtMaximum, api.Hold{Code: h.Code, Seconds: held, Text: describeMaximum(h.Name, r)})
		} else if held > 0 {
			run.ThrottledBy = append(run.ThrottledBy, describeHold(h.Cause(), held))
		}
	}
	return run
}

func seconds(millis int64) float64 { return float64(millis) / 1000 }

var holdTexts = map[string]string{
	"cap":           "the cap",
	"limit":         "limits that the record does not name",
	"site":          "what the site left this hall",
	"hold_off":      "a recovery of the roots, which kept all nodes at their floors",
	"circuit":       "circuits that the record does not name",
	"ramp":          "the ramp on the machine's draw",
	"catching_up":   "waits for watts that were on their way",
	"no_lease":      "leases that ran out, leaving nodes at their floors",
	"under_minimum": "limits that left too little for its minimum, which gave way",
	"departing":     "devices that had not followed their grants, and were kept at their floors",
}

func describeHold(c cause.Cause, held float64) api.Hold {
	hold := api.Hold{Code: c.Code, Limit: c.Limit, Circuit: c.Circuit, Seconds: held, Text: holdTexts[c.Code]}
	switch {
	case c.Limit == api.CapRamp:
		hold.Text = "the cap's ramp"
	case c.Limit != "" && c.Circuit != "":
		hold.Text = fmt.Sprintf("the limit %s on circuit %s", c.Limit, c.Circuit)
	case c.Limit != "":
		hold.Text = "the limit " + c.Limit
	case c.Circuit != "":
		hold.Text = "the limit of circuit " + c.Circuit
	}
	if c.Code == cause.Site && c.Limit != "" {
		hold.Text += " at the site"
	}
	return hold
}

func describeMaximum(watts string, r *billing.Record) string {
	switch watts {
	case "":
		return "maximums that the record does not name"
	case r.Range.Max.String():
		return fmt.Sprintf("its own maximum of %s a node", watts)
	}
	return fmt.Sprintf("a maximum of %s a node, which it or another job on its nodes had then", watts)
}

// sumRuns adds a job's earlier runs to its last, but for those of other owners' jobs that had its id. It sums only what WhyEnded reads, with AtMaximum among ThrottledBy.
func sumRuns(job api.JobReport) (sum api.JobRun, runs int) {
	owner := func(r api.JobRun) state.Owner { return state.Owner{User: r.User, Account: r.Account} }
	for _, r := range append([]api.JobRun{job.JobRun}, job.Earlier...) {
		if !owner(r).MayBe(owner(job.JobRun)) {
			continue
		}
		runs, sum.MeasuredS, sum.GapS = runs+1, sum.MeasuredS+r.MeasuredS, sum.GapS+r.GapS
		if r.WithheldJ != nil {
			sum.WithheldJ = new(*cmp.Or(sum.WithheldJ, new(int64)) + *r.WithheldJ)
		}
		for _, h := range slices.Concat(r.ThrottledBy, r.AtMaximum) {
			if i := slices.IndexFunc(sum.ThrottledBy, func(other api.Hold) bool { return other.Text == h.Text }); i >= 0 {
				sum.ThrottledBy[i].Seconds += h.Seconds
			} else {
				sum.ThrottledBy = append(sum.ThrottledBy, h)
			}
		}
	}
	slices.SortStableFunc(sum.ThrottledBy, func(a, b api.Hold) int { return cmp.Compare(b.Seconds, a.Seconds) })
	return sum, runs
}

// WhyEnded says what limited a job that has ended, in all of its runs that the report has.
func WhyEnded(job api.JobReport) api.Why {
	why := api.Why{Subject: job.ID, Kind: "job", Members: job.Members, Usage: api.Usage{Nodes: job.Nodes}, Ended: &job}
	add := func(h api.Hold, text string) {
		why.Limits = append(why.Limits, api.Limit{Code: h.Code, Limit: h.Limit, Circuits: h.Circuit, Nodes: job.Members, Count: job.Nodes, Text: text})
	}
	sum, runs := sumRuns(job)
	measured, lasted := sum.WithheldJ != nil, api.Seconds(sum.MeasuredS+sum.GapS)
	if runs > 1 {
		lasted += fmt.Sprintf(" in %d runs", runs)
	}
	for _, h := range sum.ThrottledBy {
		format := "throttled for %s of its %s by %s"
		if h.Code == cause.JobMax {
			format = "held for %s of its %s at %s"
		}
		add(h, fmt.Sprintf(format, api.Seconds(h.Seconds), lasted, h.Text))
	}
	if len(sum.ThrottledBy) == 0 && measured {
		add(api.Hold{Code: "none"}, "not limited by power while it was measured")
		if *sum.WithheldJ > 0 {
			why.Limits[0].Uncertain, why.Limits[0].Text = true, unseenText
		}
	}
	if sum.GapS > 0 || !measured {
		add(api.Hold{Code: "silent"}, fmt.Sprintf("nothing is known of %s of its %s: agents did not answer, or the nodes counted for another job", api.Seconds(sum.GapS), lasted))
	}
	return why
}

// DescribeUsage answers a query whose days are filled in.
func DescribeUsage(q api.UsageQuery, usage joblog.Usage) api.UsageReport {
	report := api.UsageReport{By: q.By, Since: q.Since.Format(time.DateOnly), Until: q.Until.Format(time.DateOnly), Rows: []api.UsageRow{}}
	if usage.Oldest != 0 {
		report.Oldest = usage.Oldest.Time().Format(time.DateOnly)
	}
	for _, p := range usage.Lost {
		report.Lost = append(report.Lost, describeLost(p))
	}
	for name, sums := range usage.Names {
		if sums.Runs > 0 {
			report.Rows = append(report.Rows, usageRow(name, sums, usage.Repeats[name], usage.Unwitnessed[name]))
		}
	}
	slices.SortFunc(report.Rows, func(a, b api.UsageRow) int {
		return cmp.Or(cmp.Compare(usage.Names[b.Name].Joules, usage.Names[a.Name].Joules), cmp.Compare(a.Name, b.Name))
	})
	if usage.Others.Runs > 0 {
		others := usageRow("", usage.Others, usage.OtherRepeats, usage.OtherUnwitnessed)
		others.Others = true
		report.Rows = append(report.Rows, others)
	}
	return report
}

func describeLost(p joblog.Period) api.Period {
	return api.Period{From: time.UnixMilli(p.From).UTC(), Until: time.UnixMilli(p.Until).UTC()}
}

func usageRow(name string, s billing.Sums, repeats, unwitnessed int64) api.UsageRow {
	row := api.UsageRow{Name: name, Jobs: s.Runs - repeats, Runs: s.Runs, NodeS: seconds(s.Had), ThrottledNodeS: seconds(s.Throttled), GapNodeS: seconds(s.Gap)}
	row.UnwitnessedNodeS = seconds(unwitnessed)
	if s.Gap < s.Had || s.Joules > 0 {
		row.EnergyJ, row.WithheldJ = &s.Joules, &s.Withheld
	}
	return row
}
