package estimate_test

import (
	"cmp"
	"fmt"
	"math"
	"strings"
	"testing"
	"time"

	"wattlease/internal/base/power"
	"wattlease/internal/protocol/water"
	"wattlease/internal/verify/audit"
	"wattlease/internal/verify/scenario"
	"wattlease/internal/verify/sim"
)

// Both machines have a device in place of %s, and their jobs take all the nodes.
const (
	machine = "duration: 40s\nmachine: {nodes: 128, cap: 290kW, enclave_size: 64, roots: 3, managers: 2, device: %s}\njobs:\n"

	swinging = machine + `
- {id: a, nodes: "n[0001-0048]", start: 0s, power: [[0s, 2900], [5s, 1600]], period: 8s, noise: 0.01}
- {id: b, nodes: "n[0049-0080]", start: 5s, end: 30s, power: [[0s, 1700], [9s, 2500]], spread: 0.03}
- {id: c, nodes: "n[0081-0128]", start: 0s, power: 3100, priority: low}`

	synchronous = machine + `
- {id: a, nodes: "n[0001-0080]", start: 0s, power: [[0s, 2700], [7s, 1600]], period: 11s, sync: 500ms, wait: 1800, spread: 0.03, noise: 0.005}
- {id: b, nodes: "n[0081-0112]", start: 0s, power: 2750, sync: 200ms, wait: 1500, curve: 0.5, spread: 0.03, noise: 0.005}
- {id: c, nodes: "n[0113-0128]", start: 8s, power: 2000, sync: 1s, curve: 0.75}`
)

// compareScores plays a scenario in the product's simulator and in the trainer. The trainer has no messages, and its shares have
// no steps, so it loses somewhat less. One that left out a delay or misread a sensor would be off by half or more.
func compareScores(t *testing.T, program trainer, class, text string) {
	t.Helper()
	s, err := scenario.Parse([]byte(text))
	if err != nil {
		t.Fatal(err)
	}
	record, _, err := sim.Play(s, 1, nil)
	if err != nil {
		t.Fatal(err)
	}
	report, err := audit.Judge(record)
	if err != nil {
		t.Fatal(err)
	}
	var misplaced, workLost float64
	if _, err := fmt.Sscanf(program.run(t, forTrainer(s), "score", class), "misplaced_pct %f\nwork_lost_pct %f", &misplaced, &workLost); err != nil {
		t.Fatal(err)
	}
	product, modelled := report.Scores.MisplacedPct, misplaced
	if s.Synchronous() {
		product, modelled = report.Scores.WorkLostPct, workLost
	}
	if t.Logf("the product loses %.2f%%, and the trainer %.2f%%", product, modelled); math.Abs(product-modelled) > 0.3*product+0.2 {
		t.Error("those are too far apart")
	}
}

// forTrainer writes a scenario as tools/trainer/scenario.h reads it.
func forTrainer(s *scenario.Scenario) string {
	m, d := &s.Machine, &s.Machine.Device
	part := func(w power.Watts) float64 { return float64(w-m.Min) / float64(m.Max-m.Min) }
	hundredths := func(d time.Duration) int64 { return d.Milliseconds() / 10 }
	var text strings.Builder
	fmt.Fprintln(&text, "machine", int(s.Duration.Seconds()), part(m.Cap-m.Min*power.Watts(m.Nodes-1)),
		d.Write.Milliseconds(), d.Settle.Milliseconds(), d.Sample.Milliseconds(), d.Window.Milliseconds(), d.Error, d.Bias, map[bool]int{true: 1}[d.Flag])
	for _, j := range s.Jobs {
		fmt.Fprintln(&text, "slot", len(j.Nodes))
		for _, node := range j.Nodes {
			fmt.Fprintln(&text, (node-1)/m.EnclaveSize)
		}
		fmt.Fprintln(&text, "job", hundredths(j.Start), hundredths(j.End), water.TierOf(j.Priority)-water.TierHigh, 1,
			hundredths(j.Sync), part(cmp.Or(j.Wait, m.Max)), cmp.Or(j.Curve, 1), j.Spread, j.Noise, hundredths(j.Skew), hundredths(j.Period), len(j.Power))
		for _, step := range j.Power {
			fmt.Fprintln(&text, hundredths(step.At), part(step.Power))
		}
	}
	return text.String()
}
