package state

import (
	"testing"

	"wattlease/internal/base/power"
	"wattlease/internal/protocol/wire"
)

func TestATicketStaysWithTheClusterThatFirstUsedIt(t *testing.T) {
	l := newSite(t)
	own, other := l.obeying("a"), l.obeying("a")
	other.Leader = wire.Session{Manager: 8, Run: 99}
	restored := restoredLevel(t, l.Snapshot(), 10_000)
	l.is("a restore does not pass it on", !restored.TakesReport(&other) && restored.TakesReport(&own))
	own.Terms.Left = true
	l.hear(own)
	l.is("nor does a leaving", !l.TakesReport(&other))
}

func TestARestoredSiteFindsNoHallByAnEndedTicket(t *testing.T) {
	old := newSite(t)
	l := restoredLevel(t, old.Snapshot(), 10_000)
	old.ask(Request{Kind: AddHall, Name: "b", Watts: 2000}, "")
	member, newcomer := old.obeying("b"), old.obeying("b")
	newcomer.Terms = wire.HallTerms{Floors: 1000, Joining: 6000}
	l.is("a cluster with no base is turned away", !l.TakesReport(&newcomer))
	l.hear(member)
	l.ask(Request{Kind: RemoveHall, Name: "b", Force: true}, "")
	l.is("a removed hall is not found again", !l.TakesReport(&member))
}

func TestARestoredSiteKeepsABaseThatItsHallHadYetToHear(t *testing.T) {
	for _, base := range []power.Watts{2000, 4000} {
		old := newSite(t)
		before := old.obeying("a")
		old.ask(Request{Kind: AddHall, Name: "b", Watts: 1000}, "")
		old.lend("b", 6000)
		old.ask(Request{Kind: SetBase, Name: "a", Watts: base}, "")
		l := restoredLevel(t, old.Snapshot(), 10_000)
		l.hear(before)
		h := l.Enclave("a").Hall
		l.is("the change goes on where it was", h.Base == base && h.Reserved == 3000 && h.Published.Watts == min(base, 3000))
	}
}

func TestAHallsOverdrawIsSetAsideOnceAndRefusesNoCap(t *testing.T) {
	l := newSite(t)
	r := l.obeying("a")
	r.Terms.Floors, r.Terms.Aside, r.Terms.Overdrawn = 5000, 4000, 2
	l.hear(r)
	l.lend("a", 5000)
	l.is("only the part beyond the base is set aside", l.Floors() == 3000 && l.Headroom() == 5000)
	l.is("the sensors' excess is not added again", l.CeilingEnforcement().With(Sighting{Excess: 4000}).Watts == 10_000)
	l.ask(Request{Kind: SetCap, Watts: 3000}, "")
}

func TestALowerBaseWaitsForTheHallsDevices(t *testing.T) {
	l := newSite(t)
	lowering := l.ask(Request{Kind: SetBase, Name: "a", Watts: 2000}, "")
	r := l.obeying("a")
	r.Terms.Overdrawn = 1
	l.hear(r)
	l.share("a")
	l.is("it waits while one disobeys", !l.Enforced(lowering))
	l.apply(Command{Update: &Update{Halls: []HallReport{l.obeying("a")}, Unproven: lowering}})
	l.is("it waits for the sensors", !l.Enforced(lowering))
	l.hear(l.obeying("a"))
	l.is("it is enforced", l.Enforced(lowering))
}

func TestARestoredSiteCountsAStuckLoanOnceWhileTheBaseFalls(t *testing.T) {
	for _, c := range []struct{ holding, counted power.Watts }{{2500, 4500}, {400, 3000}} {
		old := newSite(t)
		l := restoredLevel(t, old.Snapshot(), 10_000)
		l.hear(old.obeying("a"))
		l.ask(Request{Kind: SetBase, Name: "a", Watts: 2000}, "")
		r := l.obeying("a")
		r.Terms.Settled, r.Holding = false, c.holding
		l.hear(r)
		l.is("the base that is being freed covers part of the loan", !l.Enclave("a").Hall.Doubted && l.Floors()+l.Held() == c.counted)
		l.hear(l.obeying("a"))
		l.is("all of it is still counted once the base has fallen", l.Floors() == 2000 && l.Floors()+l.Held() == c.counted)
	}
}

func TestAHallsSpareKeyEndsItsEarlierOnes(t *testing.T) {
	l := newSite(t)
	old := l.obeying("a")
	l.is("a hall of 0.6.0 gets no spare", l.SpareSerial(l.Enclave("a")) == 0)
	old.Census.TakesSpare = true
	l.hear(old)
	backup, renewed := l.Snapshot(), old
	renewed.Serial = l.SpareSerial(l.Enclave("a"))
	other := renewed
	other.Leader = wire.Session{Manager: 8, Run: 99}
	l.is("no other cluster can use it", renewed.Serial > old.Serial && !l.TakesReport(&other))
	for _, site := range []*level{l, restoredLevel(t, backup, 10_000)} {
		site.hear(renewed)
		thief := old
		thief.Leader.Run++
		h := site.Enclave("a").Hall
		site.is("only the spare counts", h.Serial == renewed.Serial && h.Base == 3000 && !site.TakesReport(&thief))
	}
	l.is("the hall goes on as it was", l.Enclave("a").Hall.Settled() && !l.Enclave("a").Hall.Doubted)
}
