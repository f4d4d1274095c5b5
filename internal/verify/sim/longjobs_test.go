package sim

import (
	"fmt"
	"testing"
	"time"
)

// No lesson of the networks is as long as the first job.
func TestAJobAfterALongOneGetsItsWatts(t *testing.T) {
	t.Parallel()
	play(t, parse(t, `
duration: 630s
machine: {nodes: 64, cap: 160kW, enclave_size: 64, roots: 3, managers: 1, nodes_per_process: 8, device: inband}
jobs:
  - {id: first, nodes: "n[0001-0016]", end: 600s, power: 2900}
  - {id: next, nodes: "n[0001-0016]", start: 601s, priority: high, power: 3000, spread: 0.02, noise: 0.01, sync: 110ms, wait: 1.8kW}
  - {id: fill, nodes: "n[0017-0064]", power: 3000}
`))
}

// The rise only makes the job's nodes wait longer, so their readings hardly change.
func TestAParallelJobWhoseRiseIsHiddenGetsItsWatts(t *testing.T) {
	t.Parallel()
	for _, device := range []string{"gpu", "bmc"} {
		t.Run(device, func(t *testing.T) {
			t.Parallel()
			steps := "[0s, 1800]"
			for s := 1; s <= 40; s++ {
				steps += fmt.Sprintf(", [%ds, %d]", s, 1800+30*s)
			}
			play(t, besideAHungryJob(t, device, 110_000, 80*time.Second,
				`{id: rising, nodes: "n[0001-0008]", noise: 0.04, sync: 140ms, wait: 1300, power: [`+steps+`]}`))
		})
	}
}

// Its nodes stand still for over a cycle. If each were then held near its draw, every one's rise would stall them all.
func TestAParallelJobWhoseNodesStepInTurnLosesLittleWork(t *testing.T) {
	t.Parallel()
	report, _ := play(t, parse(t, `
duration: 70s
machine: {nodes: 128, cap: 268800, enclave_size: 64, nodes_per_process: 32, device: inband}
jobs:
  - {id: a, nodes: "n[0001-0032]", power: [[0s, 1600], [8s, 2500]], period: 16s, skew: 4.3s, sync: 150ms, wait: 1600, curve: 0.5}
  - {id: low, nodes: "n[0033-0128]", power: 3100, priority: low}
`))
	if lost := report.Scores.WorkLostPct; lost >= 8 {
		t.Errorf("it loses %.1f%% of its work", lost)
	}
}
