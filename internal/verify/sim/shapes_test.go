package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"wattlease/internal/base/datasheet"
	"wattlease/internal/base/power"
	"wattlease/internal/root/state"
	"wattlease/internal/verify/scenario"
)

// besideAHungryJob returns a run of some jobs on the first 48 nodes. The other 16 want all that those leave of the cap.
func besideAHungryJob(t *testing.T, device string, limit power.Watts, duration time.Duration, jobs ...string) *scenario.Scenario {
	t.Helper()
	return parse(t, fmt.Sprintf(`
duration: %v
machine: {nodes: 64, cap: %d, enclave_size: 64, roots: 3, managers: 1, nodes_per_process: 8, device: %s}
jobs:
  - {id: hungry, nodes: "n[0049-0064]", power: 3.1kW, priority: low}
  - %s
`, duration, limit, device, strings.Join(jobs, "\n  - ")))
}

// A job that dips often is owed only its dips, so the promise of reuse alone would let it be cut down to them.
func TestPeaksThatTheSensorAveragesAwayGetTheirWatts(t *testing.T) {
	for device, rhythm := range map[string]string{
		"inband": "power: [[0s, 2.8kW], [80ms, 1.5kW]], period: 100ms",
		"bmc":    "power: [[0s, 2.8kW], [350ms, 1.7kW]], period: 500ms",
	} {
		t.Run(device, func(t *testing.T) {
			t.Parallel()
			day := besideAHungryJob(t, device, 165_000, time.Minute, `{id: train, nodes: "n[0001-0048]", noise: 0.01, `+rhythm+"}")
			record, _, err := Play(day, 1, nil)
			if err != nil {
				t.Fatal(err)
			}
			mean := 0
			for _, rows := range record.Settings.Rows[:48] {
				mean += int(rows[len(rows)-1].Cap) / 48
			}
			if mean < 2650 || mean > 2950 {
				t.Errorf("peaks of 2800 W end with a mean setting of %d W", mean)
			}
		})
	}
}

func TestAStreamOfShortLightJobsStarvesNoOther(t *testing.T) {
	t.Parallel()
	var jobs []string
	for start := 0; start < 28_000; start += 4000 {
		jobs = append(jobs, fmt.Sprintf(`{id: j%d, nodes: "n[0001-0048]", power: 1.5kW, start: %dms, end: %dms}`, start, start, start+3900))
	}
	play(t, besideAHungryJob(t, "bmc", 115_000, 28*time.Second, jobs...))
}

func TestAJobThatDriftsUpStarvesNoOther(t *testing.T) {
	t.Parallel()
	var steps []string
	for second := range 45 {
		steps = append(steps, fmt.Sprintf("[%ds, %d]", second, 1400+10*second))
	}
	job := `{id: drift, nodes: "n[0001-0048]", noise: 0.01, power: [` + strings.Join(steps, ", ") + "]}"
	play(t, besideAHungryJob(t, "bmc", 120_000, 45*time.Second, job))
}

// In the first two the peaks fade between short dips. In loners some cuts are always settling, so room is always short.
func TestHardShapesStarveNoJob(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"linpack", "fading-peaks", "loners", "collapse-inband"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s, err := scenario.Load("../../../scenarios/hard/" + name + ".yaml")
			if err != nil {
				t.Fatal(err)
			}
			play(t, s)
		})
	}
}

// A rise that waits for a probe is owed for most of a cycle, and two of them in 20 s would break the promise.
func TestOneNodeJobsThatKeepChangingAllGetTheirWatts(t *testing.T) {
	t.Parallel()
	var jobs []string
	for node := 1; node <= 48; node++ {
		var steps []string
		for at, k := 0, node*node; at < 50_000; at, k = at+4000+k%7000, (k*7919+node)%100_003 {
			steps = append(steps, fmt.Sprintf("[%dms, %d]", at, 1500+k%1500))
		}
		jobs = append(jobs, fmt.Sprintf(`{id: j%d, nodes: n%04d, noise: 0.01, power: [%s]}`, node, node, strings.Join(steps, ", ")))
	}
	play(t, besideAHungryJob(t, "inband", 146_000, 50*time.Second, jobs...))
}

// Each rise is owed until a probe finds it, and the machine's debts add up.
func TestJobsThatRiseOneAfterAnotherAllGetTheirWatts(t *testing.T) {
	t.Parallel()
	var jobs []string
	for k := range 6 {
		jobs = append(jobs, fmt.Sprintf(`{id: j%d, nodes: "n[%04d-%04d]", power: [[0s, 1.7kW], [%ds, 2.2kW]]}`, k, 8*k+1, 8*k+8, 12+4*k))
	}
	play(t, besideAHungryJob(t, "inband", 128_000, 40*time.Second, jobs...))
}

func TestACalmJobOnASlowNoisySensorStarvesNoOther(t *testing.T) {
	for _, sensorError := range []string{"0.03", "0.04", "0.05"} {
		t.Run(sensorError, func(t *testing.T) {
			t.Parallel()
			device := "{write: 20ms, settle: 100ms, sample: 1s, window: 1s, error: " + sensorError + ", flag: false}"
			play(t, besideAHungryJob(t, device, 160_000, 30*time.Second, `{id: calm, nodes: "n[0001-0048]", power: 2.4kW}`))
		})
	}
}

// Each case is how a seed once ended that broke reuse. The demands change at many points of the probes' cycle.
func TestSmallMachinesWithSlowDevicesFollowAChangeOfDemand(t *testing.T) {
	sheet := func(r datasheet.Range, write, settle, sample, window time.Duration, s datasheet.Sensor) datasheet.Sheet {
		return datasheet.Sheet{Range: r, Device: datasheet.Device{Timing: datasheet.Timing{Write: write, Settle: settle, Sample: sample, Window: window}, Sensor: s}}
	}
	const ms = time.Millisecond
	inband, _ := datasheet.Named("inband")
	bmc, _ := datasheet.Named("bmc")
	small, slow := datasheet.Sheet{Range: datasheet.Range{Min: 300, Max: 900}, Device: inband}, datasheet.Sheet{Range: usualRange, Device: bmc}
	exact := sheet(usualRange, 5*ms, 2000*ms, 1000*ms, 1000*ms, datasheet.Sensor{})
	quick := sheet(usualRange, 0, 2000*ms, 50*ms, 50*ms, datasheet.Sensor{Bias: 0.002})
	instant := sheet(usualRange, 0, 450*ms, 250*ms, 0, datasheet.Sensor{})
	noisy := sheet(usualRange, 0, 450*ms, 50*ms, 0, datasheet.Sensor{Error: 0.02, Bias: 0.01})
	lingering := sheet(usualRange, 150*ms, 2000*ms, 250*ms, 250*ms, datasheet.Sensor{Error: 0.02, Bias: 0.01})
	for name, c := range map[string]struct {
		limit         power.Watts
		sheets        []datasheet.Sheet
		before, after []power.Watts
	}{
		"a small node pays for the margins of large ones": {
			7235, []datasheet.Sheet{small, exact, exact, exact}, []power.Watts{900, 3100, 3100, 1200}, []power.Watts{900, 1722, 2394, 2259},
		},
		"nodes that have gone idle keep their margins": {
			6000, []datasheet.Sheet{slow, slow, slow, slow}, []power.Watts{3100, 3100, 1200, 1200}, []power.Watts{1200, 1200, 3100, 1200},
		},
		"the fall of throttled nodes is taken for hidden peaks": {
			8720, []datasheet.Sheet{slow, slow, instant, instant}, []power.Watts{3100, 3100, 3100, 3100}, []power.Watts{1538, 1538, 3100, 3100},
		},
		"nodes with poor sensors watch for the ends of their dips": {
			5308, []datasheet.Sheet{{Range: usualRange, Device: inband}, noisy, noisy, noisy},
			[]power.Watts{3100, 3100, 3100, 3100}, []power.Watts{3100, 1200, 1200, 1200},
		},
		"probes that settle slowly never pause": {
			8600, []datasheet.Sheet{lingering, lingering, lingering, instant}, []power.Watts{3100, 3100, 3100, 3100}, []power.Watts{2336, 1725, 1807, 3100},
		},
		"a first probe is lost in the sharing's slack": {
			17_144, []datasheet.Sheet{quick, quick, instant, quick, instant, quick, instant, quick},
			[]power.Watts{3100, 3051, 3100, 2041, 1200, 1200, 1200, 3100}, []power.Watts{3100, 3100, 1200, 3100, 3100, 3096, 3100, 1200},
		},
	} {
		for wait := 4 * time.Second; wait < 24*time.Second; wait += 1900 * ms {
			t.Run(fmt.Sprint(name, "/", wait), func(t *testing.T) {
				l := tinyLayout("n", 3, 1, len(c.sheets)/2, 2, c.limit)
				l.sheets = slices.Concat(c.sheets, c.sheets[:1]) // the last is powered down
				for i, sheet := range c.sheets {
					l.genesis.Types = append(l.genesis.Types, state.NodeType{Nodes: l.nodes[i], Sheet: sheet})
				}
				s := newScriptIn(t, l)
				for i, demand := range c.before {
					s.setDemand(s.node(i+1), demand)
				}
				s.wait(wait)
				for i, demand := range c.after {
					s.setDemand(s.node(i+1), demand)
				}
				s.demandRecovery()
				s.verdict()
			})
		}
	}
}

// Nodes that are lifted to their job's median would keep what they lack of it.
func TestNodesThatNeverWaitAreNotLiftedToTheirJobsMedian(t *testing.T) {
	for name, job := range map[string]string{
		"noisy":  "power: 2.5kW, noise: 0.1",
		"uneven": "power: 2.7kW, spread: 0.3, noise: 0.05",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			play(t, besideAHungryJob(t, "ideal", 160_000, 25*time.Second, `{id: job, nodes: "n[0001-0048]", `+job+"}"))
		})
	}
}

// These periods keep the dips between the instants at which the promise is judged, so the job is owed its peaks.
func TestHiddenPeaksAreFoundInTimeAndNotOvershot(t *testing.T) {
	for device, rhythm := range map[string]string{
		"inband": "power: [[0s, 3000W], [30ms, 1700W]], period: 50ms",
		"bmc":    "power: [[0s, 3000W], [60ms, 1700W]], period: 100ms",
	} {
		t.Run(device, func(t *testing.T) {
			t.Parallel()
			play(t, besideAHungryJob(t, device, 170_000, 40*time.Second, `{id: swing, nodes: "n[0001-0048]", noise: 0.01, `+rhythm+"}"))
		})
	}
}

// Each of these beats against its sensor, or is in step with it.
func TestSwingsNearASensorsPeriodKeepTheirPeaks(t *testing.T) {
	for _, swing := range []struct{ device, rhythm string }{
		{"inband", "power: [[0s, 3095W], [120ms, 2163W]], period: 150ms"},
		{"inband", "power: [[0s, 2900W], [160ms, 1600W]], period: 200ms"},
		{"ideal", "power: [[0s, 2980W], [60ms, 1470W]], period: 100ms"},
	} {
		t.Run(swing.device, func(t *testing.T) {
			t.Parallel()
			play(t, besideAHungryJob(t, swing.device, 170_000, 40*time.Second, `{id: swing, nodes: "n[0001-0048]", noise: 0.01, `+swing.rhythm+"}"))
		})
	}
}
