package state

import (
	"strings"
	"testing"

	"wattlease/internal/base/power"
	"wattlease/internal/testutil/allocated"
)

func TestAHistoryOfLongChangesKeepsSnapshotsSmall(t *testing.T) {
	a := newAsked(t)
	long := Request{Kind: SetCap, Watts: 1, Reason: strings.Repeat("x", 2000)}
	for i := range MaxHistory {
		if i == MaxHistory/2 {
			a = a.restored()
		}
		a.ask(long, UnderFloors)
	}
	size := 0
	bytes := allocated.By(func() { size = len(a.Snapshot()) })
	if size < maxHistoryText || size > maxHistoryText*5/4 || bytes > uint64(size)*3/2 {
		t.Errorf("a snapshot of %d bytes allocated %d", size, bytes)
	}
}

func TestReplacingACapCopiesLittleOfAFullHistory(t *testing.T) {
	a := newAsked(t)
	for range MaxHistory {
		a.ask(Request{Kind: SetCap, Watts: 1}, UnderFloors)
	}
	a.Apply(a.Revision+1, Command{Update: &Update{Leases: []Lease{{Enclave: "e001", Offer: 20_000, Held: 20_000}}}})
	lowering := a.ask(Request{Kind: SetCap, Watts: a.LowestCap()}, "")
	read := a.History
	bytes := allocated.By(func() { a.ask(Request{Kind: SetCap, Watts: power.Megawatt}, "") })
	if a.Outcome(lowering).ReplacedBy == 0 || read[len(read)-1].ReplacedBy != 0 || bytes > 1<<20 {
		t.Errorf("the lowering is %+v, a reader has %+v, and %d bytes were allocated", a.Outcome(lowering), read[len(read)-1], bytes)
	}
}

func TestAChangeThatHasLeftTheHistoryIsNotCalledEnforced(t *testing.T) {
	a := newAsked(t)
	a.Apply(a.Revision+1, Command{Update: &Update{Leases: []Lease{{Enclave: "e001", Offer: 20_000, Held: 20_000}}}})
	replaced := a.ask(Request{Kind: SetCap, Watts: a.LowestCap()}, "")
	waiting := a.ask(Request{Kind: MoveNodes, Nodes: "n001", To: "e002"}, "")
	kept := a.ask(Request{Kind: SetCap, Watts: power.Megawatt}, "")
	for range MaxHistory - 1 {
		a.ask(Request{Kind: SetCap, Watts: 1}, UnderFloors)
	}
	a = a.restored()
	for revision, want := range map[uint64]Outcome{replaced: {Forgotten: true}, waiting: {}, kept: {Enforced: true}} {
		if got := a.Outcome(revision); got != want {
			t.Errorf("revision %d is %+v, want %+v", revision, got, want)
		}
	}
}
