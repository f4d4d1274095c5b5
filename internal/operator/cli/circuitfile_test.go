package cli

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"wattlease/internal/operator/api"
)

func TestCircuitFilesAreReadAsSpreadsheetsSaveThem(t *testing.T) {
	want := []api.ListedCircuit{{Name: "row1", Nodes: "n[01-08,10]", LimitW: 24_500}, {Name: "rack1", Nodes: "n[01-04]", LimitW: 9000}}
	for _, file := range []string{
		"name,nodes,limit\nrow1,\"n[01-08,10]\",24.5kW\nrack1,n[01-04],9000 W\n",
		"Printed,2026-12-01,12:00\nName,Nodes,Limit (kW)\nrow1,n[01-08,10],24.5\nrack1,n[01-04],9\n",
		"Name,Limit (kW),Nodes,Remark\nrow1,24.5,\"n[01-08,10]\"\nrack1,9,n[01-04],moved\n",
		"Name,Nodes,Limit (K W)\n,,-\nrow1,n[01-08,10],24.5\nrack1,n[01-04],9\nTotal:,,33.5\n",
		"row1,n[01-08,10],24.5kW\nrack1,n[01-04],9kW",
		"\ufeffHall B\r\n\r\nLimit (kW);Note;Circuit;Hostlist\r\n24,5;east;row1;n[01-08,10]\r\n9;;rack1;n[01-04]\r\n;;;\r\n",
		"name\tnodes\tlimit (A)\tlimit_w\nrow1\tn[01-08,10]\t63\t24500\nrack1\tn[01-04]\t32\t0.009MW\n",
	} {
		got, err := readCircuits(strings.NewReader(file))
		if err != nil || !slices.Equal(got.circuits, want) {
			t.Errorf("%q: got %v, %v", file, got, err)
		}
	}
}

func TestSpacesInACircuitsNameBecomeDashes(t *testing.T) {
	got, err := readCircuits(strings.NewReader("Rack  7,n1,1kW"))
	if err != nil || got.circuits[0].Name != "Rack-7" {
		t.Errorf("got %v, %v", got, err)
	}
}

func TestACircuitFileThatCouldBeMisreadIsRefused(t *testing.T) {
	var many strings.Builder
	for i := range 10_001 {
		fmt.Fprintf(&many, "c%d,n%d,1kW\n", i, i)
	}
	for file, want := range map[string]string{
		"name,nodes,limit\na,n1,178":                            `line 2: circuit a: limit "178" has no unit`,
		"name,nodes,limit (kVA)\na,n1,178":                      `line 1: column "limit (kVA)" is not in watts`,
		"name,nodes,limit (kW),limit (W)\na,n1,1,2":             "could be the limit",
		"name;nodes;limit (kW)\na;n1;1,780":                     "could mark decimals or thousands",
		"name,nodes,limit (kW)\na,n1,17,8":                      "line 2: the row has 4 fields",
		"name,nodes,limit\na,n1,\n":                             "line 2: circuit a: it has no limit",
		"name,nodes,limit\na,,1kW\n":                            "line 2: circuit a: the hostlist names no node",
		"name,nodes,limit\na,n1,1kW\nb,n2,1kW\na,n3,1kW\n":      "line 4: circuit a is on line 2 too",
		"breaker,hosts,rating\na,n1,1kW":                        "must name the columns name, nodes and limit",
		"Hall B\nRack,Hosts,Rating [kW],Room\nr1,n1,40,A":       `has the columns "Rack, Hosts, Rating [kW], Room", and none`,
		"Breaker,name,nodes,limit\n# 12,a,n1,1kW\n#13,b,n2,1kW": "line 2: this could be a comment or a row",
		"name,nodes,limit\n,n1,1kW":                             "line 2: the circuit has no name",
		"name,nodes,limit\n":                                    "no row has a circuit",
		"a,n1,4\nb,n2,4\nName,Nodes,Limit (kW)\n":               "line 1 looks like a circuit, but the header is on line 3",
		"Hall B\na,n[1,3],\nName,Nodes,Limit\nz,n2,1kW":         "line 2 looks like a circuit",
		"name,nodes,Nodes,limit\na,n1,n2,1kW":                   "could be the nodes",
		many.String():                                           "line 10001: a cluster takes at most 10000",
	} {
		if _, err := readCircuits(strings.NewReader(file)); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%.60q: got %v, want %q", file, err, want)
		}
	}
}

func TestASpilledListIsNoticedThoughSomeOfItsNamesAreNotRegistered(t *testing.T) {
	registered := map[string]bool{"n1": true, "n2": true, "n3": true, "n4": true}
	for text, drops := range map[string]bool{"n[3-5]": true, "n[3-900]": true, "n2": false, "n2,spare": false, "row7": false} {
		if got := (spill{nodes: "n[1-2]", text: text}).dropsNodes(registered); got != drops {
			t.Errorf("%s: got %t", text, got)
		}
	}
}

func TestASpilledCircuitIsNoticed(t *testing.T) {
	circuits := map[string]string{"rack1": "n[1-2]", "rack2": "n[3-4]", "hall": "rack[1-2]"}
	for text, drops := range map[string]bool{"rack2": true, "rack1": false, "hall": false, "east": false} {
		if got := (spill{nodes: "rack1", text: text}).dropsCircuit(circuits); got != drops {
			t.Errorf("%s: got %t", text, got)
		}
	}
}
