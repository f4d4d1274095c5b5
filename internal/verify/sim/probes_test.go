package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"wattlease/internal/base/datasheet"
	"wattlease/internal/base/power"
	"wattlease/internal/root/state"
)

// With no noise to hide in, a node that is held low is owed all of it, and one that is held high wastes all of it.
func TestACalmJobStarvesNoOtherWhateverItsSensors(t *testing.T) {
	for name, device := range map[string]string{
		"biased":   "write: 5ms, settle: 250ms, sample: 200ms, window: 200ms, bias: 0.03",
		"noisy":    "write: 200ms, settle: 400ms, sample: 250ms, window: 250ms, error: 0.02, bias: 0.01",
		"sluggish": "write: 300ms, settle: 400ms, sample: 200ms, window: 1s, bias: 0.02",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			play(t, parse(t, fmt.Sprintf(`
duration: 40s
machine: {nodes: 64, cap: 137.5kW, enclave_size: 64, roots: 3, managers: 1, device: {%s, flag: false}}
jobs:
  - {id: a, nodes: "n[0001-0050]", power: 2.2kW, spread: 0.03}
  - {id: b, nodes: "n[0051-0064]", power: 3kW, priority: low}
`, device)))
		})
	}
}

// Each node of the large job leaves about 5 W unused, which is 600 W for each of the small job's.
func TestASmallJobDoesNotPayForTheMarginsOfALargeOne(t *testing.T) {
	t.Parallel()
	play(t, parse(t, `
duration: 22s
machine: {nodes: 256, cap: 614kW, enclave_size: 128, roots: 3, managers: 1, nodes_per_process: 16}
jobs:
  - {id: large, nodes: "n[0001-0254]", power: 2.4kW, noise: 0.02, priority: high}
  - {id: small, nodes: "n[0255-0256]", power: 3.1kW, priority: low}
`))
}

// sixNodes returns a settled cluster of two enclaves with these demands.
func sixNodes(t *testing.T, device datasheet.Device, limit power.Watts, demands ...power.Watts) *script {
	t.Helper()
	l := tinyLayout("n", 3, 1, 2, 3, limit)
	l.genesis.Device, l.sheets = device, slices.Repeat([]datasheet.Sheet{{Range: usualRange, Device: device}}, len(l.nodes))
	s := newScriptIn(t, l)
	for i, demand := range demands {
		s.setDemand(s.node(i+1), demand)
	}
	s.settle()
	return s
}

// A probe lasts longer here than the wait for the next, so whole margins would be out nearly all the time.
func TestProbesOnASlowNoisyDeviceKeepFewWattsUnused(t *testing.T) {
	device := datasheet.Device{
		Timing: datasheet.Timing{Write: 150 * time.Millisecond, Settle: 2 * time.Second, Sample: 250 * time.Millisecond, Window: time.Second},
		Sensor: datasheet.Sensor{Error: 0.02, Bias: 0.002},
	}
	const limit = 11_800
	s := sixNodes(t, device, limit, 1200, 1200, 3100, 2553, 2735, 1200)
	s.save(state.Request{Kind: state.StartJob, Name: "small", Nodes: "n3", Priority: power.Low})
	s.wait(reuseLimit)
	used := func() bool {
		var draw power.Watts
		for _, n := range s.world.nodes[:6] {
			draw += n.draw()
		}
		return draw >= limit*96/100
	}
	for range 600 {
		if s.wait(time.Second); !s.await(3*time.Second, used) {
			t.Fatalf("over 4%% of the cap has been unused for 3 s: %s", s.potentials())
		}
	}
}

// The margin of a node with an exact sensor is a few watts, which the sharing's rounding can swallow.
func TestAnIdleNodesRiseIsServedInTimeOnTheSlowestDevice(t *testing.T) {
	device := datasheet.Device{
		Timing: datasheet.Timing{Write: datasheet.MaxWrite, Settle: datasheet.MaxSettle, Sample: time.Second, Window: time.Second},
		Sensor: datasheet.Sensor{Bias: 0.002},
	}
	for idle := time.Duration(0); idle < 30*time.Second; idle += 2300 * time.Millisecond {
		t.Run(fmt.Sprint(idle), func(t *testing.T) {
			s := sixNodes(t, device, 11_720, 1200, 1200, 3100, 1200, 3100, 2159)
			s.wait(idle)
			s.setDemand(s.node(4), highest)
			s.settle()
		})
	}
}

// A window of four samples is read at every other one, and shows a probe's outcome late.
func TestAnIdleNodesRiseIsServedInTimeWithALongWindow(t *testing.T) {
	device := datasheet.Device{
		Timing: datasheet.Timing{Settle: 450 * time.Millisecond, Sample: 250 * time.Millisecond, Window: time.Second},
		Sensor: datasheet.Sensor{Bias: 0.002, Flag: true},
	}
	for idle := 20 * time.Second; idle < 30*time.Second; idle += 700 * time.Millisecond {
		t.Run(fmt.Sprint(idle), func(t *testing.T) {
			s := sixNodes(t, device, 10_600, 1200, 1200, 3100, 1200, 3100, 3100)
			s.wait(idle)
			s.setDemand(s.node(4), 1686)
			s.settle()
		})
	}
}

// Where watts are scarce, steady nodes give theirs up at the end of each cycle.
func TestAProbeWithSlowWritesOutlastsTheEndOfACycle(t *testing.T) {
	device := datasheet.Device{
		Timing: datasheet.Timing{Write: datasheet.MaxWrite, Settle: 30 * time.Millisecond, Sample: time.Second, Window: time.Second},
		Sensor: datasheet.Sensor{Error: 0.005},
	}
	for idle := 10 * time.Second; idle < 20*time.Second; idle += 300 * time.Millisecond {
		t.Run(fmt.Sprint(idle), func(t *testing.T) {
			s := sixNodes(t, device, 8350, 1200, 3100, 1200, 1200, 1200, 1200)
			s.wait(idle)
			s.setDemand(s.node(4), highest)
			s.settle()
		})
	}
}

// In the first, each small raise is within the sensor's error. In the second, a window holds several settings.
func TestARiseWithNoNoticeIsServedInTimeWithNoFlag(t *testing.T) {
	for name, c := range map[string]struct{ limit, device, job string }{
		"noisy":       {"120kW", "write: 150ms, settle: 2s, sample: 1s, error: 0.02, bias: 0.01", "nodes: n0064, power: 3.1kW, start: 13s, announce: false"},
		"long window": {"140kW", "write: 500ms, window: 1s, error: 0.005", `nodes: "n[0033-0064]", spread: 0.2, power: [[0s, 1500], [5.3s, 2200], [5.8s, 2300]]`},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			play(t, parse(t, fmt.Sprintf(`
duration: 32s
machine: {nodes: 64, cap: %s, enclave_size: 64, nodes_per_process: 8, device: {flag: false, %s}}
jobs: [{id: a, nodes: "n[0001-0032]", power: 3.1kW, priority: low}, {id: b, %s}]`, c.limit, c.device, c.job)))
		})
	}
}
