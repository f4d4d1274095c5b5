package rootd_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/power"
	"wattlease/internal/config/cluster"
	"wattlease/internal/root"
	"wattlease/internal/root/consensus"
	"wattlease/internal/root/consensus/store"
	"wattlease/internal/root/rootd"
	"wattlease/internal/root/state"
	"wattlease/internal/testutil/clustertest"
	"wattlease/internal/testutil/poll"
)

// roots is a cluster of roots in this process, on real disks.
type roots struct {
	t       testing.TB
	configs map[int]*rootd.Config
	servers map[int]*rootd.Server // those that run
	log     *clustertest.Log
}

func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func createCluster(t testing.TB, addresses []string) *cluster.Config {
	file, _, err := cluster.Create(cluster.Config{
		Dir: t.TempDir(), Roots: addresses, Nodes: "n[001-128]", Cap: 300_000, Min: 1200, Max: 3100, EnclaveSize: 64,
	})
	check(t, err)
	return file
}

func startRoots(t testing.TB, count int, adjust func(*rootd.Config)) *roots {
	r := newRoots(t, count, adjust)
	for id := range r.configs {
		r.start(id)
	}
	return r
}

func newRoots(t testing.TB, count int, adjust func(*rootd.Config)) *roots {
	r := &roots{t: t, log: clustertest.NewLog(t), configs: map[int]*rootd.Config{}, servers: map[int]*rootd.Server{}}
	var addresses []string
	for range count {
		addresses = append(addresses, clustertest.FreeAddress(t))
	}
	file := createCluster(t, addresses)
	for id := 1; id <= count; id++ {
		r.configs[id] = clustertest.HostOf(t).Root(rootd.Config{Cluster: file, ID: id, DataDir: t.TempDir(), Create: true, Cap: file.Cap, Log: r.log.Root(id)})
		if adjust != nil {
			adjust(r.configs[id])
		}
	}
	return r
}

func (r *roots) start(ids ...int) {
	for _, id := range ids {
		server, err := rootd.Start(*r.configs[id])
		check(r.t, err)
		r.servers[id] = server
		r.t.Cleanup(func() { check(r.t, server.Close()) })
	}
}

func (r *roots) stop(ids ...int) {
	for _, id := range ids {
		if server := r.servers[id]; server != nil {
			check(r.t, server.Close())
			delete(r.servers, id)
		}
	}
}

func (r *roots) file(id int) string { return filepath.Join(r.configs[id].DataDir, store.FileName) }

func (r *roots) dropMarks() {
	for id, c := range r.configs {
		check(r.t, os.RemoveAll(c.Cluster.MarkFile(id)))
	}
}

func (r *roots) do(id int, f func(*root.Root)) {
	check(r.t, r.servers[id].Do(r.t.Context(), func(_ clock.Time, r *root.Root) { f(r) }))
}

func (r *roots) await(what string, done func() bool) {
	r.t.Helper()
	if !poll.Until(done) {
		for _, server := range r.servers {
			r.t.Logf("%+v", server.Replicas())
		}
		r.t.Fatalf("gave up waiting for %s", what)
	}
}

func (r *roots) submit(id int, request state.Request) error {
	outcome := make(chan error, 1)
	r.do(id, func(r *root.Root) {
		r.Submit(request, func(_ state.Result, err error) { outcome <- err })
	})
	select {
	case err := <-outcome:
		return err
	case <-time.After(poll.Patience):
		return root.ErrUnknown
	}
}

func capOf(watts power.Watts) state.Request { return state.Request{Kind: state.SetCap, Watts: watts} }

// bulk returns a request of about this size that changes nothing.
func bulk(size int) state.Request {
	return state.Request{Kind: state.EndJob, Name: "none", Title: strings.Repeat("x", size)}
}

func (r *roots) setCap(watts power.Watts) (leader int) { return r.save(capOf(watts)) }

// save returns the root that committed the request.
func (r *roots) save(request state.Request) (leader int) {
	r.t.Helper()
	r.await("a request to be committed", func() bool {
		for leader = range r.servers {
			if r.submit(leader, request) == nil {
				return true
			}
		}
		return false
	})
	return leader
}

// expectCap waits until every running root is trusted, follows a leader and has this cap.
func (r *roots) expectCap(want power.Watts) {
	r.t.Helper()
	for id, server := range r.servers {
		r.await(fmt.Sprintf("root %d to have a cap of %v", id, want), func() bool {
			var got power.Watts
			r.do(id, func(r *root.Root) { got = r.State().Cap })
			status := server.Replicas()
			return got == want && status.Phase() == consensus.Trusted && status.Leader != 0
		})
	}
}
