package root

import (
	"fmt"
	"testing"

	"wattlease/internal/protocol/water"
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

func TestADivisionThatNeverEndsCostsNoRenewalAndNoLowering(t *testing.T) {
	d := newStripedDesk()
	wants := new(water.Curve)
	for knot := range wants {
		wants[knot] = 1900
	}
	renew := func() {
		s := wire.Summary{Renewal: wire.Renewal{Number: uint64(d.now)}, Roster: d.state.Revision, Uses: stuck(0)}
		for _, p := range d.state.Enclaves[0].Parts {
			s.Uses = append(s.Uses, wire.Use{Part: p.ID, Wants: wants})
		}
		d.summarize(s)
		if d.wait(5 * sweep); d.offer.Confirmed != s.Renewal {
			t.Fatalf("renewal %d is not confirmed", s.Renewal.Number)
		}
	}
	renew()
	part := d.leader.enclaves[0].lines[1]
	if d.offer.Headroom < 64*800 || part.Offer() < 800 {
		t.Fatalf("offered %v, and %v in a part", d.offer.Headroom, part.Offer())
	}
	d.holdWork()
	d.step()
	d.config.Helper = nil // so that it has only the division
	d.save(state.Request{Kind: state.SetCap, Watts: 64*64*1200 + 50_000})
	d.save(state.Request{Kind: state.SetLimit, Name: d.state.Enclaves[0].Parts[0].Circuit.Name, Watts: 64*1200 + 500})
	renew()
	if d.leader.dividing.stage != running || d.offer.Headroom > 50_000 || part.Offer() != 500/64 || part.Target() != 500/64 { // all 64 parts had even targets
		t.Errorf("offered %v, and %v in a part that aims at %v", d.offer.Headroom, part.Offer(), part.Target())
	}
}
