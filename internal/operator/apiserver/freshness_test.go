package apiserver_test

import (
	"cmp"
	"net/http"
	"strings"
	"testing"
	"time"

	"wattlease/internal/operator/api"
	"wattlease/internal/testutil/clustertest"
)

func TestANewLeaderHearsTheManagersBeforeItCallsNodesSilent(t *testing.T) {
	clustertest.Virtual(t, func(t *testing.T) {
		r := start(t)
		r.StartNodes()
		old := r.leader()
		r.StopRoot(old)
		asked, heir := old%3+1, old
		for heir == old || heir == 0 {
			time.Sleep(100 * time.Microsecond)
			heir = r.Server(asked).Replicas().Leader
		}
		if status, silent := r.call(heir, r.AdminToken, "/v1/nodes?state=silent", ""); status != http.StatusOK || strings.Contains(silent, "n001") {
			t.Errorf("got %d: %.200s", status, silent)
		}
	})
}

// Tests on real processes ask again, since a stall may cost an answer its readings. Here nothing stalls.
func TestTheFirstListsAfterAnElectionHaveEveryReading(t *testing.T) {
	const limit, busy = 400_000, 128
	const share = (limit - 128*clustertest.Min) / busy // the other nodes are idle
	for name, firstShare := range map[string]func(rig) int64{
		"job list":     func(r rig) int64 { return must(r.Admin.Jobs(r.t.Context())).Jobs[0].DrawW / busy },
		"circuit list": func(r rig) int64 { return must(r.Admin.Circuits(r.t.Context(), "rack1")).Circuits[0].DrawW / 64 },
		"node list":    func(r rig) int64 { return *cmp.Or(must(r.Admin.Nodes(r.t.Context(), "n001", ""))[0].DrawW, new(int64)) },
		"job check": func(r rig) int64 {
			return must(r.Admin.CheckJob(r.t.Context(), api.CheckJob{Nodes: "n[001-064]", WantW: 3100})).Now.GetsW
		},
	} {
		clustertest.VirtualSubtest(t, name, func(t *testing.T) {
			r, ctx := wired(t), t.Context()
			must(r.Admin.WaitDone(ctx, must(r.Admin.SetCap(ctx, api.SetCap{CapW: limit})).Revision))
			time.Sleep(time.Second) // a cap is enforced before the shares are even
			r.StopRoot(r.leader())
			if got := firstShare(r); !near(got, share) {
				t.Errorf("a busy node has %d W, want %d W", got, share)
			}
		})
	}
}
