package sim

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"wattlease/internal/base/power"
	"wattlease/internal/verify/audit"
	"wattlease/internal/verify/generate"
	"wattlease/internal/verify/scenario"
)

// TestSeeds runs the first few of the seeds that cmd/simulate runs by the thousand.
func TestSeeds(t *testing.T) {
	t.Parallel()
	const groups, each = 12, 10
	for group := range uint64(groups) {
		t.Run(fmt.Sprint(group), func(t *testing.T) {
			t.Parallel()
			for seed := group*each + 1; seed <= (group+1)*each; seed++ {
				if failure := Run(seed, Trace{}); failure != nil {
					t.Errorf("go run ./cmd/simulate replay %d: %v", seed, failure)
				}
			}
		})
	}
}

func TestSeedsReplayExactly(t *testing.T) {
	t.Parallel()
	for seed := range uint64(5) {
		var first, second strings.Builder
		_ = Run(seed, Trace{To: &first, Messages: true})
		_ = Run(seed, Trace{To: &second, Messages: true})
		if first.String() != second.String() || !strings.Contains(first.String(), "Grant") {
			t.Errorf("seed %d gave two different traces, or one with no grant", seed)
		}
	}
}

func parse(t *testing.T, text string) *scenario.Scenario {
	t.Helper()
	s, err := scenario.Parse([]byte(text))
	if err != nil {
		t.Fatal(err)
	}
	return s
}

func play(t *testing.T, s *scenario.Scenario) (*audit.Report, Counts) {
	t.Helper()
	record, counts, err := Play(s, 1, nil)
	if err != nil {
		t.Fatal(err)
	}
	report, err := audit.Judge(record)
	if err != nil {
		t.Fatal(err)
	}
	if !report.OK {
		report.Print(t.Output())
		t.FailNow()
	}
	return report, counts
}

func TestADrawnScenarioPassesItsAudit(t *testing.T) {
	t.Parallel()
	s, err := generate.Scenario(generate.Options{
		Seed: 1, Nodes: 128, Duration: 24 * time.Second, Workload: generate.Mixed, Operators: 3, Moves: 2, Faults: 10, Case: generate.NoCase,
	})
	if err != nil {
		t.Fatal(err)
	}
	if _, counts := play(t, s); counts["Call"] == 0 {
		t.Error("no fault had any effect")
	}
}

func TestARestartWaitsForAPauseToEnd(t *testing.T) {
	t.Parallel()
	s := parse(t, `
duration: 8s
machine: {nodes: 64, cap: 150kW, enclave_size: 64, roots: 3, managers: 1}
jobs: [{id: a, nodes: "n[0001-0064]", power: 3kW}]
events:
  - {at: 1s, do: pause, target: "manager:all", for: 6s}
  - {at: 4500ms, do: kill, target: "manager:1", for: 300ms}
`)
	play(t, s)
}

// The times here are simulated, so they do not depend on the machine.
func TestABigJobsWattsAreReusedWithoutFloodingTheRoot(t *testing.T) {
	t.Parallel()
	summaries := map[int]int{}
	for _, size := range []int{64, 256} {
		s := &scenario.Scenario{Duration: 2 * time.Second, Machine: scenario.NewMachine(4*size, 2200*power.Watts(4*size))}
		s.Machine.EnclaveSize = size
		full := []scenario.Step{{Power: s.Machine.Max}}
		s.Jobs = []scenario.Job{{ID: "big", End: time.Second, Priority: power.High, Power: full}, {ID: "rest", End: s.Duration, Power: full}}
		for node := range 4 * size {
			job := &s.Jobs[node/(2*size)]
			job.Nodes = append(job.Nodes, node+1)
		}
		report, counts := play(t, s)
		if reuse := report.Scores.ReuseMS; reuse.N != 1 || reuse.Max > 100 {
			t.Errorf("with %d nodes, reuse_ms is %v", 4*size, reuse)
		}
		summaries[size] = counts["Summary"]
	}
	if summaries[256] > 2*summaries[64] {
		t.Errorf("the root's load follows the number of nodes: %v", summaries)
	}
}

// Each idle node's margin is 32 W. Kept for good, they would be 0.9% of the cap.
func TestTheMarginsOfIdleNodesDoNotStayUnused(t *testing.T) {
	t.Parallel()
	s := parse(t, `
duration: 30s
machine: {nodes: 64, cap: 115kW, enclave_size: 64, roots: 3, managers: 1, device: inband}
jobs: [{id: a, nodes: "n[0001-0032]", power: 3kW}]
`)
	play(t, s)
}

// Nodes that are held at their level try a margin now and then. That must not keep 0.5% of the
// cap from the nodes that are throttled.
func TestTheProbesOfSteadyNodesDoNotStarveTheRest(t *testing.T) {
	t.Parallel()
	s := parse(t, `
duration: 30s
machine: {nodes: 256, cap: 550kW, enclave_size: 128, roots: 3, managers: 1, device: inband}
jobs:
  - {id: a, nodes: "n[0001-0200]", power: 2.2kW, spread: 0.03}
  - {id: b, nodes: "n[0201-0256]", power: 3kW, priority: low}
`)
	play(t, s)
}

// Jobs start the moment that every node has a grant. If the first enclaves to report had taken
// all the watts, the last would be at their floors for the 2 s that slow devices take to hand over.
func TestAColdStartSharesEvenly(t *testing.T) {
	t.Parallel()
	s := parse(t, `
duration: 2s
machine: {nodes: 1280, cap: 2.56MW, enclave_size: 64, roots: 3, managers: 2, device: bmc}
jobs: [{id: a, nodes: "n[0001-1280]", power: 3kW}]
`)
	if report, _ := play(t, s); report.Scores.MisplacedPct > 3 { // that would be 14%
		t.Errorf("%.1f%% misplaced", report.Scores.MisplacedPct)
	}
}

func TestTheAuditAllowsFloorsToBeLevelled(t *testing.T) {
	t.Parallel()
	play(t, parse(t, `
duration: 12s
machine: {nodes: 64, cap: 120kW, enclave_size: 64}
jobs: [{id: a, nodes: "n[0001-0064]", power: 2.9kW}]
events: [{at: 1s, do: set_floor, nodes: "n[0001-0032]", floor: 2.4kW}, {at: 5s, do: set_floor, nodes: "n[0001-0064]", floor: 1.5kW}]
`))
}
