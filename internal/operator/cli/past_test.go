package cli

import (
	"regexp"
	"strings"
	"testing"

	"wattlease/internal/operator/api"
)

func TestAJobsTotalLeavesOutAnotherOwnersRuns(t *testing.T) {
	run := func(user string, wh int64) api.JobRun {
		return api.JobRun{ID: "7", JobOwner: api.JobOwner{User: user}, EnergyJ: new(wh * joulesPerWh), WithheldJ: new(int64)}
	}
	var out strings.Builder
	p := newPrinter(&out)
	printJob(p, api.JobReport{JobRun: run("bob", 4), Earlier: []api.JobRun{run("bob", 3), run("ana", 100)}})
	_ = p.flush()
	for _, want := range []string{`(?m)^total +7Wh measured in these 2 runs`, `(?m)^another job .*ana.*100Wh`} {
		if !regexp.MustCompile(want).MatchString(out.String()) {
			t.Errorf("no %s in:\n%s", want, &out)
		}
	}
}

func TestUsageHasAColumnForUnwitnessedTimeOnlyIfThereIsAny(t *testing.T) {
	for unwitnessed, want := range map[float64]string{0: `UNMEASURED\nana .* 100.0%\n`, 5400: `UNWITNESSED\nana .* 25.0% +1.5\n`} {
		var out strings.Builder
		p := newPrinter(&out)
		energyUnit{}.printUsage(p, api.UsageReport{Rows: []api.UsageRow{{Name: "ana", Jobs: 1, Runs: 1, NodeS: 7200, GapNodeS: 7200, UnwitnessedNodeS: unwitnessed}}})
		if _ = p.flush(); !regexp.MustCompile(want).MatchString(out.String()) {
			t.Errorf("no %q in:\n%s", want, &out)
		}
	}
}
