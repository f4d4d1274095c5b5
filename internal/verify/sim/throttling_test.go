package sim

import (
	"math"
	"strings"
	"testing"
	"time"

	"wattlease/internal/protocol/wire"
	"wattlease/internal/root/billing"
	"wattlease/internal/root/state"
	"wattlease/internal/verify/scenario"
)

// lack is what a job's settings truly kept from it.
type lack struct{ joules, nodeSeconds float64 }

// playLacks plays a scenario, and gives each job's record with the truth.
func playLacks(t *testing.T, s *scenario.Scenario, each func(r billing.Record, truth lack), requests ...state.Request) {
	const step = 7 * time.Millisecond // in step with no job's rhythm
	k := newPlayback(s, 1, nil)
	k.once(func() bool { return k.zero != 0 }, func() {
		for _, r := range requests {
			k.ask(r)
		}
	})
	truths := make([]lack, len(s.Jobs))
	var look func()
	look = func() {
		for i, job := range s.Jobs {
			if at := k.now.Sub(k.zero); k.zero == 0 || at < job.Start || at >= job.End {
				continue
			}
			for _, number := range job.Nodes {
				n := k.nodes[number-1]
				lacks := n.demand() - n.draw()
				truths[i].joules += float64(lacks) * step.Seconds()
				if wire.Throttled(lacks, n.sheet.Span()) {
					truths[i].nodeSeconds += step.Seconds()
				}
			}
		}
		k.after(step, look)
	}
	k.after(step, look)
	if _, _, err := k.play(); err != nil {
		t.Fatal(err)
	}
	for i, job := range s.Jobs {
		each(k.recordsOf(job.ID)[0], truths[i])
	}
}

// The peaks of spiky are too short for any sensor, and the light jobs never lack a watt.
const dayOfHiddenPeaks = `
machine: {nodes: 64, cap: 120kW, enclave_size: 64, managers: 1, device: DEVICE}
duration: 42s
jobs:
  - {id: spiky, start: 1s, end: 30s, power: [[0s, 1500W], [20ms, 3000W], [30ms, 1500W]], period: 70ms, nodes: "n[0001-0016]"}
  - {id: light1, start: 1s, end: 9s, power: 1300W, noise: 0.01, nodes: "n[0017-0032]"}
  - {id: light2, start: 9.2s, end: 17s, power: 1300W, noise: 0.01, nodes: "n[0017-0032]"}
  - {id: hungry, start: 1s, end: 30s, power: 3100W, nodes: "n[0033-0064]"}
`

func TestARecordSaysOnlyWhatTheReadingsShowOfThrottling(t *testing.T) {
	for _, device := range []string{"ideal", "inband", "bmc"} {
		t.Run(device, func(t *testing.T) {
			t.Parallel()
			day, err := scenario.Parse([]byte(strings.Replace(dayOfHiddenPeaks, "DEVICE", device, 1)))
			if err != nil {
				t.Fatal(err)
			}
			playLacks(t, day, func(r billing.Record, truth lack) {
				seen, had := float64(r.Sums.Throttled)/1000, float64(r.Sums.Had)/1000
				t.Logf("%s: seen throttled for %.0f of %.0f node-seconds, truly %.0f; at most %d J withheld, truly %.0f",
					r.ID, seen, had, truth.nodeSeconds, r.Sums.Withheld, truth.joules)
				// The hungry job's truth is the bound itself, so the edges of the job and the step of the truth show.
				if float64(r.Sums.Withheld) < 0.99*truth.joules {
					t.Errorf("%s lacked more than its record allows", r.ID)
				}
				if seen > truth.nodeSeconds+0.05*had || r.ID == "hungry" && math.Abs(seen-truth.nodeSeconds) > 0.1*had {
					t.Errorf("the time throttled of %s is wrong", r.ID)
				}
			})
		})
	}
}

// A short lowering takes watts from a job that has phases, and the ramp gives them back very slowly.
const dayUnderARamp = `
machine: {nodes: 64, cap: 200kW, enclave_size: 64, managers: 1, nodes_per_process: 64, device: DEVICE}
duration: 70s
jobs:
  - {id: a, start: 0s, end: 65s, power: [[0s, 2500W], [9s, 1500W]], period: 20s, nodes: "n[0001-0064]"}
events:
  - {at: 10s, do: set_cap, cap: 120kW}
  - {at: 15s, do: set_cap, cap: 200kW}
`

// The cap leaves the nodes only their floors, before the job starts and throughout.
const dayAtTheFloors = `
machine: {nodes: 64, cap: 76800W, enclave_size: 64, managers: 1, device: DEVICE}
duration: 25s
jobs:
  - {id: a, start: 5s, end: 20s, power: 2500W, nodes: "n[0001-0032]"}
  - {id: light, start: 5s, end: 20s, power: 1200W, nodes: "n[0033-0064]"}
`

func TestTimeUnderARampOrAtTheFloorCountsAsThrottled(t *testing.T) {
	for cause, text := range map[string]string{"ramp": dayUnderARamp, "cap": dayAtTheFloors} {
		for _, device := range []string{"ideal", "inband", "bmc"} {
			t.Run(cause+" "+device, func(t *testing.T) {
				t.Parallel()
				day := parse(t, strings.Replace(text, "DEVICE", device, 1))
				blur := 7 * day.Machine.Sheet(1).Window.Seconds() // each change of phase is seen only to within a window
				playLacks(t, day, func(r billing.Record, truth lack) {
					if r.ID == "light" && device != "ideal" {
						return // it wants exactly its floor, which only a flag can tell from wanting more
					}
					seen := float64(r.Sums.Throttled) / 1000
					t.Logf("%s: seen throttled for %.0f node-seconds, truly %.0f: %v", r.ID, seen, truth.nodeSeconds, r.Holds)
					if math.Abs(seen-truth.nodeSeconds) > 0.02*float64(r.Sums.Had)/1000+blur*float64(r.Nodes) || r.ID == "a" && r.Holds[0].Code != cause {
						t.Errorf("the time throttled of %s is wrong", r.ID)
					}
				}, map[string][]state.Request{"ramp": {{Kind: state.SetRamp, Ramp: 6000}}}[cause]...)
			})
		}
	}
}
