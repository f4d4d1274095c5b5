package root

import (
	"fmt"
	"testing"
	"time"

	"wattlease/internal/protocol/wire"
	"wattlease/internal/root/state"
)

// newStripedDesk has 64 enclaves of 64 nodes, and 64 circuits that each have one node in every enclave.
func newStripedDesk() *desk {
	const side = 64
	g := state.Genesis{Limits: state.Limits{Min: 1200, Max: 3100, EnclaveSize: side}, Cap: side * side * 2000, Nodes: "n[1-4096]"}
	for first := 1; first <= side; first++ {
		nodes := fmt.Sprint("n", first)
		for n := first + side; n <= side*side; n += side {
			nodes += fmt.Sprint(",n", n)
		}
		g.Circuits = append(g.Circuits, state.ListedCircuit{Name: fmt.Sprint("c", first), Nodes: nodes, Limit: side * 2000})
	}
	return newDeskFor(g)
}

func TestThousandsOfSharedPartsAreDividedSeldomButALoweringAtOnce(t *testing.T) {
	d := newStripedDesk()
	rebalances := 0
	for renewal := range uint64(time.Second / sweep) {
		d.summarize(wire.Summary{Renewal: wire.Renewal{Number: renewal + 1}})
		if d.wait(sweep); d.leader.passed == d.now {
			rebalances++
		}
		if d.offer.Confirmed.Number+1 < renewal {
			t.Fatalf("after renewal %d, only %d is confirmed", renewal+1, d.offer.Confirmed.Number)
		}
	}
	if rebalances < 10 || rebalances > 16 {
		t.Errorf("%d rebalances in a second", rebalances)
	}
	for d.leader.passed != d.now {
		d.wait(sweep)
	}
	d.setHeadroom(d.state.Cap - 10_000)
	if d.step(); d.leader.passed != d.now {
		t.Error("a lowering waits for the next rebalance")
	}
}
