package apiserver_test

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"wattlease/internal/base/hostlist"
	"wattlease/internal/operator/api"
	"wattlease/internal/testutil/clustertest"
)

// Most of these reads fall between two detailed captures.
func TestReadsShowEveryJobNotice(t *testing.T) {
	clustertest.Virtual(t, func(t *testing.T) {
		r, ctx, random := start(t), t.Context(), rand.New(rand.NewPCG(1, 2))
		var running []api.JobNotice // the oldest first
		for range 40 {
			id, first := fmt.Sprint("job", random.IntN(6)), 1+random.IntN(40)
			running = slices.DeleteFunc(running, func(j api.JobNotice) bool { return j.ID == id })
			var saved api.Saved
			if nodes := fmt.Sprintf("n[%03d-%03d]", first, first+random.IntN(20)); random.IntN(3) > 0 {
				saved = must(r.Admin.StartJob(ctx, api.StartJob{JobNotice: api.JobNotice{ID: id, Nodes: nodes}}))
				running = append(running, api.JobNotice{ID: id, Nodes: nodes})
			} else {
				saved = must(r.Admin.EndJob(ctx, api.EndJob{ID: id}))
			}

			want, wantMembers := map[string]string{}, map[string]string{} // the job that each node counts for, and each job's nodes
			for _, j := range running {
				names := must(hostlist.Expand(j.Nodes))
				for _, name := range names {
					want[name] = j.ID
				}
				wantMembers[j.ID] = hostlist.Compress(names)
			}
			jobs, byJobs, byNodes := must(r.Admin.Jobs(ctx)), map[string]string{}, map[string]string{}
			for _, j := range jobs.Jobs {
				byJobs[j.ID] = j.Members
			}
			for _, n := range must(r.Admin.Nodes(ctx, "", "")) {
				if n.Job != "" {
					byNodes[n.Name] = n.Job
				}
			}
			if !maps.Equal(byJobs, wantMembers) || !maps.Equal(byNodes, want) || jobs.Revision < saved.Revision {
				t.Fatalf("after revision %d, the jobs at %d are\n%v, the nodes have\n%v, want\n%v", saved.Revision, jobs.Revision, byJobs, byNodes, want)
			}
			if why, err := r.Admin.Why(ctx, id); (err == nil && why.Ended == nil) != (wantMembers[id] != "") {
				t.Fatalf("why %s: %v, with the jobs %v", id, err, want)
			}
		}
	})
}

func TestAHostlistWithoutRanges(t *testing.T) {
	clustertest.Virtual(t, func(t *testing.T) {
		r, ctx := start(t), t.Context()
		names := must(r.Config.NodeNames())
		must(r.Admin.SetFloor(ctx, api.SetFloor{Nodes: strings.Join(names, ","), FloorW: 1300}))
		if got, want := r.lastRequest().Summary, "set the floor of n[001-256] to 1.3kW"; got != want {
			t.Errorf("the history has %q, want %q", got, want)
		}

		const times = 50 // more than a URL holds
		long := strings.Join(slices.Repeat(names, times), ",")
		if nodes, err := r.Admin.Nodes(ctx, long, api.NodeSilent); len(nodes) != times*clustertest.Nodes || nodes[len(nodes)-1].Name != "n256" {
			t.Errorf("got %d nodes, %v", len(nodes), err)
		}
		if _, err := r.Admin.Nodes(ctx, long+",other", ""); err == nil || !strings.Contains(err.Error(), "other is not registered") {
			t.Errorf("got %v", err)
		}
		if _, err := r.Admin.Why(ctx, long); err == nil || !strings.Contains(err.Error(), "with ranges") {
			t.Errorf("got %v", err)
		}
	})
}

func TestAHeterogeneousJobIsNotCalledUnknown(t *testing.T) {
	clustertest.Virtual(t, func(t *testing.T) {
		r, ctx := start(t), t.Context()
		for _, id := range []string{"50+0", "50+1"} {
			must(r.Admin.StartJob(ctx, api.StartJob{JobNotice: api.JobNotice{ID: id, Nodes: "n001"}}))
			must(r.Admin.EndJob(ctx, api.EndJob{ID: id}))
		}
		_, shown := r.Admin.Job(ctx, "50")
		_, explained := r.Admin.Why(ctx, "50")
		for _, err := range []error{shown, explained} {
			if err == nil || !strings.Contains(err.Error(), "50+0, 50+1") {
				t.Errorf("the answer is %v", err)
			}
		}
	})
}

func TestAJobIsFoundByItsNameAndAnArrayNamesItsTasks(t *testing.T) {
	clustertest.Virtual(t, func(t *testing.T) {
		r, ctx := start(t), t.Context()
		for id, name := range map[string]string{"11_10": "sweep", "11_9": "sweep", "12": "hpl", "13": "12"} {
			must(r.Admin.StartJob(ctx, api.StartJob{JobNotice: api.JobNotice{ID: id, Name: name, Nodes: "n001"}}))
		}
		for _, word := range []string{"hpl", "12"} {
			if job, err := r.Admin.Job(ctx, word); err != nil || job.ID != "12" {
				t.Errorf("%s finds %q: %v", word, job.ID, err)
			}
		}
		for word, want := range map[string]string{"11": "tasks; ask for one of 11_9, 11_10", "sweep": "2 jobs are named", "1": "no job"} {
			if _, err := r.Admin.Job(ctx, word); err == nil || !strings.Contains(err.Error(), want) {
				t.Errorf("the answer for %s is %v", word, err)
			}
		}
	})
}

func TestAListIsToldOfItsNodesThatAreNotRegistered(t *testing.T) {
	clustertest.Virtual(t, func(t *testing.T) {
		r := start(t)
		jobs := []api.JobNotice{{ID: "1", Nodes: "n[001-004]"}, {ID: "2", Nodes: "n005,gpu1"}, {ID: "3", Nodes: "gpu[2-3]"}}
		saved := must(r.Admin.ReconcileJobs(t.Context(), api.ReconcileJobs{Jobs: jobs}))
		if saved.Ignored != 1 || !strings.Contains(saved.Note, "2 running jobs") || !strings.Contains(saved.Note, "gpu[1-3]") {
			t.Errorf("the answer is %+v", saved)
		}
		if saved := must(r.Admin.ReconcileJobs(t.Context(), api.ReconcileJobs{Jobs: jobs[:1]})); saved.Note != "" {
			t.Errorf("a right list gets the note %q", saved.Note)
		}
	})
}
