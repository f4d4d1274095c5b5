package apiserver_test

import (
	"strings"
	"testing"

	"wattlease/internal/operator/api"
	"wattlease/internal/testutil/clustertest"
	"wattlease/internal/testutil/poll"
)

// A follower knows nothing of the call, just as if the caller had gone or the leader had died.
func TestEveryRootLogsAChangeOnce(t *testing.T) {
	clustertest.Virtual(t, func(t *testing.T) {
		r := start(t)
		request := api.SetCap{Change: api.Change{RequestID: "again", Reason: "heat-wave"}, CapW: 500_000}
		must(r.Admin.SetCap(t.Context(), request))
		must(r.Admin.SetCap(t.Context(), request))
		logged := func() int { return strings.Count(r.Log.String(), "reason=heat-wave") }
		if poll.Until(func() bool { return logged() >= len(r.Roots) }); logged() != len(r.Roots) {
			t.Errorf("%d lines have the change:\n%s", logged(), r.Log)
		}
	})
}
