package apiserver_test

import (
	"context"
	"net/http"
	"testing"
	"time"

	"wattlease/internal/operator/api"
	"wattlease/internal/operator/slurm"
	"wattlease/internal/testutil/clustertest"
)

func TestEarlierHoursHoldOnTheFirstDayToo(t *testing.T) {
	clustertest.Virtual(t, func(t *testing.T) {
		r := start(t)
		leader := r.leader()
		r.want(leader, r.AdminToken, "/v1/limits/add", `{"name":"peak","limit_w":500000,"from":"2099-01-05T08:00:00Z","daily":"08:00-18:00","zone":"UTC"}`, http.StatusOK, "")
		r.want(leader, r.AdminToken, "/v1/limits/set", `{"name":"peak","daily":"07:00-18:00","zone":"UTC"}`, http.StatusOK, "")
		r.want(leader, r.AdminToken, "/v1/limits", "", http.StatusOK, `"from":"2099-01-05T07:00:00Z"`)
		for _, start := range []string{"09:00", "06:00"} {
			r.want(leader, r.AdminToken, "/v1/limits/set", `{"name":"peak","daily":"`+start+`-18:00","zone":"UTC"}`, http.StatusOK, "")
		}
		r.want(leader, r.AdminToken, "/v1/limits", "", http.StatusOK, `"from":"2099-01-05T06:00:00Z"`)
		r.want(leader, r.AdminToken, "/v1/limits/set", `{"name":"peak","daily":"22:00-18:00","zone":"UTC"}`, http.StatusOK, "")
		r.want(leader, r.AdminToken, "/v1/limits", "", http.StatusOK, `"from":"2099-01-05T06:00:00Z"`)
	})
}

func TestACircuitsNameLeavesOutItsRemovedNodes(t *testing.T) {
	clustertest.Virtual(t, func(t *testing.T) {
		r := start(t)
		leader := r.leader()
		r.StartNodes()
		r.StopRack(1)
		r.want(leader, r.AdminToken, "/v1/circuits/add", `{"name":"rack","nodes":"n[001-004]","limit_w":20000}`, http.StatusOK, "")
		time.Sleep(time.Minute)
		r.want(leader, r.AdminToken, "/v1/nodes/off", `{"nodes":"n004"}`, http.StatusOK, "")
		time.Sleep(time.Minute)
		r.want(leader, r.AdminToken, "/v1/nodes/remove", `{"nodes":"n004"}`, http.StatusOK, "")
		time.Sleep(time.Minute)
		r.want(leader, r.AdminToken, "/v1/nodes?nodes=rack", "", http.StatusOK, "n003")
		r.want(leader, r.AdminToken, "/v1/nodes?nodes=rack,n004", "", http.StatusNotFound, "not registered")
		for _, call := range []string{"off", "remove"} {
			r.want(leader, r.AdminToken, "/v1/nodes/"+call, `{"nodes":"n[001-003]"}`, http.StatusOK, "")
			time.Sleep(10 * time.Second)
		}
		r.want(leader, r.AdminToken, "/v1/nodes/add", `{"nodes":"rack,n999"}`, http.StatusOK, "")
		r.want(leader, r.AdminToken, "/v1/nodes?nodes=n004", "", http.StatusOK, "n004")
	})
}

func TestPowerSavingTakesACircuitsName(t *testing.T) {
	clustertest.Virtual(t, func(t *testing.T) {
		r := start(t)
		leader, roots := r.leader(), r.Client(r.Token("saver", api.RolePower))
		r.StartNodes()
		r.StopRack(1)
		r.want(leader, r.AdminToken, "/v1/circuits/add", `{"name":"rack","nodes":"n[001-004]","limit_w":20000}`, http.StatusOK, "")
		time.Sleep(time.Minute)
		r.want(leader, r.AdminToken, "/v1/nodes/off", `{"nodes":"n[001-005]"}`, http.StatusOK, "")
		time.Sleep(time.Minute)
		r.want(leader, r.AdminToken, "/v1/jobs/check?nodes=n005&want_w=2000", "", http.StatusOK, `"fits":true`)
		if err := slurm.SwitchOn(t.Context(), roots, "rack,cloud1"); err != nil {
			t.Fatal(err)
		}
		time.Sleep(time.Minute)
		if off := must(roots.Nodes(t.Context(), "", api.NodeOff)); len(off) != 1 {
			t.Errorf("%d nodes are off, want only n005", len(off))
		}
	})
}

func TestNewHoursKeepAGivenStartAndMoveTheLastNight(t *testing.T) {
	clustertest.Virtual(t, func(t *testing.T) {
		r := start(t)
		leader := r.leader()
		r.want(leader, r.AdminToken, "/v1/limits/add", `{"name":"peak","limit_w":500000,"from":"2099-01-05T20:00:00Z","until":"2099-01-06T00:00:00Z","daily":"18:00-23:00","zone":"UTC"}`, http.StatusOK, "")
		r.want(leader, r.AdminToken, "/v1/limits/set", `{"name":"peak","daily":"17:00-02:00","zone":"UTC"}`, http.StatusOK, "")
		r.want(leader, r.AdminToken, "/v1/limits", "", http.StatusOK, `"from":"2099-01-05T20:00:00Z","until":"2099-01-06T02:00:00Z"`)
	})
}

func TestACircuitsNameSwitchesOffItsRemovedNodes(t *testing.T) {
	clustertest.Virtual(t, func(t *testing.T) {
		r := start(t)
		leader := r.leader()
		r.StartNodes()
		r.StopRack(1)
		for _, call := range [][2]string{{"circuits/add", `{"name":"rack","nodes":"n[001-004]","limit_w":20000}`}, {"nodes/remove", `{"nodes":"n004"}`}} {
			r.want(leader, r.AdminToken, "/v1/"+call[0], call[1], http.StatusOK, "")
			time.Sleep(20 * time.Second)
		}
		r.want(leader, r.AdminToken, "/v1/nodes?nodes=rack", "", http.StatusOK, "n004")
		r.want(leader, r.AdminToken, "/v1/nodes/off", `{"nodes":"rack","dry_run":true}`, http.StatusOK, "n[001-004]")
	})
}

func TestALimitForAllSevenDaysRepeatsAndHasNoEnd(t *testing.T) {
	clustertest.Virtual(t, func(t *testing.T) {
		r := start(t)
		for _, step := range [][2]string{
			{"/v1/limits/add", `{"name":"peak","limit_w":500000,"days":"mon-sun","zone":"UTC"}`},
			{"/v1/limits/set", `{"name":"peak","limit_w":490000}`},
		} {
			r.want(r.leader(), r.AdminToken, step[0], step[1], http.StatusOK, "")
			if l := must(r.Client(r.AdminToken).Limits(t.Context())).Limits[0]; l.Days == "" || !l.Until.IsZero() {
				t.Errorf("after %s, it is listed as %+v", step[0], l)
			}
		}
		r.want(r.leader(), r.AdminToken, "/v1/limits/add", `{"name":"later","limit_w":500000,"days":"mon-sun","from":"2099-01-01T00:00:00Z","until":"2099-03-01T00:00:00Z","zone":"UTC"}`, http.StatusOK, "")
		r.want(r.leader(), r.AdminToken, "/v1/limit?name=later", "", http.StatusOK, `"until":"2099-03-01`)
	})
}

func TestTheLastNightStaysWholeInAnotherZoneOrWithTheFirstHours(t *testing.T) {
	clustertest.Virtual(t, func(t *testing.T) {
		r := start(t)
		leader := r.leader()
		r.want(leader, r.AdminToken, "/v1/limits/add", `{"name":"peak","limit_w":500000,"from":"2099-01-03T00:00:00+06:00","until":"2099-01-06T00:00:00+06:00","zone":"Asia/Dhaka"}`, http.StatusOK, "")
		r.want(leader, r.AdminToken, "/v1/limits/set", `{"name":"peak","daily":"22:00-06:00","zone":"Asia/Dhaka"}`, http.StatusOK, "")
		r.want(leader, r.AdminToken, "/v1/limits", "", http.StatusOK, "2099-01-06 06:00")
		r.want(leader, r.AdminToken, "/v1/limits/set", `{"name":"peak","zone":"UTC"}`, http.StatusOK, "")
		r.want(leader, r.AdminToken, "/v1/limits", "", http.StatusOK, "2099-01-06 06:00 UTC")
	})
}

func TestTheFirstDateIsNotTakenForNone(t *testing.T) {
	clustertest.Virtual(t, func(t *testing.T) {
		r := start(t)
		for _, path := range []string{"/v1/usage?since=0001-01-01", "/v1/power?since=0001-01-01T00:00:00Z"} {
			r.want(r.leader(), r.AdminToken, path, "", http.StatusBadRequest, "too early")
		}
	})
}

func TestPowerSavingIsNotSlowedByNodesThatAreNotManaged(t *testing.T) {
	clustertest.Virtual(t, func(t *testing.T) {
		r := start(t)
		leader, roots := r.leader(), r.Client(r.Token("saver", api.RolePower))
		r.StartNodes()
		r.StopRack(1)
		r.want(leader, r.AdminToken, "/v1/circuits/add", `{"name":"rack","nodes":"n[001-002]","limit_w":20000}`, http.StatusOK, "")
		r.want(leader, r.AdminToken, "/v1/circuits/add", `{"name":"row","nodes":"n[001-004]","limit_w":20000}`, http.StatusOK, "")
		time.Sleep(time.Minute)
		r.want(leader, r.AdminToken, "/v1/nodes/off", `{"nodes":"n[001-005]"}`, http.StatusOK, "")
		time.Sleep(time.Minute)
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
		defer cancel()
		if err := slurm.SwitchOn(ctx, roots, "row,cloud[1-5000]"); err != nil {
			t.Fatal(err)
		}
		time.Sleep(time.Minute)
		if off := must(roots.Nodes(t.Context(), "", api.NodeOff)); len(off) != 1 {
			t.Errorf("%d nodes are off, want only n005", len(off))
		}
	})
}

func TestAPreviewOfAJobsRangeGivesTheDrawThatFollows(t *testing.T) {
	const host = `{"id":"host","nodes":"n[001-128]","priority":"high"`
	for name, calls := range map[string][][2]string{
		"shared nodes":    {{"start", `{"id":"guest","nodes":"n[001-128]","priority":"low"`}, {"set", `{"id":"guest","max_w":1300`}},
		"pinned priority": {{"priority", `{"id":"host","priority":"high"`}, {"start", host + `,"max_w":1300`}},
		"pinned range":    {{"set", `{"id":"host","max_w":1300`}, {"start", host}},
	} {
		t.Run(name, func(t *testing.T) {
			clustertest.Virtual(t, func(t *testing.T) {
				r := start(t)
				leader := r.leader()
				r.StartNodes()
				var previewed int64
				for _, call := range append([][2]string{{"start", host}}, calls...) {
					time.Sleep(10 * time.Second)
					answer := r.want(leader, r.AdminToken, "/v1/jobs/"+call[0], call[1]+`,"dry_run":true}`, http.StatusOK, "")
					previewed = parse[struct{ Preview api.Preview }](answer).Preview.DrawAfterW
					r.want(leader, r.AdminToken, "/v1/jobs/"+call[0], call[1]+"}", http.StatusOK, "")
				}
				time.Sleep(10 * time.Second)
				if drawn := must(r.Admin.Status(t.Context())).DrawW; max(drawn-previewed, previewed-drawn) > 5000 {
					t.Errorf("previewed %d W, and drew %d W", previewed, drawn)
				}
			})
		})
	}
}

func TestASilentNodeIsNoShortageOfPower(t *testing.T) {
	clustertest.Virtual(t, func(t *testing.T) {
		r := start(t)
		leader := r.leader()
		r.StartNodes()
		r.StopRack(1)
		time.Sleep(time.Minute)
		const check = "/v1/jobs/check?nodes=n001,n256&want_w=2000"
		r.want(leader, r.AdminToken, check, "", http.StatusOK, `"fits":false`)
		r.want(leader, r.AdminToken, check, "", http.StatusOK, `"power_short":false`)
		r.want(leader, r.AdminToken, "/v1/circuits/add", `{"name":"rack","nodes":"n256","limit_w":1500}`, http.StatusOK, "")
		time.Sleep(10 * time.Second)
		r.want(leader, r.AdminToken, check, "", http.StatusOK, `"power_short":true`)
	})
}

func TestRaisingADailyLimitIsPreviewedAsAGain(t *testing.T) {
	clustertest.Virtual(t, func(t *testing.T) {
		r := start(t)
		leader := r.leader()
		r.StartNodes()
		r.want(leader, r.AdminToken, "/v1/limits/add", `{"name":"peak","limit_w":350000,"from":"2099-01-05T08:00:00Z","daily":"08:00-18:00","zone":"UTC"}`, http.StatusOK, "")
		time.Sleep(10 * time.Second)
		answer := r.want(leader, r.AdminToken, "/v1/limits/set", `{"name":"peak","limit_w":400000,"dry_run":true}`, http.StatusOK, "")
		if p := parse[struct{ Preview api.Preview }](answer).Preview; p.DrawAfterW <= p.DrawBeforeW {
			t.Errorf("the draw would go from %d W to %d W", p.DrawBeforeW, p.DrawAfterW)
		}
		r.want(leader, r.AdminToken, "/v1/limits/set", `{"name":"peak","ramp_w_per_min":10000}`, http.StatusOK, "")
		answer = r.want(leader, r.AdminToken, "/v1/limits/set", `{"name":"peak","daily":"08:00-20:00","zone":"UTC","dry_run":true}`, http.StatusOK, "")
		if p := parse[struct{ Preview api.Preview }](answer).Preview; p.DrawBeforeW-p.DrawAfterW < 100_000 {
			t.Errorf("with longer hours and a ramp, the draw would go from %d W to %d W", p.DrawBeforeW, p.DrawAfterW)
		}
	})
}
