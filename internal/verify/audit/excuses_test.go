package audit

import (
	"slices"
	"strings"
	"testing"
	"time"

	"wattlease/internal/base/power"
	"wattlease/internal/verify/record"
	"wattlease/internal/verify/scenario"
)

// owes reports whether reuse broke for a job or the machine, by a rule whose words have some part.
func (r run) owes(whom, rule string) bool {
	return slices.ContainsFunc(r.judge().Promises[Reuse].Violations, func(v Violation) bool {
		return v.Where == whom && strings.Contains(v.What, rule)
	})
}

// synchronous has the small job's two nodes wait for each other at their floors.
func (r run) synchronous() *scenario.Job {
	small := &r.Scenario.Jobs[1]
	small.Sync, small.Wait = 200*time.Millisecond, 1200
	return small
}

func TestAStarvedJobIsOwedThoughItsNodesWait(t *testing.T) {
	// The lowered ideal is 1,989 W a node, and the job may lack 152 W a node.
	for slowest, owed := range map[int32]bool{1674: false, 1673: true} {
		r := tightRun(t)
		r.synchronous()
		r.set(160, 160, 0, onward, slowest)
		if got := r.owes("job small", "10 s of 20"); got != owed {
			t.Errorf("with %d W on its slowest node: owed is %v", slowest, got)
		}
	}
}

func TestAJobIsOwedOnlyWhatKeepsPaceWithItsCircuit(t *testing.T) {
	// The rack's lowered limit is 1,790 W, so that is the other node's ideal too.
	for other, owed := range map[int32]bool{1476: false, 1475: true} {
		r := tightRun(t)
		r.synchronous()
		r.Scenario.Machine.Circuits = []scenario.Circuit{{Name: "rack", Nodes: []int{160}, Limit: 1800}}
		r.set(160, 160, 0, onward, 1800)
		r.set(159, 159, 0, onward, other)
		if got := r.owes("job small", "10 s of 20"); got != owed {
			t.Errorf("with %d W outside the rack: owed is %v", other, got)
		}
	}
}

func TestASynchronousJobTurnsNoRuleOffForOthers(t *testing.T) {
	for end, machine := range map[time.Duration]bool{10 * time.Second: true, 25 * time.Second: false} {
		r := tightRun(t)
		r.synchronous().End = end
		r.set(1, 158, 0, onward, 1800)
		if !r.owes("job most", "stays owed") || !r.owes("job most", "150 W a node") {
			t.Errorf("a synchronous job that ends at %v excuses another", end)
		}
		if got := r.owes("the machine", "stay owed"); got != machine {
			t.Errorf("after a synchronous job that ends at %v: the machine's lasting debt is %v", end, got)
		}
	}
}

func TestAHungNodesWattsAreNotOwedToOthers(t *testing.T) {
	for _, c := range []struct {
		name  string
		kept  int32
		until int64
		owed  bool
	}{
		{"they keep all", 2000, onward, false},
		{"they keep less, and the rest is owed", 1990, onward, true},
		{"the hang ends", 2000, 15 * second, true},
	} {
		r := tightRun(t)
		r.Scenario.Jobs[1].Priority = power.High
		r.set(1, 158, 0, onward, c.kept)
		misplaced := r.judge().Scores.MisplacedPct
		r.fault(scenario.Hang, second, c.until, "n[0001-0158]")
		if got := r.owes("job small", ""); got != c.owed {
			t.Errorf("%s: owed is %v", c.name, got)
		}
		if got := r.judge().Scores.MisplacedPct; got != misplaced {
			t.Errorf("%s: the hang moves misplaced_pct from %v to %v", c.name, misplaced, got)
		}
	}
}

func TestAReplacedMoveExcusesOnlyUntilItsNodesArrive(t *testing.T) {
	for _, c := range []struct {
		name          string
		again         []int
		arrives, owed bool
	}{
		{"all are moved again", []int{159, 160}, false, true},
		{"one is, and the other arrives", []int{160}, true, true},
		{"one is, and the other never arrives", []int{160}, false, false},
	} {
		r := tightRun(t)
		r.set(159, 160, 2*second, onward, 1200)
		if c.arrives {
			r.edit(159, 159, 4*second, onward, func(row *record.Row) { row.Enclave = r.Settings.EnclaveIndex("e001") })
		}
		move := func(nodes []int, to string, at int64) *record.Request {
			return r.ask(scenario.Event{Do: scenario.Move, Nodes: nodes, To: to}, at, r.books(at, 320_000, 192_000, 64_000, 64_000))
		}
		move([]int{159, 160}, "e001", 2*second)
		move(c.again, "e002", 3*second).DoneUS = new(zero + 5*second)
		if got := r.owes("job small", "10 s of 20"); got != c.owed {
			t.Errorf("%s: owed is %v", c.name, got)
		}
	}
}

func TestAJobWithTheLockstepHintIsOwedOnlyItsPace(t *testing.T) {
	for _, c := range []struct {
		hint  bool
		other int32
		owed  bool
	}{{true, 1600, false}, {true, 1200, true}, {false, 1600, true}} {
		r := tightRun(t)
		r.Scenario.Jobs[1].Range.Lockstep = c.hint
		r.Scenario.Machine.Circuits = []scenario.Circuit{{Name: "rack", Nodes: []int{160}, Limit: 1600}}
		r.set(160, 160, 0, onward, 1600)
		r.set(159, 159, 0, onward, c.other)
		if got := r.owes("job small", ""); got != c.owed {
			t.Errorf("%+v: owed is %v", c, got)
		}
	}
}

func TestTheLeadOfAJobInLockstepIsOwedToNobody(t *testing.T) {
	for setting, owed := range map[int32]bool{1600: false, 1550: true} {
		r := tightRun(t)
		r.Scenario.Jobs[0].Range.Lockstep = true
		r.Scenario.Machine.Circuits = []scenario.Circuit{{Name: "rack", Nodes: []int{1}, Limit: 1600}}
		r.set(1, 1, 0, onward, 1600)
		r.set(2, 158, 0, onward, setting)
		r.set(159, 160, 0, onward, 3100)
		if violations := r.judge().Promises[Reuse].Violations; len(violations) > 0 != owed {
			t.Errorf("at %d W: %v", setting, violations)
		}
	}
}
