package sim

import (
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"wattlease/internal/base/power"
	"wattlease/internal/verify/audit"
	"wattlease/internal/verify/scenario"
)

var scarceGroups = flag.Uint64("scarce.groups", 1, "of 8 seeds, in each of which a small job beside a noisy one must meet its bound")

// Each limit has just the headroom that the jobs want, so whatever the other nodes leave unused is taken from the last job.
func TestOthersMarginsDoNotStarveASmallJob(t *testing.T) {
	t.Parallel()
	const (
		small = `{id: small, nodes: "n[0127-0128]", power: 3.1kW, priority: low}`
		lone  = `{id: lone, nodes: n0128, power: 3.1kW}`
		large = `{id: large, nodes: "n[0001-0126]", power: 2.4kW, noise: 0.02}, `
		rack  = `cap: 390kW, circuits: [{name: rack, nodes: "n[0001-0128]", limit: 155.5kW}]`
	)
	for name, c := range map[string]struct {
		machine, jobs string
		least         power.Watts
	}{
		"idle slow nodes":             {"device: bmc, cap: 155.5kW", lone, 2200},
		"idle quick nodes":            {"device: inband, cap: 155.5kW", lone, 2700},
		"in a circuit of an enclave":  {"device: inband, enclave_size: 128, " + rack, lone, 2700},
		"in a circuit that is shared": {"device: inband, enclave_size: 64, " + rack, lone, 2700},
		"a large steady job":          {"device: bmc, cap: 308.6kW", large + small, 2200},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := parse(t, fmt.Sprintf("duration: 60s\nmachine: {nodes: 128, roots: 3, managers: 1, nodes_per_process: 16, %s}\njobs: [%s]", c.machine, c.jobs))
			report, _ := play(t, s)
			last := len(s.Jobs) - 1
			mean := meanDraw(report.Analysis.Jobs[last], len(s.Jobs[last].Nodes), s.Duration)
			if last > 0 { // beside a noisy job, runs differ, so the mean of several must meet the bound too
				for group := range *scarceGroups {
					mean = min(mean, meanOfSeeds(t, s, 8*group, 8))
				}
			}
			if mean < c.least {
				t.Errorf("its nodes draw %v on average, of the 3.1kW that there is room for", mean)
			}
		})
	}
}

// The job's want is often met for a moment, since the cap has room for all of it.
func TestALoneJobOnAnIdleSlowMachineKeepsMostOfItsHeadroom(t *testing.T) {
	t.Parallel()
	s := parse(t, `
duration: 60s
machine: {nodes: 256, cap: 311040, enclave_size: 64, roots: 3, managers: 1, nodes_per_process: 64, device: bmc}
jobs: [{id: only, nodes: "n[0255-0256]", power: 3.1kW}]`)
	if mean := meanOfSeeds(t, s, 0, 2); mean < 2440 {
		t.Errorf("its nodes draw %v on average, of the 3.1kW that there is room for", mean)
	}
}

// meanOfSeeds returns the mean draw of a scenario's last job, over that many runs.
func meanOfSeeds(t *testing.T, s *scenario.Scenario, first, seeds uint64) (sum power.Watts) {
	last := len(s.Jobs) - 1
	for seed := range seeds {
		record, _, err := Play(s, first+seed, nil)
		if err != nil {
			t.Fatal(err)
		}
		analysis, err := audit.Score(record)
		if err != nil {
			t.Fatal(err)
		}
		sum += meanDraw(analysis.Jobs[last], len(s.Jobs[last].Nodes), s.Duration)
	}
	return sum / power.Watts(seeds)
}

func meanDraw(job audit.JobScore, nodes int, length time.Duration) power.Watts {
	return power.Watts(job.DrawJ / float64(nodes) / length.Seconds())
}

// Idle nodes give up their margins for the small job, and must still find a job that nobody has announced.
func TestAnUnannouncedJobIsFoundWhileWattsAreScarce(t *testing.T) {
	for _, device := range []string{"inband", "bmc"} {
		for start := 20; start < 30; start += 3 {
			t.Run(fmt.Sprint(device, start), func(t *testing.T) {
				t.Parallel()
				play(t, parse(t, fmt.Sprintf(`
duration: 50s
machine: {nodes: 64, cap: 86kW, roots: 3, managers: 1, nodes_per_process: 16, device: %s}
jobs:
  - {id: small, nodes: "n[0060-0064]", power: 3.1kW, priority: low}
  - {id: late, nodes: "n[0001-0002]", power: 3.1kW, start: %ds, announce: false}
`, device, start)))
			})
		}
	}
}

// A ninth of the nodes pay for the margins of all the others, which never rest.
func TestSlowNodesMarginsDoNotStarveAJobOnQuickOnes(t *testing.T) {
	t.Parallel()
	const rack = `cap: 390kW, circuits: [{name: rack, nodes: "n[0001-0128]", limit: 256kW}]`
	for name, machine := range map[string]string{
		"under the cap":               "cap: 256kW",
		"in a circuit of an enclave":  "enclave_size: 128, " + rack,
		"in a circuit that is shared": "enclave_size: 64, " + rack,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			play(t, parse(t, fmt.Sprintf(`
duration: 30s
machine: {nodes: 128, roots: 3, managers: 1, nodes_per_process: 16, device: bmc, types: [{name: quick, nodes: "n[0001-0014]", device: inband}], %s}
jobs: [{id: low, nodes: "n[0001-0014]", power: 3.1kW, priority: low}, {id: steady, nodes: "n[0015-0128]", power: 2kW}]
`, machine)))
		})
	}
}

func TestAnUnannouncedJobIsFoundOnATightSlowMachine(t *testing.T) {
	for start := 10; start < 40; start += 7 {
		t.Run(fmt.Sprint(start), func(t *testing.T) {
			t.Parallel()
			settings, _ := lastSettings(t, fmt.Sprintf(`
duration: %ds
machine: {nodes: 128, cap: 156kW, enclave_size: 128, roots: 3, managers: 1, nodes_per_process: 16, device: bmc}
jobs: [{id: late, nodes: "n[0017-0024]", power: 3.1kW, start: %ds, announce: false}]
`, start+20, start))
			if least := slices.Min(settings[16:24]); least < 1300 {
				t.Errorf("after 20 s, one of its nodes has %d W", least)
			}
		})
	}
}
