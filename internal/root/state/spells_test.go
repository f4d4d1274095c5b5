package state

import "testing"

func TestASpellBeginsNoEarlierThanItWasAskedFor(t *testing.T) {
	a := newAsked(t)
	a.ask(limitFor("dr", 600_000, 10, 1000), "")
	a.ask(Request{Kind: RemoveLimit, Name: "dr", Now: secondsIn(100)}, "")
	again := limitFor("dr", 500_000, 10, 1000)
	again.Now = secondsIn(100)
	a.ask(again, "")
	a.wantSpells("dr", [3]int64{600, 10, 100}, [3]int64{500, 100, 1000})
}

func TestASpellNamesWhoChangedTheLimit(t *testing.T) {
	a := newAsked(t)
	a.ask(limitFor("dr", 500_000, 0, 1000), "")
	eased := changeOf("dr", 100, 600_000, nil)
	eased.Actor = "first"
	a.ask(eased, "")
	if spells := a.restored().Schedule.Spells("dr"); spells[0].Editor != "" || spells[1].Editor != "first" {
		t.Errorf("the spells are %+v", spells)
	}
}
