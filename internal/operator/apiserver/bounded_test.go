package apiserver_test

import (
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"testing"

	"wattlease/internal/operator/api"
	"wattlease/internal/testutil/allocated"
	"wattlease/internal/testutil/clustertest"
)

func TestNoReadExpandsAHostlistThatIsTooLong(t *testing.T) {
	clustertest.VirtualAlone(t, func(t *testing.T) {
		r := start(t)
		leader := r.leader()
		must(r.Admin.AddCircuit(t.Context(), api.AddCircuit{ListedCircuit: api.ListedCircuit{Name: "rack", Nodes: "n[001-032]", LimitW: 90_000}}))
		list := url.QueryEscape("rack," + strings.Repeat("n", 240) + "[1-999000]")
		for _, path := range []string{"/v1/runs?nodes=", "/v1/nodes?nodes=", "/v1/jobs/check?nodes=", "/v1/why?subject="} {
			var status int
			bytes := allocated.By(func() { status, _ = r.call(leader, r.AdminToken, path+list, "") })
			if status == http.StatusOK || bytes > 20<<20 {
				t.Errorf("%s got %d, and took %d bytes", path, status, bytes)
			}
		}
	})
}

func TestSearchesShareOneCopyOfTheRunningJobs(t *testing.T) {
	clustertest.VirtualAlone(t, func(t *testing.T) {
		r := start(t)
		leader := r.leader()
		for i := range 2000 {
			r.want(leader, r.AdminToken, "/v1/jobs/start", fmt.Sprintf(`{"id":"%d","nodes":"n%03d"}`, i, 1+i%clustertest.Nodes), http.StatusOK, "")
		}
		cost := func(searches int) uint64 {
			return allocated.By(func() {
				if got := slices.Compact(r.callAtOnce(searches, leader, r.AdminToken, "/v1/runs?user=ana", "")); !slices.Equal(got, []int{http.StatusOK}) {
					t.Errorf("the searches got %v", got)
				}
			})
		}
		if one, many := cost(1), cost(100); many > 20*one {
			t.Errorf("one search takes %d bytes, and a hundred %d", one, many)
		}
	})
}
