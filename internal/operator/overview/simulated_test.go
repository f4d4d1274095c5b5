package overview

import (
	"strings"
	"testing"

	"wattlease/internal/base/datasheet"
	"wattlease/internal/operator/api"
	"wattlease/internal/operator/warning"
	"wattlease/internal/protocol/wire"
	"wattlease/internal/root"
	"wattlease/internal/root/state"
)

func textsOf(w *warning.List) (all string) {
	for _, said := range w.Describe() {
		all += said.Text + "\n"
	}
	return all
}

func TestAMachineThatNothingCapsIsNotSaidToIgnoreItsGrants(t *testing.T) {
	s := &Summary{}
	s.breaches = []breach{{"rack", 4000, 6200}}
	depart := func(name string, mode datasheet.Mode) string {
		n := &state.Node{Name: name, Sheet: &datasheet.Sheet{Mode: datasheet.Enforce}, Hardware: &datasheet.Hardware{}, Overdraw: 3100}
		n.Hardware.Mode, n.Hardware.Max = mode, 3100
		s.Excess += s.addDeparture(n, wire.Reading{Setting: 1200})
		var w warning.List
		s.warnOfBreaches(&w)
		s.warnOfDepartures(&w, api.Status{Usage: api.Usage{Departing: len(s.departing) + len(s.unguarded.names)}})
		return textsOf(&w)
	}
	if said := depart("s1", datasheet.Simulate); !strings.Contains(said, "nothing caps s1") || strings.Contains(said, "ignore") || strings.Contains(said, "another program") {
		t.Errorf("of a simulation it says:\n%s", said)
	}
	said := depart("n1", datasheet.Enforce)
	for _, want := range []string{"devices of n1 ignore", "nothing caps s1", "n1: the devices do not follow what was granted, and they draw 1.9kW more"} {
		if !strings.Contains(said, want) {
			t.Errorf("%q is missing from:\n%s", want, said)
		}
	}
}

func TestASiteNamesTheHallWhoseNodesAreSimulatedByDefault(t *testing.T) {
	east := enclave{EnclaveView: root.EnclaveView{Name: "east", Hall: root.HallView{Untold: 8}}, hall: &state.Hall{Terms: wire.HallTerms{Overdrawn: 8}}}
	s := &Summary{enclaves: []enclave{east}}
	s.IsSite, s.breaches = true, []breach{{"", 4000, 6200}}
	var w warning.List
	s.warnOfBreaches(&w)
	s.warnOfSimulations(&w)
	if said := textsOf(&w); !strings.Contains(said, "in hall east, 8 nodes are simulated only because") || strings.Contains(said, "ignore") {
		t.Errorf("it says:\n%s", said)
	}
}
