package root

import (
	"testing"
	"time"

	"wattlease/internal/base/datasheet"
	"wattlease/internal/root/presence"
	"wattlease/internal/root/state"
)

func TestARequestToSwitchOffIsNotSavedAfterALaterOneToSwitchOn(t *testing.T) {
	d := newDesk(datasheet.Ideal)
	d.announce("n1")
	d.manageSilent(2 * presence.FirstAnnouncement)
	results := map[string]state.Result{}
	submit := func(id string, kind state.Kind, nodes string) {
		d.Submit(state.Request{ID: id, Kind: kind, Nodes: nodes}, func(result state.Result, _ error) { results[id] = result })
	}
	submit("abandoned", state.NodesOff, "n1")
	submit("unrelated", state.NodesOff, "n2")
	submit("on", state.NodesOn, "n1")
	d.manageSilent(3 * time.Second)
	if n := d.state.Node("n1"); n == nil || n.Target == "" || !d.state.Enforced(results["on"].Revision) {
		t.Fatalf("n1 is being switched off, or was never on: %+v", results)
	}
	if results["abandoned"].Refusal == nil || results["unrelated"] == (state.Result{}) || results["unrelated"].Refusal != nil {
		t.Fatalf("results are %+v", results)
	}
}
