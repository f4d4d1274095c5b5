package cli

import (
	"strings"
	"testing"

	"wattlease/internal/operator/api"
)

func TestUsageFromALeaderThatCountsNoRunsKeepsItsOtherColumns(t *testing.T) {
	var out strings.Builder
	p := newPrinter(&out)
	energyUnit{}.printUsage(p, api.UsageReport{By: "account", Rows: []api.UsageRow{{Jobs: 7, NodeS: 9000}}})
	if err := p.flush(); err != nil || !strings.Contains(strings.Join(strings.Fields(out.String()), " "), " 7 - 2.5 ") {
		t.Errorf("%v:\n%s", err, &out)
	}
}
