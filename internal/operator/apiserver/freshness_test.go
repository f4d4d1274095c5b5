package apiserver_test

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"wattlease/internal/testutil/clustertest"
)

func TestANewLeaderHearsTheManagersBeforeItCallsNodesSilent(t *testing.T) {
	clustertest.Virtual(t, func(t *testing.T) {
		r := start(t)
		r.StartNodes()
		old := r.leader()
		r.StopRoot(old)
		asked, heir := old%3+1, old
		for heir == old || heir == 0 {
			time.Sleep(100 * time.Microsecond)
			heir = r.Server(asked).Replicas().Leader
		}
		if status, silent := r.call(heir, r.AdminToken, "/v1/nodes?state=silent", ""); status != http.StatusOK || strings.Contains(silent, "n001") {
			t.Errorf("got %d: %.200s", status, silent)
		}
	})
}
