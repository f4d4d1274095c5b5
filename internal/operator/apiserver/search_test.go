package apiserver_test

import (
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
