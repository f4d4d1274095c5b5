package state

import (
	"strings"
	"testing"

	"wattlease/internal/base/calendar"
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
		a.ask(Request{Kind: ConfirmLimits}, "")
	}
	a = a.restored()
	for revision, want := range map[uint64]Outcome{replaced: {Forgotten: true}, waiting: {}, kept: {Enforced: true}} {
		if got := a.Outcome(revision); got != want {
			t.Errorf("revision %d is %+v, want %+v", revision, got, want)
		}
	}
}

func TestEventsPushOutNoChangeAndConflictWithNone(t *testing.T) {
	s := New()
	s.Apply(1, Command{Genesis: &Genesis{Limits: Limits{Min: 1200, Max: 3100}, Cap: 200_000, Nodes: "n[1-64]"}})
	ask := func(r Request) Result { return s.Apply(s.Revision+1, Command{Request: &r}) }
	saved := ask(Request{Kind: SetCap, Watts: 150_000})
	for range MaxHistory + 1 {
		ask(Request{Kind: TookOver, Title: "e001 went from manager 1 to manager 2"})
	}
	if result := ask(Request{Kind: SetCap, Watts: 160_000, IfRevision: saved.Revision}); result.Refusal != nil {
		t.Error(result.Refusal.Message)
	}
	if s := must(Restore(s.Snapshot())); len(s.History) != 2 || len(s.Events) != MaxEvents {
		t.Errorf("%d changes and %d events", len(s.History), len(s.Events))
	}
}

func TestTheHistorySaysWhatAChangeReplaced(t *testing.T) {
	s := New()
	s.Apply(1, Command{Genesis: &Genesis{Limits: Limits{Min: 1200, Max: 3100}, Cap: 200_000, Nodes: "n[1-64]"}})
	s.Apply(2, Command{Request: &Request{Kind: StartJob, Name: "7", Nodes: "n1"}})
	for _, step := range []struct {
		Request
		was string
	}{
		{Request{Kind: SetCap, Watts: 150_000}, "200kW"},
		{Request{Kind: SetCap, Watts: 1}, ""}, // refused
		{Request{Kind: SetFloor, Nodes: "n1", Watts: 1300}, "1.2kW"},
		{Request{Kind: SetFloor, Nodes: "n[1-9]", Watts: 1400}, "1.3kW, 1.2kW"},
		{Request{Kind: SetHardware, Nodes: "n1", Max: 3000}, "1.2kW-3.1kW ideal"},
		{Request{Kind: SetJobPriority, Name: "7", Priority: power.High}, "normal"},
		{Request{Kind: AddCircuit, Name: "rack", Nodes: "n[1-8]", Watts: 20_000}, ""},
		{Request{Kind: SetLimit, Name: "rack", Watts: 19_000}, "20kW"},
		{Request{Kind: RemoveCircuit, Name: "rack"}, "19kW"},
	} {
		s.Apply(s.Revision+1, Command{Request: &step.Request})
		if got := s.History[len(s.History)-1]; got.Was != step.was {
			t.Errorf("%s: was %q, want %q (%v)", step.Kind, got.Was, step.was, got.Result.Refusal)
		}
	}
}

func TestTheHistoryGivesTheOldValueOfEachTermThatALimitsChangeNames(t *testing.T) {
	const noon = 1_800_014_400
	limit := &NamedLimit{Watts: 150_000, Times: Times{From: noon, Until: noon + 3600, Zone: "UTC"}}
	for want, r := range map[string]Request{
		"150kW":                          {Watts: 140_000, Times: &Times{}},
		"until Fri 2027-01-15 13:00 UTC": {Times: &Times{For: 7200, Zone: "UTC"}},
		"150kW, with no ramp":            {Watts: 140_000, Ramp: 1000},
		"mon-sun, all day":               {Times: &Times{Daily: &calendar.Hours{Start: 60, End: 120}}},
		"from Fri 2027-01-15 12:00 UTC":  {Times: &Times{From: noon + 60}},
	} {
		s := New()
		s.format, s.Schedule.Limits, r.Kind = Format7, []NamedLimit{*limit}, ChangeLimit
		if got := s.former(&r); got != want {
			t.Errorf("it was %q, want %q", got, want)
		}
	}
}
