package apiserver_test

import (
	"fmt"
	"testing"

	"wattlease/internal/operator/api"
	"wattlease/internal/testutil/clustertest"
)

func TestAListMayHaveEightSuspendedJobsOnEachNode(t *testing.T) {
	clustertest.Virtual(t, func(t *testing.T) {
		list := api.ReconcileJobs{Jobs: []api.JobNotice{{ID: "running", Nodes: "n[001-2000]"}}}
		for i := range 8 {
			list.Suspended = append(list.Suspended, api.JobNotice{ID: fmt.Sprint(i), Nodes: "n[001-2000]"})
		}
		must(startSized(t, 2000).Admin.ReconcileJobs(t.Context(), list))
	})
}

func TestAListsDatesDoNotCountAsJobs(t *testing.T) {
	clustertest.Virtual(t, func(t *testing.T) {
		var list api.ReconcileJobs
		for i := range 6000 {
			list.Jobs = append(list.Jobs, api.JobNotice{ID: fmt.Sprint(i), Nodes: fmt.Sprintf("n%03d", i%256+1)})
			list.Started = append(list.Started, api.StartedJob{ID: fmt.Sprint(i), AgoMS: 1000})
		}
		must(start(t).Admin.ReconcileJobs(t.Context(), list))
	})
}

func TestAListMayHaveEightRunningJobsOnEachNode(t *testing.T) {
	clustertest.Virtual(t, func(t *testing.T) {
		c := startSized(t, 2000)
		var list api.ReconcileJobs
		for i := range 8 {
			list.Jobs = append(list.Jobs, api.JobNotice{ID: fmt.Sprint(i), Nodes: "n[001-2000]"})
		}
		must(c.Admin.ReconcileJobs(t.Context(), list))
		c.Await("every job", func(s api.Status) bool { return s.Jobs == len(list.Jobs) })
	})
}
