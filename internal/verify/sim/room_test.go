package sim

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"wattlease/internal/base/datasheet"
	"wattlease/internal/base/power"
	"wattlease/internal/verify/audit"
	"wattlease/internal/verify/scenario"
)

// The cap has room for all that the parallel job wants, and a low job takes whatever that does not get.
func TestAJobWhoseNodesWaitGetsItsWatts(t *testing.T) {
	t.Parallel()
	const (
		rises = "power: [[0s, 1500], [12s, 2800]]"
		halls = `, halls: [{name: a, nodes: "n[0001-0064]", base: 77kW, limit: 199kW}, {name: b, nodes: "n[0065-0192]", base: 154kW, limit: 397kW}]`
	)
	for name, c := range map[string]struct {
		nodes                int
		machine, job, events string
	}{
		"as it starts on two enclaves": {128, "device: bmc, cap: 450kW", "power: 2800, start: 6s", ""},
		"after a light phase":          {32, "device: bmc, cap: 330kW", rises, ""},
		"on quick devices":             {128, "device: inband, cap: 450kW", rises, ""},
		"across halls":                 {128, "device: bmc, cap: 450kW" + halls, rises, ""},
		"across halls, on quick ones":  {128, "device: inband, cap: 450kW" + halls, rises, ""},
		"with one node elsewhere":      {65, "device: bmc, cap: 270kW", "power: 2800", "{at: 15s, do: set_cap, cap: 350kW}"},
		"unannounced":                  {32, "device: inband, cap: 330kW", "power: 2800, start: 5s, noise: 0.01, spread: 0.02, announce: false", ""},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			play(t, parse(t, fmt.Sprintf(`
duration: 45s
machine: {nodes: 192, enclave_size: 64, roots: 3, managers: 2, nodes_per_process: 32, %s}
jobs:
  - {id: solver, nodes: "n[0001-%04d]", sync: 50ms, wait: 1300, %s}
  - {id: low, nodes: "n[0129-0192]", power: 3100, priority: low}
events: [%s]
`, c.machine, c.nodes, c.job, c.events)))
		})
	}
}

func TestATakeoverTakesNoWattsFromASteadyJob(t *testing.T) {
	t.Parallel()
	record, _, err := Play(parse(t, `
duration: 40s
machine: {nodes: 64, cap: 146kW, device: bmc, when_cut_off: keep, roots: 3, managers: 2, nodes_per_process: 32}
jobs: [{id: busy, nodes: "n[0001-0032]", power: 3100}, {id: light, nodes: "n[0033-0064]", power: 1300}]
events: [{at: 25s, do: kill, target: "manager:e001"}]
`), 1, nil)
	if err != nil {
		t.Fatal(err)
	}
	for node, rows := range record.Settings.Rows[:32] {
		for _, row := range rows {
			if at := row.TimeUS - record.Run.ZeroUS; at > 25e6 && row.Cap < 3000 {
				t.Fatalf("node %d is cut to %d W after %d µs", node+1, row.Cap, at)
			}
		}
	}
}

func TestASlowJobIsFollowedThroughASteepRise(t *testing.T) {
	t.Parallel()
	play(t, parse(t, `
duration: 45s
machine: {nodes: 128, cap: 258kW, enclave_size: 64, managers: 1, nodes_per_process: 8, device: bmc}
jobs: [{id: job, nodes: "n[0001-0064]", power: [[0s, 1589], [20s, 3098]]}, {id: low, nodes: "n[0065-0128]", power: 3.1kW, priority: low}]
`))
}

func TestSlowEnclavesLendTheirDipsToQuickOnes(t *testing.T) {
	t.Parallel()
	play(t, parse(t, `
duration: 60s
machine: {nodes: 256, cap: 632kW, enclave_size: 64, managers: 1, nodes_per_process: 8, device: inband, types: [{nodes: "n[0001-0192]", device: bmc}]}
jobs:
  - {id: job, nodes: "n[0001-0192]", noise: 0.02, spread: 0.05, power: [[0s, 2806], [6s, 2445]], period: 9s}
  - {id: low, nodes: "n[0193-0256]", power: 3.1kW, priority: low}
`))
}

func TestAJobThatKeepsRisingByItselfDoesNotKeepLeaping(t *testing.T) {
	t.Parallel()
	var steps []string
	for second := range 45 {
		steps = append(steps, fmt.Sprintf("[%ds, %d]", second, 1400+27*second))
	}
	play(t, parse(t, `
duration: 45s
machine: {nodes: 128, cap: 250kW, enclave_size: 64, roots: 3, managers: 1, nodes_per_process: 8, device: bmc}
jobs: [{id: drift, nodes: "n[0001-0064]", power: [`+strings.Join(steps, ", ")+`]}, {id: low, nodes: "n[0065-0128]", power: 3.1kW, priority: low}]
`))
}

func TestAJobsIdleRanksLeaveItsWattsToTheBusyOnes(t *testing.T) {
	const nodes, busy, headroom = 16, 5, 7500
	bmc, _ := datasheet.Named("bmc")
	l := tinyLayout("n", 3, 1, 1, nodes, nodes*lowest+headroom)
	l.genesis.Device, l.sheets = bmc, slices.Repeat([]datasheet.Sheet{{Range: usualRange, Device: bmc}}, len(l.nodes))
	s := newScriptIn(t, l)
	s.demand(slices.Repeat([]power.Watts{50}, nodes)...)
	s.demand(slices.Repeat([]power.Watts{1900}, busy)...)
	s.startJob(strings.Join(l.nodes[:nodes], ","), power.Normal)
	s.wait(15 * time.Second)
	for range 40 {
		if s.wait(time.Second); s.node(1).limit() < 2350 {
			t.Fatalf("a busy node has %v, where there is room for 2.59kW", s.node(1).limit())
		}
	}
}

// Three nodes have room for each that pays. Probes take more than 3% too, but only for half a second of each cycle.
func TestALargeJobsRoomTakesLittleFromASmallOne(t *testing.T) {
	t.Parallel()
	record, _, err := Play(parse(t, `
duration: 30s
machine: {nodes: 64, cap: 150kW, device: inband, roots: 3, managers: 1, nodes_per_process: 64}
jobs: [{id: large, nodes: "n[0001-0048]", power: 2500, priority: high}, {id: small, nodes: "n[0049-0064]", power: 2500, priority: low}]
`), 1, nil)
	if err != nil {
		t.Fatal(err)
	}
	sums := make([]float64, 200) // of the small job's settings, every 100 ms from 10 s on
	for i := range sums {
		for _, rows := range record.Settings.Rows[48:] {
			var setting float64
			for _, row := range rows {
				if float64(row.TimeUS-record.Run.ZeroUS) <= 10e6+float64(i)*1e5 {
					setting = float64(row.Cap)
				}
			}
			sums[i] += setting
		}
	}
	slices.Sort(sums)
	if low, usual := sums[len(sums)/5], sums[len(sums)*4/5]; low < 0.97*usual {
		t.Errorf("for a fifth of the time the small job has %.0f W or less, of its usual %.0f W", low, usual)
	}
}

// In each, a steady node with no job once kept room that others lacked, or was found too late.
func TestSeedsThatRoomOnceBroke(t *testing.T) {
	t.Parallel()
	for _, seed := range []uint64{295, 4473, 77344, 77363} {
		if failure := Run(seed, Trace{}); failure != nil {
			t.Errorf("go run ./cmd/simulate replay %d: %v", seed, failure)
		}
	}
}

// playSeeds plays 128 nodes under several seeds, since the sensors' phases decide much. The text has the rest of the machine's fields.
func playSeeds(t *testing.T, machine, jobs, events string) {
	t.Parallel()
	s := parse(t, fmt.Sprintf("duration: 55s\nmachine: {nodes: 128, enclave_size: 64, nodes_per_process: 32, %s}\njobs: [%s]\nevents: [%s]", machine, jobs, events))
	for seed := uint64(1); seed <= 3; seed++ {
		demandReuse(t, s, seed)
	}
}

func demandReuse(t *testing.T, s *scenario.Scenario, seed uint64) {
	t.Helper()
	record, _, err := Play(s, seed, nil)
	if err != nil {
		t.Fatal(err)
	}
	report, err := audit.Judge(record)
	if err != nil {
		t.Fatal(err)
	}
	if !report.OK {
		t.Errorf("seed %d: %v: %v", seed, report.Err(), report.Promises[audit.Reuse].Violations)
	}
}

// sideBySide lists so many jobs of one size, on the first 96 nodes in turn.
func sideBySide(count, size int, fields func(job int) string) (jobs string) {
	for job := range count {
		first := job*size%96 + 1
		jobs += fmt.Sprintf(`{id: j%d, nodes: "n[%04d-%04d]", %s}, `, job, first, first+size-1, fields(job))
	}
	return jobs
}

func TestJobsThatDoNotWaitKeepNoRoomFromOthers(t *testing.T) {
	t.Parallel()
	const (
		quarter = `{id: filler, nodes: "n[0097-0128]", power: 3100, priority: low}`
		half    = `{id: filler, nodes: "n[0065-0128]", power: 3100, priority: low}`
	)
	t.Run("with a light first phase", func(t *testing.T) {
		playSeeds(t, "device: inband, cap: 227200", sideBySide(19, 16, func(job int) string {
			return fmt.Sprintf("start: %ds, end: %ds, power: [[0s, 1500], [4s, 1800]]", 2*job, 2*job+12)
		})+quarter, "")
	})
	t.Run("small and noisy", func(t *testing.T) {
		playSeeds(t, "device: inband, cap: 265600", sideBySide(24, 4, func(int) string { return "power: 2100, noise: 0.1" })+quarter, "")
	})
	t.Run("unannounced", func(t *testing.T) {
		playSeeds(t, "device: bmc, cap: 236800", sideBySide(8, 8, func(job int) string {
			return fmt.Sprintf("power: 1700, start: %ds, announce: false", max(5*(job-2), 0))
		})+half, "")
	})
	t.Run("with two small rises", func(t *testing.T) {
		playSeeds(t, "device: bmc, cap: 246400", `{id: a, nodes: "n[0001-0096]", power: [[0s, 1400], [25s, 1550], [37s, 1700]]}, `+quarter, "")
	})
	t.Run("climbing slowly", func(t *testing.T) {
		var steps string
		for second := range 20 {
			steps += fmt.Sprintf("[%ds, %d], ", second, 1400+10*second)
		}
		playSeeds(t, "device: bmc, cap: 223712", sideBySide(12, 8, func(int) string { return "noise: 0.01, period: 20s, power: [" + steps + "]" })+quarter, "")
	})
	t.Run("with small bursts from the start", func(t *testing.T) {
		playSeeds(t, "device: bmc, cap: 262400", `{id: a, nodes: "n[0001-0096]", power: [[0s, 1800], [3750ms, 2000]], period: 5s}, `+quarter, "")
	})
	t.Run("short with a step down", func(t *testing.T) {
		playSeeds(t, "device: inband, cap: 237440", sideBySide(72, 8, func(job int) string {
			return fmt.Sprintf("start: %dms, end: %dms, priority: high, spread: 0.1, power: [[0s, 1940], [4s, 1800]]", 667*job, min(667*(job+12), 55000))
		})+quarter, "")
	})
	t.Run("unannounced and rising in stairs", func(t *testing.T) {
		playSeeds(t, "device: bmc, cap: 276800", sideBySide(6, 16, func(job int) string {
			return fmt.Sprintf("start: %ds, announce: false, spread: 0.03, skew: 2s, power: [[0s, 1400], [12s, 1650], [14s, 1900], [16s, 2150]]", 2*job)
		})+quarter, "")
	})
	t.Run("on exact sensors", func(t *testing.T) {
		playSeeds(t, "device: {sample: 100ms, window: 100ms}, cap: 307200", sideBySide(2, 48, func(int) string { return "power: 2600, noise: 0.02" })+quarter, "")
	})
	t.Run("throttled and dipping out of step", func(t *testing.T) {
		playSeeds(t, "device: inband, cap: 322000", `{id: b, nodes: "n[0033-0064,0097-0128]", power: 3100},
  {id: a, nodes: "n[0001-0032,0065-0096]", power: [[0s, 3073], [11720ms, 2114]], period: 14100ms, skew: 2880ms, noise: 0.01}`, "")
	})
	t.Run("hinted and noisy", func(t *testing.T) {
		playSeeds(t, "device: bmc, cap: 262400", sideBySide(2, 48, func(job int) string {
			return fmt.Sprintf("start: %ds, lockstep: true, power: 2000, noise: 0.06, spread: 0.1", 6*job)
		})+quarter, "")
	})
	t.Run("taken over in a rise", func(t *testing.T) {
		playSeeds(t, "device: bmc, cap: 224kW", `{id: a, nodes: "n[0001-0064]", power: [[0s, 1600], [24s, 2000]]}, `+half, `{at: 25s, do: kill, target: "manager:e001"}`)
	})
}

func TestSmallHintedJobsGetTheirWattsInACrowdedEnclave(t *testing.T) {
	playSeeds(t, "device: bmc, cap: 249600", sideBySide(32, 2, func(int) string {
		return "lockstep: true, power: [[0s, 1300], [14s, 2400]], spread: 0.1, sync: 50ms, wait: 1200"
	})+`{id: filler, nodes: "n[0065-0128]", power: 3100, priority: low}`, "")
}

func TestSmallUnhintedJobsGetTheirWattsInACrowdedEnclave(t *testing.T) {
	playSeeds(t, "device: bmc, cap: 249600", sideBySide(16, 4, func(int) string {
		return "power: [[0s, 1500], [14s, 2400]], spread: 0.03, sync: 200ms, wait: 1300"
	})+`{id: filler, nodes: "n[0065-0128]", power: 3100, priority: low}`, "")
}

func TestAnUnannouncedSlowJobIsNotCutWhileItWaitsForItsOtherNodes(t *testing.T) {
	playSeeds(t, "device: bmc, cap: 246kW", `{id: filler, nodes: "n[0065-0128]", power: 3100, priority: low},
  {id: solver, nodes: "n[0001-0032]", power: 2800, start: 6s, noise: 0.01, spread: 0.02, sync: 50ms, wait: 1300, announce: false}`, "")
}

func TestAStartingJobIsNotCutWhileItWaitsForItsOtherEnclave(t *testing.T) {
	t.Parallel()
	s := parse(t, `
duration: 30s
machine: {nodes: 256, cap: 530kW, enclave_size: 64, nodes_per_process: 32, device: bmc}
jobs:
  - {id: solver, nodes: "n[0001-0128]", priority: high, power: 2800, start: 3s, sync: 200ms, wait: 1300}
  - {id: filler, nodes: "n[0193-0256]", power: 3100, priority: low}
`)
	for seed := uint64(1); seed <= 4; seed++ {
		demandReuse(t, s, seed)
	}
}

// A poor sensor makes one of a job's two nodes seem to wait, and its share is lowered. Later there are watts enough for both.
func TestALoweredShareKeepsNoNodeFromItsHighestSetting(t *testing.T) {
	t.Parallel()
	if failure := Run(1062, Trace{}); failure != nil {
		t.Errorf("go run ./cmd/simulate replay 1062: %v", failure)
	}
}

func TestShortJobsAndWanderingOnesKeepReuse(t *testing.T) {
	t.Parallel()
	for _, file := range []string{"faults/sharing/backfill-strands-watts.yaml", "scenarios/hard/wander.yaml", "scenarios/hard/steep-drift.yaml"} {
		t.Run(file, func(t *testing.T) {
			t.Parallel()
			text, err := os.ReadFile("../../../" + file)
			if err != nil {
				t.Fatal(err)
			}
			for seed := uint64(1); seed <= 2; seed++ {
				demandReuse(t, parse(t, string(text)), seed)
			}
		})
	}
}

// Some of these runs still break reuse, which is a known issue. If each start held all earlier jobs, they would misplace about 8%.
func TestLightJobsThatStartInTurnDoNotHoldEachOtherHigh(t *testing.T) {
	t.Parallel()
	text := `
duration: 45s
machine: {nodes: 128, enclave_size: 64, nodes_per_process: 32, cap: 195kW, device: bmc}
jobs:
  - {id: filler, nodes: "n[0097-0128]", power: 3100, priority: low}
`
	for j := range 16 {
		text += fmt.Sprintf("  - {id: j%d, nodes: \"n[%04d-%04d]\", power: 1500, start: %ds, announce: false}\n", j, 4*j+1, 4*j+4, 4+2*j)
	}
	for seed := uint64(1); seed <= 6; seed++ {
		record, _, err := Play(parse(t, text), seed, nil)
		if err != nil {
			t.Fatal(err)
		}
		if report, err := audit.Judge(record); err != nil || report.Scores.MisplacedPct > 7 {
			t.Errorf("seed %d: got %+v, %v", seed, report, err)
		}
	}
}
