package sim

import (
	"fmt"
	"os"
	"slices"
	"testing"
	"time"

	"wattlease/internal/base/datasheet"
	"wattlease/internal/root/state"
	"wattlease/internal/verify/audit"
)

// Two jobs swing, a third ends, and a high one follows it. All span enclaves.
const jobsOnBudgets = `
duration: 90s
machine: {nodes: 128, cap: 290kW, enclave_size: 64, roots: 3, managers: 2, nodes_per_process: 16, device: redfish%s}
jobs:
  - {id: quick, nodes: "n[0001-0024,0065-0088]", power: [[0s, 2.7kW], [2.3s, 1.9kW]], period: 2.8s, noise: 0.02, spread: 0.03}
  - {id: slow, nodes: "n[0025-0048,0089-0112]", power: [[0s, 2.6kW], [9s, 1.6kW]], period: 13s, noise: 0.02, spread: 0.03}
  - {id: light, nodes: "n[0049-0064,0113-0128]", power: 1.7kW, end: 30s}
  - {id: urgent, nodes: "n[0049-0064,0113-0116]", power: 2.4kW, start: 45s, priority: high}
events: [%s]
`

// playOnBudgets returns the scores and the high job's mean last setting.
func playOnBudgets(t *testing.T, machine, events string, excused ...audit.Key) (scores audit.Scores, lastSetting int32) {
	t.Helper()
	day := parse(t, fmt.Sprintf(jobsOnBudgets, machine, events))
	record, _, err := Play(day, 1, nil)
	if err != nil {
		t.Fatal(err)
	}
	report, err := audit.Judge(record)
	if err != nil {
		t.Fatal(err)
	}
	for key, promise := range report.Promises {
		if !promise.OK && !slices.Contains(excused, key) {
			t.Errorf("%s broke %v", key, promise.Violations[0])
		}
	}
	urgent := day.Jobs[3].Nodes
	for _, node := range urgent {
		rows := record.Settings.Rows[node-1]
		lastSetting += rows[len(rows)-1].Cap / int32(len(urgent))
	}
	return report.Scores, lastSetting
}

// repeated fills an event's time in, every so many seconds.
func repeated(gap int, event string) (events string) {
	for at := gap; at < 90; at += gap {
		events += fmt.Sprintf(event, at) + ","
	}
	return events
}

func steadyRise() (steps string) {
	for at := 1; at < 90; at++ {
		steps += fmt.Sprintf("[%ds, %d],", at, 2000+140*at+at%3*300)
	}
	return steps
}

func TestBudgetsOfWritesAreKept(t *testing.T) {
	const halls = `, halls: [{name: east, nodes: "n[0001-0064]", base: 80kW, limit: 190kW}, {name: west, nodes: "n[0065-0128]", base: 80kW, limit: 190kW}]`
	const quicker = `, types: [{name: quicker, nodes: "n[0025-0048,0089-0112]", device: gpu}]`
	for name, c := range map[string]struct{ machine, events string }{
		"under a cap":             {},
		"under circuits":          {machine: `, circuits: [{name: row, nodes: "n[0017-0100]", limit: 185kW}, {name: rack, nodes: "n[0017-0032]", limit: 34kW}]`},
		"beside quicker devices":  {machine: quicker},
		"on devices with timers":  {machine: `, types: [{name: timed, nodes: "n[0001-0128]", device: {write: 500ms, settle: 1s, sample: 1s, window: 1s, error: 0.005, flag: false, writes_per_min: 12}}]`},
		"in halls":                {machine: halls},
		"through a takeover":      {events: `{at: 35s, do: kill, target: "manager:e001", for: 5s}`},
		"through many takeovers":  {events: repeated(8, `{at: %ds, do: kill, target: "manager:e001", for: 2s}`)},
		"behind a restless meter": {machine: `, meter: {sample: 1s, late: 3s, error: 0.01, other_most: 16kW, other_rise: 4kW, other: [[0s, 2kW], ` + steadyRise() + `]}`},
		"through an election":     {events: `{at: 35s, do: kill, target: "root:leader", for: 5s}`},
		"through a lowering":      {events: `{at: 20s, do: set_cap, cap: 250kW, expect: ok}, {at: 60s, do: set_cap, cap: 290kW, expect: ok}`},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			scores, lastSetting := playOnBudgets(t, c.machine, c.events)
			if scores.WornNodes != 0 || lastSetting < 2000 {
				t.Errorf("%d nodes are worn, and the high job ends at %d W", scores.WornNodes, lastSetting)
			}
		})
	}
}

// Each lowering costs every node a write, and they come far quicker than the budget earns those.
func TestNoLoweringWaitsForABudget(t *testing.T) {
	t.Parallel()
	events := ""
	for i := range 9 {
		events += fmt.Sprintf("{at: %ds, do: set_cap, cap: %dkW, expect: ok},", 5+5*i, 280-12*i)
	}
	scores, _ := playOnBudgets(t, "", events, audit.Reuse) // the high job finds no node with a write in hand
	if lower := scores.LowerMS; lower.N == 0 || lower.Max > 4200 {
		t.Errorf("lowerings take %+v ms, and a write 2,000", lower)
	}
}

func TestUntimedSeedsAreSafe(t *testing.T) {
	t.Parallel()
	for seed := uint64(FirstUntimedSeed); seed < FirstUntimedSeed+8; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			outOfWrites := seed == FirstUntimedSeed+2 // a known issue
			if failure := Run(seed, Trace{}); failure != nil && (!outOfWrites || failure.Check != "reuse") {
				t.Errorf("go run ./cmd/simulate replay %d: %v", seed, failure)
			}
		})
	}
}

// A move takes a node to its floor and back, which its new manager must know.
func TestMovesWearNoNode(t *testing.T) {
	t.Parallel()
	events := ""
	for i := range 4 {
		events += fmt.Sprintf(`{at: %ds, do: move, nodes: "n[0001-0016]", to: e00%d, expect: ok},`, 5+20*i, 2-i%2)
	}
	day := parse(t, `
duration: 90s
machine: {nodes: 160, cap: 340kW, enclave_size: 80, roots: 3, managers: 2, nodes_per_process: 16, device: redfish}
jobs: [{id: slow, nodes: "n[0001-0048]", power: [[0s, 3kW], [13s, 1.4kW]], period: 26s}, {id: rest, nodes: "n[0049-0160]", power: 2.8kW, priority: low}]
events: [`+events+`]`)
	record, _, err := Play(day, 1, nil)
	if err != nil {
		t.Fatal(err)
	}
	if scored, err := audit.Score(record); err != nil || scored.Scores.WornNodes != 0 {
		t.Errorf("%+v, %v", scored.Scores, err)
	}
}

func TestARemovedRedfishMachineThatIsMendedGetsNoRangeSetAside(t *testing.T) {
	device, _ := datasheet.Named("redfish")
	s := newScriptOn(t, device, 3, 4000)
	s.allowForHolds()
	s.wait(20 * time.Second)
	stuck := s.node(1)
	mend := s.disobey(stuck)
	s.wait(20 * time.Second)
	s.save(state.Request{Kind: state.RemoveNodes, Nodes: stuck.name})
	if s.wait(20 * time.Second); s.log.state.Node(stuck.name) != nil || s.log.state.Overdraws().Machines != 1 {
		t.Fatalf("the machine is no overdrawn stray: %+v", s.log.state.Strays())
	}
	mend()
	if !s.await(30*time.Second, func() bool { return s.log.state.Overdraws().Machines == 0 }) {
		t.Errorf("it stays overdrawn: %+v", s.log.state.Strays())
	}
}

// The node's margin needs a watt or two from each of the others, which is worth no write to any of them.
func TestABusyNodeWithNoJobLeavesItsFloor(t *testing.T) {
	t.Parallel()
	day := parse(t, `
duration: 100s
machine: {nodes: 64, cap: 144kW, enclave_size: 64, roots: 3, managers: 1, nodes_per_process: 16, device: redfish}
jobs:
  - {id: most, nodes: "n[0002-0064]", power: 3kW}
  - {id: low, nodes: n0001, power: 3kW, priority: low, end: 40s}
  - {id: quiet, nodes: n0001, power: 3kW, start: 40s, announce: false}`)
	record, _, err := Play(day, 1, nil)
	if err != nil {
		t.Fatal(err)
	}
	if rows := record.Settings.Rows[0]; rows[len(rows)-1].Cap < 2000 {
		t.Errorf("it ends at %d W", rows[len(rows)-1].Cap)
	}
}

// Such cuts are outside the budget, but wear a device all the same.
func TestACapThatFallsInSmallStepsCostsFewWrites(t *testing.T) {
	for name, fault := range map[string]string{
		"with all nodes":                     "",
		"beside one that has missed its cut": "{at: 1s, do: cut, target: n0009, for: 124s},",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			events := fault
			for i := range 120 {
				events += fmt.Sprintf("{at: %ds, do: set_cap, cap: %d},", 1+i, 190_000-800*i)
			}
			day := parse(t, `
duration: 125s
machine: {nodes: 64, cap: 198kW, enclave_size: 64, roots: 3, managers: 1, nodes_per_process: 16, device: redfish}
jobs: [{id: all, nodes: "n[0001-0064]", power: 3.1kW}]
events: [`+events+`]`)
			record, _, err := Play(day, 1, nil)
			if err != nil {
				t.Fatal(err)
			}
			report, err := audit.Judge(record)
			if perMinute := report.Scores.ChangesPerS * 60 / 64; err != nil || !report.OK || perMinute > 6.5 || report.Scores.StrandedPct > 1 {
				t.Errorf("%.1f writes a minute, %+v, %v, %v", perMinute, report.Scores, report.Err(), err)
			}
		})
	}
}

// The high job's enclave waits for a raise when the cap falls. The large job's part there must not pay for that alone.
func TestALoweringCutsAJobsPartsAlike(t *testing.T) {
	t.Parallel()
	for _, at := range []string{"23.5s", "26s"} {
		day := parse(t, `
duration: 30s
machine: {nodes: 128, cap: 290kW, enclave_size: 64, roots: 3, managers: 2, nodes_per_process: 16, device: redfish}
jobs:
  - {id: light, nodes: "n[0001-0040]", power: 1.5kW, end: 20s}
  - {id: urgent, nodes: "n[0001-0040]", power: 3kW, start: 20s, priority: high}
  - {id: large, nodes: "n[0041-0128]", power: 3kW}
events: [{at: `+at+`, do: set_cap, cap: 265kW, expect: ok}]`)
		record, _, err := Play(day, 1, nil)
		if err != nil {
			t.Fatal(err)
		}
		lowest := [2]int32{3100, 3100}
		for _, node := range day.Jobs[2].Nodes {
			for _, row := range record.Settings.Rows[node-1] {
				if part := (node - 1) / 64; row.TimeUS > record.Run.ZeroUS {
					lowest[part] = min(lowest[part], row.Cap)
				}
			}
		}
		if lowest[0] < lowest[1]-200 {
			t.Errorf("after a lowering at %s, its parts fall to %v W", at, lowest)
		}
	}
}

// These are the scripts of the same names in faults/sharing, with redfish- before them, and a job whose demand falls for good.
func TestBudgetedNodesGetTheirWattsInTime(t *testing.T) {
	const low = `{id: low, nodes: "n[0049-0064]", power: 3.1kW, priority: low}`
	for name, c := range map[string]struct{ machine, jobs string }{
		"breaks-reuse":               {"nodes: 64, cap: 141kW, managers: 1", low + `, {id: pinned, nodes: "n[0001-0048]", power: 2220}`},
		"one-guess-for-a-pinned-job": {"nodes: 64, cap: 141kW, managers: 1", low + `, {id: pinned, nodes: "n[0001-0048]", power: 2500}`},
		"raise-comes-in-pieces": {"nodes: 256, cap: 493357, managers: 2", `{id: late, nodes: "n[0001-0008]", start: 14240ms, power: 2964, announce: false},
			{id: low, nodes: "n[0097-0256]", power: 3100, priority: low}`},
		"waits-hide-a-small-job": {"nodes: 256, cap: 640kW, managers: 2", `{id: before, nodes: "n[0061-0064]", end: 20s, power: 3000, priority: low},
			{id: light, nodes: "n[0065-0072]", end: 20s, power: 1700}, {id: fill, nodes: "n[0001-0060,0073-0256]", power: 3000},
			{id: solver, nodes: "n[0061-0072]", start: 21s, priority: high, power: 3050, spread: 0.05, noise: 0.04, sync: 250ms, wait: 1500}`},
		"partly-pinned-job-gets-too-much": {"nodes: 64, cap: 128kW, managers: 1", low + `, {id: noisy, nodes: "n[0001-0048]", power: 1940, noise: 0.08, spread: 0.03}`},
		"a very noisy job":                {"nodes: 64, cap: 116kW, managers: 1", `{id: noisy, nodes: "n[0001-0032]", power: 1904, noise: 0.1, spread: 0.03}, {id: low, nodes: "n[0033-0064]", power: 3.1kW, priority: low}`},
		"a lasting fall":                  {"nodes: 64, cap: 140kW, managers: 1", `{id: falls, nodes: "n[0001-0024]", power: [[0s, 3kW], [30s, 1.5kW]]}, {id: rest, nodes: "n[0025-0064]", power: 3.1kW}`},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			day := parse(t, fmt.Sprintf("duration: 60s\nmachine: {%s, enclave_size: 64, roots: 3, nodes_per_process: 8, device: redfish}\njobs: [%s]", c.machine, c.jobs))
			record, _, err := Play(day, 1, nil)
			if err != nil {
				t.Fatal(err)
			}
			if report, err := audit.Judge(record); err != nil || !report.OK || report.Scores.WornNodes != 0 {
				t.Errorf("%+v, %v", report, err)
			}
		})
	}
}

// The idle nodes are being cut for the large job when their own job starts. They hold their watts until that has settled.
func TestANodeTakesBackItsOwnCutThoughOthersWaitForRoom(t *testing.T) {
	t.Parallel()
	day := parse(t, `
duration: 12s
machine: {nodes: 64, cap: 134kW, enclave_size: 64, roots: 3, managers: 1, nodes_per_process: 16, device: redfish}
jobs:
  - {id: large, nodes: "n[0001-0032]", power: 3.1kW, priority: low}
  - {id: light, nodes: "n[0033-0040]", power: 1.5kW, start: 4.5s}`)
	record, _, err := Play(day, 1, nil)
	if err != nil {
		t.Fatal(err)
	}
	for _, node := range day.Jobs[1].Nodes {
		if rows := record.Settings.Rows[node-1]; rows[len(rows)-1].Cap < 1500 {
			t.Fatalf("node %d ends at %d W", node, rows[len(rows)-1].Cap)
		}
	}
}

func judgeDay(t *testing.T, text string, seed uint64) *audit.Report {
	t.Helper()
	record, _, err := Play(parse(t, text), seed, nil)
	if err != nil {
		t.Fatal(err)
	}
	report, err := audit.Judge(record)
	if err != nil {
		t.Fatal(err)
	}
	return report
}

// Its nodes are alike, so all are pinned. Scouts wait for the others, and so draw less than the job needs.
func TestALargeParallelJobIsNotHeldToItsScoutsDraw(t *testing.T) {
	for name, c := range map[string]struct {
		cap, start string
		mostLost   float64
	}{"on idle nodes": {"102.4kW", "20s", 25}, "on an even split": {"128kW", "0s", 18}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			report := judgeDay(t, fmt.Sprintf(`
duration: 80s
machine: {nodes: 64, cap: %s, enclave_size: 64, roots: 3, managers: 1, nodes_per_process: 8, device: redfish}
jobs: [{id: a, nodes: "n[0001-0032]", power: 2700, start: %s, priority: high, sync: 200ms, wait: 1600}, {id: b, nodes: "n[0033-0064]", power: 2800}]`, c.cap, c.start), 1)
			if !report.OK || report.Scores.WorkLostPct > c.mostLost {
				t.Errorf("%.1f%% of the work is lost: %v", report.Scores.WorkLostPct, report.Err())
			}
		})
	}
}

func TestAHighJobInAFullHallGetsItsRaise(t *testing.T) {
	t.Parallel()
	text, err := os.ReadFile("../../../faults/sharing/redfish-high-start-in-a-full-hall.yaml")
	if err != nil {
		t.Fatal(err)
	}
	if report := judgeDay(t, string(text), 5); !report.OK {
		t.Error(report.Err())
	}
}

// Some of the first jobs start just after their idle nodes were cut.
func TestAStreamOfShortLightJobsGivesUpItsUnusedWatts(t *testing.T) {
	t.Parallel()
	text := `
duration: 60s
machine: {nodes: 64, cap: 110kW, enclave_size: 64, roots: 3, managers: 1, nodes_per_process: 8, device: redfish}
jobs:
- {id: low, nodes: "n[0049-0064]", power: 3.1kW, priority: low}
`
	for group := range 6 {
		for start := 900 * group; start < 55000; start += 5500 {
			text += fmt.Sprintf("- {id: j%d-%d, nodes: 'n[%04d-%04d]', start: %dms, end: %dms, power: 1565, noise: 0.01}\n", group, start, 8*group+1, 8*group+8, start, start+5000)
		}
	}
	if report := judgeDay(t, text, 2); !report.OK {
		t.Error(report.Err())
	}
}

// These are the scripts of the same names in faults/sharing, with redfish- before them.
func TestASmallJobOnBudgetsGetsALargeRaiseInTime(t *testing.T) {
	for name, c := range map[string]struct{ cap, jobs string }{
		"plain-step-is-met-late": {"310kW", `{id: a, nodes: "n[0001-0016]", power: [[0s, 1800], [60s, 2800]], spread: 0.02, noise: 0.01},
			{id: b, nodes: "n[0017-0128]", power: 2900, priority: low}`},
		"uneven-job-strands-watts": {"311680", `{id: o, nodes: "n[0001-0064]", power: 2200, spread: 0.02, noise: 0.01, end: 65s},
			{id: a, nodes: "n[0001-0064]", power: 2437, spread: 0.2, noise: 0.01, start: 65s, priority: high},
			{id: b, nodes: "n[0065-0128]", power: 2900, spread: 0.02, noise: 0.01}`},
		"small-high-job-stops-short": {"245376", `{id: a, nodes: "n[0001-0008]", power: 3090, spread: 0.02, noise: 0.01, start: 65s, priority: high, sync: 100ms, wait: 1800},
			{id: b, nodes: "n[0009-0128]", power: 2900, spread: 0.02, noise: 0.01}`},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			text := fmt.Sprintf("duration: 105s\nmachine: {nodes: 128, cap: %s, enclave_size: 64, nodes_per_process: 32, device: redfish}\njobs: [%s]", c.cap, c.jobs)
			if report := judgeDay(t, text, 1); !report.OK {
				t.Error(report.Err())
			}
		})
	}
}
