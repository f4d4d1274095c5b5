package state

import (
	"testing"

	"wattlease/internal/base/datasheet"
)

func TestAnAddedNodeHasItsTypesHardware(t *testing.T) {
	a := newAsked(t)
	types := []NodeType{{"cpu[1-2]", datasheet.Sheet{Range: datasheet.Range{Min: 30, Max: 90}, Device: datasheet.Ideal}}}
	a.ask(Request{Kind: AddNodes, Nodes: "cpu1,gpu1", Types: types}, "")
	a.ask(Request{Kind: AddNodes, Nodes: "cpu2", Types: types, Max: 80}, "") // which is under the usual lowest setting
	a.ask(Request{Kind: AddNodes, Nodes: "gpu2", Types: types, Max: 80}, Invalid)
	for name, want := range map[string]datasheet.Range{"cpu1": {Min: 30, Max: 90}, "cpu2": {Min: 30, Max: 80}, "gpu1": {Min: 100, Max: 300}} {
		if n := a.Node(name); n.Sheet.Range != want || n.Floor != want.Min {
			t.Errorf("%s has %+v, and a floor of %v", name, n.Sheet.Range, n.Floor)
		}
	}
}
