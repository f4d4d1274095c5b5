package audit

import (
	"testing"
	"time"

	"wattlease/internal/verify/record"
	"wattlease/internal/verify/scenario"
)

func TestReuse(t *testing.T) {
	checkEdgesBy(t, lastingOnly, []edge{
		{"a shortfall for too long", Reuse, 5 * second, "the machine", func(r run, by int64) { r.set(1, nodes, 5*second, 15*second+by, 1900) }},
		{"a shortfall up to the end", Reuse, 20 * second, "the machine", func(r run, by int64) { r.set(1, nodes, 20*second+1-by, onward, 1900) }},
		{"a shortfall too deep", Reuse, 5 * second, "the machine", func(r run, by int64) {
			r.set(1, nodes, 5*second, onward, 1990)
			r.set(1, 1, 5*second, onward, 1990-int32(by))
		}},
		{"one job, while other nodes are cut off", Reuse, 5 * second, "job small", func(r run, by int64) {
			r.fault(scenario.Cut, 9*second, 10*second, "n0001").From = []string{"n[0002-0160]", "manager:1", "manager:2", "root:1", "root:2", "root:3"}
			r.set(159, 160, 5*second, 17*second, 1850)
			r.set(160, 160, 5*second, 17*second, 1850-int32(by))
		}},
	})
}

func TestOwed(t *testing.T) {
	// On inband a fall at 5 s lowers the bound at 5.1 s, and on bmc at 6 s.
	const fell, slowlyFell = 5*second + 100*millisecond, 6 * second
	checkEdgesBy(t, lastingOnly, []edge{
		{"for too long", Reuse, fell, "the machine", func(r run, by int64) {
			r.device("inband", 1, nodes)
			r.set(1, nodes, 5*second, fell+10*second+by, 1900)
		}},
		{"too much", Reuse, fell, "the machine", func(r run, by int64) {
			r.device("inband", 1, nodes)
			r.set(1, nodes, 5*second, onward, 1990)
			r.set(1, 1, 5*second, onward, 1990-int32(by))
		}},
		{"too much where one device is slow", Reuse, slowlyFell, "the machine", func(r run, by int64) {
			r.device("bmc", 1, 1)
			r.set(1, nodes, 5*second, onward, 1920)
			r.set(1, 1, 5*second, onward, 1920-int32(by))
		}},
		{"too much to one job", Reuse, fell, "job small", func(r run, by int64) {
			r.device("inband", 159, 160)
			r.device("bmc", 1, 158)
			r.set(159, 160, 5*second, onward, 2000-152)
			r.set(160, 160, 5*second, onward, 2000-152-int32(by))
		}},
		{"a job on a slow device is not judged", Reuse, slowlyFell - 900*millisecond, "job small", func(r run, by int64) {
			r.device([]string{"bmc", "inband"}[by], 159, 160)
			r.set(159, 160, 5*second, onward, 1200)
		}},
		{"a want that never lasts is not owed", Reuse, 5*second + 300*millisecond, "job small", func(r run, by int64) {
			// Inband looks back 1.32 s, which is 14 samples, and the job wants its floor for one in every 14.
			r.device("inband", 1, nodes)
			r.set(159, 160, 5*second, onward, 1200)
			small := &r.Scenario.Jobs[1]
			small.Power, small.Period = []scenario.Step{{Power: 1200}, {At: 100 * time.Millisecond, Power: 3100}}, 1400*time.Millisecond
			if by == 1 {
				small.Power, small.Period = []scenario.Step{{Power: 1200}, {At: 4 * time.Second, Power: 3100}}, 0
			}
		}},
		{"nor is one whose dips fall between two ticks", Reuse, 5*second + 300*millisecond, "job small", func(r run, by int64) {
			r.device("inband", 1, nodes)
			r.set(159, 160, 5*second, onward, 1200)
			small := &r.Scenario.Jobs[1]
			small.Power = []scenario.Step{{Power: 3100}, {At: 30 * time.Millisecond, Power: 1200}, {At: 40 * time.Millisecond, Power: 3100}}
			if small.Period = 100 * time.Millisecond; by == 1 {
				small.Power, small.Period = []scenario.Step{{Power: 1200}, {At: 4 * time.Second, Power: 3100}}, 0
			}
		}},
		{"more is asked only where demand is calm", Reuse, 5 * second, "job small", func(r run, by int64) {
			r.Scenario.Jobs[0].Noise = []float64{0.11, 0.1}[by]
			r.set(159, 160, 5*second, onward, 1849)
		}},
	})
}

func TestExcuses(t *testing.T) {
	at := func(do scenario.Action, from, to int64, target ...string) record.Fault {
		return record.Fault{Do: do, FromUS: zero + from*second, ToUS: zero + to*second, Target: target}
	}
	drift := func(rate float64) record.Fault {
		f := at(scenario.Drift, 12, 13, "manager:1")
		f.Rate = &rate
		return f
	}
	wiped := func(from, to int64, target ...string) record.Fault {
		f := at(scenario.Kill, from, to, target...)
		f.Disk = scenario.DiskEmpty
		return f
	}
	cut := func(target string, from ...string) record.Fault {
		f := at(scenario.Cut, 12, 13, target)
		f.From = from
		return f
	}
	for name, c := range map[string]struct {
		excused bool
		faults  []record.Fault
	}{
		"a cut manager":        {true, []record.Fault{at(scenario.Cut, 12, 13, "manager:1")}},
		"a degraded manager":   {true, []record.Fault{at(scenario.Degrade, 12, 13, "manager:1")}},
		"a stopped clock":      {true, []record.Fault{drift(-1)}},
		"the scenario's stop":  {true, []record.Fault{at(scenario.Drift, 12, 13, "manager:1")}},
		"the scenario's drift": {false, []record.Fault{at(scenario.Drift, 14, 15, "manager:1")}},
		"two roots apart":      {true, []record.Fault{cut("root:1", "root:2")}},
		"a root and a manager": {true, []record.Fault{cut("root:1", "manager:1")}},
		"other nodes cut off":  {false, []record.Fault{cut("n0001", "manager:1")}},
		"a slow clock":         {false, []record.Fault{drift(-0.05)}},
		"one killed manager":   {false, []record.Fault{at(scenario.Kill, 12, 13, "manager:1")}},
		"no manager":           {true, []record.Fault{at(scenario.Kill, 11, 13, "manager:1"), at(scenario.Pause, 12, 13, "manager:2")}},
		"the job's own node":   {true, []record.Fault{at(scenario.Pause, 12, 13, "n0160")}},
		"an isolated root":     {false, []record.Fault{at(scenario.Cut, 12, 13, "root:1")}},
		"no majority":          {true, []record.Fault{at(scenario.Pause, 12, 13, "root:1", "root:2")}},
		"a majority resumed":   {false, []record.Fault{at(scenario.Kill, 1, 30, "root:3"), at(scenario.Pause, 2, 3, "root:2")}},
		"a root still awaited": {true, []record.Fault{at(scenario.Kill, 1, 30, "root:3"), at(scenario.Kill, 2, 8, "root:2")}},
		"a majority restarted": {false, []record.Fault{at(scenario.Kill, 2, 8, "root:2", "root:3")}},
		"a second to restart":  {true, []record.Fault{at(scenario.Kill, 2, 9, "root:2", "root:3")}},
		"a disk lost":          {true, []record.Fault{at(scenario.Kill, 1, 30, "root:3"), wiped(2, 3, "root:2")}},
		"the scenario's disk":  {true, []record.Fault{at(scenario.Kill, 1, 30, "root:3"), at(scenario.Kill, 2, 3, "root:1")}},
		"a lost disk refilled": {false, []record.Fault{wiped(1, 2, "root:2"), at(scenario.Kill, 3, 30, "root:3")}},
		"most disks lost":      {true, []record.Fault{wiped(1, 2, "root:1", "root:2")}},
		"an old disk and none": {true, []record.Fault{at(scenario.Kill, 2, 3, "root:1"), wiped(2, 3, "root:2")}},
		"all up without disks": {true, []record.Fault{wiped(1, 2, "root:1", "root:2", "root:3"), at(scenario.Kill, 3, 30, "root:1")}},
	} {
		r := tightRun(t)
		r.set(159, 160, 5*second, 20*second-100*millisecond, 1200)
		r.Faults, r.Scenario.Events = c.faults, []scenario.Event{
			{At: 12 * time.Second, Do: scenario.Drift, Rate: 0.05},
			{At: 12 * time.Second, Do: scenario.Drift, Rate: -1},
			{At: 2 * time.Second, Do: scenario.Kill, Disk: scenario.DiskOld, Target: []scenario.Target{{Kind: scenario.TargetRoot, N: 1}}},
			{At: 14 * time.Second, Do: scenario.Drift, Rate: 0.05},
		}
		if got := r.judge().Promises[Reuse].OK; got != c.excused {
			t.Errorf("%s: excused is %v, want %v", name, got, c.excused)
		}
	}
}
