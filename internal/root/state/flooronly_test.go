package state

import (
	"testing"

	"wattlease/internal/base/datasheet"
	"wattlease/internal/protocol/wire"
)

func TestAnOlderAgentHoldsUpKeepButNoLaterFloor(t *testing.T) {
	a := newAsked(t)
	keep := Pending{Kind: SetHardware, Revision: a.ask(Request{Kind: SetHardware, Nodes: "n001", Hold: datasheet.KeepSetting.Spec()}, "")}
	floor := Pending{Kind: SetFloor, Revision: a.ask(Request{Kind: SetFloor, Nodes: "n001", Watts: 150}, "")}
	a.step(wire.Step{Node: "n001", Floor: a.Node("n001").FloorVersion + wire.FloorOnly})
	if a = a.restored(); a.waitsFor(floor, "n001") || !a.waitsFor(keep, "n001") {
		t.Errorf("the node is %+v", a.Node("n001"))
	}
	if a.confirm("n001"); a.waitsFor(keep, "n001") {
		t.Error("it still waits after the upgrade")
	}
}
