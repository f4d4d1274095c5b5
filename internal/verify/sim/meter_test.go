package sim

import (
	"fmt"
	"strings"
	"testing"
)

// A job takes most of the machine and swings, while the other loads climb as fast as they may.
const meteredMachine = `
duration: 70s
machine:
  nodes: 128
  cap: 360kW
  enclave_size: 64
  device: inband
  %s
  meter:
    {sample: 1s, late: 3s, error: 0.01, other_most: 70kW, other_rise: 8kW, other: [[0s, 30kW], [14s, 38kW], [34s, 46kW], [54s, 54kW]]}
jobs:
  - {id: swings, nodes: "n[0001-0096]", power: [[0s, 3.1kW], [8s, 1.4kW]], period: 10.3s}
  - {id: steady, nodes: "n[0097-0128]", power: 3.1kW}
events: [%s]
`

const twoMeteredHalls = `halls: [{name: a, nodes: "n[0001-0064]", base: 80kW, limit: 200kW}, {name: b, nodes: "n[0065-0128]", base: 80kW, limit: 200kW}]`

func TestAnExactMeterThatFreezesIsNotTakenForASteadyOne(t *testing.T) {
	text := fmt.Sprintf(meteredMachine, "", "{at: 5s, do: meter_fault, fault: frozen}")
	if report, _ := play(t, parse(t, strings.Replace(text, "error: 0.01", "error: 0", 1))); report.Scores.PeakPct < 90 {
		t.Errorf("the feed peaked at %.1f%% of the cap", report.Scores.PeakPct)
	}
}

func TestTheFeedHoldsWhateverFails(t *testing.T) {
	for name, c := range map[string]struct{ halls, events string }{
		"nothing":         {"", "{at: 1s, do: set_cap, cap: 223kW, expect: refused}, {at: 2s, do: set_floor, nodes: 'n[0001-0128]', floor: 2.3kW, expect: refused}"},
		"a silent meter":  {"", "{at: 15s, do: meter_fault, fault: silent, for: 40s}"},
		"a frozen meter":  {"", "{at: 9.5s, do: meter_fault, fault: frozen, for: 40s}"},
		"a meter at zero": {"", "{at: 15s, do: meter_fault, fault: zero, for: 40s}"},
		"garbage":         {"", "{at: 15s, do: meter_fault, fault: garbage, for: 40s}"},
		"the reader":      {"", "{at: 15s, do: kill, target: [reader, 'root:leader'], for: 40s}"},
		"a paused reader": {"", "{at: 15s, do: pause, target: reader, for: 30s}"},
		"a site's leader": {twoMeteredHalls, "{at: 16s, do: kill, target: ['site:leader', 'a/root:leader'], for: 6s}, {at: 40s, do: set_cap, cap: 280kW, expect: ok}"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			report, _ := play(t, parse(t, fmt.Sprintf(meteredMachine, c.halls, c.events)))
			if s := report.Scores; s.PeakPct < 97 || s.MarginPct > 7 || name == "nothing" && s.MarginPct > 3.5 {
				t.Errorf("the feed peaked at %.1f%% of the cap, with a margin of %.1f%%", s.PeakPct, s.MarginPct)
			}
		})
	}
}

func TestSeedsThatSwingBehindAMeter(t *testing.T) {
	for seed := uint64(FirstMeterSeed); seed < FirstMeterSeed+8; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			if failure := Run(seed, Trace{}); failure != nil {
				t.Errorf("go run ./cmd/simulate replay %d: %v", seed, failure)
			}
		})
	}
}

func TestSeedsWhoseMetersAreBuiltInOtherWays(t *testing.T) {
	for _, number := range []uint64{3, 58, 79, 81, 107, 193} { // each broke the feed under the rules of 0.6.0
		t.Run(fmt.Sprint(number), func(t *testing.T) {
			t.Parallel()
			if failure := Run(FirstPlantSeed+number, Trace{}); failure != nil {
				t.Errorf("go run ./cmd/simulate replay %d: %v", FirstPlantSeed+number, failure)
			}
		})
	}
}

func TestASitesReaderHearsOfAHallsSlowDevices(t *testing.T) {
	t.Parallel()
	text := strings.Replace(fmt.Sprintf(meteredMachine, twoMeteredHalls, ""), "inband", "{write: 5s, settle: 8s, sample: 2s, window: 3s}", 1)
	p := newPlayback(parse(t, text), 1, nil)
	defer p.close()
	if !p.assemble() {
		t.Fatal(p.failure)
	}
	if heard := p.metering.cluster; heard.LoweringMS != 19_000 || heard.SensorMS != 3000 {
		t.Errorf("a lowering takes %d ms, and a sensor %d ms", heard.LoweringMS, heard.SensorMS)
	}
}
