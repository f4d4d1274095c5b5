package sim

import (
	"fmt"
	"testing"
)

// The job is throttled and its nodes differ. If it is synchronous they spin at the barrier, so no reading shows a wait.
func TestArrivalsTellASpinningJobFromUnrelatedNodes(t *testing.T) {
	t.Parallel()
	const file = `duration: 40s
machine: {nodes: 64, cap: 150kW, roots: 3, managers: 1}
jobs: [{id: job, nodes: "n[0001-0064]", power: [[0s, 2.7kW], [2.3s, 1.7kW]], period: 3.1s, spread: 0.08, noise: 0.005%s}]`
	if report, _ := play(t, parse(t, fmt.Sprintf(file, ", sync: 600ms"))); report.Scores.WorkLostPct > 6 {
		t.Errorf("the spinning job lost %.1f%% of its work", report.Scores.WorkLostPct)
	}
	if report, _ := play(t, parse(t, fmt.Sprintf(file, ""))); report.Scores.MisplacedPct > 0.6 {
		t.Errorf("the unrelated nodes got unequal shares: %.2f%% was misplaced", report.Scores.MisplacedPct)
	}
}
