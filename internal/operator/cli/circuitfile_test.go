package cli

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"

	"wattlease/internal/base/hostlist"
	"wattlease/internal/base/power"
	"wattlease/internal/operator/api"
)

// importSheet reads a file for a cluster that has the circuit old, and a node whose name looks like a range.
func importSheet(file string, prune bool) ([]api.ListedCircuit, []string, error) {
	s, err := readSheet(strings.NewReader(file))
	if err != nil {
		return nil, nil, err
	}
	registered, _ := hostlist.Expand("n[01-64],x1-x2")
	circuits, err := s.resolve(registered, []api.Circuit{{Name: "old", Members: "n[61-64]"}}, prune)
	return circuits, s.notes, err
}

func readCircuits(file string) ([]api.ListedCircuit, error) {
	circuits, _, err := importSheet(file, false)
	return circuits, err
}

func TestSheetsAsFacilitiesKeepThem(t *testing.T) {
	const two, header = "K1=n[01-02]@6000 K2=n03@5000", "Name,Nodes,Limit (kW)\n"
	const withRow = two + " A=n[01-03]@10000"
	for file, want := range map[string]string{
		"K1,n[01-02],6\n" + header + "K2,n03,5":                                    two,
		"Hall 2,,\nExported,2027-01-05,\n\nK1,\"n01\nn02\",6\nK2,n03,5\n" + header: two,
		"Rack,Nodes,Limit (kW)\nK1,n01-n02,6\nK2,n03,5\nTotal,,11":                 two,
		header + "K1,n01 – 02,6\nSubtotal,2,6\nK2,n03,5\nTOTAL:,11":                two,
		"n01,East,\nNode,Rack,Limit (kW)\nn02,East,6":                              "East=n[01-02]@6000",
		"A,,K1,10\nName,Nodes,Racks,Limit (kW)\nK1,n01,,6":                         "A=n01@10000 K1=n01@6000",
		header + "Total,n[01-03],11":                                               "Total=n[01-03]@11000",
		header + "K1,x1-x2 n01..n02,6":                                             "K1=n[01-02],x1-x2@6000",
		"Name,Status,Site,Rack,Role,Rack limit (kW)\nn01,Active,North,K1,Compute,6\nn02,Active,North,K1,Compute,6\nn03,Active,North,K2,Compute,5": two,
		"Rack,Host,Limit (kW)\nK1,n01,6\nK1,n02,\nK2,n03,5":                                       two,
		"Node,Limit (W),Rack,Rack limit (kW)\nn01,3100,K1,6\nn02,3100,K1,6\nn03,3100,K2,5":        two,
		"Node,Rack,Rack limit,Row,Row limit\nn01,K1,6kW,A,10kW\nn03,K2,5kW,A,10kW\nn02,K1,6kW,A,": "K1=n[01-02]@6000 A=n[01-03]@10000 K2=n03@5000",
		header + "K1,n[01-02],6\nK2,n03,5\nA,\"K1, K2\",10":                                       withRow,
		header + "K1,n[01-02],6\nK2,n03,5\n\nRows,,\nRow,Limit (kW),Racks\nA,10,K1-K2":            withRow,
		"Name,Nodes,Racks,Limit (kW)\nK1,n[01-02],,6\nK2,n03,,5\nA,,K[1-2],10":                    withRow,
		"Name,Nodes,Row,Limit (kW)\nK1,n[01-02],A,6\nK2,n03,A,5\nA,K1;K2,,10":                     withRow,
		header + "Row A,Rack 1 - Rack 2; old,20\nRack 1,n01,3\nRack 2,n02,3":                      "Row-A=n[01-02,61-64]@20000 Rack-1=n01@3000 Rack-2=n02@3000",
		"Name,Limit (kW),Nodes,Remark\nK1,6,\"n01,n02\",n17 is down\nK2,5,n03,moved in May":       two,
	} {
		circuits, err := readCircuits(file)
		var got []string
		for _, c := range circuits {
			got = append(got, fmt.Sprintf("%s=%s@%d", c.Name, c.Nodes, c.LimitW))
		}
		if strings.Join(got, " ") != want {
			t.Errorf("%q: got %s, %v; want %s", file, got, err, want)
		}
	}
}

func TestNodesInNoCircuitAreNoted(t *testing.T) {
	for prune, want := range map[bool]string{false: ": n[59-60],x1-x2", true: ": n[59-64],x1-x2"} {
		if _, notes, err := importSheet("a,n[01-58],1kW", prune); len(notes) != 1 || !strings.HasSuffix(notes[0], want) {
			t.Errorf("with prune %v: got %q, %v", prune, notes, err)
		}
	}
}

func BenchmarkASheetOf250000Devices(b *testing.B) {
	file := []byte("Name,Status,Rack,Rack limit (kW),Row,Row limit (kW)\n")
	registered, _ := hostlist.Expand("n[000000-249999]")
	for i, name := range registered {
		file = fmt.Appendf(file, "%s,Active,rack%d,80,row%d,1500\n", name, i/32, i/640)
	}
	for b.Loop() {
		s, err := readSheet(bytes.NewReader(file))
		if err == nil {
			_, err = s.resolve(registered, nil, false)
		}
		if err != nil {
			b.Fatal(err)
		}
	}
}

func TestCircuitFilesAreReadAsSpreadsheetsSaveThem(t *testing.T) {
	want := []api.ListedCircuit{{Name: "row1", Nodes: "n[01-08,10]", LimitW: 24_500}, {Name: "rack1", Nodes: "n[01-04]", LimitW: 9000}}
	for _, file := range []string{
		"name,nodes,limit\nrow1,\"n[01-08,10]\",24.5kW\nrack1,n[01-04],9000 W\n",
		"row1,n[01-08,10],24.5kW\nrack1,n[01-04],9kW",
		"\ufeffHall B\r\n\r\nLimit (kW);Note;Circuit;Hostlist\r\n24,5;east;row1;n[01-08,10]\r\n9;;rack1;n[01-04]\r\n;;;\r\n",
		"name\tnodes\tlimit (A)\tlimit_w\nrow1\tn[01-08,10]\t63\t24500\nrack1\tn[01-04]\t32\t0.009MW\n",
	} {
		got, err := readCircuits(file)
		if err != nil || !slices.Equal(got, want) {
			t.Errorf("%q: got %v, %v", file, got, err)
		}
	}
}

func TestSpacesInACircuitsNameBecomeDashes(t *testing.T) {
	got, err := readCircuits("Rack  7,n1,1kW")
	if err != nil || got[0].Name != "Rack-7" {
		t.Errorf("got %v, %v", got, err)
	}
}

func TestACircuitFileThatCouldBeMisreadIsRefused(t *testing.T) {
	var many strings.Builder
	for i := range 10_001 {
		fmt.Fprintf(&many, "c%d,n%d,1kW\n", i, i)
	}
	for file, want := range map[string]string{
		"name,nodes,limit\na,n1,178":                       `line 2: circuit a: limit "178" has no unit`,
		"name,nodes,limit (kVA)\na,n1,178":                 `line 1: column "limit (kVA)" is not in watts`,
		"name,nodes,limit (kW),limit (W)\na,n1,1,2":        "could be the limit",
		"name;nodes;limit (kW)\na;n1;1,780":                "could mark decimals or thousands",
		"name,nodes,limit (kW)\na,n1,17,8":                 "line 2: the row has 4 fields",
		"name,nodes,limit\na,n1,\n":                        "line 2: circuit a: it has no limit",
		"name,nodes,limit\na,,1kW\n":                       "line 2: circuit a: the hostlist names no node",
		"name,nodes,limit\na,n1,1kW\nb,n2,1kW\na,n3,1kW\n": "line 4: circuit a is on line 2 too",
		"breaker,hosts,rating\na,n1,1kW":                   "must name the columns name, nodes and limit",
		"name,nodes,limit\n":                               "no row has a circuit",
		many.String():                                      "line 10001: a cluster takes at most 10000",

		"Name,Limit (kW),Nodes,Remark\na,40,n[01-08],n[17-24]":      `line 2: circuit a: its list seems to go on in the next column, with "n[17-24]"`,
		"Name;Limit;Nodes;Note\nr;2kW;a;b\na;1kW;n01;\nb;1kW;n02;":  "line 2: circuit r: its list seems to go on",
		"Name,Nodes,Limit (kW),Remark\na,n01,17,8,":                 `line 2: the row has a field too many, so its limit may be "17,8"`,
		"a,n[01-02],tbd\nname,nodes,limit\nb,n03,1kW":               "line 1: it is above the header",
		"Feed,Serves,Max\na,n01,1kW\n\nname,nodes,limit\nb,n03,1kW": "line 1: another table starts here",
		"name,nodes,limit\nb,n03,1kW\n\nFeed,Serves,Max\na,n01,1kW": "line 4: another table starts here",
		"Name,Status,Rack,Role\nn01,Active,K1,Compute":              "no header was found; a header must name",
		"node,rack,limit\nn01,K1,6kW\nn02,K1,5kW":                   "line 3: circuit K1 has a limit of 5kW here, and of 6kW above",
		"node,rack,limit\nn01,K1,6kW\nn02,,":                        `line 3: the column "rack" is empty`,
		"node,rack,limit\nn01,K1,6kW\nn01,K1,6kW":                   "names node n01 twice",
		"node,rack,node limit\nn01,K1,3kW":                          "may not be a whole circuit's limit",
		"node,rack,rack limit,row,row limit\nn01,1,6kW,1,6kW":       "circuit 1 is on line 2 too",
		"a,,1kW\nname,nodes,limit\nb,n03,1kW":                       "line 1: it is above the header",
		"a,b,1kW\nb,a,1kW":                                          "listed inside itself",
		"a,n04-n01,1kW":                                             "runs backwards",
		"a,n1-n999999,1kW\nb,a,1kW\nc,a,1kW\nd,a,1kW":               "the sheet lists more than",
	} {
		if _, err := readCircuits(file); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%.60q: got %v, want %q", file, err, want)
		}
	}
}

func TestThousandsAreReadOnlyWhereTheyCanBeNothingElse(t *testing.T) {
	for cell, want := range map[string]power.Watts{
		"1,500.25": 1_500_250, "1.500,25": 1_500_250, "1\u00a0500,25": 1_500_250, "1 500": 1_500_000, "2,480,000 W": 2_480_000, "2.480.000W": 2_480_000, "1.500": 1500,
		"1,500": 0, "1,50.25": 0, "1 500,250": 0, "1,500,25": 0, "0,500.5": 0,
	} {
		if got, err := parseLimit(cell, "kW"); got != want || (err != nil) != (want == 0) {
			t.Errorf("%q: got %v, %v", cell, got, err)
		}
	}
}
