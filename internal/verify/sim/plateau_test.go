package sim

import (
	"fmt"
	"strings"
	"testing"
)

// besideALowJob returns a slow machine with room for all that a job of 16 nodes wants, and a low job that takes the rest.
func besideALowJob(job string) string {
	return fmt.Sprintf(`duration: 90s
machine: {nodes: 64, cap: 146kW, device: bmc, roots: 3, managers: 1}
jobs: [{id: job, nodes: "n[0001-0016]", noise: 0.005, %s}, {id: low, nodes: "n[0017-0064]", power: 3.1kW, priority: low}]`, job)
}

func TestASlowJobReturnsToItsPlateau(t *testing.T) {
	t.Parallel()
	for name, dips := range map[string]string{
		"after brief dips": "power: [[0s, 2.7kW], [2s, 1.8kW]], period: 2.5s",
		"after long dips":  "power: [[0s, 2.7kW], [12s, 1.6kW]], period: 17s",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			report, _ := play(t, parse(t, besideALowJob("sync: 290ms, wait: 1.5kW, spread: 0.03, "+dips)))
			if lost := report.Scores.WorkLostPct; lost > 4 {
				t.Errorf("it lost %.1f%% of its work", lost)
			}
		})
	}
}

func TestASlowJobThatLeavesItsPlateauIsFollowed(t *testing.T) {
	t.Parallel()
	for name, job := range map[string]string{
		"up":                 "power: [[0s, 1.7kW], [30s, 2.9kW]]",
		"down":               "power: [[0s, 2.9kW], [30s, 1.5kW]]",
		"up, node by node":   "power: [[0s, 1.7kW], [20s, 2.9kW]], skew: 60s",
		"down, node by node": "power: [[0s, 2.9kW], [20s, 1.5kW]], skew: 60s",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			report, _ := play(t, parse(t, besideALowJob(job)))
			if misplaced := report.Scores.MisplacedPct; misplaced > 3 {
				t.Errorf("%.1f%% was misplaced", misplaced)
			}
		})
	}
}

// A node with a cushion only waits for the others, so nothing but a cushion for all shows this rise.
func TestAJobThatWaitsCanRise(t *testing.T) {
	t.Parallel()
	file := besideALowJob("sync: 90ms, wait: 1.5kW, spread: 0.03, power: [[0s, 2.1kW], [15s, 2.8kW]]")
	for device, most := range map[string]float64{"bmc": 20, "inband": 10} {
		report, _ := play(t, parse(t, strings.Replace(file, "bmc", device, 1)))
		if lost := report.Scores.WorkLostPct; lost > most {
			t.Errorf("on %s it lost %.1f%% of its work", device, lost)
		}
	}
}

// Quick nodes make the promise of reuse stricter, for the slow ones too.
func TestSlowJobsKeepReuseInAnEnclaveWithQuickNodes(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct{ limit, job string }{
		"a share among its demands": {"136kW", "spread: 0.05, power: 2336W"},
		"a fall for good":           {"142kW", "spread: 0.05, power: [[0s, 2668W], [20s, 1742W]]"},
		"bursts":                    {"155kW", "noise: 0.02, power: [[0s, 1781W], [6s, 2298W]], period: 9s"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			play(t, parse(t, fmt.Sprintf(`duration: 60s
machine: {nodes: 64, cap: %s, managers: 1, nodes_per_process: 8, device: inband, types: [{nodes: "n[0001-0048]", device: bmc}]}
jobs: [{id: job, nodes: "n[0001-0048]", %s}, {id: low, nodes: "n[0049-0064]", power: 3.1kW, priority: low}]`, c.limit, c.job)))
		})
	}
}
