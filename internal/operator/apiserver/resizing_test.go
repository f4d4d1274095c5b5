package apiserver_test

import (
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/operator/api"
	"wattlease/internal/root"
	"wattlease/internal/root/consensus"
	"wattlease/internal/root/joblog"
	"wattlease/internal/root/rootd"
	"wattlease/internal/root/state"
	"wattlease/internal/testutil/clustertest"
)

// The manager, the agents and the client are told only of the first three.
func TestEveryRootIsExchangedWhileTheClusterRuns(t *testing.T) {
	clustertest.Virtual(t, func(t *testing.T) {
		r, ctx := start(t), t.Context()
		r.StartNodes()
		r.want(1, r.AdminToken, "/v1/jobs/start", `{"id":"early","nodes":"n001"}`, http.StatusOK, "")
		time.Sleep(3 * time.Second)
		r.want(1, r.AdminToken, "/v1/jobs/end", `{"id":"early"}`, http.StatusOK, "")
		r.want(1, r.AdminToken, "/v1/roots/remove", `{"id":2}`, http.StatusConflict, "add another root first")
		r.want(1, r.AdminToken, "/v1/roots/add", `{"address":"`+r.Config.Roots[1]+`"}`, http.StatusConflict, "root 2 is at")
		r.want(1, r.AdminToken, "/v1/roots/add", `{"address":"127.0.0.9","dry_run":true}`, http.StatusOK, "add root 4 at 127.0.0.9:7400")
		awaitRoots := func(count int) {
			r.Await("the change to end", func(s api.Status) bool {
				return len(s.Roots) == count && !slices.ContainsFunc(s.Roots, func(root api.Root) bool { return root.Change != "" })
			})
		}
		for count := 4; count <= 6; count++ {
			r.AddRoot()
			awaitRoots(count)
		}
		for id := 1; id <= 3; id++ {
			for range 2 { // the second is a retry
				if _, err := r.Admin.RemoveRoot(ctx, api.RemoveRoot{Change: api.Change{RequestID: "once"}, ID: id}); err != nil {
					t.Fatal(err)
				}
				awaitRoots(6 - id)
			}
			<-r.Server(id).Context().Done()
		}
		for range 50 {
			if time.Sleep(200 * time.Millisecond); r.TrueDraw(1) < 63*clustertest.Max*9/10 {
				t.Fatalf("the busy nodes have fallen to %v", r.TrueDraw(1))
			}
		}
		r.want(5, r.AdminToken, "/v1/job?id=early", "", http.StatusOK, `"early"`)
		r.StopRack(1)
		time.Sleep(10 * time.Second)
		r.StartRack(1)
		r.Await("the agents to find the new roots", func(s api.Status) bool { return s.Answering == clustertest.Nodes })
	})
}

func TestAnotherSpellingOfARootsAddressIsRefused(t *testing.T) {
	clustertest.Virtual(t, func(t *testing.T) {
		r := start(t)
		r.AddRoot()
		for address, refusal := range map[string]string{r.Config.Roots[1]: "root 2 is at", r.Roots[4].Cluster.Roots[3]: "root 4 is at"} {
			host, port, _ := strings.Cut(address, ":")
			for _, spelling := range []string{host + ":0" + port, "[::ffff:" + host + "]:" + port} {
				r.want(1, r.AdminToken, "/v1/roots/add", `{"address":"`+spelling+`"}`, http.StatusConflict, refusal)
			}
		}
	})
}

func TestASavedChangeOfTheRootsNeedsNoRetry(t *testing.T) {
	clustertest.Virtual(t, func(t *testing.T) {
		r := start(t)
		leader := r.Server(1).Replicas().Leader
		saved := make(chan error, 1)
		err := r.Server(leader).Do(t.Context(), func(_ clock.Time, own *root.Root) {
			own.Submit(state.Request{Kind: state.AddRoot, Name: "4", To: "127.0.0.9:7400"}, func(_ state.Result, err error) { saved <- err })
		})
		if err != nil || <-saved != nil {
			t.Fatal("the request was not saved")
		}
		r.StopRoot(leader)
		r.Await("the next leader to invite root 4", func(s api.Status) bool { return len(s.Roots) == 4 })
	})
}

func TestANewRootVotesOnlyOnceItHasTheRecords(t *testing.T) {
	clustertest.Virtual(t, func(t *testing.T) {
		r := start(t)
		r.AddRoot()
		r.StopRoot(4)
		r.Roots[4].DataDir = t.TempDir()
		obstacle := filepath.Join(r.Roots[4].DataDir, joblog.FileName)
		if err := os.Mkdir(obstacle, 0o700); err != nil {
			t.Fatal(err)
		}
		r.StartRoot(4)
		time.Sleep(5 * time.Second)
		if m := r.Server(1).Replicas().Member(4); m.Phase != consensus.Trusted || m.Role.Votes() {
			t.Fatalf("a root that has the log and no records is %+v", m)
		}
		if err := os.Remove(obstacle); err != nil {
			t.Fatal(err)
		}
		r.Await("root 4 to vote", func(s api.Status) bool { return s.Roots[3].Change == "" })
	})
}

func TestAVoterRestartsThoughTheClusterFileHasDroppedIt(t *testing.T) {
	clustertest.Virtual(t, func(t *testing.T) {
		r := start(t)
		for id, roots := range map[int][]string{2: {r.Config.Roots[0], "", r.Config.Roots[2]}, 3: r.Config.Roots[:2]} {
			r.StopRoot(id)
			file := *r.Config
			file.Roots, r.Roots[id].Cluster = roots, &file
			r.StartRoot(id)
			r.Await("the root to take part", func(api.Status) bool { return r.Server(id).Replicas().Phase() == consensus.Trusted })
		}
	})
}

func TestAnAddressWithARehearsalCannotBeAdded(t *testing.T) {
	clustertest.Virtual(t, func(t *testing.T) {
		r := start(t)
		file := *r.Config
		file.Roots = []string{clustertest.FreeAddress(t), clustertest.FreeAddress(t), clustertest.FreeAddress(t)}
		file.Dir = t.TempDir()
		must(0, os.CopyFS(file.Dir, os.DirFS(r.Config.Dir)))
		must(0, filepath.WalkDir(file.Dir, func(path string, _ os.DirEntry, _ error) error { return os.Chmod(path, 0o700) }))
		var backup []byte
		must(0, r.Server(1).Do(t.Context(), func(_ clock.Time, first *root.Root) { backup = first.State().Snapshot() }))
		for id := 1; id <= 3; id++ {
			spare := must(rootd.Start(*r.Host.Root(rootd.Config{
				Cluster: &file, ID: id, DataDir: t.TempDir(), Create: true, Backup: backup, Handler: r.Roots[1].Handler, Log: r.Log.Root(id),
			})))
			t.Cleanup(func() { must(0, spare.Close()) })
		}
		time.Sleep(5 * time.Second)
		r.want(1, r.AdminToken, "/v1/roots/add", `{"address":"`+file.Roots[0]+`"}`, http.StatusConflict, "another cluster's data")
	})
}

func TestAgentsAreToldThatAnInvitedRootHasCaughtUp(t *testing.T) {
	clustertest.Virtual(t, func(t *testing.T) {
		r := start(t)
		r.StartNodes()
		time.Sleep(20 * time.Second) // by now they seldom announce themselves
		r.AddRoot()
		r.StopRoot(4)
		address := r.Roots[4].Cluster.Roots[3]
		time.Sleep(3 * time.Second)
		r.StartRoot(4)
		if time.Sleep(5 * time.Second); !r.AgentsList(address) {
			t.Error("they would take a restore on that root for a rehearsal")
		}
	})
}

func TestStatusNamesAnInvitedRootThatCannotWriteItsRecords(t *testing.T) {
	clustertest.Virtual(t, func(t *testing.T) {
		r := start(t)
		r.AddRoot()
		r.StopRoot(4)
		r.Roots[4].DataDir = t.TempDir()
		must(0, os.Symlink(joblog.FileName, filepath.Join(r.Roots[4].DataDir, joblog.FileName))) // which nothing can open
		r.StartRoot(4)
		r.Await("the problem to show", func(s api.Status) bool { return len(s.Roots) == 4 && s.Roots[3].RecordsProblem != "" })
	})
}
