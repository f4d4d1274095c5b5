package state

import (
	"testing"

	"wattlease/internal/base/power"
)

func tableAt(second int64, after uint64, lines ...CircuitLoad) Request {
	return Request{Kind: SetLoad, Name: "pdus", Now: secondsIn(second), Terms: LoadTerms{TTL: new(int64(30))}, Table: &Table{Lines: lines, After: after}}
}

func (a asked) wantCircuits(second int64, rack, row power.Watts) {
	a.t.Helper()
	a.tell(Update{Now: secondsIn(second)})
	if got, gotRow := a.Circuit("rack").Ceiling(), a.Circuit("row").Ceiling(); got != rack || gotRow != row || a.Ceiling() != a.Cap {
		a.t.Errorf("at %d s the rack has %v, the row %v and the machine %v; want %v and %v", second, got, gotRow, a.Ceiling(), rack, row)
	}
}

var (
	rackLine = CircuitLoad{Circuit: "rack", Watts: 100, Fallback: 300, Alone: 2600}
	rowLine  = CircuitLoad{Circuit: "row", Watts: 500, Fallback: 900}
)

func TestATableTakesItsLinesOffTheirCircuitsUntilItsReaderIsSilent(t *testing.T) {
	a, rack := newWired(t)
	a.lease(rack, 500, 500)
	a.ask(tableAt(0, 0, CircuitLoad{Circuit: "absent", Watts: 1}, rackLine, rowLine), "")
	if offers := rack.Parts[0].Offer + rack.Parts[1].Offer; offers > 900 {
		t.Errorf("the entry leaves offers of %v", offers)
	}
	first, history := a.Revision, len(a.History)
	a.wantCircuits(1, 2900, 7500)

	lost := rackLine
	lost.Lost = true
	a.ask(tableAt(2, first, lost), "")
	second := a.Revision
	a = a.restored()
	a.wantCircuits(2, 2500, 7500)
	a.ask(tableAt(3, first, rackLine), Conflict) // as from a reader that another has overtaken
	a.ask(tableAt(3, second, rackLine), "")
	a.ask(tableAt(10, a.Revision), "")
	if len(a.History) != history || len(a.History[history-1].Request.Table.Lines) != 0 {
		t.Errorf("the history has %d more entries, and ends with %+v", len(a.History)-history, a.History[len(a.History)-1].Request.Table)
	}
	a.wantCircuits(29, 2900, 7500)
	if a.Covers(secondsIn(32)) {
		t.Error("leases are renewed past the fallback with no entry")
	}
	a.wantCircuits(32, 2300, 7100)

	a.ask(Request{Kind: SetLimit, Name: "rack", Watts: 5000}, "")
	a.wantCircuits(33, 2300, 7100) // one feed carries no more for that
	a.ask(Request{Kind: SetLimit, Name: "rack", Watts: 2299}, UnderFloors)
	a.ask(tableAt(34, 0, rowLine), "")
	a.wantCircuits(34, 5000, 7500)
	a.ask(Request{Kind: RemoveLoad, Name: "pdus"}, "")
	a.wantCircuits(35, 5000, 8000)
}

func TestFloorsAndLimitsLeaveRoomForACircuitsLoad(t *testing.T) {
	a, _ := newWired(t)
	a.ask(tableAt(0, 0, rackLine), "")
	named := limitFor("cdu", 2099, 0, 100)
	named.Circuit = "rack"
	a.ask(named, UnderFloors)
	a.ask(Request{Kind: SetLimit, Name: "rack", Watts: 2299}, UnderFloors)
	a.ask(importOf("rack n[119-138] 2299"), UnderFloors)
	a.ask(Request{Kind: SetFloor, Nodes: "n[119-138]", Watts: 116}, UnderFloors) // one feed carries only 2,600 W
	a.ask(Request{Kind: SetFloor, Nodes: "n[119-138]", Watts: 115}, "")
}

func TestACircuitThatIsAddedLaterGetsItsLine(t *testing.T) {
	a := newAsked(t)
	a.ask(tableAt(0, 0, rackLine, rowLine), "")
	a.ask(importOf("rack n[119-138] 3000", "row n[101-140] 8000"), "")
	a.wantCircuits(0, 2900, 7500)
}

func TestTablesThatAreRefused(t *testing.T) {
	a, _ := newWired(t)
	a.ask(sentAt(0, 0, LoadTerms{}), "")
	a.ask(tableAt(0, 0, rackLine), "")
	a.ask(tableAt(1, a.Revision, rowLine), Conflict)
	for code, spoils := range map[Code][]func(*Request){
		Conflict: {func(r *Request) { r.Name = "cooling" }, func(r *Request) { r.Table = nil }},
		Invalid: {
			func(r *Request) { r.Watts = 1 }, func(r *Request) { r.Terms.TTL = new(int64(0)) }, func(r *Request) { r.Terms.TTL = new(int64(5)) },
			func(r *Request) { r.Table.Lines = nil }, func(r *Request) { r.Table.Lines[1] = rackLine }, func(r *Request) { r.Table.Lines[0].Watts = -1 },
		},
	} {
		for _, spoil := range spoils {
			r := tableAt(1, 0, rackLine, rowLine)
			spoil(&r)
			a.ask(r, code)
		}
	}
}
