package baseline

import (
	"math"
	"testing"

	"wattlease/internal/verify/audit"
	"wattlease/internal/verify/scenario"
)

// Half of the nodes are idle, and the cap cannot feed both jobs in the other half.
const contested = `
duration: 20s
machine: {nodes: 128, cap: 240kW, enclave_size: 64}
jobs:
  - {id: urgent, nodes: "n[0001-0032]", power: 3000, priority: high}
  - {id: patient, nodes: "n[0065-0096]", power: 3000, priority: low}
events:
  - {at: 9s, do: set_cap, cap: 220kW}
  - {at: 9s, do: set_floor, nodes: n0128, floor: 2kW}
  - {at: 9s, do: set_cap, cap: 1kW}
`

func TestControllers(t *testing.T) {
	s, err := scenario.Parse([]byte(contested))
	if err != nil {
		t.Fatal(err)
	}
	worse := math.Inf(1)
	for _, c := range Controllers {
		best, err := c.Best(s)
		if err != nil || best.MisplacedPct > worse {
			t.Errorf("%s misplaces %.2f%% (%v), more than the simpler one's %.2f%%", c.Name, best.MisplacedPct, err, worse)
		}
		worse = best.MisplacedPct
		scored, _ := audit.Score(c.Play(s, best.Tuning))
		for _, sample := range scored.Series {
			// The slowest learns of the lowering at its next poll.
			if sample.Settings > sample.Cap && (sample.At.Seconds() < 9 || sample.At.Seconds() >= 9.05) || sample.Cap < 220_000 {
				t.Fatalf("%s: %+v", c.Name, sample)
			}
		}
	}
	if worse > 0.2 {
		t.Errorf("on steady demand the best poller still misplaces %.2f%%", worse)
	}
}
