package apiserver_test

import (
	"net/http"
	"strings"
	"testing"

	"wattlease/internal/testutil/clustertest"
)

func TestInputThatCouldBeMisreadIsRefused(t *testing.T) {
	clustertest.Virtual(t, func(t *testing.T) {
		r := start(t)
		leader := r.leader()
		token := `{"name":"x","role":"admin","sha256":"` + strings.Repeat("a", 64) + `",`
		for _, c := range [][3]string{
			{"/v1/cap", `{"cap_w":500000,"cap_w":590000}`, "twice"},
			{"/v1/cap", `{"cap_w":500000,"cap\u005fw":590000}`, "twice"},
			{"/v1/cap", `{"cap_w":500000,"CAP_W":590000}`, "CAP_W"},
			{"/v1/cap", `{"cap_w":500000,"dry_run":null}`, "null"},
			{"/v1/cap", `{"cap_w":500000.5}`, "cap_w"},
			{"/v1/cap?dry_run=true;x=1", `{"cap_w":500000}`, "query"},
			{"/v1/cap?dry_run=%zz", `{"cap_w":500000}`, "query"},
			{"/v1/nodes?nodes=n001&nodes=n002", "", "twice"},
			{"/v1/circuits/import", `{"circuits":[{"name":"a","nodes":"n001","limit_w":2000,"nodes":"n002"}]}`, "twice"},
			{"/v1/circuits/import", `{"circuits":[{"name":"a","nodes":"n001","limit_w":2000}],"circuits":[]}`, "twice"},
			{"/v1/limits/add", `{"name":"a","limit_w":500000,"until":null}`, "null"},
			{"/v1/limits/add", `{"name":"a","limit_w":500000,"daily":""}`, "daily"},
			{"/v1/limits/add", `{"request_id":"a","name":"a","limit_w":500000,"until":"2090-01-01T00:00:00+24:00"}`, "offset"},
			{"/v1/tokens/create", token + `"expires":"9999-12-31T23:59:59-05:00"}`, "year 10000"},
		} {
			for _, root := range []int{leader, 1 + leader%3} {
				r.want(root, r.AdminToken, c[0], c[1], http.StatusBadRequest, c[2])
			}
		}
		r.want(leader, r.AdminToken, "/v1/cap", "", http.StatusOK, `"cap_w":600000`)
	})
}

func TestAWholeNumberMayBeWrittenAsAFloat(t *testing.T) {
	clustertest.Virtual(t, func(t *testing.T) {
		r := start(t)
		leader := r.leader()
		r.want(leader, r.AdminToken, "/v1/loads/set", `{"name": "1.0", "load_w": 12500.0 , "ttl_s":3.6e3,"fallback_w": 13000}`, http.StatusOK, "revision")
		r.want(leader, r.AdminToken, "/v1/limits", "", http.StatusOK, `"name":"1.0","load_w":12500,`)
		r.want(leader, r.AdminToken, "/v1/limits", "", http.StatusOK, `"ttl_s":3600,"fallback_w":13000`)
	})
}
