package sim

import (
	"fmt"
	"testing"
)

// Four larger jobs start each second in other enclaves, so there are always larger raises than the small job's, and never room for all.
func TestASmallRaiseOnSlowNodesIsNotPassedByOneLargerRaiseAfterAnother(t *testing.T) {
	t.Parallel()
	jobs := ""
	for i := range 32 {
		first := 1 + i%3*64 + i/3*4
		jobs += fmt.Sprintf("  - {id: j%d, nodes: \"n[%04d-%04d]\", power: 3kW, start: %dms, priority: high}\n", i, first, first+3, 10000+250*i)
	}
	day := parse(t, `
duration: 22s
machine: {nodes: 384, cap: 700kW, enclave_size: 64, roots: 3, managers: 2, nodes_per_process: 16, device: bmc}
jobs:
  - {id: filler, nodes: "n[0193-0320]", power: 3.1kW, priority: low}
  - {id: small, nodes: "n[0383-0384]", power: 3kW, start: 12s, priority: high}
`+jobs)
	record, _, err := Play(day, 1, nil)
	if err != nil {
		t.Fatal(err)
	}
	for _, row := range record.Settings.Rows[383] {
		if waited := row.TimeUS - record.Run.ZeroUS - 12e6; waited > 0 && row.Cap > 2200 {
			if waited > 4e6 {
				t.Errorf("it got most of its watts after %d ms", waited/1000)
			}
			return
		}
	}
	t.Error("it never got most of its watts")
}
