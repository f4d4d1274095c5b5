package apiserver_test

import (
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"

	"wattlease/internal/operator/api"
	"wattlease/internal/testutil/clustertest"
	"wattlease/internal/testutil/poll"
)

// calls lists every call that needs a token, with the first letters of the roles
// that may make it. No change among them can succeed twice or harm another.
var calls = []struct{ path, body, roles string }{
	{"/v1/status", "", "voa"},
	{"/v1/cap", "", "voa"},
	{"/v1/limits", "", "vgoa"},
	{"/v1/series", "", "voa"},
	{"/v1/floors", "", "voa"},
	{"/v1/nodes", "", "vpoa"},
	{"/v1/nodes/table", "", "vpoa"},
	{"/v1/readings", "", "voa"},
	{"/v1/enclaves", "", "voa"},
	{"/v1/circuits", "", "voa"},
	{"/v1/why?subject=shown", "", "rvsoa"},
	{"/v1/history", "", "voa"},
	{"/v1/job?id=shown", "", "rvoa"},
	{"/v1/usage", "", "rvoa"},
	{"/v1/runs", "", "rvoa"},
	{"/v1/power", "", "voa"},
	{"/v1/draw", "", "vmoa"},
	{"/v1/limit", "", "vgoa"},
	{"/metrics", "", "voa"},
	{"/v1/jobs", "", "rvsoa"},
	{"/v1/jobs/check?nodes=n001&want_w=2000", "", "vsoa"},
	{"/v1/accounting", "", "vsoa"},
	{"/v1/whoami", "", "rvspmgoa"},
	{"/v1/revisions/{revision}", "", "vspmgoa"},
	{"/openapi.json", "", "rvspmgoa"},
	{"/v1/tokens", "", "a"},
	{"/v1/backup", "", "a"},
	{"/v1/ticket?hall=x", "", "a"},
	{"/v1/halls/add", `{"name":"x","base_w":1}`, "a"},
	{"/v1/halls/minimum", `{"name":"x","minimum_w":1}`, "oa"},
	{"/v1/halls/base", `{"name":"x","base_w":1}`, "oa"},
	{"/v1/halls/remove", `{"name":"x"}`, "a"},
	{"/v1/site/join", `{"ticket":{"hall":"?","serial":1,"roots":["127.0.0.1:1"],"key":"` + strings.Repeat("0", 64) + `"}}`, "a"},
	{"/v1/site/leave", `{}`, "a"},
	{"/v1/cap", `{"cap_w":1}`, "oa"},
	{"/v1/limits/add", `{"name":"x","limit_w":1}`, "goa"},
	{"/v1/limits/set", `{"name":"x","limit_w":1}`, "goa"},
	{"/v1/limits/remove", `{"name":"x"}`, "goa"},
	{"/v1/limits/confirm", `{}`, "oa"},
	{"/v1/loads/set", `{"name":"pumps","load_w":0}`, "moa"},
	{"/v1/loads/remove", `{"name":"x"}`, "oa"},
	{"/v1/ramp", `{"ramp_w_per_min":0}`, "oa"},
	{"/v1/floors", `{"nodes":"x","floor_w":1300}`, "oa"},
	{"/v1/nodes/add", `{"nodes":"n001"}`, "oa"},
	{"/v1/feed", `{"feed_w":1}`, "a"},
	{"/v1/nodes/set", `{"nodes":"x","min_w":1}`, "oa"},
	{"/v1/nodes/off", `{"nodes":"x"}`, "poa"},
	{"/v1/nodes/on", `{"nodes":"x"}`, "poa"},
	{"/v1/nodes/remove", `{"nodes":"x"}`, "oa"},
	{"/v1/nodes/move", `{"nodes":"x","to":"y"}`, "oa"},
	{"/v1/enclaves/create", `{"nodes":"x","to":"y"}`, "oa"},
	{"/v1/enclaves/split", `{"enclave":"x","to":"y"}`, "oa"},
	{"/v1/enclaves/merge", `{"enclaves":["x"],"to":"y"}`, "oa"},
	{"/v1/enclaves/end", `{"enclave":"x"}`, "oa"},
	{"/v1/circuits/add", `{"name":"x","nodes":"x","limit_w":1}`, "oa"},
	{"/v1/circuits/set", `{"name":"x","limit_w":1}`, "oa"},
	{"/v1/circuits/remove", `{"name":"x"}`, "oa"},
	{"/v1/circuits/import", `{"circuits":[{"name":"x","nodes":"x","limit_w":1}]}`, "oa"},
	{"/v1/circuits/confirm", `{}`, "oa"},
	{"/v1/jobs/start", `{"id":"j","nodes":"n001"}`, "soa"},
	{"/v1/jobs/end", `{"id":"j"}`, "soa"},
	{"/v1/jobs/clear", `{"id":"j"}`, "soa"},
	{"/v1/jobs/dates", `{"from":"2026-01-01T00:00:00Z","until":"2026-01-01T00:00:30Z","runs":[]}`, "soa"},
	{"/v1/jobs/reconcile", `{"jobs":[]}`, "soa"},
	{"/v1/jobs/priority", `{"id":"x","priority":"low"}`, "oa"},
	{"/v1/jobs/set", `{"id":"x","max_w":2000}`, "oa"},
	{"/v1/tokens/create", `{"name":"admin","role":"admin","sha256":"` + strings.Repeat("0", 64) + `"}`, "a"},
	{"/v1/nodes/test", `{"nodes":"x"}`, "oa"},
	{"/v1/nodes/clear", `{"nodes":"x"}`, "oa"},
	{"/v1/nodes/revoke-key", `{"nodes":"x"}`, "a"},
	{"/v1/roots/add", `{"address":"no such host"}`, "a"},
	{"/v1/roots/remove", `{"id":9}`, "a"},
	{"/v1/nodes/rotate-key", `{"node":"x"}`, "a"},
	{"/v1/tokens/confirm", `{}`, "a"},
	{"/v1/tokens/revoke", `{"name":"x"}`, "a"},
	{"/v1/sign-out", `{"dry_run":true}`, "rvspmgoa"},
}

// openCalls need no token.
var openCalls = []string{"/healthz", "/readyz", "/restartz", "/v1/sign-in", "/v1/sign-in/start", "/v1/sign-in/finish"}

// walk makes every call with a token, which must get those of its role and no other.
func (r rig) walk(root int, token, user, role string) {
	shown := must(r.Admin.StartJob(r.t.Context(), api.StartJob{JobNotice: api.JobNotice{ID: "shown", Nodes: "n256", JobOwner: api.JobOwner{User: user}}}))
	for _, c := range calls {
		status, answer := r.call(root, token, strings.Replace(c.path, "{revision}", strconv.FormatUint(shown.Revision, 10), 1), c.body)
		wanted := []int{http.StatusForbidden}
		if strings.Contains(c.roles, role[:1]) {
			wanted = []int{http.StatusOK, http.StatusBadRequest, http.StatusNotFound, http.StatusConflict}
		}
		if role == api.RoleAdmin && strings.HasPrefix(c.path, "/v1/ticket") { // only a site has any
			wanted = []int{http.StatusNotFound}
		}
		if !slices.Contains(wanted, status) || c.body == "" && status != wanted[0] {
			r.t.Errorf("%s, %s %s: got %d %.200s", role, c.path, c.body, status, answer)
		}
		if role == api.RoleResearcher && c.path != "/openapi.json" {
			r.checkFieldsOfResearcher(c.path, answer)
		}
		if c.body == "" || strings.Contains(c.body, "dry_run") {
			continue
		}
		dry := strings.Replace(`{"dry_run":true,`+c.body[1:], ",}", "}", 1)
		if status, answer = r.call(root, token, c.path, dry); !slices.Contains(wanted, status) {
			r.t.Errorf("%s, %s %s: got %d %.200s", role, c.path, dry, status, answer)
		}
		if role == api.RoleResearcher {
			r.checkFieldsOfResearcher(c.path, answer)
		}
	}
}

// fieldsOfResearchers are those that tell only of the caller and its own jobs. A new field must be looked at before it is added here.
var fieldsOfResearchers = strings.Fields(`answering by cause code count created departing draw_w energy_j expires gap_s id jobs kind limits
	mean_draw_w measured_s members message name nodes own peak_draw_w priority role rows running runs setting_w since started status
	subject text throttled throttled_by throttled_s unmeasured_w until unwitnessed_s user want_w withheld_j`)

var aField = regexp.MustCompile(`"(\w+)":`)

func (r rig) checkFieldsOfResearcher(path, answer string) {
	for _, empty := range []string{`"revision":0`, `"machine_j":null`, `"machine_unmeasured_s":0,`, `"outside_jobs_j":null`} {
		answer = strings.ReplaceAll(answer, empty, "")
	}
	for _, field := range aField.FindAllStringSubmatch(answer, -1) {
		if !slices.Contains(fieldsOfResearchers, field[1]) {
			r.t.Errorf("%s gives a researcher the field %s: %.300s", path, field[1], answer)
		}
	}
}

func TestEachRoleGetsOnlyItsOwnCalls(t *testing.T) {
	withProvider(t, func(t *testing.T, r rig, p *provider) {
		for i, role := range []string{api.RoleResearcher, api.RoleViewer, api.RoleScheduler, api.RolePower, api.RoleMeter, api.RoleGrid, api.RoleOperator, api.RoleAdmin} {
			r.walk(1+i%3, r.Token("a-"+role, role), "a-"+role, role)
		}
		for i, role := range []string{api.RoleResearcher, api.RoleViewer, api.RoleOperator, api.RoleAdmin} {
			r.walk(1+i%3, r.session(p, "the-"+role, role), "the-"+role, role)
		}
		history := must(r.Admin.History(t.Context(), api.HistoryQuery{Limit: 1000}))
		for _, viewer := range []string{"a-viewer", "user:the-viewer"} {
			if !slices.ContainsFunc(history, func(e api.Entry) bool {
				return e.Actor == viewer && e.Action == "set_cap" && strings.Contains(e.Refusal, "has the role viewer")
			}) {
				t.Errorf("the history lacks the attempt of %s on the cap", viewer)
			}
		}
	})
}

func TestTheTableOfCallsIsWhole(t *testing.T) {
	clustertest.Virtual(t, func(t *testing.T) {
		r := start(t)
		schema := parse[struct{ Paths map[string]map[string]any }](r.want(1, r.AdminToken, "/openapi.json", "", http.StatusOK, "cap_w"))
		for _, c := range calls {
			path, _, _ := strings.Cut(c.path, "?")
			delete(schema.Paths[path], map[bool]string{true: "get", false: "post"}[c.body == ""])
		}
		for path, methods := range schema.Paths {
			if len(methods) > 0 && !slices.Contains(openCalls, path) {
				t.Errorf("no test says who may call %s", path)
			}
		}
	})
}

func TestRevokedTokenIsRefusedOnEveryRoot(t *testing.T) {
	clustertest.Virtual(t, func(t *testing.T) {
		r := start(t)
		token := r.Token("leaver", api.RoleAdmin)
		for root := 1; root <= 3; root++ {
			r.want(root, token, "/v1/whoami", "", http.StatusOK, "leaver")
		}
		must(r.Admin.RevokeToken(t.Context(), api.RevokeToken{Name: "leaver"}))
		// At once, while the leader's copy of the accounts still has the token.
		r.want(1, token, "/v1/cap", `{"cap_w":500000}`, http.StatusUnauthorized, "revoked")
		refusedBy := func(root int) {
			for _, c := range calls {
				r.want(root, token, c.path, c.body, http.StatusUnauthorized, "revoked")
				r.want(root, "", c.path, c.body, http.StatusUnauthorized, "token")
			}
		}
		for root := 1; root <= 3; root++ {
			refusedBy(root)
		}
		r.StopRoot(r.leader())
		refusedBy(r.leader())
	})
}

func TestTokensAreNeitherLoggedNorStored(t *testing.T) {
	clustertest.Virtual(t, func(t *testing.T) {
		r := start(t)
		token := r.Token("ana", api.RoleViewer)
		r.want(1, token, "/v1/cap", `{"cap_w":500000,"reason":"one\nlevel=ERROR \u001b[2J"}`, http.StatusForbidden, "")
		r.want(1, r.AdminToken, "/v1/cap", `{"cap_w":500000,"reason":"one\nlevel=ERROR \u001b[2J"}`, http.StatusOK, "")
		log := r.Log.String()
		if !strings.Contains(log, `reason="one\nlevel=ERROR \x1b[2J"`) {
			t.Errorf("the log lacks the quoted reason:\n%s", log)
		}
		kept := log + string(must(os.ReadFile(filepath.Join(r.Roots[r.leader()].DataDir, "root.db"))))
		if strings.Contains(kept, token) || strings.Contains(kept, r.AdminToken) {
			t.Error("a token is in the log or on the disk")
		}
	})
}

func TestRateLimit(t *testing.T) {
	clustertest.Virtual(t, func(t *testing.T) {
		r := start(t)
		other, leader := r.Token("other", api.RoleAdmin), r.leader()
		for range 10 {
			if slices.Contains(r.callAtOnce(500, leader, r.AdminToken, "/v1/tokens/revoke", `{"name":"x","dry_run":true}`), http.StatusTooManyRequests) {
				r.want(leader, other, "/v1/tokens", "", http.StatusOK, "other")
				return
			}
		}
		t.Error("no call was limited")
	})
}

func TestARefusalQuotesTheHistoryOnlyToThoseWhoMayReadIt(t *testing.T) {
	clustertest.Virtual(t, func(t *testing.T) {
		r := start(t)
		calls := map[string][2]string{
			api.RoleMeter:     {"/v1/loads/set", `{"name":"x","load_w":0,"dry_run":true,"if_revision":1}`},
			api.RoleScheduler: {"/v1/jobs/end", `{"id":"x","dry_run":true,"if_revision":1}`},
			api.RolePower:     {"/v1/nodes/on", `{"nodes":"n001","dry_run":true,"if_revision":1}`},
			api.RoleOperator:  {"/v1/nodes/on", `{"nodes":"n001","dry_run":true,"if_revision":1}`},
		}
		must(r.Admin.SetCap(t.Context(), api.SetCap{CapW: 500_000, Change: api.Change{Reason: "contract 77"}}))
		for role, call := range calls {
			token := r.Token("a-"+role, role)
			var status int
			var answer string
			poll.Until(func() bool { // a load is not taken until the roots have compared their clocks
				status, answer = r.call(1, token, call[0], call[1])
				return status != http.StatusTooManyRequests
			})
			if quoted := strings.Contains(answer, "contract 77"); status != http.StatusConflict || quoted != (role == api.RoleOperator) {
				t.Errorf("%s got %d %s", role, status, answer)
			}
		}
	})
}

func TestANarrowTokensPreviewSaysThatItHidesJobs(t *testing.T) {
	clustertest.Virtual(t, func(t *testing.T) {
		r := start(t)
		for role, hides := range map[string]bool{api.RolePower: true, api.RoleOperator: false} {
			status, answer := r.call(1, r.Token("a-"+role, role), "/v1/nodes/on", `{"nodes":"n001","dry_run":true}`)
			if status != http.StatusOK || strings.Contains(answer, `"hidden":true`) != hides {
				t.Errorf("%s got %d %s", role, status, answer)
			}
		}
	})
}
