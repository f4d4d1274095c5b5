package audit

import (
	"errors"
	"testing"

	"wattlease/internal/base/power"
	"wattlease/internal/verify/record"
	"wattlease/internal/verify/scenario"
)

func exitCode(err error) int {
	if _, broken := errors.AsType[*BrokenError](err); broken {
		return 1
	} else if err != nil {
		return 2
	}
	return 0
}

func TestDoctoredRecords(t *testing.T) {
	goBack := func(r run) {
		r.books(second, 320_000, 192_000, 64_000, 64_000)
		r.Ledger = append(r.Ledger, r.Ledger[0])
		r.Ledger[len(r.Ledger)-1].TimeUS = zero + 5*second
		for i := range r.Ledger {
			r.Ledger[i].Root = 1 + i%2
		}
	}
	unnamed := func(r run) { r.edit(1, 1, 0, onward, func(row *record.Row) { row.Manager = 0 }) }
	limitShownBy := func(r run, replicas int) {
		r.Scenario.Machine.Circuits = []scenario.Circuit{{Name: "rack", Nodes: []int{1, 2}, Limit: 5000}}
		r.ask(scenario.Event{Do: scenario.SetLimit, Circuit: "rack", Limit: 4500}, second, r.books(second, 320_000, 192_000, 64_000, 64_000))
		for i := range r.Ledger {
			r.Ledger[i].Root, r.Ledger[i].Revision = 1+i%2, uint64(1+i/2)
		}
		*r.Requests[0].Revision = 2
		for i := range replicas {
			r.Ledger[2+i].Limits = map[string]power.Watts{"rack": 4500}
		}
	}
	for name, c := range map[string]struct {
		exit  int
		build func(run)
	}{
		"a replica goes back":        {1, goBack},
		"it replays after a restart": {0, func(r run) { goBack(r); r.fault(scenario.Kill, 3*second, 4*second, "root:1") }},
		"another one restarted":      {1, func(r run) { goBack(r); r.fault(scenario.Kill, 3*second, 4*second, "root:2") }},
		"both replicas show a limit": {0, func(r run) { limitShownBy(r, 2) }},
		"one replica lacks a limit":  {1, func(r run) { limitShownBy(r, 1) }},
		"no manager, cut from all":   {1, func(r run) { unnamed(r); r.fault(scenario.Cut, second, 7*second, "n0001") }},
		"no manager, cut from one": {2, func(r run) {
			unnamed(r)
			r.fault(scenario.Cut, second, 7*second, "n0001").From = []string{"manager:2"}
		}},
		"a held device":                 {2, func(r run) { r.Run.DevicesHeld = true }},
		"nodes cut for a held device":   {2, func(r run) { r.Run.DevicesHeld = true; r.set(1, nodes, 0, onward, 1200) }},
		"nodes cut for a limit by hand": {2, func(r run) { r.Run.ByHand = true; r.set(1, nodes, 0, onward, 1200) }},
		"a visitor's cap above the feed": {2, func(r run) {
			r.Scenario.Machine.Feed = 325_000
			r.ask(setCap(330_000), 29*second, r.books(29*second, 330_000, 192_000, 64_000, 64_000))
		}},
	} {
		r := tightRun(t)
		c.build(r)
		if err := r.judge().Err(); exitCode(err) != c.exit {
			t.Errorf("%s: got %v, want exit code %d", name, err, c.exit)
		}
	}
}
