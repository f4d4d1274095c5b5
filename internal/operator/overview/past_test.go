package overview

import (
	"testing"

	"wattlease/internal/operator/api"
	"wattlease/internal/root/joblog"
	"wattlease/internal/root/state"
)

func TestAJobsTotalHasAllItsRunsAndNoOtherUsers(t *testing.T) {
	runOf := func(user string) joblog.Record {
		return joblog.Record{Key: joblog.Key{ID: "61"}, Owner: state.Owner{User: user}, Ended: 1, Nodes: 4, Measured: 8000, Sums: joblog.Sums{Joules: 20_000}}
	}
	var runs []joblog.Record
	for range 30 {
		runs = append(runs, runOf("kim"))
	}
	job := DescribeJob(append(runs, runOf("bob")))
	if job.Runs != 30 || *job.Total.EnergyJ != 600_000 || job.Total.MeasuredS != 60 || len(job.Earlier) != listedRuns {
		t.Errorf("the total is %+v, and %d runs are listed", job.Total, len(job.Earlier))
	}
	job = DescribeJob([]joblog.Record{runOf("kim"), runOf("bob")})
	if job.Total != nil || len(job.Earlier) != 0 || len(job.Others) != 1 || job.Others[0].User != "bob" {
		t.Errorf("%+v", job)
	}
}

func TestUsageHasARowForLaterRunsOfJobsThatCountedBefore(t *testing.T) {
	names := map[string]joblog.Sums{"kim": {Joules: 5, Had: 1}, "emptied": {}}
	if rows := DescribeUsage(api.UsageQuery{}, joblog.Usage{Totals: joblog.Totals{Names: names}}).Rows; len(rows) != 1 || *rows[0].EnergyJ != 5 {
		t.Errorf("%+v", rows)
	}
}
