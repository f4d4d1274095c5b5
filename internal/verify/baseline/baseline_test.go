package baseline

import (
	"math"
	"testing"

	"wattlease/internal/base/power"
	"wattlease/internal/verify/audit"
	"wattlease/internal/verify/record"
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

// The urgent job's rack straddles the enclaves, and cannot take all that the job wants.
const wired = `
duration: 20s
machine:
  nodes: 128
  cap: 260kW
  enclave_size: 64
  circuits: [{name: rack, nodes: "n[0049-0080]", limit: 80kW}, {name: row, nodes: "n[0033-0096]", limit: 150kW}]
jobs:
  - {id: urgent, nodes: "n[0049-0080]", power: 3000, priority: high}
  - {id: patient, nodes: "n[0001-0048]", power: 3000, priority: low}
events:
  - {at: 9s, do: set_limit, circuit: rack, limit: 50kW}
  - {at: 9s, do: set_limit, circuit: rack, limit: 1kW}
  - {at: 9s, do: set_floor, nodes: "n[0049-0080]", floor: 2kW}
`

func TestControllersKeepToCircuits(t *testing.T) {
	s, err := scenario.Parse([]byte(wired))
	if err != nil {
		t.Fatal(err)
	}
	var best Result
	for _, c := range Controllers {
		if best, err = c.Best(s); err != nil {
			t.Fatal(err)
		}
		played := c.Play(s, best.Tuning)
		played.Ledger = []record.Ledger{{Cap: s.Machine.Cap}} // without one there is no verdict
		verdict, err := audit.Judge(played)
		if err != nil || len(played.Requests) != 1 || best.LimitMS.Max > 50 {
			t.Fatalf("%s saved %d requests, and lowered in %v: %v", c.Name, len(played.Requests), best.LimitMS, err)
		}
		if rack, row := verdict.Circuits[0].Least, verdict.Circuits[1].Least; min(rack, row) < 0 {
			t.Errorf("%s has margins of %v and %v", c.Name, rack, row)
		}
	}
	if best.MisplacedPct > 0.2 {
		t.Errorf("on steady demand the best poller still misplaces %.2f%%", best.MisplacedPct)
	}
}

// Both jobs want all that they can get in turn, so every watt changes hands again and again.
const swinging = `
duration: 20s
machine:
  nodes: 128
  cap: 200kW
  enclave_size: 64
  device: inband
  types: [{name: cpu, nodes: "n[0033-0064,0097-0128]", min: 300W, max: 900W, idle: 300W, device: {write: 300ms, settle: 2s}}]
jobs:
  - {id: a, nodes: "n[0001-0064]", power: [[0s, 3100], [4s, 300]], period: 7s, priority: high}
  - {id: b, nodes: "n[0065-0128]", power: [[0s, 300], [3s, 3100]], period: 7s}
`

func TestNoNodeIsRaisedIntoWattsThatHaveNotSettled(t *testing.T) {
	s, err := scenario.Parse([]byte(swinging))
	if err != nil {
		t.Fatal(err)
	}
	for _, c := range Controllers[1:] {
		played, raises := c.Play(s, Tuning{Margin: 0.025, Raise: 1}), 0
		for _, rows := range played.Settings.Rows {
			for i := 1; i < len(rows); i++ {
				if rows[i].Cap <= rows[i-1].Cap {
					continue
				}
				raises++
				if total := bounds(played, rows[i].TimeUS); total > s.Machine.Cap {
					t.Fatalf("%s: the bounds sum to %v at %d us", c.Name, total, rows[i].TimeUS)
				}
			}
		}
		if raises < s.Machine.Nodes {
			t.Errorf("%s raised only %d times", c.Name, raises)
		}
	}
}

func bounds(r *record.Record, us int64) (total power.Watts) {
	for node, rows := range r.Settings.Rows {
		var bound int32
		for i, row := range rows {
			settled := i+1 < len(rows) && rows[i+1].TimeUS+r.Scenario.Machine.Sheet(node+1).Settle.Microseconds() <= us
			if row.TimeUS <= us && !settled {
				bound = max(bound, row.Cap)
			}
		}
		total += power.Watts(bound)
	}
	return total
}
