package overview

import (
	"fmt"
	"reflect"
	"slices"
	"sync"
	"testing"
	"time"

	"wattlease/internal/base/datasheet"
	"wattlease/internal/base/power"
	"wattlease/internal/operator/api"
	"wattlease/internal/protocol/wire"
	"wattlease/internal/root"
	"wattlease/internal/root/state"
)

// machine is a capture of enclaves whose managers have all reported. Each run of
// ten nodes has a job, and a node's draw is its number.
func machine(enclaves, size int) *Detail {
	d := &Detail{Summary: &Summary{}}
	var job *state.Job
	for e := range enclaves {
		d.enclaves = append(d.enclaves, enclave{EnclaveView: root.EnclaveView{Name: fmt.Sprintf("e%03d", e), Answering: true}, nodes: size})
		var sent root.Readings
		for n := (e+1)*size - 1; n >= e*size; n-- { // not in a hostlist's order
			if n%10 == 9 {
				job = &state.Job{Name: fmt.Sprint(n / 10)}
			}
			name := fmt.Sprintf("n%06d", n)
			d.members = append(d.members, member{name: name, nodeJobs: nodeJobs{job: job}, enclave: int32(e)})
			sent.Names, sent.Nodes = append(sent.Names, name), append(sent.Nodes, wire.Reading{Draw: power.Watts(n), Answering: true})
		}
		d.sent = append(d.sent, sent)
	}
	return d
}

func (d *Detail) again() *Detail {
	return &Detail{Summary: &Summary{enclaves: slices.Clone(d.enclaves)}, members: slices.Clone(d.members), sent: d.sent}
}

func TestReusingAnEarlierCaptureChangesNoAnswer(t *testing.T) {
	for name, change := range map[string]func(*Detail){
		"nothing":              func(*Detail) {},
		"a job loses a node":   func(d *Detail) { d.members[3].job = nil },
		"a node is replaced":   func(d *Detail) { d.members[3].name = "other" },
		"an enclave's renamed": func(d *Detail) { d.enclaves[1].Name = "f" },
		"a node moves": func(d *Detail) {
			d.members[19].enclave++
			d.enclaves[0].nodes--
			d.enclaves[1].nodes++
		},
	} {
		earlier := machine(2, 20)
		reused := earlier.again()
		change(reused)
		plain := reused.again()
		earlier.Finish(nil)
		answers := func(d *Detail) []any { return []any{d.Enclaves(), d.Readings(), d.Jobs()} }
		answers(earlier)
		reused.Finish(earlier)
		plain.Finish(nil)
		if got, want := answers(reused), answers(plain); !reflect.DeepEqual(got, want) {
			t.Errorf("after %s:\n%+v, want\n%+v", name, got, want)
		}
	}
}

func TestReadingsFollowTheHostlistAndAMovedNode(t *testing.T) {
	d := machine(2, 2)
	d.members[1].enclave, d.enclaves[0].nodes, d.enclaves[1].nodes = 1, 1, 3
	d.Finish(nil)
	want := api.EnclaveReadings{Name: "e001", Members: "n[000000,000002-000003]", States: "ooo", SettingW: make([]int64, 3), DrawW: []*int64{new(int64(0)), new(int64(2)), new(int64(3))}}
	if got := d.Readings().Enclaves[1]; !reflect.DeepEqual(got, want) {
		t.Errorf("got %+v, want %+v", got, want)
	}
}

func TestTotalsOutlastAManagerByOneLease(t *testing.T) {
	at := func(seconds int64, draw power.Watts) *Summary {
		now := time.Unix(seconds, 0)
		view := root.EnclaveView{Name: "e001", Answering: draw > 0, Totals: wire.Totals{Draw: draw}}
		return &Summary{Time: now, enclaves: []enclave{{EnclaveView: view, heard: now}}}
	}
	earlier := at(0, 500)
	for i, want := range []int64{500, 500, 0} {
		s := at(int64(i+1), 0)
		if s.Follow(earlier); s.Usage().DrawW != want {
			t.Errorf("after %d s the draw is %d, want %d", i+1, s.Usage().DrawW, want)
		}
		earlier = s
	}
}

func TestOldTotalsDoNotStandForAnEnclaveThatHasGrown(t *testing.T) {
	now := time.Unix(0, 0)
	of := func(nodes int, answering bool, totals wire.Totals) *Summary {
		view := root.EnclaveView{Name: "e001", Answering: answering, Totals: totals}
		return &Summary{Time: now, enclaves: []enclave{{EnclaveView: view, nodes: nodes, heard: now}}}
	}
	s := of(4, false, wire.Totals{Setting: 900})
	if s.Follow(of(2, true, wire.Totals{Setting: 500, Draw: 500})); s.Usage().SettingW != 900 {
		t.Errorf("four nodes may hold 900 W, but show %d", s.Usage().SettingW)
	}
}

func TestAPreviewListsTheLargestLossesThenTheLargestGains(t *testing.T) {
	want := []api.Effect{{BeforeW: 9}, {BeforeW: 1}, {AfterW: 20}, {AfterW: 2}}
	if got := slices.SortedFunc(slices.Values([]api.Effect{want[3], want[1], want[2], want[0]}), byImportance); !slices.Equal(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
}

// BenchmarkPages is the work off the loop for each capture of 100,000 nodes.
func BenchmarkPages(b *testing.B) {
	captured := machine(200, 500)
	var earlier *Detail
	b.ReportAllocs()
	for b.Loop() {
		d := captured.again()
		d.Finish(earlier)
		_, _, _ = d.Enclaves(), d.Readings(), d.Jobs()
		earlier = d
	}
}

// BenchmarkCircuits is the work off the loop for 100,000 nodes in 1,600 racks and 100 rows, of which a third bind.
func BenchmarkCircuits(b *testing.B) {
	captured := machine(200, 500)
	captured.Cap = 240 * power.Megawatt
	add := func(name string, parent *state.Circuit, limit power.Watts) *state.Circuit {
		c := &state.Circuit{ListedCircuit: state.ListedCircuit{Name: name}}
		captured.circuitCopies = append(captured.circuitCopies, circuit{original: c, parent: parent, limit: limit})
		return c
	}
	var row, rack *state.Circuit
	for i := range captured.members {
		if i%1000 == 0 {
			row = add(fmt.Sprint("row", i), nil, 2500*power.Kilowatt)
		}
		if i%1000%63 == 0 {
			rack = add(fmt.Sprint("rack", i), row, power.Watts(150+i%4*50)*power.Kilowatt)
		}
		captured.members[i].circuit, captured.members[i].limits = rack, datasheet.Range{Max: 3100}
		captured.sent[i/500].Nodes[i%500].Want = 3000
	}
	captured.Finish(nil)
	b.Run("list", func(b *testing.B) {
		for b.Loop() {
			captured.tree = sync.OnceValue(captured.buildTree)
			captured.AllCircuits()
		}
	})
	b.Run("preview", func(b *testing.B) {
		for b.Loop() {
			captured.Preview(&state.Request{Kind: state.SetLimit, Name: "row0", Watts: power.Megawatt}, nil)
		}
	})
}
