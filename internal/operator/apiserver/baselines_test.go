package apiserver_test

import (
	"net/http"
	"testing"

	"wattlease/internal/base/power"
	"wattlease/internal/operator/api"
	"wattlease/internal/testutil/clustertest"
)

func TestADeeperCutKeepsItsBaseline(t *testing.T) {
	clustertest.Virtual(t, func(t *testing.T) {
		r := start(t)
		leader := r.leader()
		r.want(leader, r.AdminToken, "/v1/limits/add", `{"name":"dr","less_pct":20,"of_w":500004}`, http.StatusOK, "")
		for _, step := range [][2]string{{`"less_pct":25`, "375003"}, {`"less_pct":25,"of":"cap"`, "450000"}, {`"less_pct":30`, "420000"}} {
			r.want(leader, r.AdminToken, "/v1/limits/set", `{"name":"dr",`+step[0]+"}", http.StatusOK, "")
			r.want(leader, r.AdminToken, "/v1/limits", "", http.StatusOK, `"limit_w":`+step[1])
		}
	})
}

func TestAShareOfTheDrawLeavesOutSilentNodes(t *testing.T) {
	clustertest.Virtual(t, func(t *testing.T) {
		r := start(t)
		r.StartNodes()
		r.StopRack(4)
		const floors = 64 * clustertest.Min
		status := r.Await("a silent rack", func(s api.Status) bool { return s.UnmeasuredW == floors && s.DrawW-floors > 128*clustertest.Max })
		leader := r.leader()
		r.want(leader, r.AdminToken, "/v1/limits/add", `{"name":"dr","less_pct":10,"of":"draw"}`, http.StatusOK, "only what is measured")
		limits := parse[struct{ Limits []api.LimitTerms }](r.want(leader, r.AdminToken, "/v1/limits", "", http.StatusOK, ""))
		if got, want := limits.Limits[0].LimitW, (status.DrawW-floors)*9/10; !near(got, want) {
			t.Errorf("the limit is %v, want %v", power.Watts(got), power.Watts(want))
		}
	})
}

func TestADeeperCutFollowsTheCapOnlyDown(t *testing.T) {
	clustertest.Virtual(t, func(t *testing.T) {
		r := start(t)
		leader := r.leader()
		r.want(leader, r.AdminToken, "/v1/limits/add", `{"name":"dr","less_pct":10}`, http.StatusOK, "")
		for _, step := range [][3]string{{"500000", "20", "400000"}, {"600000", "25", "375000"}} {
			r.want(leader, r.AdminToken, "/v1/cap", `{"cap_w":`+step[0]+"}", http.StatusOK, "")
			r.want(leader, r.AdminToken, "/v1/limits/set", `{"name":"dr","less_pct":`+step[1]+"}", http.StatusOK, "")
			r.want(leader, r.AdminToken, "/v1/limits", "", http.StatusOK, `"limit_w":`+step[2])
		}
	})
}
