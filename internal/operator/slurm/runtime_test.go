package slurm

import (
	"context"
	"fmt"
	"reflect"
	"strings"
	"testing"
	"time"

	"wattlease/internal/operator/api"
)

// listAt1000 parses jobs 0, 1 and so on, each given as its state, start, time used and submission.
func listAt1000(t *testing.T, known map[string]*api.Job, jobs ...[4]string) api.ReconcileJobs {
	t.Helper()
	var listing strings.Builder
	for i, j := range jobs {
		fmt.Fprintf(&listing, "%d##N/A##%s#9#NONE##n1#####%s#%s#%s#\n", i, j[0], j[1], j[2], j[3])
	}
	list, err := parseListing(listing.String(), "#", Priorities{}, known, time.Unix(1000, 0), time.Unix(1000, 0))
	if err != nil {
		t.Fatal(err)
	}
	return list
}

func TestAListDatesTheRequeueOfAJobThatTheRootsHaveRunning(t *testing.T) {
	running := &api.Job{Started: time.Unix(900, 0)}
	got := listAt1000(t, map[string]*api.Job{"0": running, "1": running, "2": running, "3": running},
		[4]string{"PENDING", "1090", "0:00", "970"},
		[4]string{"REQUEUE_HOLD", "N/A", "0:00", "980"},
		[4]string{"PENDING", "N/A", "0:00", "890"}, // it was submitted before its run
		[4]string{"PENDING", "N/A", "0:00", "N/A"},
		[4]string{"PENDING", "N/A", "0:00", "970"}, // it has not run
	)
	if want := []api.EndedJob{{ID: "0", AgoMS: 30_000}, {ID: "1", AgoMS: 20_000}}; !reflect.DeepEqual(got.Ended, want) {
		t.Errorf("got %+v", got.Ended)
	}
}

func TestAListDatesTheStartsOfJobsThatTheRootsLack(t *testing.T) {
	got := listAt1000(t, map[string]*api.Job{"1": {}},
		[4]string{"RUNNING", "970", "0:30", "960"},
		[4]string{"RUNNING", "970", "0:30", "960"},
		[4]string{"RUNNING", "970", "0:10", "960"}, // it was suspended
		[4]string{"RUNNING", "N/A", "N/A", "N/A"},
	)
	if want := []api.StartedJob{{ID: "0", AgoMS: 29_000}}; !reflect.DeepEqual(got.Started, want) {
		t.Errorf("got %+v", got.Started)
	}
}

// refusingRoots refuse a list that dates a start.
type refusingRoots struct {
	Roots
	message string
	taken   []api.ReconcileJobs
}

func (r *refusingRoots) ReconcileJobs(_ context.Context, list api.ReconcileJobs) (api.Saved, error) {
	if len(list.Started) > 0 {
		return api.Saved{}, &api.Problem{Code: "invalid", Message: r.message}
	}
	r.taken = append(r.taken, list)
	return api.Saved{}, nil
}

func TestOnlyRootsThatKnowNoDatesGetAListWithout(t *testing.T) {
	list := api.ReconcileJobs{Jobs: []api.JobNotice{{ID: "7"}}, AsOf: 5, Started: []api.StartedJob{{ID: "7"}}}
	for message, want := range map[string][]api.ReconcileJobs{
		"body.started: unexpected property": {{Jobs: list.Jobs, AsOf: 5}},
		"a job needs an id":                 nil,
	} {
		roots := &refusingRoots{message: message}
		if err := send(t.Context(), roots, list); (err != nil) != (want == nil) || !reflect.DeepEqual(roots.taken, want) {
			t.Errorf("after %q they took %+v: %v", message, roots.taken, err)
		}
	}
}
