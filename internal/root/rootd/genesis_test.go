package rootd_test

import (
	"testing"

	"wattlease/internal/base/power"
	"wattlease/internal/root/rootd"
	"wattlease/internal/testutil/clustertest"
)

func TestOnlyAnOperatorNamesTheFirstCap(t *testing.T) {
	for name, named := range map[string]power.Watts{"unnamed": 0, "named": 250_000} {
		clustertest.VirtualSubtest(t, name, func(t *testing.T) {
			r := startRoots(t, 3, func(config *rootd.Config) { config.Cap = named })
			for _, server := range r.servers {
				r.await("the cluster", server.Created)
			}
			r.expectCap(named)
			r.setCap(200_000)
			r.expectCap(200_000)
		})
	}
}
