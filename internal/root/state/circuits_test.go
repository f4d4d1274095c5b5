package state

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"wattlease/internal/base/datasheet"
	"wattlease/internal/base/power"
	"wattlease/internal/protocol/wire"
)

// newWired has a rack with 10 nodes in each of e001 and e002, whose floors take 2 kW, in a row of 40.
func newWired(t *testing.T) (_ asked, rack *Circuit) {
	a := newAsked(t)
	a.ask(importOf("rack n[119-138] 3000", "row n[101-140] 8000"), "")
	return a, a.Circuit("rack")
}

// importOf takes lines of a name, a hostlist and watts.
func importOf(lines ...string) Request {
	r := Request{Kind: ImportCircuits, Circuits: make([]ListedCircuit, len(lines))}
	for i, line := range lines {
		c := &r.Circuits[i]
		must(fmt.Sscan(line, &c.Name, &c.Nodes, &c.Limit))
	}
	return r
}

// lease gives each of a circuit's parts that offer and as much held.
func (a asked) lease(c *Circuit, watts ...power.Watts) {
	var u Update
	for i, p := range c.Parts {
		u.PartLeases = append(u.PartLeases, PartLease{Enclave: p.Enclave.Name, Part: p.ID, Offer: watts[i], Held: watts[i]})
	}
	a.tell(u)
}

func (a asked) releaseNode(name string) {
	a.step(wire.Step{Node: name, Released: a.Node(name).Leaving})
}

func (a asked) wantRefusal(r Request, code Code, text string) *Refusal {
	a.t.Helper()
	a.ask(r, code)
	refusal := a.History[len(a.History)-1].Result.Refusal
	if !strings.Contains(refusal.Message, text) {
		a.t.Errorf("%q lacks %q", refusal.Message, text)
	}
	return refusal
}

func TestALoweringOfALimitCutsItsPartsInItsOwnEntry(t *testing.T) {
	a, rack := newWired(t)
	a.lease(rack, 600, 400)
	lowered := a.ask(Request{Kind: SetLimit, Name: "rack", Watts: 2500}, "")
	if first, second := rack.Parts[0], rack.Parts[1]; first.Offer != 300 || second.Offer != 200 || a.Enforced(lowered) {
		t.Fatalf("offers %d and %d, enforced %v", first.Offer, second.Offer, a.Enforced(lowered))
	}
	// A rebalance that was proposed before the lowering was seen.
	a.tell(Update{Leases: []Lease{{Enclave: "e001", Offer: 50, Held: 50}}, PartLeases: []PartLease{{Enclave: "e002", Part: rack.Parts[1].ID, Offer: 400, Held: 400}}})
	if rack.Parts[1].Offer != 200 || a.Held() != 0 {
		t.Fatal("a rebalance with a raise that no longer fits was applied")
	}
	if a.lease(rack, 300, 200); !a.Enforced(lowered) {
		t.Fatal("the parts fit, but the lowering is not enforced")
	}
}

func TestANewCircuitWaitsForAllThatItsEnclavesHold(t *testing.T) {
	a := newAsked(t)
	a.tell(Update{Leases: []Lease{{Enclave: "e001", Offer: 9000, Held: 9000}}})
	added := a.ask(Request{Kind: AddCircuit, Name: "rack", Nodes: "n[114-133]", Watts: 3000}, "")
	rack := a.Circuit("rack")
	if first, second := rack.Parts[0], rack.Parts[1]; first.Offer != 750 || second.Offer != 250 || rack.Held() != 9250 || a.Enforced(added) {
		t.Fatalf("parts %+v and %+v, enforced %v", first, second, a.Enforced(added))
	}
	if e := a.Enclave("e002"); e.Wired != added || e.Roster != added || a.Enclave("e003").Wired != 0 {
		t.Fatal("the wrong managers would learn of it")
	}
	if a.lease(rack, 750, 250); !a.Enforced(added) {
		t.Fatal("the parts fit, but the circuit is not enforced")
	}
}

func TestWhatUndoesAWaitingLimitReplacesIt(t *testing.T) {
	for name, c := range map[string]struct {
		next     Request
		replaces bool
	}{
		"a raise":         {Request{Kind: SetLimit, Name: "rack", Watts: 2600}, true},
		"a removal":       {Request{Kind: RemoveCircuit, Name: "rack"}, true},
		"other nodes":     {importOf("rack n[120-138] 2500"), true},
		"a lowering":      {Request{Kind: SetLimit, Name: "rack", Watts: 2400}, false},
		"the same nodes":  {importOf("rack n[130-138,119-129] 2500"), false},
		"another circuit": {Request{Kind: RemoveCircuit, Name: "row"}, false},
	} {
		a, _ := newWired(t)
		lowered := a.ask(Request{Kind: SetLimit, Name: "rack", Watts: 2500}, "")
		want, next := Outcome{}, a.ask(c.next, "")
		if c.replaces {
			want.ReplacedBy = next
		}
		if got := a.Outcome(lowered); got != want {
			t.Errorf("after %s the outcome is %+v", name, got)
		}
	}
}

func TestAnImportIsReplacedThoughTheRaisedCircuitHadObeyed(t *testing.T) {
	a, rack := newWired(t)
	row := a.Circuit("row")
	imported := a.ask(importOf("rack n[119-138] 2500", "row n[101-140] 5000"), "")
	a.lease(row, 500, 500)
	raised := a.ask(Request{Kind: SetLimit, Name: "row", Watts: 8000}, "")
	a.lease(row, 2000, 2000)
	if a.lease(rack, 250, 250); a.Outcome(imported) != (Outcome{ReplacedBy: raised}) || len(a.Pending) != 0 {
		t.Fatalf("outcome %+v, pending %+v", a.Outcome(imported), a.Pending)
	}
}

func TestAFloorIsPublishedOnlyOnceEachOfItsCircuitsHasRoom(t *testing.T) {
	a, rack := newWired(t)
	a.ask(Request{Kind: SetFloor, Nodes: "n[119,300]", Watts: 300}, "")
	if a.Node("n300").Published != 300 {
		t.Fatal("a node in no circuit waits for one")
	}
	if a.lease(rack, 400, 400); a.Node("n119").Published != 100 {
		t.Fatal("published while the row's watts were held")
	}
	if a.lease(a.Circuit("row"), 0, 0); a.Node("n119").Published != 300 || rack.Floors() != 2200 {
		t.Fatalf("published %v with floors of %v", a.Node("n119").Published, rack.Floors())
	}
}

func TestFloorsThatAreFoundAboveALimitLeaveNoRoom(t *testing.T) {
	a, rack := newWired(t)
	a.ask(Request{Kind: SetLimit, Name: "rack", Watts: 2150}, "")
	hardware := datasheet.Hardware{ID: 1, Sheet: *a.defaultSheet()}
	a.tell(Update{Heard: Group([]Announcement{{Node: "n119", Addr: address(1), Hardware: hardware, Floor: 300}})})
	a.ask(Request{Kind: SetFloor, Nodes: "n119", Watts: 251}, UnderFloors)
	a.ask(Request{Kind: SetFloor, Nodes: "n119", Watts: 250}, "")
	if n := a.Node("n119"); rack.Excess() != 50 || a.CircuitHeadroom(rack) != 0 || n.Published != 100 {
		t.Fatalf("excess %v, headroom %v, published %v", rack.Excess(), a.CircuitHeadroom(rack), n.Published)
	}
	a.ask(importOf("rack n[119-138] 2150", "row n[101-140] 7000"), "") // it leaves that limit as it is
}

func TestWhatTheFloorsWouldNotFitIsRefusedAndNamesTheCircuit(t *testing.T) {
	a, _ := newWired(t)
	a.ask(Request{Kind: NodesOff, Nodes: "n[119-120]"}, "")
	a.releaseNode("n119")
	a.releaseNode("n120")
	a.ask(Request{Kind: RemoveNodes, Nodes: "n120"}, "")
	a.ask(Request{Kind: SetLimit, Name: "rack", Watts: 1850}, "")
	for _, c := range []struct {
		request Request
		circuit string
		lowest  power.Watts
	}{
		{Request{Kind: SetLimit, Name: "rack", Watts: 1799}, "rack", 1800},
		{Request{Kind: SetFloor, Nodes: "n121", Watts: 151}, "rack", 1851},
		{Request{Kind: SetFloor, Nodes: "n[101-118,139-140]", Watts: 300}, "", 0},
		{Request{Kind: SetHardware, Nodes: "n121", Min: 200}, "rack", 1900},
		{Request{Kind: NodesOn, Nodes: "n119"}, "rack", 1900},
		{Request{Kind: AddNodes, Nodes: "n120"}, "rack", 1900},
		{Request{Kind: AddCircuit, Name: "new", Nodes: "n[101-102]", Watts: 599}, "new", 600},
		{importOf("rack n[118-138] 1850"), "rack", 2100},
		{importOf("row n[101-140] 7799"), "row", 7800},
	} {
		if c.circuit == "" {
			a.ask(c.request, "")
		} else if r := a.wantRefusal(c.request, UnderFloors, "circuit "+c.circuit); r.Circuit != c.circuit || r.LowestLimit != c.lowest {
			t.Errorf("%+v: got %+v, want %v", c.request, r, c.lowest)
		}
	}
}

func TestARemovedNodesFloorStaysInItsCircuitsUntilItIsOff(t *testing.T) {
	a, rack := newWired(t)
	a.ask(Request{Kind: RemoveNodes, Nodes: "n119"}, "")
	if a.releaseNode("n119"); rack.Floors() != 2000 {
		t.Fatalf("floors %v while its machine may run", rack.Floors())
	}
	if a.ask(Request{Kind: NodesOff, Nodes: "n119"}, ""); rack.Floors() != 1900 {
		t.Fatalf("floors %v once it is off", rack.Floors())
	}
	a.ask(importOf("rack n[119-138] 2900"), "") // the spreadsheet still names it
	if a.ask(Request{Kind: AddNodes, Nodes: "n119"}, ""); a.Node("n119").Circuit != rack {
		t.Fatal("it came back outside its rack")
	}
}

func TestAPartEndsWithItsLastMemberAndItsIDWithIt(t *testing.T) {
	a := newAsked(t)
	a.ask(Request{Kind: AddCircuit, Name: "pair", Nodes: "n[001-002]", Watts: 600}, "")
	pair := a.Circuit("pair")
	first := pair.Parts[0].ID
	a.ask(Request{Kind: MoveNodes, Nodes: "n[001-002]", To: "e002"}, "")
	if a.releaseNode("n001"); pair.Held() != 400 || pair.Parts[1].Offer != 0 {
		t.Fatalf("held %v while n002 may draw it", pair.Held())
	}
	if a.releaseNode("n002"); pair.Held() != 0 || len(pair.Parts) != 1 {
		t.Fatalf("held %v in %d parts", pair.Held(), len(pair.Parts))
	}
	a.ask(Request{Kind: MoveNodes, Nodes: "n001", To: "e001"}, "")
	a.releaseNode("n001")
	if a.tell(Update{PartLeases: []PartLease{{Enclave: "e001", Part: first, Offer: 400, Held: 400}}}); pair.Held() != 0 {
		t.Fatal("a line for the part that ended counted for the new one")
	}
}

func TestCircuitsThatCannotBeAreRefused(t *testing.T) {
	a, _ := newWired(t)
	var deep, many []string
	for i := range MaxDepth + 1 {
		deep = append(deep, fmt.Sprintf("d%d n[119-%d] 5000", i, 119+i))
	}
	for i := range MaxCircuits + 1 {
		many = append(many, fmt.Sprintf("c%d n%d 5000", i, i))
	}
	for _, c := range []struct {
		lines []string
		code  Code
		text  string
	}{
		{[]string{"x n[135-139] 5000"}, Overlap, "rack and x partly overlap: they share n[135-138],"},
		{[]string{"x n[001-100,140] 50000"}, Overlap, "row and x partly overlap: they share n140,"},
		{[]string{"x n[001-004] 5000", "y n[003-006] 5000"}, Overlap, "x and y partly overlap: they share n[003-004],"},
		{[]string{"row n[101-130] 9000"}, Overlap, "rack and row partly overlap: they share n[119-130],"},
		{[]string{"x n[1-64] 50000"}, NotFound, "not registered: n[1-64];"},
		{deep, Invalid, "at most 6 deep, but node n119"},
		{deep[:5], Invalid, "n119 would lie in row, rack, d4, d3, d2, d1, d0"},
		{many, Invalid, "at most 10000 circuits, not 10001"},
		{many[:MaxCircuits-1], Invalid, "at most 10000 circuits, not 10001"},
		{[]string{"x n[1-250001] 5000"}, Invalid, "more than the 250000 nodes"},
		{[]string{"x n[1-999999] 5000", "y n[1-999999] 5000"}, Invalid, "1999998 nodes between them"},
		{[]string{"x n001 5000", "x n002 5000"}, Invalid, "x is listed twice"},
		{[]string{"x n[001-004,004] 5000"}, Invalid, "x names node n004 twice"},
		{[]string{"=x n001 5000"}, Invalid, "a circuit's name"},
		{[]string{"x n[1- 5000"}, Invalid, "circuit x: hostlist"},
		{[]string{"x n001 0"}, Invalid, "above 0 W"},
		{nil, Invalid, "no circuit"},
	} {
		a.wantRefusal(importOf(c.lines...), c.code, c.text)
	}
	a.ask(Request{Kind: AddCircuit, Name: "rack", Nodes: "n001", Watts: 5000}, Conflict)
	a.ask(Request{Kind: SetLimit, Name: "x", Watts: 5000}, NotFound)
	a.ask(Request{Kind: RemoveCircuit, Name: "x"}, NotFound)
	if names := circuitNames(a.Circuits); !slices.Equal(names, []string{"rack", "row"}) {
		t.Fatalf("refusals left %v", names)
	}
}

func TestAnImportRemovesOtherCircuitsOnlyIfAsked(t *testing.T) {
	a, rack := newWired(t)
	request := importOf("rack n[119-138] 3000", "hall n[001-130] 50000")
	a.ask(request, Overlap)
	request = importOf("rack n[119-138] 3000", "hall n[110-200] 50000")
	a.ask(request, Overlap)
	request.Prune = true
	if a.ask(request, ""); a.Circuit("row") != nil || a.Circuit("rack") != rack || rack.Parent != a.Circuit("hall") || a.Node("n101").Circuit != nil {
		t.Fatalf("circuits %v", circuitNames(a.Circuits))
	}
}

func TestASnapshotMayHaveMoreNamesInCircuitsThanOneRequest(t *testing.T) {
	img := image{Format: Newest, Wiring: storedWiring{Circuits: importOf("removed r[1-200000] 1", "later n[1-60000] 1").Circuits}}
	s, err := Restore(encode(img))
	if err != nil || s.CircuitOf("n60000").Name != "later" {
		t.Fatal(err)
	}
}

func TestARecoveryLeasesNothingUntilTheCircuitsAreConfirmed(t *testing.T) {
	before, _ := newWired(t)
	a := asked{New(), t}
	a.Apply(1, Command{Genesis: &Genesis{Epoch: 5, Backup: before.Snapshot(), Cap: power.Megawatt}})
	a.ask(Request{Kind: ConfirmTokens}, "")
	a.ask(Request{Kind: ConfirmLimits}, "")
	a.ask(Request{Kind: SetLimit, Name: "rack", Watts: 1999}, UnderFloors)
	a.ask(Request{Kind: SetLimit, Name: "rack", Watts: 2500}, "") // under the guesses of 6 kW, but not under its floors
	a.tell(Update{Heard: Group([]Announcement{{Node: "n001", Addr: address(1), Hardware: datasheet.Hardware{ID: 1, Sheet: *a.defaultSheet()}, Floor: 100}})})
	row := a.Circuit("row")
	a.ask(Request{Kind: SetLimit, Name: "row", Watts: 20_000}, "")
	if a.tell(Update{Quiet: a.LastFound}); a.Recovering || a.Headroom() != 0 || a.CircuitHeadroom(row) != 0 || row.Held() != 0 {
		t.Fatalf("headroom %v, and %v in the row", a.Headroom(), a.CircuitHeadroom(row))
	}
	if a.ask(Request{Kind: ConfirmCircuits}, ""); a.Headroom() == 0 || a.CircuitHeadroom(row) != 8000 {
		t.Fatalf("once confirmed, headroom %v, and %v in the row", a.Headroom(), a.CircuitHeadroom(row))
	}
}

func TestANamedLimitOnACircuitCutsItsPartsInItsOwnEntry(t *testing.T) {
	a, rack := newWired(t)
	a.lease(rack, 600, 400)
	a.ask(Request{Kind: AddLimit, Name: "heat", Circuit: "rack", Watts: 2500, Now: someTime}, "")
	if first, second := rack.Parts[0], rack.Parts[1]; first.Offer != 300 || second.Offer != 200 {
		t.Errorf("offers %d and %d", first.Offer, second.Offer)
	}
}
