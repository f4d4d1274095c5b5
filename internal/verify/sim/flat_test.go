package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"
)

// flatMachine has four enclaves of equal nodes.
const flatMachine = `
duration: %s
machine: {nodes: 256, cap: %d, enclave_size: 64, roots: 3, managers: 1, nodes_per_process: %d, circuits: [%s]}
jobs: [%s]
`

const flatJob = `{id: all, nodes: "n[0001-0256]", power: 3.1kW}`

func TestAFlatLoadGetsEqualShares(t *testing.T) {
	for _, limit := range []int{500_000, 457_000, 333_000, 400_000, 620_000, 555_000} {
		for _, perAgent := range []int{1, 256} {
			t.Run(fmt.Sprint(limit, perAgent), func(t *testing.T) {
				t.Parallel()
				record, _, err := Play(parse(t, fmt.Sprintf(flatMachine, "2s", limit, perAgent, "", flatJob)), 1, nil)
				if err != nil {
					t.Fatal(err)
				}
				var settings []int32
				for _, rows := range record.Settings.Rows {
					settings = append(settings, rows[len(rows)-1].Cap)
				}
				if low, high := slices.Min(settings), slices.Max(settings); high-low > 3 {
					t.Errorf("equal nodes are set to between %d and %d W", low, high)
				}
			})
		}
	}
}

// smallCircuits returns 64 circuits that each have one node in each enclave.
func smallCircuits(limit int) string {
	var circuits []string
	for i := 1; i <= 64; i++ {
		circuits = append(circuits, fmt.Sprintf(`{name: c%d, nodes: "n[%04d,%04d,%04d,%04d]", limit: %d}`, i, i, i+64, i+128, i+192, limit))
	}
	return strings.Join(circuits, ", ")
}

func TestSmallCircuitsThatSpanEnclavesUseTheirLimits(t *testing.T) {
	t.Parallel()
	for _, limit := range []int{5332, 5668, 6000, 5500, 5850, 6200} {
		t.Run(fmt.Sprint(limit), func(t *testing.T) {
			t.Parallel()
			play(t, parse(t, fmt.Sprintf(flatMachine, "13s", 64*limit, 256, smallCircuits(limit), flatJob)))
		})
	}
}

func TestSmallCircuitsUseTheirLimitsThoughNoLevelStands(t *testing.T) {
	t.Parallel()
	const jobs = `{id: swings, nodes: "n[0001-0064]", power: [[0s, 1250], [400ms, 1330]], period: 800ms}, {id: rest, nodes: "n[0065-0256]", power: 3.1kW}`
	report, _ := play(t, parse(t, fmt.Sprintf(flatMachine, "13s", 64*5900, 8, smallCircuits(5668), jobs)))
	if owed := report.Scores.OwedPct; owed > 0.25 {
		t.Errorf("%.2f%% of the cap is owed", owed)
	}
}

// The job's step makes its draws seem to follow their bounds, as those of nodes that wait do.
func TestAJobsLightNodesLeaveTheirWattsToOthers(t *testing.T) {
	t.Parallel()
	play(t, parse(t, `
duration: 32s
machine: {nodes: 64, cap: 140kW, enclave_size: 64, nodes_per_process: 8, device: inband}
jobs: [{id: a, nodes: "n[0001-0032]", power: 3.1kW}, {id: b, nodes: "n[0033-0064]", spread: 0.3, power: [[0s, 2kW], [5.3s, 1.9kW]]}]`))
}
