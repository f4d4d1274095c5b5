package audit

import (
	"testing"
	"time"

	"wattlease/internal/verify/record"
	"wattlease/internal/verify/scenario"
)

func TestReuse(t *testing.T) {
	checkEdges(t, []edge{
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

func TestExcuses(t *testing.T) {
	at := func(do scenario.Action, from, to int64, target ...string) record.Fault {
		return record.Fault{Do: do, FromUS: zero + from*second, ToUS: zero + to*second, Target: target}
	}
	drift := func(rate float64) record.Fault {
		f := at(scenario.Drift, 12, 13, "manager:1")
		f.Rate = &rate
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
		"a majority restarted": {true, []record.Fault{at(scenario.Kill, 1, 30, "root:3"), at(scenario.Kill, 2, 3, "root:2")}},
		"all restarted":        {false, []record.Fault{at(scenario.Kill, 1, 2, "root:1", "root:2", "root:3"), at(scenario.Kill, 3, 30, "root:1")}},
	} {
		r := tightRun(t)
		r.set(159, 160, 5*second, 20*second, 1200)
		r.Faults, r.Scenario.Events = c.faults, []scenario.Event{
			{At: 12 * time.Second, Do: scenario.Drift, Rate: 0.05},
			{At: 12 * time.Second, Do: scenario.Drift, Rate: -1},
			{At: 14 * time.Second, Do: scenario.Drift, Rate: 0.05},
		}
		if got := r.judge().Promises[Reuse].OK; got != c.excused {
			t.Errorf("%s: excused is %v, want %v", name, got, c.excused)
		}
	}
}
