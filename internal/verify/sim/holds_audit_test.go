package sim

import (
	"strings"
	"testing"

	"wattlease/internal/base/datasheet"
	"wattlease/internal/verify/audit"
	"wattlease/internal/verify/record"
	"wattlease/internal/verify/scenario"
)

// Each case takes away what excused a sound record, which must then fail its audit.
func TestTheAuditExcusesOnlyWhatAHoldAllows(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		spoil  func(*record.Record)
		broken audit.Key
	}{
		"a shorter hold": {func(r *record.Record) { r.Scenario.Machine.Holds = datasheet.HoldSpec{ReclaimAfter: "1s"} }, audit.FloorOnCutoff},
		"no hang":        {func(r *record.Record) { r.Faults = nil }, audit.FloorOnCutoff},
		"one hung node":  {func(r *record.Record) { r.Faults[0].Target = []string{"n0001"} }, audit.CapChange},
	} {
		played, _, err := Play(parse(t, `
duration: 10s
machine: {nodes: 64, cap: 140kW, enclave_size: 64, reclaim_after: never}
jobs: [{id: a, nodes: "n[0001-0064]", power: 3kW}]
events: [{at: 1s, do: hang, target: "n[0001-0020]", for: 8s}, {at: 2s, do: set_cap, cap: 85kW}]
`), 1, nil)
		if err != nil {
			t.Fatal(err)
		}
		if report, err := audit.Judge(played); err != nil || !report.OK {
			t.Fatalf("the sound record fails: %v", err)
		}
		c.spoil(played)
		if report, err := audit.Judge(played); err != nil || report.Promises[c.broken].OK {
			t.Errorf("with %s, %s still holds: %v", name, c.broken, err)
		}
	}
}

// Nodes miss a lowering because they hang. Each case blames another fault for that.
func TestOnlyAFaultThatKeepsSettingsExcusesALateLowering(t *testing.T) {
	t.Parallel()
	played, _, err := Play(parse(t, `
duration: 14s
machine: {nodes: 64, cap: 140kW, enclave_size: 64, roots: 3, managers: 2, reclaim_after: never}
jobs: [{id: a, nodes: "n[0001-0064]", power: 3kW}]
events: [{at: 1s, do: hang, target: "n[0001-0020]", for: 12s}, {at: 2s, do: set_cap, cap: 85kW}]
`), 1, nil)
	if err != nil {
		t.Fatal(err)
	}
	keep, never := datasheet.KeepSetting.Spec(), datasheet.NeverReclaim.Spec()
	for _, c := range []struct {
		hold    datasheet.HoldSpec
		do      scenario.Action
		target  string
		excused bool
	}{
		{never, scenario.Hang, "n[0001-0020]", true},
		{datasheet.HoldSpec{ReclaimAfter: "1s"}, scenario.Hang, "n[0001-0020]", false},
		{never, scenario.Cut, "n[0001-0020]", false},
		{never, scenario.Kill, "root:1 root:2", false},
		{keep, scenario.Cut, "n[0001-0020]", true},
		{keep, scenario.Kill, "root:1 root:2", true},
		{keep, scenario.Cut, "manager:1 manager:2", true},
		{keep, scenario.Cut, "manager:1", false},
		{keep, scenario.Degrade, "manager:1", false},
	} {
		played.Scenario.Machine.Holds, played.Faults[0].Do, played.Faults[0].Target = c.hold, c.do, strings.Fields(c.target)
		if report, err := audit.Judge(played); err != nil || report.Promises[audit.CapChange].OK != c.excused {
			t.Errorf("%+v is judged otherwise: %v", c, err)
		}
	}
}
