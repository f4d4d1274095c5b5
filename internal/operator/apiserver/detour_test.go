package apiserver_test

import (
	"slices"
	"testing"

	"wattlease/internal/operator/api"
	"wattlease/internal/operator/client"
	"wattlease/internal/testutil/clustertest"
	"wattlease/internal/testutil/poll"
)

func TestAClientThatCannotReachTheLeaderGoesThroughAFollower(t *testing.T) {
	clustertest.Virtual(t, func(t *testing.T) {
		r := start(t)
		roots := slices.Clone(r.Config.Roots)
		roots[r.leader()-1] = clustertest.FreeAddress(t)
		c := must(client.New(client.Config{Roots: roots, CA: must(r.Config.CA()), Token: r.AdminToken, Timeout: poll.Patience, Dial: r.Host.Dial}))
		defer c.Close()
		if _, err := c.SetCap(t.Context(), api.SetCap{CapW: 500_000}); err != nil {
			t.Fatal(err)
		}
		if got := must(c.Cap(t.Context())).CapW; got != 500_000 {
			t.Errorf("the cap is %d W", got)
		}
	})
}
