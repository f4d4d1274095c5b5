package apiserver_test

import (
	"net/http"
	"testing"
	"time"

	"wattlease/internal/operator/api"
	"wattlease/internal/testutil/clustertest"
)

func TestAJobDoesNotFitOnNodesThatCannotBeSwitchedOn(t *testing.T) {
	clustertest.Virtual(t, func(t *testing.T) {
		r, ctx := start(t), t.Context()
		leader := r.leader()
		r.StartNodes()
		r.StopRack(1)
		time.Sleep(time.Minute)
		r.want(leader, r.AdminToken, "/v1/nodes/off", `{"nodes":"n[001-005]"}`, http.StatusOK, "")
		time.Sleep(time.Minute)
		const check = "/v1/jobs/check?nodes=n[001-005]&want_w=1200"
		viewer := r.Token("viewer", api.RoleViewer)
		r.want(leader, viewer, check, "", http.StatusOK, `"fits":true`)
		must(r.Admin.SetCap(ctx, api.SetCap{CapW: must(r.Admin.Cap(ctx)).LowestW + 1000}))
		r.want(leader, r.AdminToken, "/v1/nodes/on", `{"nodes":"n[001-005]"}`, http.StatusConflict, "does not fit the floors")
		r.want(leader, viewer, check, "", http.StatusOK, `"fits":false`)
		r.want(leader, viewer, check, "", http.StatusOK, "does not fit the floors")
	})
}
