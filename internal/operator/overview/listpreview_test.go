package overview

import (
	"reflect"
	"testing"

	"wattlease/internal/base/datasheet"
	"wattlease/internal/base/power"
	"wattlease/internal/root/state"
)

func TestAListsPreviewShowsWhatItsNoticesWould(t *testing.T) {
	d := machine(1, 20)
	d.Cap = 40_000
	for i := range d.members {
		d.members[i].limits, d.sent[0].Nodes[i].Want = datasheet.Range{Max: 3100}, 3000
	}
	d.Finish(nil)
	first, second := state.ListedJob{Name: "0", Nodes: "n[000000-000009]"}, state.ListedJob{Name: "1", Nodes: "n[000010-000019]"}
	list := &state.Request{Kind: state.ReconcileJobs, Jobs: []state.ListedJob{first, second}}
	if got := d.Preview(list, nil).Effects; len(got) != 0 {
		t.Errorf("a list that changes nothing has the effects %+v", got)
	}
	list.Jobs[0].Priority = power.Low
	want := d.Preview(&state.Request{Kind: state.SetJobPriority, Name: "0", Priority: power.Low}, nil).Effects
	if got := d.Preview(list, nil).Effects; len(want) != 2 || !reflect.DeepEqual(got, want) {
		t.Errorf("the effects are %+v, want %+v", got, want)
	}
}
