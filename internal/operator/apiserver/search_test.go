package apiserver_test

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"wattlease/internal/operator/api"
	"wattlease/internal/testutil/clustertest"
)

func TestASearchFindsRunningAndEndedJobsAPageAtATime(t *testing.T) {
	clustertest.Virtual(t, func(t *testing.T) {
		r, ctx := start(t), t.Context()
		r.StartNodes()
		must(r.Admin.AddCircuit(ctx, api.AddCircuit{ListedCircuit: api.ListedCircuit{Name: "rack2", Nodes: "n[065-128]", LimitW: 200_000}}))
		var starts []time.Time
		for _, line := range []string{"1 ocean-a ana climate n[001-010]", "2 fold bob genes n[060-070]", "3 ocean-b ana genes n[010-020]", "4 ocean-c bob ana n100"} {
			f := strings.Fields(line)
			starts = append(starts, time.Now())
			must(r.Admin.StartJob(ctx, api.StartJob{JobNotice: api.JobNotice{ID: f[0], Name: f[1], JobOwner: api.JobOwner{User: f[2], Account: f[3]}, Nodes: f[4]}}))
			if time.Sleep(2 * time.Second); f[0] != "4" {
				must(r.Admin.EndJob(ctx, api.EndJob{ID: f[0]}))
			}
		}
		for want, q := range map[string]api.RunQuery{
			"4321": {}, "431": {Name: "ocean"}, "31": {User: "ana"}, "3": {User: "ana", Account: "genes"}, "42": {Nodes: "rack2"}, "321": {Nodes: "n010,n060"},
			"32": {Since: starts[1].Add(time.Second), Until: starts[2].Add(time.Second)}, "": {User: "an"},
		} {
			got := ""
			for q.Limit = 1; got == "" || q.After != ""; {
				page := must(r.Admin.FindRuns(ctx, q))
				if len(page.Runs) == 0 {
					break
				}
				got, q.After = got+page.Runs[0].ID, page.Next
			}
			if got != want {
				t.Errorf("%+v finds the jobs %q, want %q", q, got, want)
			}
		}
		for query, cause := range map[string]string{"after=7": "an earlier answer", "nodes=n[1-": "never closed", "since=2027-01-02T00:00:00Z&until=2027-01-01T00:00:00Z": "not before the end"} {
			r.want(1, r.AdminToken, "/v1/runs?"+query, "", http.StatusBadRequest, cause)
		}
	})
}

func TestASearchFindsAJobByEveryNodeThatItHasHad(t *testing.T) {
	clustertest.Virtual(t, func(t *testing.T) {
		r, ctx := start(t), t.Context()
		r.StartNodes()
		for _, nodes := range []string{"n[001-002]", "n[002-003]", "n003", "n004", "n[005-007]", "n008"} {
			must(r.Admin.StartJob(ctx, api.StartJob{JobNotice: api.JobNotice{ID: "7", Nodes: nodes}, Resize: true}))
			time.Sleep(time.Second)
		}
		for range 2 { // while it runs, and from its record
			for i := 1; i <= 9; i++ {
				if found := must(r.Admin.FindRuns(ctx, api.RunQuery{Nodes: fmt.Sprintf("n%03d", i)})); len(found.Runs) > 0 != (i < 9) || found.Unsure > 0 {
					t.Errorf("node %d has %+v", i, found)
				}
			}
			r.endJobs("7")
			time.Sleep(10 * time.Second)
		}
	})
}

func TestARunWhoseStartIsDatedBetweenTwoPagesIsListedOnce(t *testing.T) {
	clustertest.Virtual(t, func(t *testing.T) {
		r, ctx := start(t), t.Context()
		r.StartNodes()
		for _, c := range []struct {
			name        string
			ended       bool
			first, late int // the size of the first page, and the job that is dated
		}{{"running", false, 2, 3}, {"seen", true, 2, 3}, {"unseen", true, 1, 2}} {
			truly := time.Now()
			var ends [4]time.Time
			for i := 1; i <= 3; i++ {
				time.Sleep(4 * time.Second)
				r.startJob("ana", fmt.Sprint(c.name, i), "job-"+c.name, fmt.Sprintf("n00%d", i), api.JobRange{})
			}
			for i := 1; i <= 3 && c.ended; i++ {
				time.Sleep(time.Second)
				ends[i] = time.Now()
				r.endJobs(fmt.Sprint(c.name, i))
			}
			time.Sleep(8 * time.Second)
			query := api.RunQuery{Name: "job-" + c.name, Limit: c.first}
			page := must(r.Admin.FindRuns(ctx, query))
			dated := api.DatedRun{JobNotice: api.JobNotice{ID: fmt.Sprint(c.name, c.late), Name: query.Name, Nodes: fmt.Sprintf("n00%d", c.late)}, Started: truly, Ended: ends[c.late]}
			must(r.Admin.DateRuns(ctx, api.DateRuns{Period: api.Period{From: truly, Until: time.Now()}, Runs: []api.DatedRun{dated}}))
			time.Sleep(8 * time.Second)
			if job := must(r.Admin.Job(ctx, dated.ID)); job.Started.Sub(truly).Abs() > time.Second {
				t.Fatalf("%s: the start was not moved: %+v", c.name, job)
			}
			query.After, query.Limit = page.Next, 10
			listed := ""
			for _, run := range append(page.Runs, must(r.Admin.FindRuns(ctx, query)).Runs...) {
				listed += strings.TrimPrefix(run.ID, c.name)
			}
			if listed != "321" {
				t.Errorf("%s: the pages have %s", c.name, listed)
			}
			r.endJobs(c.name+"1", c.name+"2", c.name+"3")
		}
	})
}
