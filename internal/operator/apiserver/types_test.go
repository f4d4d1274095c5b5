package apiserver_test

import (
	"bytes"
	"net/http"
	"os"
	"path/filepath"
	"testing"

	"wattlease/internal/operator/api"
	"wattlease/internal/testutil/clustertest"
)

func TestAnAddedNodeTakesATypeThatWasWrittenAfterTheRootsStarted(t *testing.T) {
	clustertest.Virtual(t, func(t *testing.T) {
		r := start(t)
		path := filepath.Join(r.Config.Dir, "cluster.yaml")
		must(0, os.WriteFile(path, bytes.Replace(must(os.ReadFile(path)), []byte("types: []"), []byte("types: [{name: big, nodes: g1, min: 2.5kW, max: 6kW}]"), 1), 0o600))
		must(r.Admin.AddNodes(t.Context(), api.AddNodes{Nodes: "g1"}))
		r.want(1, r.AdminToken, "/v1/floors", "", http.StatusOK, "2500")
		must(0, os.WriteFile(path, []byte("types: ["), 0o600))
		r.want(1, r.AdminToken, "/v1/nodes/add", `{"nodes":"g2"}`, http.StatusConflict, "cannot read the types")
	})
}
