package slurm

import (
	"slices"
	"testing"
	"time"

	"wattlease/internal/base/hostlist"
	"wattlease/internal/operator/api"
	"wattlease/internal/operator/scheduler"
)

func TestRowsThatSlurmctldContradictsDateNothing(t *testing.T) {
	row := func(submitted, end, paused int64, resized bool) record {
		return record{job: job{number: "7"}, key: recordKey{"7", submitted}, start: 100, end: end, paused: paused, resized: resized}
	}
	listed := queuedJob{phase: running, submitted: time.Unix(99, 0), start: time.Unix(100, 0), used: 90 * time.Second}
	rerun := queuedJob{phase: ended, submitted: time.Unix(130, 0), start: time.Unix(160, 0)}
	for name, c := range map[string]struct {
		listed queuedJob
		rows   []record
		kept   int
	}{
		"agreed":                     {listed, []record{row(99, 0, 10, false)}, 1},
		"resized":                    {listed, []record{row(99, 150, 6, true), row(150, 0, 4, false)}, 2},
		"resized long ago":           {listed, []record{row(150, 0, 4, false)}, 1},
		"a resumption was lost":      {listed, []record{row(99, 0, 60, false)}, 0},
		"a suspension was lost":      {listed, []record{row(99, 0, 0, false)}, 0},
		"suspended for 57 years":     {queuedJob{}, []record{row(99, 150, 0, true), row(150, 190, 1.8e9, false)}, 0},
		"resized while suspended":    {listed, []record{row(99, 199, 0, true)}, 0},
		"the same, with a new start": {queuedJob{}, []record{row(99, 150, 0, true), {job: job{number: "7"}, key: recordKey{"7", 150}, start: 150, end: 190, paused: 1.8e9}}, 0},
		"overwritten by a rerun":     {rerun, []record{row(120, 170, 0, false)}, 0},
	} {
		d := dater{queue: map[string]queuedJob{"7": c.listed}, listed: time.Unix(200, 0)}
		if kept, _ := d.credible(c.rows, 201); len(kept) != c.kept {
			t.Errorf("%s: %d rows are believed", name, len(kept))
		}
	}
}

func TestARowThatWasLeftRunningEndsAtTheResizeThatFollows(t *testing.T) {
	for start, want := range map[int64]int64{150: 150, 100: 150, 170: 0} { // the last row is of a requeue
		rows := []record{
			{job: job{number: "7", nodes: "n[1-4]"}, key: recordKey{"7", 99}, start: 100},
			{job: job{number: "7", nodes: "n1"}, key: recordKey{"7", 150}, start: start, end: 190},
		}
		var resized int64
		if kept, _ := new(dater).credible(rows, 201); len(kept) == 2 && goesOn(kept, 0) {
			resized = kept[0].end
		}
		expect(t, resized, want)
	}
}

func TestDatingPassesAnHourWithNoEndThoughSdiagFails(t *testing.T) {
	s := newAccountedSite(t, 100, "none", []any{"1", "1", 9910, 9910, 9920, "COMPLETED"})
	expect(t, s.date(""), nil)
	if len(s.requests) == 0 || !slices.Equal(s.told(), []string{"1 9910-9920", "until 9920"}) {
		t.Errorf("the roots were told %v", s.requests)
	}
	if newAccountedSite(t, 100, "none").date("1") == nil {
		t.Error("dating is hours behind, with no warning")
	}
}

func TestTheRunsOfALargeJobAreSentInPiecesThatFit(t *testing.T) {
	var runs runList
	d, s := new(dater), &accountedSite{t: t}
	for start := int64(100); start < 180; start += 10 {
		runs.add(api.DatedRun{JobNotice: api.JobNotice{ID: "7", Nodes: "n[1-4000]"}, Started: d.date(start), Ended: d.date(start + 5)})
	}
	expect(t, scheduler.SendRuns(t.Context(), s, runs, d.period(90, 200), "here"), nil)
	ended := 0
	for _, r := range s.requests {
		nodes := 0
		for _, run := range r.Runs {
			named, _ := hostlist.Count(run.Nodes)
			if nodes += named; !run.Ended.IsZero() {
				ended++
			}
		}
		if last := r.Runs[len(r.Runs)-1]; nodes > 2*scheduler.NodesPerRequest || r.Bookmark == "" && !last.Started.Equal(r.Until) {
			t.Errorf("a request up to %v names %d nodes, and ends with %v", r.Until, nodes, last)
		}
	}
	expect(t, ended, len(runs))
}

func TestAUserKeepsTheCapitalsThatSacctDrops(t *testing.T) {
	s := newAccountedSite(t, 9900, "0", []any{"1", "1", 9910, 9910, 9920, "COMPLETED"})
	expect(t, s.date("", queuedJob{job: job{number: "1", user: "Ana"}, phase: ended}), nil)
	expect(t, s.requests[0].Runs[0].User, "Ana")
}
