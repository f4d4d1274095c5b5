package scenario

import (
	"strings"
	"testing"
)

const twoHalls = `
duration: 10s
machine:
  nodes: 192
  cap: 500kW
  enclave_size: 64
  site_round_trip: 4ms
  halls:
    - {name: west, nodes: "n[0129-0192]", base: 100kW, limit: 190kW}
    - {name: east, nodes: "n[0001-0128]", base: 200kW, limit: 380kW}
  circuits: [{name: rack, nodes: "n[0130-0139]", limit: 25kW}]
name: two-halls
events:
  - {at: 1s, do: cut, target: "hall:west", for: 1s}
  - {at: 2s, do: kill, target: ["site:leader", "east/root:2"], for: 1s}
  - {at: 3s, do: set_floor, nodes: "n[0128-0129]", floor: 1kW}
`

func TestAHallSeesItsOwnPartOfAScenario(t *testing.T) {
	s := mustParse(t, twoHalls)
	roundTrip(t, s)
	west := s.Cluster(2).Machine
	if west.Nodes != 64 || west.Cap != 190_000 || west.NodeName(1) != "n0129" || len(west.Circuits) != 1 || west.Circuits[0].Nodes[0] != 2 {
		t.Errorf("west is %+v", west)
	}
	if site := s.Cluster(Top).Machine; site.Nodes != 0 || site.Cap != 500_000 {
		t.Errorf("the site is %+v", site)
	}
	if len(s.Events) != 4 {
		t.Errorf("the floors of two halls are not asked of each: %+v", s.Events)
	}
}

func TestMistakesInHalls(t *testing.T) {
	for _, c := range []struct{ old, new, cause string }{
		{"n[0001-0128]", "n[0001-0064]", "n0065 is in no hall"},
		{`n[0001-0128]", base: 200kW`, `n[0001-0192]", base: 300kW`, "n0129 is in two halls"},
		{"n[0001-0128]", "n[0001-0127]", "whole enclaves"},
		{"name: east", "name: west", "another hall"},
		{"name: east", "name: a/b", "letters, digits"},
		{"base: 100kW", "base: 1kW", "lowest base that fits"},
		{"limit: 190kW", "limit: 99kW", "under the base"},
		{"cap: 500kW", "cap: 299kW", "bases"},
		{"n[0130-0139]", "n[0125-0134]", "hall"},
		{"hall:west", "hall:north", "north"},
		{"east/root:2", "north/root:2", "north"},
	} {
		if _, err := Parse([]byte(strings.Replace(twoHalls, c.old, c.new, 1))); err == nil || !strings.Contains(err.Error(), c.cause) {
			t.Errorf("%q: got %v, want %q", c.new, err, c.cause)
		}
	}
}
