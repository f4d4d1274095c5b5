package state

import "testing"

// enforcedOnceSensed reports whether a change waits for the sensors, and for nothing else.
func (a asked) enforcedOnceSensed(revision uint64) bool {
	early := a.Enforced(revision)
	a.tell(Update{Sensed: a.Unsensed})
	return !early && a.Enforced(revision)
}

func TestAnOverdrawMakesALoweringWaitForTheSensorsAgain(t *testing.T) {
	a, rack := newWired(t)
	lowered := a.ask(Request{Kind: SetLimit, Name: "rack", Watts: 2500}, "")
	a.lease(rack, 250, 250)
	a.tell(Update{Sensed: a.Unsensed, Overdraws: []Overdraw{{Node: "n119", Draw: 300}}})
	if a = a.restored(); a.enforcedOnceSensed(lowered) || a.Enforced(lowered) {
		t.Fatal("a limit is enforced with no room for an overdraw")
	}
	if a.lease(a.Circuit("rack"), 150, 150); !a.enforcedOnceSensed(lowered) {
		t.Errorf("with room for it, the outcome is %+v", a.Outcome(lowered))
	}
}

func TestAChangeThatRidesOnAnothersCutsWaitsForTheSensors(t *testing.T) {
	a, rack := newWired(t)
	a.lease(rack, 600, 400)
	first := a.ask(Request{Kind: SetLimit, Name: "rack", Watts: 2500}, "")
	a.tell(Update{PartLeases: []PartLease{{Enclave: "e001", Part: rack.Parts[0].ID, Offer: 200, Held: 200}}}) // 100 W are still to come
	second := a.ask(Request{Kind: SetLimit, Name: "rack", Watts: 2600}, "")
	if a.Outcome(first).ReplacedBy != second || !a.enforcedOnceSensed(second) {
		t.Errorf("the outcomes are %+v and %+v", a.Outcome(first), a.Outcome(second))
	}
	if raise := a.ask(Request{Kind: SetLimit, Name: "rack", Watts: 2700}, ""); !a.Enforced(raise) {
		t.Error("a change that cuts nobody waits")
	}
}

func TestUnderFormat2TheLedgerAloneDecides(t *testing.T) {
	s := New()
	for i, c := range []Command{
		{Genesis: &Genesis{Limits: Limits{Min: 100, Max: 300, MinEnclave: 1}, Cap: 600, Nodes: "n[1-2]"}},
		{Update: &Update{Leases: []Lease{{Enclave: "e001", Offer: 400, Held: 400}}}},
		{Request: &Request{Kind: SetCap, Watts: 400}},
		{Update: &Update{Leases: []Lease{{Enclave: "e001", Offer: 200, Held: 200}}}},
	} {
		c.Format = 2
		s.Apply(uint64(i+1), c)
	}
	if !s.Enforced(3) || s.Sensing() {
		t.Errorf("the outcome is %+v", s.Outcome(3))
	}
}
