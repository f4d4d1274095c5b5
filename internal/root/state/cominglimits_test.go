package state

import (
	"testing"

	"wattlease/internal/base/datasheet"
)

func TestALaterLimitThatHoldsCanBreakWaitsUntilItIsMet(t *testing.T) {
	a := newAsked(t)
	a.hear(machine("n001", 7, 1, 100))
	a.ask(Request{Kind: SetHardware, Nodes: "n001", Hold: datasheet.HoldSpec{WhenCutOff: "keep"}}, "")
	a.confirm("n001")
	a.tell(Update{Leases: []Lease{{Enclave: "e001", Offer: 200, Held: 200}}})
	a.wantOutcome(a.ask(limitFor("loose", a.LowestCap()+200, 100, 200), ""), enforced)
	tight := a.ask(limitFor("tight", a.LowestCap()+199, 100, 200), "")
	for _, second := range []int64{50, 150} {
		a = a.restored()
		a.tell(Update{Now: secondsIn(second)})
		a.wantOutcome(tight, underWay)
	}
	a.reclaimAll()
	a.wantOutcome(tight, enforced)
}

func TestALimitThatEndsUnmetIsMissed(t *testing.T) {
	a := newAsked(t)
	a.tell(Update{Leases: []Lease{{Enclave: "e001", Offer: 200, Held: 200}}})
	limit := a.ask(limitFor("dr", a.LowestCap(), 0, 10), "")
	a.tell(Update{Now: secondsIn(20)})
	a.wantOutcome(limit, Outcome{ReplacedBy: a.Revision, Missed: true})
}
