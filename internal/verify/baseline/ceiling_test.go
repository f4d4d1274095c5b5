package baseline

import (
	"math"
	"testing"

	"wattlease/internal/base/power"
	"wattlease/internal/verify/record"
	"wattlease/internal/verify/scenario"
)

func TestBehindAMeterTheRivalsKeepToARunsCeilings(t *testing.T) {
	s, err := scenario.Parse([]byte(`
duration: 20s
machine: {nodes: 64, cap: 170kW, enclave_size: 64, device: redfish, meter: {sample: 1s, late: 3s, error: 0.01, other_most: 30kW, other_rise: 3kW, other: [[0s, 20kW]]}}
jobs: [{id: all, nodes: "n[0001-0064]", power: 3.1kW}]`))
	if err != nil {
		t.Fatal(err)
	}
	run := record.New(s)
	run.Ledger = []record.Ledger{{Revision: 1, Ceiling: new(power.Watts(150_000))}, {Revision: 2, TimeUS: 10e6, Ceiling: new(power.Watts(149_000))}}
	for _, c := range Controllers {
		if _, err := c.Best(s); err == nil {
			t.Errorf("%s ran with no ceiling", c.Name)
		}
		best, err := c.Under(run).Best(s)
		var last int32
		for _, rows := range c.Under(run).Play(s, best.Tuning).Settings.Rows {
			last += rows[len(rows)-1].Cap
		}
		// The ideal is the cap less the other loads, of which the second ceiling leaves 0.7% out for about half of the time.
		if err != nil || last > 149_000 || last < 148_500 || math.Abs(best.MisplacedPct-0.2) > 0.2 {
			t.Errorf("%s ends at %d W, and misplaces %.2f%%: %v", c.Name, last, best.MisplacedPct, err)
		}
	}
}
