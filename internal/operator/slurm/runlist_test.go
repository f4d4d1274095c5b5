package slurm

import (
	"context"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"wattlease/internal/operator/api"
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
	Roots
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
