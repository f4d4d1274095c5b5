package overview

import (
	"fmt"
	"math"
	"reflect"
	"testing"

	"pgregory.net/rapid"

	"wattlease/internal/base/power"
	"wattlease/internal/protocol/wire"
	"wattlease/internal/root/state"
	_ "wattlease/internal/testutil/fixedseed"
)

func TestMembersCopiedInVisitsAreThoseOfTheLastVisit(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		s := state.New()
		apply := func(c state.Command) { s.Apply(s.Revision+1, c) }
		apply(state.Command{Genesis: &state.Genesis{
			Limits: state.Limits{Min: 1200, Max: 3100, MinEnclave: 1, EnclaveSize: 2}, Cap: 20_000, Nodes: "n[1-8]",
		}})
		d := NewDetail(0)
		node := func() string { return fmt.Sprint("n", rapid.IntRange(1, 8).Draw(t, "node")) }
		job := func() string { return fmt.Sprint(rapid.IntRange(1, 3).Draw(t, "job")) }
		ask := func(r state.Request) { apply(state.Command{Request: &r}) }
		t.Repeat(map[string]func(*rapid.T){
			"visit": func(t *rapid.T) { d.copyMembers(s, rapid.IntRange(1, 9).Draw(t, "most")) },
			"start": func(t *rapid.T) {
				ask(state.Request{Kind: state.StartJob, Name: job(), Nodes: node(), Priority: power.Priority(rapid.IntRange(0, 2).Draw(t, "priority"))})
			},
			"end":   func(*rapid.T) { ask(state.Request{Kind: state.EndJob, Name: job()}) },
			"floor": func(*rapid.T) { ask(state.Request{Kind: state.SetFloor, Nodes: node(), Watts: 1300}) },
			"move":  func(*rapid.T) { ask(state.Request{Kind: state.MoveNodes, Nodes: node(), To: "e00" + job()}) },
			"release": func(*rapid.T) {
				n := s.Node(node())
				apply(state.Command{Update: &state.Update{Progress: []state.Progress{{Step: wire.Step{Node: n.Name, Released: n.Leaving}}}}})
			},
		})
		whole := NewDetail(0)
		whole.copyMembers(s, math.MaxInt)
		if d.copyMembers(s, math.MaxInt); !reflect.DeepEqual(d.members, whole.members) {
			t.Fatalf("got %+v, want %+v", d.members, whole.members)
		}
	})
}
