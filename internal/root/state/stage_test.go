package state

import (
	"testing"

	"wattlease/internal/protocol/wire"
)

func TestANodeGoesThroughItsStages(t *testing.T) {
	a := newAsked(t)
	expect := func(want Stage) {
		t.Helper()
		if got := a.registered("n001").Stage(); got != want {
			t.Fatalf("the stage is %d, not %d", got, want)
		}
	}
	expect(On)
	off := a.ask(Request{Kind: NodesOff, Nodes: "n001"}, "")
	expect(GoingOff)
	a.tell(Update{Progress: []Progress{{Fence: a.Enclave("e001").Fence, Step: wire.Step{Node: "n001", Released: off}}}})
	expect(Off)
	a.tell(Update{Leases: []Lease{{Enclave: "e001", Offer: a.Headroom(), Held: a.Headroom()}}})
	a.ask(Request{Kind: NodesOn, Nodes: "n001"}, "")
	expect(Entering)
	a.tell(Update{Leases: []Lease{{Enclave: "e001"}}})
	expect(On)
	a.ask(Request{Kind: RemoveNodes, Nodes: "n001"}, "")
	expect(BeingRemoved)
}
