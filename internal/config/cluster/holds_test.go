package cluster

import (
	"strings"
	"testing"

	"wattlease/internal/base/datasheet"
)

func TestATypeTakesTheClustersHoldUnlessItHasItsOwn(t *testing.T) {
	file := "version: 1\nroots: [a, b, c]\nnodes: n[1-64]\ncap: 200kW\nmin: 1kW\nmax: 3kW\nenclave_size: 64\nfollow_jobs: false\n" +
		"admin_token_sha256: " + strings.Repeat("ab", 32) + "\n" +
		"types: [{name: a, nodes: n1}, {name: b, nodes: n2, reclaim_after: 0}, {name: c, nodes: n3, when_cut_off: keep}]\n"
	var c Config
	if err := c.parse([]byte(file + "reclaim_after: never\n")); err != nil {
		t.Fatal(err)
	}
	for node, want := range map[string]datasheet.Hold{"n1": datasheet.NeverReclaim, "n2": 0, "n3": datasheet.KeepSetting, "n4": datasheet.NeverReclaim} {
		if got := c.Sheet(node).Hold; got != want {
			t.Errorf("%s has %v, not %v", node, got, want)
		}
	}
	if err := new(Config).parse([]byte(file + "when_cut_off: stay\n")); err == nil || !strings.HasPrefix(err.Error(), "line 11: when_cut_off:") {
		t.Errorf("a wrong word gives %v", err)
	}
}
