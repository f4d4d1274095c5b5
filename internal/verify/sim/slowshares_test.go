package sim

import (
	"fmt"
	"testing"
)

// Small jobs keep moving the level by a percent or so, until they end.
func TestSlowNodesSitOutSlightMovesOfTheLevelAndThenTakeTheirShares(t *testing.T) {
	t.Parallel()
	jobs := ""
	for i := range 4 {
		jobs += fmt.Sprintf("  - {id: j%d, nodes: n000%d, power: [[0s, 3kW], [%dms, 1.3kW]], period: %dms, end: 40s}\n", i, i+1, 2100+600*i, 4500+1100*i)
	}
	day := parse(t, `
duration: 60s
machine: {nodes: 128, cap: 280kW, enclave_size: 64, roots: 3, managers: 2, nodes_per_process: 16, device: bmc}
jobs:
  - {id: large, nodes: "n[0005-0128]", power: 3.1kW}
`+jobs)
	record, _, err := Play(day, 1, nil)
	if err != nil {
		t.Fatal(err)
	}
	changes, lowest, highest := 0, int32(3100), int32(0)
	for _, rows := range record.Settings.Rows[4:] {
		for i, row := range rows[1:] {
			if since := row.TimeUS - record.Run.ZeroUS; row.Cap != rows[i].Cap && since > 0 && since < 40e6 {
				changes++
			}
		}
		lowest, highest = min(lowest, rows[len(rows)-1].Cap), max(highest, rows[len(rows)-1].Cap)
	}
	if changes/124 > 6 || lowest < 2205 || highest > 2230 {
		t.Errorf("a node of the large job was written %d times, and they end at %d to %d W", changes/124, lowest, highest)
	}
}

// How soon a rise is found depends on where in the estimator's cycle of 8 s it comes.
func TestSlowNodesFindARiseAtAnyPointOfTheCycle(t *testing.T) {
	const machine = "duration: 42s\nmachine: {nodes: 128, cap: %s, enclave_size: 64, roots: 3, managers: 2, nodes_per_process: 32, device: bmc}\n"
	for name, text := range map[string]string{
		"a parallel job with no notice": fmt.Sprintf(machine, "230kW") + `jobs:
  - {id: a, nodes: "n[0001-0032]", power: 2800, start: %ds, noise: 0.01, spread: 0.02, sync: 50ms, wait: 1300, announce: false}
  - {id: b, nodes: "n[0097-0128]", power: 3100, priority: low}`,
		"a parallel job after its setup": fmt.Sprintf(machine, "243kW") + `jobs:
  - {id: a, nodes: "n[0001-0032]", power: [[0s, 1500], [%ds, 2800]], sync: 200ms, wait: 1300, priority: high}
  - {id: b, nodes: "n[0033-0128]", power: 3000, priority: low}`,
	} {
		for at := 5; at < 13; at++ {
			t.Run(fmt.Sprint(name, "/", at), func(t *testing.T) {
				t.Parallel()
				play(t, parse(t, fmt.Sprintf(text, at)))
			})
		}
	}
}
