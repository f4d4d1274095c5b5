package state

import (
	"testing"

	"wattlease/internal/protocol/wire"
)

// Its manager's next acknowledgement leaves out the rest of the reserve, so the line's other nodes could then have those watts.
func TestAReserveCountsBesideALeaseThatIsCutUnderIt(t *testing.T) {
	a := newAsked(t)
	a.hear(machine("n001", 7, 1, 100))
	a.tell(Update{Assignments: []Assignment{{"e001", wire.Session{Manager: 1, Run: 1}}}, Trials: []Trial{{Node: "n001", On: true}}})
	e := a.Enclave("e001")
	reserve := a.Reserves()[&e.Line].Watts
	a.tell(Update{Leases: []Lease{{Enclave: e.Name, Offer: reserve + 10, Held: reserve + 10}}})
	if a.tell(Update{Keepings: []Keeping{{e.Name, e.Wired}}}); reserve == 0 || a.Reserves()[&e.Line].Unkept != 0 {
		t.Fatalf("the reserves are %+v", a.Reserves())
	}
	if a.tell(Update{Leases: []Lease{{Enclave: e.Name, Offer: reserve - 1, Held: reserve + 10}}}); a.Reserves()[&e.Line].Unkept != reserve {
		t.Errorf("the reserves are %+v", a.Reserves())
	}
}
