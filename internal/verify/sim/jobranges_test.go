package sim

import (
	"fmt"
	"testing"

	"wattlease/internal/verify/audit"
	"wattlease/internal/verify/scenario"
)

func TestJobRangeSeeds(t *testing.T) {
	t.Parallel()
	for offset := range uint64(12) {
		if failure := Run(FirstJobRangeSeed+offset, Trace{}); failure != nil {
			t.Errorf("go run ./cmd/simulate replay %d: %v", FirstJobRangeSeed+offset, failure)
		}
	}
}

// The high job alone could take all the headroom. The lower cap leaves the low job half of its minimum.
const dayOfRanges = `
machine: {nodes: 192, cap: %s, enclave_size: 64, managers: 2, nodes_per_process: 4, device: inband}
duration: 15s
jobs:
  - {id: benchmark, priority: low, min: 2.8kW, power: 3.1kW, nodes: "n[0001-0016,0065-0080]"}
  - {id: thrifty, priority: high, max: 1.5kW, power: 3.1kW, nodes: "n[0017-0064]"}
  - {id: urgent, priority: high, power: 3.1kW, nodes: "n[0081-0192]"}
`

func TestAMinimumComesBeforeAnyPriorityAndGivesWayToTheCap(t *testing.T) {
	t.Parallel()
	for limit, want := range map[string][3]float64{"408kW": {2800, 1500, 2200}, "256kW": {2000, 1200, 1200}} {
		day, err := scenario.Parse(fmt.Appendf(nil, dayOfRanges, limit))
		if err != nil {
			t.Fatal(err)
		}
		for i, job := range playUnderBand(t, day, 0, 0).Jobs {
			checkMeans(t, job, day.Duration.Seconds()*float64(len(day.Jobs[i].Nodes)), want[i])
		}
	}
}

// A throttled node cannot show how much it wants, so what is left of its minimum must not depend on that.
func TestMinimumsGiveWayAlikeThoughOneJobWantsLess(t *testing.T) {
	t.Parallel()
	for limit, want := range map[string][2]float64{"254.4kW": {1450, 1450}, "302.4kW": {1700, 2200}} {
		day, err := scenario.Parse(fmt.Appendf(nil, `
machine: {nodes: 192, cap: %s, enclave_size: 64, managers: 2, nodes_per_process: 4}
duration: 15s
jobs:
  - {id: modest, min: 3kW, power: 1.7kW, nodes: "n[0001-0048]"}
  - {id: hungry, min: 3kW, power: 3.1kW, nodes: "n[0065-0112]"}
`, limit))
		if err != nil {
			t.Fatal(err)
		}
		for i, job := range playUnderBand(t, day, 0, 0).Jobs {
			checkMeans(t, job, 15*48, want[i])
		}
	}
}

func checkMeans(t *testing.T, job audit.JobScore, nodeSeconds, want float64) {
	if ideal, drawn := job.IdealJ/nodeSeconds, job.DrawJ/nodeSeconds; max(ideal-want, want-ideal) > 1 || max(drawn-want, want-drawn) > want/100 {
		t.Errorf("%s draws %.0f W a node, and its ideal is %.0f W; want %.0f W", job.ID, drawn, ideal, want)
	}
}

// Both jobs can use the same minimum, so both give way alike.
func TestTheAuditCountsAMinimumOnlyUpToItsNodesHighestSetting(t *testing.T) {
	t.Parallel()
	play(t, parse(t, `
machine: {nodes: 64, cap: 200kW, enclave_size: 64, nodes_per_process: 8}
events: [{at: 1s, do: set_cap, cap: 128kW, expect: ok}]
duration: 25s
jobs: [{id: a, min: 3.1kW, power: 3.1kW, nodes: "n[0001-0032]"}, {id: b, min: 6kW, power: 3.1kW, nodes: "n[0033-0064]"}]`))
}
