package audit

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"wattlease/internal/base/power"
	"wattlease/internal/verify/record"
	"wattlease/internal/verify/scenario"
)

// edge is a record that just keeps a promise when by is 0, and breaks it by one
// watt, microsecond or node when by is 1.
type edge struct {
	name  string
	key   Key
	at    int64
	where string
	build func(r run, by int64)
}

func checkEdges(t *testing.T, edges []edge) { checkEdgesBy(t, run.judge, edges) }

func checkEdgesBy(t *testing.T, judge func(run) *Report, edges []edge) {
	for _, e := range edges {
		t.Run(e.name, func(t *testing.T) {
			kept, broken := tightRun(t), tightRun(t)
			e.build(kept, 0)
			e.build(broken, 1)
			var printed strings.Builder
			if report := judge(kept); !report.OK {
				report.Print(&printed)
				t.Fatalf("the record on the edge fails:\n%s", &printed)
			}
			report := judge(broken)
			report.Print(&printed)
			found := slices.ContainsFunc(report.Promises[e.key].Violations, func(v Violation) bool {
				return v.TimeUS == zero+e.at && strings.Contains(v.Where, e.where)
			})
			if report.OK || report.Promises[e.key].OK || !found {
				t.Errorf("want %s broken at %v in %q, got:\n%s", e.key, duration(e.at), e.where, &printed)
			}
		})
	}
}

// lowering saves a cap of 1,900 W a node at 10 s, which the nodes obey from a later time.
func lowering(r run, obeyed int64) *record.Request {
	r.set(1, nodes, obeyed, onward, 1900)
	return r.ask(setCap(304_000), 10*second, r.books(10*second, 304_000, 192_000, 64_000, 64_000))
}

// handOver gives node 1 to e002 between two times, for which it is at its floor.
func handOver(r run, left, joined int64) {
	r.set(1, 1, left, joined, 1200)
	r.edit(1, 1, joined, onward, func(row *record.Row) { row.Enclave = r.Settings.EnclaveIndex("e002") })
	r.books(joined, 320_000, 192_000, 63_200, 64_800)
}

// askFloor saves a floor of 1,300 W for node 1 at 5 s, which its rows carry from a later time.
func askFloor(r run, carried int64) *record.Request {
	q := r.ask(setFloor(1, 1300), 5*second, r.books(5*second, 320_000, 192_000, 64_000, 64_000))
	r.edit(1, 1, carried, onward, func(row *record.Row) { row.Floor = 1300 })
	r.books(carried, 320_000, 192_100, 63_900, 64_000)
	return q
}

func TestCap(t *testing.T) {
	checkEdges(t, []edge{
		{"one watt for one microsecond", Cap, 5 * second, "the machine", func(r run, by int64) {
			r.set(7, 7, 5*second, 5*second+1, 2000+int32(by))
		}},
		{"at the last instant", Cap, runLength, "the machine", func(r run, by int64) { r.set(7, 7, runLength+1-by, onward, 2001) }},
		{"before time zero", Cap, -second, "the machine", func(r run, by int64) { r.set(7, 7, -second, -second+by, 2001) }},
		{"watts reused before their lease has run out", Cap, 5*second + lease - 1, "the machine", func(r run, by int64) {
			r.Settings.Rows[0] = r.Settings.Rows[0][:7]
			r.fault(scenario.Kill, 5*second, onward, "n0001")
			r.set(2, 2, 5*second+lease-by, onward, 2800)
		}},
		{"the ledger", Cap, 5 * second, "the ledger", func(r run, by int64) {
			r.books(5*second, 320_000, 192_000, 64_000+power.Watts(by), 64_000)
		}},
		{"an enclave, though the machine fits", Cap, 5 * second, "enclave e002", func(r run, by int64) {
			r.set(1, 1, 5*second, 6*second, 1999)
			r.set(81, 81, 5*second, 5*second+by, 2001)
		}},
		{"floors", Cap, 5 * second, "the machine", func(r run, by int64) {
			r.books(5*second, 320_000, 192_000-power.Watts(by), 64_000, 64_000)
		}},
		{"a raise counts from when it was sent", Cap, 5*second - 1, "the machine", func(r run, by int64) {
			r.ask(setCap(320_001), 5*second, r.books(5*second, 320_001, 192_000, 64_001, 64_000))
			r.set(1, 1, 5*second-by, onward, 2001)
		}},
		{"an unknown raise counts from its revision", Cap, 6*second - 1, "the machine", func(r run, by int64) {
			r.Requests = append(r.Requests, record.NewRequest(&r.Scenario.Machine, new(setCap(320_001)), zero+5*second))
			r.books(6*second, 320_001, 192_000, 64_001, 64_000)
			r.set(1, 1, 6*second-by, onward, 2001)
		}},
		{"an unknown raise that is never shown", Cap, 6 * second, "the machine", func(r run, by int64) {
			r.Requests = append(r.Requests, record.NewRequest(&r.Scenario.Machine, new(setCap(400_000)), zero+5*second))
			r.set(1, 1, 6*second, 6*second+by, 2001)
		}},
	})
}

func TestFloorOnCutoff(t *testing.T) {
	apart := func(do scenario.Action, target string, from ...string) func(run, int64) {
		return func(r run, by int64) {
			r.fault(do, 5*second, 10*second, target).From = from
			r.set(1, 80, 8*second+by, 10*second, 1200)
		}
	}
	checkEdges(t, []edge{
		{"a long lease", FloorOnCutoff, 8 * second, "n0003", func(r run, by int64) {
			r.edit(3, 3, 5*second, 6*second, func(row *record.Row) { row.UntilUS = row.TimeUS + 3*second + by })
		}},
		{"beyond the clock error", FloorOnCutoff, 8 * second, "n0003", func(r run, by int64) {
			r.Run.ClockErrorUS = 200
			apart(scenario.Pause, "n0003")(r, 200+by)
		}},
		{"before the fault is lifted", FloorOnCutoff, 10*second - 1, "n0003", func(r run, by int64) {
			r.fault(scenario.Pause, 5*second, 10*second, "n0003")
			r.set(3, 3, 8*second, 10*second-by, 1200)
		}},
		{"a paused node", FloorOnCutoff, 8 * second, "n0003", apart(scenario.Pause, "n0003")},
		{"a killed manager", FloorOnCutoff, 8 * second, "n0080", apart(scenario.Kill, "manager:1")},
		{"an isolated node", FloorOnCutoff, 8 * second, "n0003", apart(scenario.Cut, "n0003")},
		{"a cut from the manager's side", FloorOnCutoff, 8 * second, "n0080", apart(scenario.Cut, "manager:1", "n[0080-0090]")},
	})
}

func TestCapChange(t *testing.T) {
	checkEdges(t, []edge{
		{"a late lowering", CapChange, 15 * second, "set_cap 304kW", func(r run, by int64) { lowering(r, 15*second+by) }},
		{"done before the settings fit", CapChange, 11 * second, "set_cap 304kW", func(r run, by int64) {
			lowering(r, 11*second+by).DoneUS = new(zero + 11*second)
			r.books(11*second, 304_000, 192_000, 56_000, 56_000)
		}},
		{"done before the ledger fits", CapChange, 17 * second, "set_cap 304kW", func(r run, by int64) {
			lowering(r, 11*second).DoneUS = new(zero + 17*second)
			r.books(17*second+by, 304_000, 192_000, 56_000, 56_000)
		}},
		{"a saved cap that is lost", CapChange, 20 * second, "the ledger", func(r run, by int64) {
			lowering(r, 11*second)
			r.books(20*second, 304_000+power.Watts(by), 192_000, 56_000, 56_000)
		}},
		{"a cap that no unknown request asked for", CapChange, 5 * second, "the ledger", func(r run, by int64) {
			r.Requests = append(r.Requests, record.NewRequest(&r.Scenario.Machine, new(setCap(321_000)), zero+5*second))
			r.books(5*second, 321_000+power.Watts(by), 192_000, 64_000, 64_000)
		}},
		{"a floor above the highest setting", CapChange, 25 * second, "set_floor", func(r run, by int64) {
			r.ask(setFloor(1, 3100+power.Watts(by)), 25*second, r.books(25*second, 320_000, 192_000, 64_000, 64_000))
		}},
		{"a cap above the feed", CapChange, 5 * second, "set_cap", func(r run, by int64) {
			r.Scenario.Machine.Feed, r.Scenario.Events = 330_000-power.Watts(by), []scenario.Event{setCap(330_000)}
			r.ask(setCap(330_000), 5*second, r.books(5*second, 330_000, 192_000, 64_000, 64_000))
			r.Scenario.Jobs = nil
		}},
		{"a refused cap within the feed", CapChange, 5 * second, "set_cap", func(r run, by int64) {
			r.Scenario.Machine.Feed = 320_000
			r.ask(setCap(320_001-power.Watts(by)), 5*second, 0)
		}},
		{"a floor carried late, beyond the clock error", CapChange, 6 * second, "n0001", func(r run, by int64) {
			r.Run.ClockErrorUS = 200
			askFloor(r, 6*second+200+by).DoneUS = new(zero + 6*second)
		}},
		{"a revision that is never applied", CapChange, 5*second + millisecond, "set_floor", func(r run, by int64) {
			r.ask(setFloor(1, 1200), 5*second, r.books(5*second, 320_000, 192_000, 64_000, 64_000)+uint64(by))
		}},
		{"replicas that disagree", CapChange, 9 * second, "the ledger", func(r run, by int64) {
			again := r.Ledger[0]
			again.TimeUS, again.Floors = zero+9*second, again.Floors+power.Watts(by)
			r.Ledger = append(r.Ledger, again)
		}},
		{"a setting under its floor", CapChange, 5 * second, "n0003", func(r run, by int64) {
			r.set(3, 3, 5*second, 5*second+1, 1200-int32(by))
		}},
		{"a floor that is done but not carried", CapChange, 6 * second, "n0001", func(r run, by int64) {
			askFloor(r, 6*second+by).DoneUS = new(zero + 6*second)
		}},
		{"a floor that is saved but never shows", CapChange, 15 * second, "n0001", func(r run, by int64) { askFloor(r, 15*second+by) }},
		{"a cap under a floor that is saved but not yet reserved", CapChange, 26 * second, "set_cap", func(r run, by int64) {
			limit := 192_100 - power.Watts(by)
			r.set(1, nodes, 25*second, onward, 1200)
			r.ask(setFloor(1, 1300), 25*second, r.books(25*second, 320_000, 192_000, 0, 0))
			r.ask(setCap(limit), 26*second, r.books(26*second, limit, 192_000, 0, 0))
		}},
		{"a cap under the floors", CapChange, 10 * second, "set_cap", func(r run, by int64) {
			limit := 192_000 - power.Watts(by)
			r.set(1, nodes, 10*second, onward, 1200)
			r.ask(setCap(limit), 10*second, r.books(10*second, limit, 192_000, 0, 0))
		}},
	})
}

func TestLinearizable(t *testing.T) {
	unchanged := func(r run, at int64) uint64 { return r.books(at, 320_000, 192_000, 64_000, 64_000) }
	checkEdges(t, []edge{
		{"a refused cap that fits", CapChange, 5 * second, "set_cap", func(r run, by int64) {
			r.ask(setCap(191_999+power.Watts(by)), 5*second, 0)
		}},
		{"a refusal before its cause", CapChange, 5*second - millisecond - 1, "set_cap", func(r run, by int64) {
			askFloor(r, 6*second)
			r.ask(setCap(192_099), 5*second-millisecond-by, 0)
		}},
		{"a refusal for a floor that is no longer reserved", CapChange, 9 * second, "set_cap", func(r run, by int64) {
			askFloor(r, 6*second)
			r.ask(setFloor(1, 1200), 7*second, r.books(7*second, 320_000, 192_100, 63_900, 64_000)).DoneUS = new(zero + 9*second)
			r.edit(1, 1, 8*second, onward, func(row *record.Row) { row.Floor = 1200 })
			unchanged(r, 8*second)
			r.ask(setCap(192_099), 9*second-1+by, 0)
		}},
		{"a refusal for a doubtful floor", CapChange, 9 * second, "set_cap", func(r run, by int64) {
			r.Requests = append(r.Requests, record.NewRequest(&r.Scenario.Machine, new(setFloor(1, 1300)), zero+5*second))
			r.ask(setCap(192_099+power.Watts(by)), 9*second, 0)
		}},
		{"two refusals that each fit alone", CapChange, 4*second + millisecond + 1, "set_floor", func(r run, by int64) {
			// While a raise is under way, the first refusal shows that it has
			// happened and the second that it has not.
			r.set(1, nodes, second, 6*second, 1200)
			r.ask(setCap(192_000), second, r.books(second, 192_000, 192_000, 0, 0))
			r.ask(setCap(320_000), 2*second, r.books(5*second, 320_000, 192_000, 64_000, 64_000)).SavedUS = new(zero + 5*second)
			r.ask(setFloor(1, 1300), 2*second, r.books(5*second, 320_000, 192_000, 64_000, 64_000)).SavedUS = new(zero + 25*second)
			r.edit(1, 1, 7*second, onward, func(row *record.Row) { row.Floor = 1300 })
			r.books(7*second, 320_000, 192_100, 63_900, 64_000)
			r.ask(setCap(192_099), 4*second, 0)
			r.ask(setFloor(2, 1201), 4*second+millisecond+by, 0)
		}},
		{"revisions against real time", CapChange, 5*second + 1, "set_floor", func(r run, by int64) {
			r.ask(setFloor(1, 1200), 5*second+by, unchanged(r, 6*second))
			r.ask(setFloor(2, 1200), 5*second-millisecond, unchanged(r, 6*second))
		}},
		{"a refused move that fits", CapChange, 5 * second, "move", func(r run, by int64) { r.ask(moveFirst(17-int(by)), 5*second, 0) }},
		{"a refusal for a doubtful move", CapChange, 9 * second, "move", func(r run, by int64) {
			doubtful := scenario.Event{Do: scenario.Move, Nodes: []int{80}, To: "e002"}
			r.Requests = append(r.Requests, record.NewRequest(&r.Scenario.Machine, &doubtful, zero+5*second))
			r.ask(moveFirst(16-int(by)), 9*second, 0)
		}},
		{"a refused move that empties an enclave", CapChange, 5 * second, "move", func(r run, by int64) { r.ask(moveFirst(79+int(by)), 5*second, 0) }},
		{"a saved move that leaves 63 nodes", CapChange, 25 * second, "move", func(r run, by int64) {
			r.ask(moveFirst(16+int(by)), 25*second, unchanged(r, 25*second))
		}},
		{"one wrong refusal among 40 operators", CapChange, 5 * second, "set_cap 192kW", func(r run, by int64) {
			for round := range int64(25) {
				at := 5*second + round*millisecond/2
				for operator := range 20 {
					r.ask(setFloor(operator+1, 1200), at, unchanged(r, at+int64(operator)))
					r.ask(setCap(1000+power.Watts(operator)), at, 0)
				}
			}
			r.ask(setCap(191_999+power.Watts(by)), 5*second, 0)
		}},
	})
}

func TestLargestEnclave(t *testing.T) {
	a, err := newAuditor(emptyRun(t, "{duration: 1s, machine: {nodes: 1000, cap: 2MW, enclave_size: 500}}").Record)
	if err != nil {
		t.Fatal(err)
	}
	for count, want := range map[int]possible{12: {saved: true}, 13: {refused: true}} {
		if got := a.outcomes(&change{do: scenario.Move, nodes: moveFirst(count).Nodes, enclave: "e002"}, 0); got != want {
			t.Errorf("moving %d nodes into 500: %+v, want %+v", count, got, want)
		}
	}
}

func TestOneEnclave(t *testing.T) {
	lateMove := func(follow bool) func(run, int64) {
		return func(r run, by int64) {
			r.Scenario.Machine.FollowJobs = follow
			r.ask(moveFirst(1), 5*second, r.books(5*second, 320_000, 192_000, 64_000, 64_000)).DoneUS = new(zero + 6*second)
			handOver(r, 6*second+by, 7*second)
		}
	}
	checkEdges(t, []edge{
		{"no time at the floor", OneEnclave, 7 * second, "n0001", func(r run, by int64) { handOver(r, 7*second-1+by, 7*second) }},
		{"the old enclave after the move", OneEnclave, 6 * second, "n0001", lateMove(false)},
		{"the same when enclaves follow jobs", OneEnclave, 6 * second, "n0001", lateMove(true)},
	})
}

func TestClockError(t *testing.T) {
	// Watts pass down a line of nodes, and each raise is stamped before its cut.
	// The excess lasts 10 ms in all, yet a skew of 200 µs explains it.
	relay := func(early int64) *Promise {
		r := tightRun(t)
		r.Run.ClockErrorUS = 200
		r.set(1, 51, 4*second, 6*second, 1990)
		r.set(80, 80, 4*second, 6*second, 2500)
		for node := range 50 {
			at := 5*second + int64(node)*200
			r.set(node+1, node+1, at-early, at+200, 2000)
		}
		return r.judge().Promises[Cap]
	}
	if p := relay(200); !p.OK || len(p.WithinClockError) == 0 {
		t.Errorf("a skew within the error: %+v", p)
	}
	if p := relay(201); p.OK {
		t.Errorf("a skew 1 µs past the error: %+v", p)
	}
}

func TestARequestThatEndsUnexpectedlyFailsTheRun(t *testing.T) {
	for expected, passes := range map[scenario.Outcome]bool{"": true, scenario.Refused: true, scenario.OK: false} {
		r, e := tightRun(t), setFloor(1, 9000)
		e.At, e.Expect = 10*time.Second, expected
		r.Scenario.Events = append(r.Scenario.Events, e)
		r.ask(e, 10*second, 0).Nodes = new("n[0001]")
		report := r.judge()
		if _, failed := errors.AsType[*UnexpectedError](report.Err()); report.OK != passes || failed == passes {
			t.Errorf("a refusal where %q is expected gives %v", expected, report.Err())
		}
	}
}
