package rootd_test

import (
	"testing"
	"time"

	"wattlease/internal/base/power"
	"wattlease/internal/root/rootd"
	"wattlease/internal/testutil/clustertest"
)

func TestOnlyAFreshFileOrAnOperatorNamesTheFirstCap(t *testing.T) {
	for name, c := range map[string]struct {
		age         time.Duration
		named, want power.Watts
	}{
		"fresh":           {age: 23 * time.Hour, want: 300_000},
		"old":             {age: 25 * time.Hour},
		"dated ahead":     {age: -25 * time.Hour},
		"old, and named":  {age: 25 * time.Hour, named: 250_000, want: 250_000},
		"fresh and named": {named: 250_000, want: 250_000},
	} {
		clustertest.VirtualSubtest(t, name, func(t *testing.T) {
			r := startRoots(t, 3, func(config *rootd.Config) { config.Cluster.Written, config.Cap = time.Now().Add(-c.age), c.named })
			for _, server := range r.servers {
				r.await("the cluster", server.Created)
			}
			r.expectCap(c.want)
			r.setCap(200_000)
			r.expectCap(200_000)
		})
	}
}
