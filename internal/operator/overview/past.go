package overview

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"wattlease/internal/base/calendar"
	"wattlease/internal/operator/api"
	"wattlease/internal/root/joblog"
)

// listedRuns is how many runs a report lists beside the last, of the job itself and of others.
const listedRuns = 19

// DescribeJob takes the runs under one id, the newest first.
func DescribeJob(runs []joblog.Record) api.JobReport {
	own := ownRuns(runs)
	report := api.JobReport{JobRun: describeRun(&runs[0]), Earlier: listRuns(own[1:]), Others: listRuns(runs[len(own):])}
	if len(own) > 1 {
		report.Total, report.Runs = new(describeRun(sumRuns(own))), len(own)
	}
	return report
}

// ownRuns returns those of the newest job under an id.
func ownRuns(runs []joblog.Record) []joblog.Record {
	own := 1
	for own < len(runs) && runs[own-1].Continues(&runs[own]) {
		own++
	}
	return runs[:own]
}

func listRuns(runs []joblog.Record) (listed []api.JobRun) {
	for _, r := range runs[:min(len(runs), listedRuns)] {
		listed = append(listed, describeRun(&r))
	}
	return listed
}

func sumRuns(runs []joblog.Record) *joblog.Record {
	total := runs[0]
	total.Holds = slices.Clone(total.Holds)
	for _, r := range runs[1:] {
		total.Add(&r)
		total.Nodes, total.Peak = max(total.Nodes, r.Nodes), max(total.Peak, r.Peak)
	}
	total.Ended = runs[0].Ended
	return &total
}

func describeRun(r *joblog.Record) api.JobRun {
	perNode := func(nodeMillis int64) float64 { return seconds(nodeMillis / int64(max(r.Nodes, 1))) }
	run := api.JobRun{
		ID: r.ID, Name: r.Title, Priority: r.Priority.String(), JobOwner: describeOwner(r.Owner), Nodes: r.Nodes, Members: r.Members,
		Running: r.Ended == 0, Started: fromMillis(r.Started), Ended: fromMillis(r.Ended), EndGuessed: r.EndGuessed,
		MeasuredS: perNode(r.Measured), GapS: perNode(r.Sums.Gap), ThrottledS: perNode(r.Sums.Throttled), ThrottledBy: []api.Hold{},
		WouldWithholdJ: r.Sums.WouldWithhold,
	}
	if r.Measured > 0 {
		run.EnergyJ, run.WithheldJ, run.MeanDrawW, run.PeakDrawW = new(r.Sums.Joules), new(r.Sums.Withheld), new(int64(r.Mean())), new(int64(r.Peak))
		if r.Withheld.Known {
			run.WithheldRange = &api.EnergyRange{LeastJ: r.Withheld.Least, MostJ: r.Withheld.Most}
		}
	}
	for _, h := range r.Holds {
		if held := perNode(h.NodeMillis); held > 0 {
			run.ThrottledBy = append(run.ThrottledBy, describeHold(h, held))
		}
	}
	return run
}

func seconds(millis int64) float64 { return float64(millis) / 1000 }

var holdTexts = map[string]string{
	"cap":         "the cap",
	"circuit":     "circuits that the record does not name",
	"ramp":        "the ramp on the machine's draw",
	"catching_up": "waits for watts that were on their way",
	"hold_off":    "a recovery of the roots, which held all nodes at their floors",
	"no_lease":    "leases that ran out, leaving nodes at their floors",
}

func describeHold(h joblog.Hold, held float64) api.Hold {
	hold := api.Hold{Code: h.Code, Seconds: held, Text: holdTexts[h.Code]}
	switch {
	case h.Code == "limit" && h.Name == api.CapRamp:
		hold.Limit, hold.Text = h.Name, "the cap's ramp"
	case h.Code == "limit":
		hold.Limit, hold.Text = h.Name, "the limit "+h.Name
	case h.Code == "load":
		hold.Load, hold.Text = h.Name, "other loads that took part of the cap, of which "+h.Name+" took most"
	case h.Name != "":
		hold.Circuit, hold.Text = h.Name, "the limit of circuit "+h.Name
	}
	return hold
}

// WhyEnded says what limited a job that has ended.
func WhyEnded(job api.JobReport) api.Why {
	why := api.Why{Subject: job.ID, Kind: "job", Members: job.Members, Usage: api.Usage{Nodes: job.Nodes}, Ended: &job}
	add := func(h api.Hold, text string) {
		why.Limits = append(why.Limits, api.Limit{Code: h.Code, Limit: h.Limit, Circuits: h.Circuit, Nodes: job.Members, Count: job.Nodes, Text: text})
	}
	lasted := job.MeasuredS + job.GapS
	for _, h := range job.ThrottledBy {
		add(h, fmt.Sprintf("throttled for %s of its %s by %s", api.Seconds(h.Seconds), api.Seconds(lasted), h.Text))
	}
	if len(job.ThrottledBy) == 0 && job.EnergyJ != nil {
		add(api.Hold{Code: "none"}, "not limited by power while it was measured")
	}
	if job.GapS > 0 || job.EnergyJ == nil {
		add(api.Hold{Code: "silent"}, fmt.Sprintf("nothing is known of %s of its %s: agents did not answer, or the nodes counted for another job", api.Seconds(job.GapS), api.Seconds(lasted)))
	}
	return why
}

// DescribeEnded answers a query.
func DescribeEnded(q api.EndedQuery, found joblog.Found) api.EndedJobs {
	list := api.EndedJobs{Jobs: make([]api.JobRun, len(found.Runs)), Lost: DescribeLost(found.Lost)}
	for i := range found.Runs {
		list.Jobs[i] = describeRun(&found.Runs[i])
	}
	if oldest := (found.Sealed + 1).Time(); found.Sealed != 0 && !found.More && q.Since.Before(oldest) {
		list.Oldest = oldest.Format(time.DateOnly)
	}
	return list
}

// DescribeUsage answers a query whose days are filled in.
func DescribeUsage(q api.UsageQuery, usage joblog.Usage) api.UsageReport {
	report := api.UsageReport{By: q.By, Since: q.Since.Format(time.DateOnly), Until: q.Until.Format(time.DateOnly), Rows: []api.UsageRow{}, Lost: DescribeLost(usage.Lost)}
	report.Idle, report.Total = usageRow("", usage.Idle), usageRow("", usage.Sum())
	report.Idle.WithheldJ = nil // only a job's nodes estimate that
	if usage.Oldest != 0 {
		report.Oldest = usage.Oldest.Time().Format(time.DateOnly)
	}
	for name, sums := range usage.Names {
		if sums != (joblog.Sums{}) {
			report.Rows = append(report.Rows, usageRow(name, sums))
		}
	}
	slices.SortFunc(report.Rows, func(a, b api.UsageRow) int {
		return cmp.Or(cmp.Compare(usage.Names[b.Name].Joules, usage.Names[a.Name].Joules), cmp.Compare(a.Name, b.Name))
	})
	if usage.Others != (joblog.Sums{}) {
		others := usageRow("", usage.Others)
		others.Others = true
		report.Rows = append(report.Rows, others)
	}
	return report
}

// DescribeLost puts periods into words.
func DescribeLost(lost joblog.Lost) (periods []api.LostPeriod) {
	for _, p := range lost {
		period, when := api.LostPeriod{Until: fromMillis(p.Until)}, "before"
		if p.From > joblog.Beginning {
			period.From = fromMillis(p.From)
			when = "from " + calendar.Format(period.From) + " to"
		}
		period.Text = fmt.Sprintf("the records of jobs that ended %s %s may have been lost", when, calendar.Format(period.Until))
		periods = append(periods, period)
	}
	return periods
}

func usageRow(name string, s joblog.Sums) api.UsageRow {
	row := api.UsageRow{Name: name, Jobs: s.Jobs, NodeS: seconds(s.Had), ThrottledNodeS: seconds(s.Throttled), GapNodeS: seconds(s.Gap), WouldWithholdJ: s.WouldWithhold}
	if s.Gap < s.Had {
		row.EnergyJ, row.WithheldJ = &s.Joules, &s.Withheld
	}
	return row
}
