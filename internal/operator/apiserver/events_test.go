package apiserver_test

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"wattlease/internal/operator/api"
	"wattlease/internal/testutil/clustertest"
	"wattlease/internal/testutil/poll"
)

func TestTheHistoryHasElectionsAndFallsAndTakesFilters(t *testing.T) {
	clustertest.Virtual(t, func(t *testing.T) {
		r := start(t)
		ctx := t.Context()
		r.StartNodes()
		saved := must(r.Admin.SetCap(ctx, api.SetCap{CapW: 590_000}))
		since := r.lastRequest().Time.Add(time.Millisecond)
		awaitEvent := func(action, text string) {
			t.Helper()
			var events []api.Entry
			if !poll.Until(func() bool {
				events, _ = r.Admin.History(ctx, api.HistoryQuery{Limit: 100, Since: since, Who: api.TheCluster})
				return slices.ContainsFunc(events, func(e api.Entry) bool { return e.Action == action && strings.Contains(e.Summary, text) })
			}) {
				t.Fatalf("no %s with %q in %+v", action, text, events)
			}
		}
		r.StopRoot(r.leader())
		awaitEvent("election", "was elected")
		r.Await("the nodes", func(s api.Status) bool { return s.Answering == s.Nodes })
		seen := time.Now().UnixMilli()
		poll.Until(func() bool { // until the leader has sampled them too
			_, samples := r.call(r.leader(), r.AdminToken, fmt.Sprint("/v1/series?since_ms=", seen), "")
			return strings.Contains(samples, "unix_ms")
		})
		r.StopRack(1)
		awaitEvent("fall", "64 of 256 nodes fell to their floors, as agents did not answer in e001")
		r.StartRack(1)
		awaitEvent("return", "nodes answer again")
		r.want(r.leader(), r.AdminToken, "/metrics", "", http.StatusOK, `wattlease_last_fall_age_seconds{nodes="some"}`)

		if got := must(r.Admin.History(ctx, api.HistoryQuery{Limit: 100, Since: since, Who: "admin"})); len(got) != 0 {
			t.Errorf("since the last change: %+v", got)
		}
		must(r.Admin.SetCap(ctx, api.SetCap{Change: api.Change{IfRevision: saved.Revision}, CapW: 580_000}))
		if got := must(r.Admin.History(ctx, api.HistoryQuery{Limit: 100, Who: "admin"})); len(got) != 2 || got[0].Was != "590kW" {
			t.Errorf("the admin's: %+v", got)
		}
	})
}
