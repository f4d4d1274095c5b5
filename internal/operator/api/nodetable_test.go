package api

import (
	"encoding/json"
	"reflect"
	"testing"
)

func TestATableHasAllThatItsNodesHave(t *testing.T) {
	nodes := []Node{
		{Name: "n1", State: NodeOK, Job: "a", DrawW: new(int64(1500)), Address: "10.0.0.1:1"},
		{Name: "n2", State: NodeSilent, Job: "a", SettingW: 2000, WantW: new(int64(2100))},
		{Name: "n3", State: NodeOK, Job: "b"},
		{Name: "n4", State: NodeOK, Job: "b", OuterCircuits: []string{"row"}},
	}
	sent, err := json.Marshal(Tabulate(nodes))
	var table NodeTable
	if err != nil || json.Unmarshal(sent, &table) != nil {
		t.Fatalf("%s, %v", sent, err)
	}
	if got, err := table.Nodes(); err != nil || !reflect.DeepEqual(got, nodes) || len(table.Groups) != 3 {
		t.Errorf("%s gave %+v, %v", sent, got, err)
	}
	for _, off := range []int{1, -2} {
		table.Groups[0].Nodes += off
		if _, err := table.Nodes(); err == nil {
			t.Errorf("a first group of %d nodes was taken", table.Groups[0].Nodes)
		}
	}
}
