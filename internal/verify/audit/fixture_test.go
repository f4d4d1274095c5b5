package audit

import (
	"cmp"
	"slices"
	"testing"

	"wattlease/internal/base/power"
	"wattlease/internal/verify/record"
	"wattlease/internal/verify/scenario"
)

const (
	zero      = 1_000 * second
	runLength = 30 * second
	nodes     = 160
	lease     = 2800 * millisecond
)

// Two enclaves of 80 nodes, all busy. The cap gives each node 2,000 W.
const busyMachine = `
duration: 30s
machine: {nodes: 160, cap: 320kW, feed: 500kW, enclave_size: 80, roots: 3, managers: 2}
jobs:
  - {id: most, nodes: "n[0001-0158]", power: 3100}
  - {id: small, nodes: "n[0159-0160]", power: 3100}
`

// run builds a record. Its methods take times from time zero.
type run struct {
	*record.Record
	t *testing.T
}

func emptyRun(t *testing.T, text string) run {
	t.Helper()
	s, err := scenario.Parse([]byte(text))
	if err != nil {
		t.Fatal(err)
	}
	r := run{record.New(s), t}
	r.Run = record.Run{ZeroUS: zero, EndUS: zero + s.Duration.Microseconds()}
	return r
}

// tightRun keeps every promise with not a watt to spare. Enclave e00N is served
// by manager N, and every lease is renewed each second.
func tightRun(t *testing.T) run {
	r := emptyRun(t, busyMachine)
	for node := 1; node <= nodes; node++ {
		enclave := r.Settings.EnclaveIndex(r.Scenario.Machine.EnclaveOf(node))
		for at := zero - second; at <= zero+runLength; at += second {
			r.Settings.Rows[node-1] = append(r.Settings.Rows[node-1],
				record.Row{TimeUS: at, UntilUS: at + lease, Cap: 2000, Floor: 1200, Enclave: enclave, Manager: enclave + 1})
		}
	}
	r.books(-2*second, 320_000, 192_000, 64_000, 64_000)
	return r
}

// books adds the next revision, as two replicas write it, and returns its number.
func (r run) books(at int64, limit, floors, held1, held2 power.Watts) uint64 {
	revision := uint64(len(r.Ledger) + 1)
	for _, late := range []int64{300, 0} {
		r.Ledger = append(r.Ledger, record.Ledger{
			TimeUS: zero + at + late, Revision: revision, Cap: limit, Floors: floors,
			Held: map[string]power.Watts{"e001": held1, "e002": held2},
		})
	}
	return revision
}

// edit changes what nodes first to last hold from one time up to another.
func (r run) edit(first, last int, from, to int64, change func(*record.Row)) {
	for node := first; node <= last; node++ {
		rows := r.Settings.Rows[node-1]
		for _, at := range []int64{zero + from, zero + to} {
			if i, found := slices.BinarySearchFunc(rows, at, func(row record.Row, at int64) int { return cmp.Compare(row.TimeUS, at) }); !found {
				row := rows[i-1]
				row.TimeUS = at
				rows = slices.Insert(rows, i, row)
			}
		}
		for i := range rows {
			if (interval{zero + from, zero + to}).holds(rows[i].TimeUS) {
				change(&rows[i])
			}
		}
		r.Settings.Rows[node-1] = rows
	}
}

// onward is a time past the end of every run.
const onward = runLength + second

func (r run) set(first, last int, from, to int64, watts int32) {
	r.edit(first, last, from, to, func(row *record.Row) { row.Cap = watts })
}

// ask adds a request that is answered a millisecond later: saved, if it has a revision.
func (r run) ask(e scenario.Event, at int64, revision uint64) *record.Request {
	q := record.NewRequest(&r.Scenario.Machine, &e, zero+at)
	if answered := zero + at + millisecond; revision == 0 {
		q.Outcome, q.AnsweredUS = scenario.Refused, &answered
	} else {
		q.Outcome, q.SavedUS, q.Revision = scenario.OK, &answered, &revision
	}
	r.Requests = append(r.Requests, q)
	return &r.Requests[len(r.Requests)-1]
}

func (r run) fault(do scenario.Action, from, to int64, target ...string) *record.Fault {
	r.Faults = append(r.Faults, record.Fault{Do: do, FromUS: zero + from, ToUS: zero + to, Target: target})
	return &r.Faults[len(r.Faults)-1]
}

func (r run) judge() *Report {
	r.t.Helper()
	report, err := Judge(r.Record)
	if err != nil {
		r.t.Fatal(err)
	}
	return report
}

func setCap(limit power.Watts) scenario.Event { return scenario.Event{Do: scenario.SetCap, Cap: limit} }

func setFloor(node int, floor power.Watts) scenario.Event {
	return scenario.Event{Do: scenario.SetFloor, Nodes: []int{node}, Floor: floor}
}

// moveFirst moves the first count nodes to e002.
func moveFirst(count int) scenario.Event {
	e := scenario.Event{Do: scenario.Move, To: "e002"}
	for node := range count {
		e.Nodes = append(e.Nodes, node+1)
	}
	return e
}
