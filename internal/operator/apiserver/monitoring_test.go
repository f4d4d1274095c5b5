package apiserver_test

import (
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"
	"time"

	"wattlease/internal/operator/api"
	"wattlease/internal/testutil/clustertest"
	"wattlease/internal/testutil/installed"
)

const rules = "../../../packaging/prometheus/"

func TestRootWithoutAMajoritySaysOnlyWhatItIs(t *testing.T) {
	clustertest.Virtual(t, func(t *testing.T) {
		r := start(t)
		r.want(1, "", "/readyz", "", http.StatusOK, `"ready":true`)
		leader := r.leader()
		for id := range r.Roots {
			if id != leader {
				r.StopRoot(id)
			}
		}
		silent := func() {
			for _, path := range []string{"/v1/cap", "/v1/status", "/metrics"} {
				r.want(leader, r.AdminToken, path, "", http.StatusServiceUnavailable, api.CodeNotLeader)
			}
			r.want(leader, "", "/readyz", "", http.StatusServiceUnavailable, `"ready":false`)
			r.want(leader, "", "/healthz", "", http.StatusOK, `"leading":false`)
		}
		silent()
		r.StopRoot(leader)
		r.StartRoot(leader)
		time.Sleep(50 * time.Millisecond)
		silent()
		r.want(leader, r.AdminToken, "/v1/status", "", http.StatusServiceUnavailable, `"state":"missing"`)
	})
}

func TestARootThatTheMajorityNeedsIsReadyButMayNotRestart(t *testing.T) {
	clustertest.Virtual(t, func(t *testing.T) {
		r := start(t)
		leader := r.leader()
		r.want(leader, "", "/restartz", "", http.StatusOK, `"may_restart":true`)
		r.StopRoot(1 + leader%3)
		r.Await("the root to be missed", func(s api.Status) bool { return s.Roots[leader%3].State == api.RootMissing })
		r.want(r.leader(), "", "/restartz", "", http.StatusServiceUnavailable, `"ready":true`)
	})
}

func TestMetricsAndAlertRules(t *testing.T) {
	clustertest.Virtual(t, func(t *testing.T) {
		promtool := installed.Program(t, "promtool")
		r := start(t)
		leader := r.leader()
		must(r.Admin.AddCircuit(t.Context(), api.AddCircuit{ListedCircuit: api.ListedCircuit{Name: "rack1", Nodes: "n[001-064]", LimitW: 150_000}}))
		metrics := r.want(leader, r.AdminToken, "/metrics", "", http.StatusOK, "wattlease_cap_watts 600000\n")
		for _, unknown := range []string{"draw_watts", "draw_unmeasured_watts", "setting_watts"} { // no node runs
			if !strings.Contains(metrics, "\nwattlease_"+unknown+" 307200\n") {
				t.Errorf("%s is not the sum of the floors", unknown)
			}
		}
		if follower := r.want(1+leader%3, r.AdminToken, "/metrics", "", http.StatusOK, "wattlease_root_leading 0\n"); strings.Contains(follower, "wattlease_cap_watts") {
			t.Error("a follower describes the cluster")
		}
		for _, args := range [][]string{{"check", "metrics"}, {"check", "rules", rules + "alerts.yml"}, {"test", "rules", rules + "alerts_test.yml"}} {
			check := exec.Command(promtool, args...)
			check.Stdin = strings.NewReader(metrics)
			if out, err := check.CombinedOutput(); err != nil {
				t.Errorf("promtool %v: %v\n%s", args, err, out)
			}
		}
		for _, name := range regexp.MustCompile(`wattlease_\w+`).FindAllString(string(must(os.ReadFile(rules+"alerts.yml"))), -1) {
			if !strings.Contains(metrics, "# TYPE "+name+" ") && name != "wattlease_datagrams_dropped_total" && name != "wattlease_last_fall_age_seconds" && name != "wattlease_site_binds" { // these appear with the first drop or fall, or in a hall
				t.Errorf("an alert uses %s, which no root exports", name)
			}
		}
	})
}

func TestTheSchemaDescribesFailedHealthChecks(t *testing.T) {
	clustertest.Virtual(t, func(t *testing.T) {
		r := start(t)
		type schema struct {
			Paths map[string]map[string]struct{ Responses map[string]any }
		}
		paths := parse[schema](r.want(1, r.Token("ana", api.RoleViewer), "/openapi.json", "", http.StatusOK, "")).Paths
		for _, path := range []string{"/healthz", "/readyz", "/restartz"} {
			if failed := fmt.Sprint(paths[path]["get"].Responses["503"]); !strings.Contains(failed, "schemas/Health") {
				t.Errorf("%s describes its 503 as %s", path, failed)
			}
		}
	})
}
