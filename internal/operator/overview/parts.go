package overview

import (
	"cmp"
	"maps"
	"slices"

	"wattlease/internal/base/hostlist"
	"wattlease/internal/base/jobid"
	"wattlease/internal/operator/api"
	"wattlease/internal/root/joblog"
	"wattlease/internal/root/state"
)

// jobsNamed returns the id of the running job with that name, or else those of its parts, as a set.
func (d *Detail) jobsNamed(name string) map[string]bool {
	for j := range d.inJob {
		if j.Name == name {
			return map[string]bool{name: true}
		}
	}
	named := map[string]bool{}
	for _, id := range jobid.Parts(name, state.Numbers(maps.Keys(d.inJob))) {
		named[id] = true
	}
	return named
}

// nodesOfJobs has a node that the jobs share once.
func (d *Detail) nodesOfJobs(ids map[string]bool) (nodes group) {
	seen := map[*member]bool{}
	for j, members := range d.inJob {
		switch {
		case !ids[j.Name]:
		case len(ids) == 1:
			return members
		default:
			for _, m := range members {
				seen[m] = true
			}
		}
	}
	return slices.SortedFunc(maps.Keys(seen), func(a, b *member) int { return cmp.Compare(a.name, b.name) })
}

// DescribeParts sums an array's tasks or a heterogeneous job's components, each with its runs, the newest first.
func DescribeParts(name string, parts [][]joblog.Record) api.JobReport {
	if len(parts) == 1 {
		return DescribeJob(parts[0])
	}
	var runs []api.JobRun
	var members []string
	first := &parts[0][0]
	whole := joblog.Record{Key: joblog.Key{ID: name, Started: first.Started}, Title: first.Title, Owner: first.Owner, Priority: first.Priority}
	for _, part := range parts {
		names, _ := hostlist.Expand(part[0].Members) // A list that was cut short may not parse.
		whole.Nodes, members = whole.Nodes+part[0].Nodes, append(members, names...)
		for i := range ownRuns(part) {
			whole.Add(&part[i])
			runs = append(runs, describeRun(&part[i]))
		}
	}
	if slices.ContainsFunc(runs, func(run api.JobRun) bool { return run.Running }) {
		whole.Ended = 0
	}
	whole.Members = hostlist.Brief(members)
	report := api.JobReport{JobRun: describeRun(&whole), Parts: runs}
	report.MeanDrawW, report.PeakDrawW = nil, nil // The parts need not have run together.
	return report
}
