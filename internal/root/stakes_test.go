package root

import (
	"fmt"
	"testing"
	"time"

	"wattlease/internal/base/datasheet"
	"wattlease/internal/base/power"
	"wattlease/internal/protocol/water"
	"wattlease/internal/protocol/wire"
	"wattlease/internal/root/state"
)

// A rebalance for each summary kept the leader of 200 enclaves busy all the time.
func TestOnlyWattsThatPayForItHurryARebalance(t *testing.T) {
	for moved, hurries := range map[power.Watts]bool{1: false, 10_000: true} {
		d := newDesk(datasheet.Ideal)
		wants := new(water.Curve)
		wants[len(wants)-1] = 1_000_000
		summary := wire.Summary{Tenure: d.leader.enclaves[0].tenure.Tenure, Renewal: wire.Renewal{Number: 1}, Uses: []wire.Use{{Wants: wants}}}
		d.summarize(summary)
		d.wait(3 * sweep)
		d.step()
		summary.Renewal.Number, summary.Uses[0].Stuck = 2, moved
		d.Receive(d.now, d.offerTo, &summary)
		last := d.leader.passed
		if d.Step(d.now.Add(coalesce)); d.leader.passed > last != hurries {
			t.Errorf("after news of %v, the last rebalance was at %v, and the one before at %v", moved, d.leader.passed, last)
		}
	}
}

func TestNoticesShareACommitOnALargeMachineOfSlowDevices(t *testing.T) {
	slow := datasheet.Ideal
	slow.Settle = 100 * time.Millisecond
	d := newDeskFor(state.Genesis{Limits: state.Limits{Min: 1200, Max: 3100, MinEnclave: 1, EnclaveSize: 1}, Cap: 1_000_000, Nodes: "n[1-200]", Device: slow})
	d.wait(time.Second)
	d.step()
	d.commit()
	jobs := 0
	submit := func(request state.Request) (proposed int) {
		d.Submit(request, func(state.Result, error) {})
		d.now = d.now.Add(time.Millisecond)
		d.Step(d.now)
		return len(d.proposed)
	}
	start := func() (proposed int) {
		jobs++
		return submit(state.Request{Kind: state.StartJob, Name: fmt.Sprint("job", jobs), Nodes: fmt.Sprint("n", jobs)})
	}
	if first, second, third := start(), start(), start(); first != 1 || second != 1 || third != 1 {
		t.Fatalf("after each of three notices, %d, %d and %d were in the log", first, second, third)
	}
	if d.step(); len(d.proposed) != 3 {
		t.Fatalf("%d were in the log %v later", len(d.proposed), sweep)
	}
	if start(); submit(state.Request{Kind: state.SetCap, Watts: 900_000}) != 5 {
		t.Fatalf("a lowering left %d of 5 entries in the log", len(d.proposed))
	}
}
