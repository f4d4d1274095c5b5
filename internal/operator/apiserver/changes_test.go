package apiserver_test

import (
	"fmt"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"wattlease/internal/operator/api"
	"wattlease/internal/testutil/clustertest"
)

func TestBadInputChangesNothing(t *testing.T) {
	clustertest.Virtual(t, func(t *testing.T) {
		r := start(t)
		before := must(r.Admin.Cap(t.Context()))
		for _, test := range []struct {
			path, body string
			status     int
			text       string
		}{
			{"/v1/cap", `{"cap_w":0}`, 400, "above zero"},
			{"/v1/cap", `{"cap_w":-24000000}`, 400, "above zero"},
			{"/v1/cap", `{"cap_w":9000000000000000}`, 400, "at most 10GW"},
			{"/v1/cap", `{"cap_w":1e99}`, 400, "cap_w"},
			{"/v1/cap", `{"cap_w":500000.5}`, 400, "cap_w"},
			{"/v1/cap", `{"cap_w":"24MW"}`, 400, "cap_w"},
			{"/v1/cap", `{"cap_w":NaN}`, 400, "invalid character"},
			{"/v1/cap", `{}`, 400, "cap_w"},
			{"/v1/cap", `{"cap_w":500000,"dryrun":true}`, 400, "dryrun"},
			{"/v1/cap?dry_run=true", `{"cap_w":500000}`, 400, "dry_run"},
			{"/v1/cap", `{"cap_w":24}`, 409, `"lowest_cap_w":307200`},
			{"/v1/cap", `{"cap_w":500000,"reason":"` + strings.Repeat("x", 501) + `"}`, 400, "reason"},
			{"/v1/floors", `{"nodes":"n001","floor_w":3101}`, 400, "from 1.2kW to 3.1kW"},
			{"/v1/floors", `{"nodes":"n[1-","floor_w":1300}`, 400, "never closed"},
			{"/v1/floors", `{"nodes":"","floor_w":1300}`, 400, "names no node"},
			{"/v1/floors", `{"nodes":"n[1-999999]","floor_w":1300}`, 400, "at most 250000"},
			{"/v1/floors", `{"nodes":"` + strings.Repeat("n", api.MaxBody) + `"}`, 413, "8 MiB"},
			{"/v1/jobs/start", `{"id":"j","nodes":"n001","priority":"urgent"}`, 400, "priority"},
			{"/v1/revisions/99999", "", 404, "no change was saved"},
			{"/v1/caps", "", 404, "openapi.json"},
		} {
			r.want(r.leader(), r.AdminToken, test.path, test.body, test.status, test.text)
		}
		if after := must(r.Admin.Cap(t.Context())); after != before {
			t.Errorf("the cap went from %+v to %+v", before, after)
		}
	})
}

func TestRetryIsAppliedOnceAcrossLeaders(t *testing.T) {
	clustertest.Virtual(t, func(t *testing.T) {
		r := start(t)
		lower := api.SetCap{Change: api.Change{RequestID: "one"}, CapW: 500_000}
		first := must(r.Admin.SetCap(t.Context(), lower))
		must(r.Admin.SetCap(t.Context(), api.SetCap{CapW: 400_000}))
		r.StopRoot(r.leader())
		if again := must(r.Admin.SetCap(t.Context(), lower)); again != first || must(r.Admin.Cap(t.Context())).CapW != 400_000 {
			t.Errorf("the retry got %+v, not %+v, or was applied again", again, first)
		}
		lower.CapW = 450_000
		if must(r.Admin.SetCap(t.Context(), lower)); must(r.Admin.Cap(t.Context())).CapW != 450_000 {
			t.Error("another change under the same id was called saved, and not made")
		}
	})
}

func TestOnlyOneOfTwoOperatorsWins(t *testing.T) {
	clustertest.Virtual(t, func(t *testing.T) {
		r := start(t)
		revision := must(r.Admin.Cap(t.Context())).Revision
		must(r.Admin.StartJob(t.Context(), api.StartJob{JobNotice: api.JobNotice{ID: "is-no-conflict", Nodes: "n001"}}))
		body := fmt.Sprintf(`{"cap_w":500000,"if_revision":%d}`, revision)
		r.want(1, r.AdminToken, "/v1/cap", body, http.StatusOK, "revision")
		r.want(2, r.AdminToken, "/v1/cap", body, http.StatusConflict, `"cause":"conflict"`)
	})
}

// Readers keep the captures fresh, so that a stale one is always at hand.
func TestReadsShowEveryAcknowledgedChange(t *testing.T) {
	clustertest.Virtual(t, func(t *testing.T) {
		r := start(t)
		ctx, stop := t.Context(), make(chan struct{})
		var readers sync.WaitGroup
		defer readers.Wait()
		defer close(stop)
		readers.Go(func() {
			for {
				select {
				case <-stop:
					return
				case <-time.After(time.Millisecond):
					must(r.Admin.Status(ctx))
				}
			}
		})
		for i := range int64(6) {
			must(r.Admin.SetCap(ctx, api.SetCap{CapW: 500_000 + i}))
			r.want(1+int(i)%3, r.AdminToken, "/v1/status", "", http.StatusOK, fmt.Sprintf(`"cap_w":%d,`, 500_000+i))
			must(r.Admin.StartJob(ctx, api.StartJob{JobNotice: api.JobNotice{ID: fmt.Sprint("j", i), Nodes: "n001"}}))
			r.want(1+int(i)%3, r.AdminToken, "/v1/jobs", "", http.StatusOK, fmt.Sprintf(`"id":"j%d"`, i))
		}
	})
}

func TestStatusNamesTheNodesThatAChangeWaitsFor(t *testing.T) {
	clustertest.Virtual(t, func(t *testing.T) {
		r := start(t)
		saved := must(r.Admin.SetFloor(t.Context(), api.SetFloor{Nodes: "n[001-004]", FloorW: 1500}))
		if p := must(r.Admin.Progress(t.Context(), saved.Revision, 50*time.Millisecond)); p.Enforced || p.WaitingFor != "n[001-004]" {
			t.Errorf("with no node running, progress is %+v", p)
		}
		if pending := must(r.Admin.Status(t.Context())).Pending; len(pending) != 1 || pending[0].WaitingFor != "n[001-004]" || pending[0].Actor != "admin" {
			t.Errorf("pending is %+v", pending)
		}
		must(r.Admin.SetFloor(t.Context(), api.SetFloor{Nodes: "n[001-004]", FloorW: clustertest.Min}))
		r.StartNodes()
		if _, err := r.Admin.WaitDone(t.Context(), saved.Revision); err != nil {
			t.Fatal(err)
		}
	})
}

func TestPreviewMatchesWhatHappens(t *testing.T) {
	clustertest.Virtual(t, func(t *testing.T) {
		r := start(t)
		r.StartNodes()
		ctx := t.Context()
		must(r.Admin.StartJob(ctx, api.StartJob{JobNotice: api.JobNotice{ID: "vital", Nodes: "n[001-064]", Priority: "high"}}))
		must(r.Admin.StartJob(ctx, api.StartJob{JobNotice: api.JobNotice{ID: "filler", Nodes: "n[065-128]", Priority: "low"}}))
		const capW, left = 480_000, 480_000 - 128*clustertest.Min - 64*clustertest.Max
		effects := preview(r, r.Admin.SetCap, api.SetCap{Change: api.Change{DryRun: true}, CapW: capW}).Effects
		near := func(w int64) bool { return w > left*97/100 && w <= left }
		if len(effects) != 1 || effects[0].Job != "filler" || !near(effects[0].AfterW) {
			t.Fatalf("effects are %+v, want only filler, down to about %d W", effects, left)
		}
		if got := must(r.Admin.Cap(ctx)).CapW; got != int64(clustertest.Cap) {
			t.Fatalf("a dry run set the cap to %d", got)
		}
		must(r.Admin.SetCap(ctx, api.SetCap{CapW: capW}))
		r.Await("filler alone to be limited by the cap", func(api.Status) bool {
			filler, vital := must(r.Admin.Why(ctx, "filler")), must(r.Admin.Why(ctx, "vital"))
			return near(filler.DrawW) && filler.Limits[0].Code == "cap" && vital.DrawW > 64*clustertest.Max*99/100 && vital.Limits[0].Code != "cap"
		})
	})
}

func TestTheFirstWhyAndTheFirstAfterAChangeWaitForReadings(t *testing.T) {
	clustertest.Virtual(t, func(t *testing.T) {
		r, ctx := start(t), t.Context()
		r.StartNodes()
		first := must(r.Admin.Why(ctx, "n001"))
		must(r.Admin.WaitDone(ctx, must(r.Admin.SetCap(ctx, api.SetCap{CapW: 400_000})).Revision))
		afterChange := must(r.Admin.Why(ctx, "n001"))
		if first.Answering != 1 || afterChange.Limits[0].Code != "cap" || afterChange.SettingW >= 2000 {
			t.Errorf("at first %+v, and after a lowering %+v", first, afterChange)
		}
	})
}

func TestTheFirstPreviewWaitsForReadings(t *testing.T) {
	clustertest.Virtual(t, func(t *testing.T) {
		r, ctx := start(t), t.Context()
		r.StartNodes()
		must(r.Admin.StartJob(ctx, api.StartJob{JobNotice: api.JobNotice{ID: "7", Nodes: "n[001-064]"}}))
		if first := must(r.Admin.SetCap(ctx, api.SetCap{Change: api.Change{DryRun: true}, CapW: 400_000})).Preview; first.Silent != 0 {
			t.Errorf("the preview is %+v", first)
		}
	})
}

func TestADeniedChangeIsNotCalledEnforced(t *testing.T) {
	clustertest.Virtual(t, func(t *testing.T) {
		r := start(t)
		leader := r.leader()
		r.want(leader, r.Token("watcher", api.RoleViewer), "/v1/cap", `{"cap_w":500000}`, http.StatusForbidden, "has the role viewer")
		denied := r.lastRequest().Revision
		r.want(leader, r.AdminToken, fmt.Sprint("/v1/revisions/", denied), "", http.StatusNotFound, "no change was saved")
	})
}
