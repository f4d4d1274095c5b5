package child

import (
	"fmt"
	"testing"

	"wattlease/internal/base/hostlist"
	"wattlease/internal/base/power"
	"wattlease/internal/root/state"
)

func TestAFloorThatTheHistoryCutsShortIsRecordedWhole(t *testing.T) {
	s := state.New()
	s.Apply(1, state.Command{Genesis: &state.Genesis{Epoch: 1, Limits: state.Limits{Min: 100, Max: 300}, Cap: power.Megawatt, Nodes: "n[0001-4000]"}})
	var odd []string
	for n := 1; n < 4000; n += 2 {
		odd = append(odd, fmt.Sprintf("n%04d", n))
	}
	want := hostlist.Compress(odd)
	s.Apply(2, state.Command{Request: &state.Request{Kind: state.SetFloor, Nodes: want, Watts: 150}})
	if line, ok := visitorsChange(s, 1); !ok || *line.Nodes != want {
		t.Errorf("got %+v, %v", line, ok)
	}
}
