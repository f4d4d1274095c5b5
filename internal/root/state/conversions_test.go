package state

import "testing"

func TestABaseAndItsHallsLoanChangeTogether(t *testing.T) {
	l := newSite(t)
	e := l.Enclave("a")
	l.lend("a", 7000)
	l.ask(Request{Kind: SetBase, Name: "a", Watts: 4000}, "")
	l.is("the loan pays for a raise", e.Hall.Published.Watts == 4000 && e.Line == Line{6000, 6000})
	l.ask(Request{Kind: SetBase, Name: "a", Watts: 2000}, "")
	l.apply(Command{Update: &Update{Halls: []HallReport{l.obeying("a")}, Leases: []Lease{{Enclave: "a", Offer: 100, Held: 500}}}})
	l.is("a lowering goes to the loan, after the same entry's leases", l.Floors() == 2000 && e.Line == Line{2100, 2500})
}

func TestNoLoanBecomesBaseWhileTheCapIsPassed(t *testing.T) {
	l := newSite(t)
	l.lend("a", 7000)
	l.ask(Request{Kind: SetCap, Watts: 9000}, "")
	l.ask(Request{Kind: SetBase, Name: "a", Watts: 4000}, "")
	l.is("the raise waits", l.Floors() == 3000)
}
