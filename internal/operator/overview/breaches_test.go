package overview

import (
	"strings"
	"testing"

	"wattlease/internal/operator/api"
	"wattlease/internal/root/state"
)

func TestACircuitOverItsLimitIsNamedBeforeAMissingRoot(t *testing.T) {
	s := &Summary{Stamp: Stamp{Machine: state.Machine{Cap: 100_000}, departing: []string{"n1", "n2"}}}
	s.breaches = []breach{{"rack1", 4000, 6200}, {"row1", 6000, 6200}}
	got := s.Status(Surroundings{CanSave: true, Roots: []api.Root{{ID: 2, State: api.RootMissing}}}).Warnings
	var codes []string
	for _, w := range got {
		codes = append(codes, w.Code)
	}
	if want := "overdraws_over_limit no_managers root_missing cap_above_hardware"; strings.Join(codes, " ") != want {
		t.Fatalf("got %q, want %s", codes, want)
	}
	for _, part := range []string{"rack1 may draw 6.2kW", "155%", "n[1-2]", "row1"} {
		if !strings.Contains(got[0].Text, part) {
			t.Errorf("%q lacks %q", got[0].Text, part)
		}
	}
}
