package slurm

import (
	"context"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"wattlease/internal/operator/api"
	"wattlease/internal/operator/scheduler"
)

func TestAResizeIsSentWithItsDateAndBothHostlists(t *testing.T) {
	records := []record{
		{job: job{number: "7", part: "7", nodes: "n[1-4]"}, key: recordKey{"7", 99}, start: 100, end: 103, resized: true},
		{job: job{number: "7", part: "7", nodes: "n1"}, key: recordKey{"7", 103}, start: 100, end: 125},
	}
	var got []string
	for _, run := range new(dater).runsOf(records, new(suspensions), 90, 130) {
		got = append(got, fmt.Sprintf("%s %d-%d", run.Nodes, run.Started.Unix(), run.Ended.Unix()))
	}
	expect(t, got, []string{"n[1-4] 100-103", "n1 103-125"})
}

// slowRoots have had job 1 for a minute, and their clocks are 3 s behind.
type slowRoots struct {
	scheduler.Roots
	list api.ReconcileJobs
}

func (*slowRoots) Accounting(context.Context) (api.Accounting, error) {
	return api.Accounting{Now: time.Now().Add(-3 * time.Second)}, nil
}

func (*slowRoots) Jobs(context.Context) (api.Jobs, error) {
	return api.Jobs{Jobs: []api.Job{{ID: "1", Started: time.Now().Add(-63 * time.Second)}}}, nil
}

func (r *slowRoots) ReconcileJobs(_ context.Context, list api.ReconcileJobs) (api.Saved, error) {
	r.list = list
	return api.Saved{}, nil
}

func TestAFastClockMakesNoJobSeemRequeued(t *testing.T) {
	const now = siteBegin + siteNow
	for submitted, ends := range map[int]int{now - 60: 0, now - 58: 1} {
		standInQueue(t, fmt.Sprintf("A=1 V=%d S=%d", submitted, submitted))
		synctest.Test(t, func(t *testing.T) {
			var roots slowRoots
			if _, err := Reconcile(t.Context(), &roots, testPriorities); err != nil {
				t.Fatal(err)
			}
			expect(t, len(roots.list.Ended), ends)
		})
	}
}

func TestEachResizeOfALargeJobIsDatedAndNoneBeforeItsRow(t *testing.T) {
	var records []record // the first row is missing
	for i := range int64(4) {
		nodes, at := fmt.Sprintf("n[1-%d]", 4000-i), 110+10*i
		records = append(records, record{job: job{number: "7", part: "7", nodes: nodes}, key: recordKey{"7", at}, start: 100, end: at + 10, resized: i < 3})
	}
	d, s := new(dater), &accountedSite{t: t}
	runs := d.runsOf(records, new(suspensions), 90, 160)
	expect(t, scheduler.SendRuns(t.Context(), s, runs, d.period(90, 160), ""), nil)
	var got []string
	for _, r := range s.requests {
		for i, run := range r.Runs {
			if run.Ended.After(run.Started) && (scheduler.IsResize(r.Runs, i) || i+1 < len(r.Runs) && scheduler.IsResize(r.Runs, i+1)) {
				got = append(got, fmt.Sprintf("%s %d-%d", run.Nodes, run.Started.Unix(), run.Ended.Unix()))
			}
		}
	}
	expect(t, got, []string{"n[1-4000] 110-120", "n[1-3999] 120-130", "n[1-3998] 130-140", "n[1-3997] 140-150"})
}

func TestAJobWhoseUserWasFirstANumberIsNotStartedAnew(t *testing.T) {
	list := api.ReconcileJobs{Jobs: []api.JobNotice{{ID: "7", JobOwner: api.JobOwner{User: "ana", QOS: "normal"}}}}
	omitKnown(&list, map[string]*api.Job{"7": {JobOwner: api.JobOwner{User: "4242"}}})
	expect(t, list.Jobs[0].User, "4242")
}
