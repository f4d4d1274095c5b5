package audit

import (
	"math"
	"testing"
	"time"

	"wattlease/internal/base/power"
	"wattlease/internal/verify/record"
	"wattlease/internal/verify/scenario"
)

// wire gives a tight run a rack that straddles its two enclaves, inside a row. Both are full.
func wire(r run) {
	m := &r.Scenario.Machine
	for _, c := range []struct{ name, nodes string }{{"rack", "n[0076-0085]"}, {"row", "n[0061-0100]"}} {
		nodes, _ := m.ParseNodes(c.nodes)
		m.Circuits = append(m.Circuits, scenario.Circuit{Name: c.name, Nodes: nodes, Limit: power.Watts(2000 * len(nodes))})
	}
}

func setLimit(circuit string, limit power.Watts) scenario.Event {
	return scenario.Event{Do: scenario.SetLimit, Circuit: circuit, Limit: limit}
}

// limitInBooks adds a revision that sets a circuit's limit, and returns its number.
func (r run) limitInBooks(at int64, circuit string, limit power.Watts) uint64 {
	revision := r.books(at, 320_000, 192_000, 64_000, 64_000)
	for i := len(r.Ledger) - 2; i < len(r.Ledger); i++ {
		r.Ledger[i].Limits = map[string]power.Watts{circuit: limit}
	}
	return revision
}

// lowerRack saves a limit of 1,900 W a node at 10 s, which the nodes obey from a later time.
func lowerRack(r run, obeyed int64) *record.Request {
	r.set(76, 85, obeyed, onward, 1900)
	return r.ask(setLimit("rack", 19_000), 10*second, r.limitInBooks(10*second, "rack", 19_000))
}

// shift moves watts from one node to another of its enclave, for a time.
func shift(r run, from, to int, begin, end int64, watts int32) {
	r.set(from, from, begin, end, 2000-watts)
	r.set(to, to, begin, end, 2000+watts)
}

func TestCircuitsOnTheEdge(t *testing.T) {
	const settle = 100 * millisecond
	slow := func(r run) { r.Scenario.Machine.Device.Settle = 100 * time.Millisecond }
	edges := []edge{
		{"1 W over a rack for 1 µs", Cap, 5 * second, "circuit rack", func(r run, by int64) {
			shift(r, 61, 76, 5*second, 5*second+1, int32(by))
		}},
		{"1 W over a row for 1 µs", Cap, 5 * second, "circuit row", func(r run, by int64) {
			shift(r, 1, 61, 5*second, 5*second+1, int32(by))
		}},
		{"a watt is reused in a rack before it has settled", Cap, 5*second + settle - 1, "circuit rack", func(r run, by int64) {
			slow(r)
			r.set(1, 1, 0, onward, 1999)
			r.set(77, 77, 5*second, onward, 1999)
			r.set(76, 76, 5*second+settle-by, onward, 2001)
		}},
		{"a lowering takes 5 s", CapChange, 15 * second, "set_limit", func(r run, by int64) { lowerRack(r, 15*second+by) }},
		{"settings get no more on a slow device", CapChange, 15 * second, "set_limit", func(r run, by int64) {
			slow(r)
			lowerRack(r, 15*second+by)
		}},
		{"done before the bounds fit", CapChange, 11*second + settle - 1, "set_limit", func(r run, by int64) {
			slow(r)
			lowerRack(r, 11*second).DoneUS = new(zero + 11*second + settle - by)
		}},
		{"a raise counts once it is sent", Cap, 10*second - 1, "circuit rack", func(r run, by int64) {
			r.ask(setLimit("rack", 20_001), 10*second, r.limitInBooks(11*second, "rack", 20_001))
			shift(r, 61, 76, 10*second-by, onward, 1)
		}},
		{"an unknown raise counts once the ledger shows it", Cap, 11*second - 1, "circuit rack", func(r run, by int64) {
			r.Requests = append(r.Requests, record.NewRequest(&r.Scenario.Machine, new(setLimit("rack", 20_001)), zero+10*second))
			r.limitInBooks(11*second, "rack", 20_001)
			shift(r, 61, 76, 11*second-by, onward, 1)
		}},
		{"a raise of one circuit is none of another", Cap, 12 * second, "circuit rack", func(r run, by int64) {
			r.ask(setLimit("row", 90_000), 10*second, r.limitInBooks(10*second, "row", 90_000))
			shift(r, 61, 76, 12*second, onward, int32(by))
		}},
		{"the ledger has another limit than was saved", CapChange, 10 * second, "the ledger", func(r run, by int64) {
			r.ask(setLimit("rack", 21_000), 10*second, r.limitInBooks(10*second, "rack", 21_000+power.Watts(by)))
		}},
		{"the ledger leaves a saved limit out", CapChange, 10 * second, "the ledger", func(r run, by int64) {
			r.ask(setLimit("rack", 20_000+power.Watts(by)), 10*second, r.books(10*second, 320_000, 192_000, 64_000, 64_000))
		}},
		{"a limit changes unasked", CapChange, 10 * second, "the ledger", func(r run, by int64) {
			r.limitInBooks(10*second, "row", 80_000+power.Watts(by))
		}},
		{"two replicas differ on a limit", CapChange, 10*second + 300, "the ledger", func(r run, by int64) {
			r.limitInBooks(10*second, "row", 80_000)
			r.Ledger[len(r.Ledger)-2].Limits = map[string]power.Watts{"row": 80_000 + power.Watts(by), "rack": 20_000}
		}},
		{"a limit that fits the floors is refused", CapChange, 10 * second, "set_limit", func(r run, by int64) {
			r.ask(setLimit("rack", 11_999+power.Watts(by)), 10*second, 0)
			r.ask(setLimit("no such rack", 50_000), 10*second, 0)
		}},
		{"a limit under the floors is saved", CapChange, 29 * second, "set_limit", func(r run, by int64) {
			limit := 12_000 - power.Watts(by)
			r.ask(setLimit("rack", limit), 29*second, r.limitInBooks(29*second, "rack", limit))
		}},
		{"a limit is saved under a floor that a cut-off node still has", CapChange, 27 * second, "set_limit", func(r run, by int64) {
			r.ask(setFloor(80, 1300), 20*second, r.books(20*second, 320_000, 192_100, 63_900, 64_000))
			r.edit(80, 80, 20*second, onward, func(row *record.Row) { row.Floor = 1300 })
			r.ask(setFloor(80, 1200), 26*second, r.books(26*second, 320_000, 192_100, 63_900, 64_000))
			limit := 12_100 - power.Watts(by)
			revision := r.books(27*second, 320_000, 192_100, 63_900, 64_000)
			r.Ledger[len(r.Ledger)-1].Limits = map[string]power.Watts{"rack": limit}
			r.ask(setLimit("rack", limit), 27*second, revision)
		}},
		{"a floor that fits its circuits is refused", CapChange, 10 * second, "set_floor", func(r run, by int64) {
			r.ask(scenario.Event{Do: scenario.SetFloor, Nodes: r.Scenario.Machine.Circuits[0].Nodes, Floor: 2001 - power.Watts(by)}, 10*second, 0)
		}},
		{"a floor over a lowered limit is saved", CapChange, 29 * second, "set_floor", func(r run, by int64) {
			r.ask(setLimit("rack", 12_100), 28*second, r.limitInBooks(28*second, "rack", 12_100))
			r.ask(setFloor(80, 1300+power.Watts(by)), 29*second, r.books(29*second, 320_000, 192_000, 64_000, 64_000))
		}},
	}
	for i, e := range edges {
		edges[i].build = func(r run, by int64) {
			wire(r)
			e.build(r, by)
		}
	}
	checkEdges(t, edges)
}

func TestALoweredCircuitLiftsTheIdealElsewhere(t *testing.T) {
	r := tightRun(t)
	wire(r)
	lowerRack(r, 10*second+40*millisecond)
	report := r.judge()
	// For 20 s of the 30, the 1,000 W that the rack gave up reach no other node.
	if want := 100 * 1000.0 / 320_000 * 20 / 30; math.Abs(report.Scores.MisplacedPct-want) > 1e-6 {
		t.Errorf("misplaced_pct is %v, want %v", report.Scores.MisplacedPct, want)
	}
	if s := report.Scores; s.LimitMS != (Waits{1, 40, 40, 40}) || s.LowerMS.N != 0 {
		t.Errorf("limit_ms is %v and lower_ms %v, want one wait of 40 ms and none", s.LimitMS, s.LowerMS)
	}
}

func TestACircuitsLeastMargin(t *testing.T) {
	r := tightRun(t)
	wire(r)
	r.Scenario.Machine.Circuits[1].Limit += 500
	shift(r, 1, 76, 5*second, 5*second+1, 7)
	if got := r.judge().Circuits; got[0].Least != -7 || got[1].Least != 493 {
		t.Errorf("got %+v, want -7 W and 493 W", got)
	}
}
