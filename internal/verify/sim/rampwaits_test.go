package sim

import (
	"fmt"
	"testing"

	"wattlease/internal/base/power"
	"wattlease/internal/verify/scenario"
)

// No demand falls, and the cap has room. The machine draws 160 kW, and 122 kW if the parallel job is held where its nodes wait.
func TestARampTakesNoWaitsAtBarriersForDips(t *testing.T) {
	t.Parallel()
	for device, sync := range map[string]string{"inband": "200ms", "gpu": "2s"} {
		t.Run(device, func(t *testing.T) {
			t.Parallel()
			day, err := scenario.Parse(fmt.Appendf(nil, `
machine: {nodes: 64, cap: 198kW, enclave_size: 64, nodes_per_process: 32, device: %s}
duration: 30s
jobs:
  - {id: parallel, nodes: "n[0001-0032]", power: 2600, spread: 0.03, noise: 0.02, sync: %s, wait: 1400}
  - {id: plain, nodes: "n[0033-0064]", power: 2400, priority: low}
`, device, sync))
			if err != nil {
				t.Fatal(err)
			}
			series := playUnderRamp(t, day, 6000)
			var sum power.Watts
			for _, sample := range series[len(series)-400:] {
				sum += sample.Draw
			}
			if mean := sum / 400; mean < 155*power.Kilowatt {
				t.Errorf("the machine has been ramped down to %v", mean)
			}
		})
	}
}
