package apiserver_test

import (
	"net/http"
	"testing"

	"wattlease/internal/operator/api"
	"wattlease/internal/operator/apiserver"
	"wattlease/internal/testutil/clustertest"
)

func TestTheRetryOfASavedShareIsNotWorkedOutAgain(t *testing.T) {
	clustertest.Virtual(t, func(t *testing.T) {
		r := start(t)
		r.want(1, r.AdminToken, "/v1/circuits/add", `{"name":"rack","nodes":"n[001-064]","limit_w":150000}`, http.StatusOK, "")
		const body = `{"name":"dr","circuit":"rack","less_w":10000,"request_id":"once"}`
		first := parse[api.Saved](r.want(1, r.AdminToken, "/v1/limits/add", body, http.StatusOK, ""))
		r.want(1, r.AdminToken, "/v1/limits/remove", `{"name":"dr"}`, http.StatusOK, "")
		r.want(1, r.AdminToken, "/v1/circuits/remove", `{"name":"rack"}`, http.StatusOK, "")
		if again := parse[api.Saved](r.want(1, r.AdminToken, "/v1/limits/add", body, http.StatusOK, "")); again.Revision != first.Revision {
			t.Errorf("the retry got revision %d for %d", again.Revision, first.Revision)
		}
	})
}

func TestTheRetryOfARefusedRemovalOfARootIsRefused(t *testing.T) {
	clustertest.Virtual(t, func(t *testing.T) {
		r := start(t)
		const body = `{"id":4,"request_id":"once"}`
		first := r.want(1, r.AdminToken, "/v1/roots/remove", body, http.StatusConflict, "")
		r.AddRoot()
		r.want(1, r.AdminToken, "/v1/roots/remove", body, http.StatusConflict, first)
	})
}

func TestOneTokensDenialsHideNoOthers(t *testing.T) {
	clustertest.Virtual(t, func(t *testing.T) {
		r := start(t)
		noisy, visitor, leader := r.Token("noisy", api.RoleViewer), r.Token("visitor", api.RoleViewer), r.leader()
		for range 120 {
			r.want(leader, noisy, "/v1/cap", `{"cap_w":500000}`, http.StatusForbidden, "")
		}
		r.want(leader, visitor, "/v1/cap", `{"cap_w":500000}`, http.StatusForbidden, "")
		if last := r.lastRequest(); last.Actor != "visitor" {
			t.Errorf("the history ends with %+v", last)
		}
	})
}

func TestANoticeThatHasNoTimeLeftToBeSavedIsNotProposed(t *testing.T) {
	clustertest.Virtual(t, func(t *testing.T) {
		r := start(t)
		for id, config := range r.Roots {
			r.StopRoot(id)
			config.Handler = apiserver.FloodedHandler
			r.StartRoot(id)
		}
		r.want(r.leader(), r.AdminToken, "/v1/jobs/start", `{"id":"late","nodes":"n001"}`, http.StatusTooManyRequests, "changes are waiting")
	})
}
