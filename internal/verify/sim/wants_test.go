package sim

import (
	"fmt"
	"testing"

	"wattlease/internal/verify/generate"
)

// The mean of a swing whose peaks are clipped is always under the setting. Taken for the demand, it leads from one cut to the next.
func TestAJobThatSwingsFasterThanItsSensorKeepsItsWatts(t *testing.T) {
	for _, device := range []string{"inband", "bmc"} {
		t.Run(device, func(t *testing.T) {
			t.Parallel()
			report, _ := play(t, parse(t, fmt.Sprintf(`
duration: 60s
machine: {nodes: 64, cap: 153kW, enclave_size: 64, nodes_per_process: 8, device: %s}
jobs:
  - {id: swing, nodes: "n[0001-0032]", priority: high, power: [[0s, 2.9kW], [40ms, 1.6kW]], period: 50ms, noise: 0.01}
  - {id: filler, nodes: "n[0033-0064]", priority: low, power: 3.1kW}
`, device)))
			if job := report.Analysis.Jobs[0]; job.DrawJ < 0.93*job.IdealJ {
				t.Errorf("it drew %.0f%% of its ideal", 100*job.DrawJ/job.IdealJ)
			}
		})
	}
}

func TestShortLightJobsStartWhereThoseBeforeThemEnded(t *testing.T) {
	t.Parallel()
	text := `
duration: 60s
machine: {nodes: 64, cap: 137kW, enclave_size: 64, nodes_per_process: 8, device: bmc}
jobs:
  - {id: filler, nodes: "n[0033-0064]", power: 3.1kW}`
	for i := range 20 {
		text += fmt.Sprintf("\n  - {id: j%d, nodes: \"n[0001-0032]\", priority: high, power: 1.3kW, start: %dms, end: %ds}", i, 3000*i+50, 3*i+3)
	}
	if report, _ := play(t, parse(t, text)); report.Scores.MisplacedPct > 8 { // an equal split misplaces 20%
		t.Errorf("%.1f%% misplaced", report.Scores.MisplacedPct)
	}
}

// With so many changes on slow devices there is never room for every raise, and the smaller ones must not wait for good.
func TestNoRaiseWaitsBehindLargerOnesForGood(t *testing.T) {
	t.Parallel()
	for seed := range uint64(3) {
		s, err := generate.Shape("loners", seed+1, "bmc")
		if err != nil {
			t.Fatal(err)
		}
		play(t, s)
	}
}

func TestARegularSwingIsFollowed(t *testing.T) {
	t.Parallel()
	report, _ := play(t, parse(t, `
duration: 30s
machine: {nodes: 64, cap: 153kW, enclave_size: 64, nodes_per_process: 8, device: inband}
jobs:
  - {id: swing, nodes: "n[0001-0032]", priority: high, power: [[0s, 3kW], [700ms, 1.6kW]], period: 1100ms, noise: 0.01}
  - {id: filler, nodes: "n[0033-0064]", priority: low, power: 3.1kW}
`))
	if report.Scores.MisplacedPct > 5 { // waiting for the sensor at each turn misplaces over 10%
		t.Errorf("%.1f%% misplaced", report.Scores.MisplacedPct)
	}
}
