package state

import (
	"testing"

	"wattlease/internal/protocol/wire"
)

func TestAnUpgradedSiteHoldsWhatItsLastWordMayHavePromised(t *testing.T) {
	s, loads := New(), HallLoads{Hall: "a", Loads: wire.Loads{Metered: 100, Counted: 100, WhenSilent: 400}}
	s.Apply(1, Command{Format: Format6, Genesis: &Genesis{Epoch: 1, Cap: 10_000, IsSite: true}})
	s.Apply(2, Command{Format: Format6, Update: &Update{HallLoads: []HallLoads{loads}}})
	s.Apply(3, Command{Update: &Update{}})
	if credit := s.CreditOf("a"); credit.Held != 400 || !s.IsOutdated(credit) {
		t.Errorf("the credit is %+v", credit)
	}
}

func TestACreditRisesOnlyIntoWattsThatNobodyHolds(t *testing.T) {
	l := newSite(t)
	l.lend("a", l.Headroom()-100)
	l.apply(Command{Update: &Update{HallLoads: []HallLoads{{"a", wire.Loads{Metered: 500, Counted: 500, WhenSilent: 500}, CreditUpdate{Watts: 500}}}}})
	l.is("it gets what is free", l.CreditOf("a").Published.Watts == 100)
}

// The ceiling stays as it is, since the load does.
func TestAFreedCreditIsAFallThatTheSensorsMustShow(t *testing.T) {
	l, loads := newSite(t), wire.Loads{Metered: 500, Counted: 500, WhenSilent: 500}
	l.apply(Command{Update: &Update{HallLoads: []HallLoads{{"a", loads, CreditUpdate{Watts: 500}}}}})
	l.apply(Command{Update: &Update{HallLoads: []HallLoads{{"a", loads, CreditUpdate{Held: 500}}}}})
	l.is("nothing falls while the hall may count on it", l.LastFall() < l.Revision)
	l.apply(Command{Update: &Update{HallLoads: []HallLoads{{"a", loads, CreditUpdate{}}}}})
	l.is("it falls once the hall has given it up", l.LastFall() == l.Revision)
}
