package sim

import (
	"fmt"
	"slices"
	"testing"
)

// lastSettings plays a scenario that must keep every promise, and returns each node's last setting and the work lost.
func lastSettings(t *testing.T, text string) (settings []int32, workLost float64) {
	t.Helper()
	day := parse(t, text)
	report, _ := play(t, day)
	record, _, err := Play(day, 1, nil)
	if err != nil {
		t.Fatal(err)
	}
	for _, rows := range record.Settings.Rows {
		settings = append(settings, rows[len(rows)-1].Cap)
	}
	return settings, report.Scores.WorkLostPct
}

// The rack holds 16 of the job's nodes at 1.6 kW. It lies in one enclave, or in two.
const jobAcrossARack = `
duration: 9s
machine: {nodes: 128, cap: 300kW, enclave_size: 64, roots: 3, managers: 2, device: inband, circuits: [{name: rack, nodes: "%s", limit: 25.6kW}]}
jobs:
  - {id: wide, nodes: "n[0001-0096]", power: 3kW, lockstep: %v}
  - {id: other, nodes: "n[0097-0128]", power: 3.1kW}
events: [%s]
`

func TestAJobInLockstepGetsNoMoreThanItsSlowestRackLetsItUse(t *testing.T) {
	for name, c := range map[string]struct {
		hint        bool
		events      string
		least, most int32
	}{
		"with the hint":           {true, "", 1600, 1700},
		"without it":              {false, "", 2350, 2550},
		"once the rack has watts": {true, "{at: 5s, do: set_limit, circuit: rack, limit: 50kW}", 2250, 2450},
	} {
		for _, rack := range []string{"n[0033-0048]", "n[0057-0072]"} {
			t.Run(name+" "+rack, func(t *testing.T) {
				t.Parallel()
				settings, _ := lastSettings(t, fmt.Sprintf(jobAcrossARack, rack, c.hint, c.events))
				for _, node := range []int{1, 96} {
					if got := settings[node-1]; got < c.least || got > c.most {
						t.Errorf("n%04d is set to %d W", node, got)
					}
				}
			})
		}
	}
}

// Jobs' minimums take the first part of the high tier, which is no part of a pace.
func TestAHighJobInLockstepFollowsItsRackAsClosely(t *testing.T) {
	t.Parallel()
	settings, _ := lastSettings(t, fmt.Sprintf(jobAcrossARack, "n[0033-0048]", "true, priority: high", ""))
	if got := settings[0]; got < 1600 || got > 1700 {
		t.Errorf("n0001 is set to %d W", got)
	}
}

// Each job has four nodes in the rack, and twelve in the next enclave.
func TestEveryJobInLockstepThatARackHoldsIsPaced(t *testing.T) {
	t.Parallel()
	text := `
duration: 6s
machine: {nodes: 128, cap: 300kW, enclave_size: 64, roots: 3, managers: 2, device: inband, circuits: [{name: rack, nodes: "n[0001-0020]", limit: 32kW}]}
jobs:
`
	for j := range 5 {
		text += fmt.Sprintf("  - {id: j%d, nodes: 'n[%04d-%04d,%04d-%04d]', power: 3kW, lockstep: true}\n", j, 4*j+1, 4*j+4, 12*j+65, 12*j+76)
	}
	settings, _ := lastSettings(t, text)
	for j := range 5 {
		if got := settings[12*j+64]; got < 1600 || got > 1700 {
			t.Errorf("a node of j%d outside the rack is set to %d W", j, got)
		}
	}
}

const unevenJob = `
duration: 40s
machine: {nodes: 64, cap: 150kW, roots: 3, managers: 1, device: inband}
jobs: [{id: a, nodes: "n[0001-0064]", power: 2.8kW, spread: 0.08, noise: 0.005%s}]
`

// With equal shares this job would lose 12% of its work.
func TestTheNodesThatAJobWaitsForGetMoreWatts(t *testing.T) {
	t.Parallel()
	if _, lost := lastSettings(t, fmt.Sprintf(unevenJob, ", sync: 300ms, wait: 1.5kW")); lost > 7 {
		t.Errorf("it loses %.1f%% of its work", lost)
	}
}

func TestUnrelatedNodesOfAJobKeepEqualShares(t *testing.T) {
	t.Parallel()
	settings, _ := lastSettings(t, fmt.Sprintf(unevenJob, ""))
	for i, setting := range settings {
		if max(setting-settings[0], settings[0]-setting) > 3 {
			t.Fatalf("n0001 is set to %d W, and n%04d to %d W", settings[0], i+1, setting)
		}
	}
}

// When the run ends, the quick half of the low job has given up its watts, and the slow half has not.
func TestTheNodesOfAJobRiseTogether(t *testing.T) {
	t.Parallel()
	settings, _ := lastSettings(t, `
duration: 11.4s
machine: {nodes: 64, cap: 137kW, roots: 3, managers: 1, device: bmc, types: [{name: quick, nodes: "n[0001-0016]", device: inband}]}
jobs:
  - {id: low, nodes: "n[0001-0032]", power: 3.1kW, priority: low}
  - {id: late, nodes: "n[0033-0064]", power: 3.1kW, start: 10s}
`)
	if lowest, highest := slices.Min(settings[32:]), slices.Max(settings[32:]); lowest < 1500 || highest-lowest > 200 {
		t.Errorf("its nodes are set from %d to %d W", lowest, highest)
	}
}

// A job that dips is throttled between its dips. Its nodes differ, and some are always first to show a dip.
const unevenSwingingJob = `
duration: 38s
machine: {nodes: 128, cap: 300kW, enclave_size: 128, roots: 3, managers: 1, nodes_per_process: 8}
jobs:
  - {id: a, nodes: "n[0001-0064]", power: [[0s, 2.85kW], [2.3s, 1.9kW]], period: 2.8s, spread: 0.08, noise: 0.01%s}
  - {id: b, nodes: "n[0065-0128]", power: 3.1kW}
`

func TestDipsAreNotTakenForWaits(t *testing.T) {
	t.Parallel()
	settings, _ := lastSettings(t, fmt.Sprintf(unevenSwingingJob, ""))
	if lowest, highest := slices.Min(settings[:64]), slices.Max(settings[:64]); highest-lowest > 25 {
		t.Errorf("its nodes are set from %d to %d W", lowest, highest)
	}
}

// The nodes spin while they wait, so only their dips show which need more.
func TestDipsShowWhichNodesOfAJobInLockstepNeedMore(t *testing.T) {
	t.Parallel()
	if _, lost := lastSettings(t, fmt.Sprintf(unevenSwingingJob, ", sync: 60ms, lockstep: true")); lost > 5 {
		t.Errorf("it loses %.1f%% of its work", lost)
	}
}

func TestAPaceAllowsForRaisedFloors(t *testing.T) {
	t.Parallel()
	for _, raised := range []string{"n[0033-0048]", "n[0001-0016]"} {
		settings, _ := lastSettings(t, fmt.Sprintf(jobAcrossARack, "n[0033-0048]", true, `{at: 2s, do: set_floor, floor: 1.5kW, nodes: "`+raised+`"}`))
		if got := settings[0]; got < 1600 || got > 1700 {
			t.Errorf("with higher floors on %s, n0001 is set to %d W", raised, got)
		}
	}
}

func TestTheHintStrandsNoWattsOnLightNodes(t *testing.T) {
	t.Parallel()
	play(t, parse(t, `
duration: 25s
machine: {nodes: 128, cap: 307kW, enclave_size: 64, roots: 3, managers: 1, nodes_per_process: 32}
jobs:
  - {id: solver, nodes: "n[0001-0064]", priority: high, power: 2.8kW, spread: 0.2, noise: 0.02, sync: 200ms, wait: 1.5kW, lockstep: true}
  - {id: other, nodes: "n[0065-0128]", power: 3kW}
`))
}

func TestTheAuditOwesNoWattsThatOnlyAPacedJobCouldTake(t *testing.T) {
	t.Parallel()
	play(t, parse(t, `
duration: 25s
machine: {nodes: 64, cap: 190kW, enclave_size: 64, circuits: [{name: r, nodes: "n[0001-0008]", limit: 12.8kW}]}
jobs: [{id: a, nodes: "n[0001-0064]", power: 2.9kW, lockstep: true}]
`))
}
