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
