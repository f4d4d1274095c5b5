package apiserver_test

import (
	"net/http"
	"testing"

	"wattlease/internal/testutil/clustertest"
	"wattlease/internal/testutil/poll"
)

// Roots 2 and 3 move, and root 1's file still has their old addresses.
func TestCallsFollowARootThatHasMoved(t *testing.T) {
	clustertest.Virtual(t, func(t *testing.T) {
		r := start(t)
		moved := *r.Config
		moved.Roots = []string{moved.Roots[0], clustertest.FreeAddress(t), clustertest.FreeAddress(t)}
		for id := 2; id <= 3; id++ {
			r.StopRoot(id)
			r.Roots[id].Cluster = &moved
			r.StartRoot(id)
		}
		forwarded := poll.Until(func() bool {
			if r.Server(1).Replicas().Leading && r.Server(1).Replicas().CanCommit() {
				r.StopRoot(1) // which hands over
				r.StartRoot(1)
			}
			if r.Server(1).Replicas().Leader < 2 {
				return false
			}
			status, _ := r.call(1, r.AdminToken, "/v1/cap", "")
			return status == http.StatusOK && r.Server(1).Replicas().Leader >= 2
		})
		if !forwarded {
			t.Fatal("root 1 passes no call to a leader that has moved")
		}
	})
}
