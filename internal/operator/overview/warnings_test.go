package overview

import (
	"net/netip"
	"strings"
	"testing"
	"time"

	"wattlease/internal/base/datasheet"
	"wattlease/internal/base/power"
	"wattlease/internal/operator/api"
	"wattlease/internal/operator/warning"
	"wattlease/internal/protocol/datagram"
	"wattlease/internal/protocol/seal"
	"wattlease/internal/protocol/wire"
	"wattlease/internal/root"
	"wattlease/internal/root/state"
)

func TestWarningsNameTheirCauseAndAreDocumented(t *testing.T) {
	first, second := netip.MustParseAddrPort("10.0.0.1:7401"), netip.MustParseAddrPort("10.0.0.2:7401")
	s := &Summary{Stamp: Stamp{Machine: state.Machine{Cap: 100_000}, Floors: 109_000}, capacity: capacity{most: 200_000}}
	s.surprises = surprises{
		strays: []state.Stray{
			{Node: "n1", Floor: 1200, Cause: state.StrayOff, Heard: true},
			{Node: "n2", Floor: 3100, Cause: state.StrayOff, Heard: true},
			{Node: "n3", Floor: 1200, Cause: state.StrayRemoved, Heard: true},
			{Node: "n4", Floor: 1200, Cause: state.StrayRemoved},
			{Node: "n5", Floor: 1200, Cause: state.StrayUnknown, Heard: true},
			{Node: "n6", Floor: 1200, Cause: state.StrayTwin, Heard: true},
			{Node: "n7", Floor: 1200, Cause: state.StrayRefused, Heard: true},
			{Node: "n8", Floor: 3100, Cause: state.StrayOff, Assumed: true},
		},
		twins: []twin{{"n6", first, second, true, false}}, unheard: []string{"n9"}, foundFloor: []string{"m1"},
		mismatches: []mismatch{{"m2", &datasheet.Sheet{Range: datasheet.Range{Min: 300, Max: 900}}, &datasheet.Sheet{Range: datasheet.Range{Min: 400, Max: 900}}}},
	}
	s.view = root.View{Lag: 404 * time.Millisecond, Managers: []root.ManagerView{
		{Session: wire.Session{Manager: 4}, Up: true, Slow: true}, {Session: wire.Session{Manager: 5}, Up: true, Unreached: []string{"m3", "m4"}},
	}}
	rack := func(name string, floors power.Watts) circuit {
		return circuit{original: &state.Circuit{ListedCircuit: state.ListedCircuit{Name: name}}, limit: 5000, floors: floors}
	}
	s.Doubts, s.overLimit = state.DoubtCircuits, []circuit{rack("r1", 5500), rack("r2", 7000)}
	s.Time, s.history = time.UnixMilli(7000), []*state.Change{{Request: state.Request{Kind: state.SetLimit, At: 1000}, Result: state.Result{Revision: 4}}}
	s.pending = []pending{{Pending: state.Pending{Revision: 4}, circuits: []string{"r3"}}}
	status := s.Status(Surroundings{
		Roots:     []api.Root{{ID: 2, State: api.RootFollower, DiskStalled: true, Slow: true}},
		Datagrams: datagram.Stats{Mismatches: []datagram.Mismatch{{VersionError: seal.VersionError{Sender: "manager 3", Version: 1}, Peer: first}}},
	})
	want := map[string]string{
		"floors_over_cap":      "by 9kW",
		"floors_over_limit":    "circuit r2, 7kW, pass its limit by 2kW",
		"limit_overdue":        "6s ago and is not yet enforced, so r3",
		"circuits_in_doubt":    "wattlease confirm",
		"node_heard_off":       "n[1-2]: said to be off, but an agent was heard, so 4.3kW",
		"node_heard_removed":   "n3: ",
		"node_removed_not_off": "n4: ",
		"node_heard_unknown":   "n5: ",
		"node_twins":           "n6 is served at 10.0.0.1:7401 and also runs at 10.0.0.2:7401",
		"hardware_refused":     "n7: ",
		"floors_assumed":       "n[8-9]: ",
		"floor_found":          "m1: ",
		"hardware_mismatch":    "m2 reports 400W-900W",
		"cannot_save":          "not even a lower cap",
		"root_disk_stalled":    "root 2",
		"version_mismatch":     "10.0.0.1:7401, manager 3 runs an older",
		"root_slow":            "root 2",
		"manager_slow":         "manager 4",
		"manager_misses_nodes": "m[3-4]: manager 5",
		"roots_distant":        "400ms",
	}
	if len(status.Warnings) != len(want) {
		t.Fatalf("the warnings are %+v", status.Warnings)
	}
	for _, w := range status.Warnings {
		if part, found := want[w.Code]; !found || !strings.Contains(w.Text, part) {
			t.Errorf("%s says %q, which lacks %q", w.Code, w.Text, part)
		}
	}
}

func TestHavingNoManagerIsWarnedOf(t *testing.T) {
	got := new(Summary).Status(Surroundings{CanSave: true}).Warnings
	if len(got) != 1 || got[0].Code != "no_managers" || !strings.Contains(got[0].Text, "wattlease manager") {
		t.Errorf("the warnings are %+v", got)
	}
}

func TestAnExcessOnNodesLargerThanTheDefaultIsShown(t *testing.T) {
	s := state.New()
	apply := func(c state.Command) { s.Apply(s.Revision+1, c) }
	sheet := datasheet.Sheet{Range: datasheet.Range{Min: 1200, Max: 3100}, Device: datasheet.Ideal}
	apply(state.Command{Genesis: &state.Genesis{
		Epoch: 1, Limits: state.Limits{Min: 300, Max: 900}, Cap: 200_000, Nodes: "n[1-64]", Types: []state.NodeType{{Nodes: "n[1-64]", Sheet: sheet}},
	}})
	apply(state.Command{Update: &state.Update{Leases: []state.Lease{{Enclave: "e001", Offer: 60_000, Held: 60_000}}}})
	apply(state.Command{Request: &state.Request{Kind: state.SetCap, Watts: 100_000}})
	if got := CaptureStamp(s).DescribeCap().EnforcedW; got != 136_800 {
		t.Errorf("%d W are called enforced", got)
	}
}

func TestSchedulerIsMissedOnlyWhileItHasAToken(t *testing.T) {
	reconciled := time.UnixMilli(1_800_000_000_000)
	for _, c := range []struct {
		token  string
		age    time.Duration
		warned bool
	}{{"slurm", 90 * time.Second, false}, {"slurm", 3 * time.Minute, true}, {"other", 3 * time.Minute, false}} {
		s := &Summary{Time: reconciled.Add(c.age)}
		s.Reconciled, s.Accounts = state.Reconciliation{Actor: "slurm", At: reconciled.UnixMilli()}, []state.Account{{Name: c.token}}
		var w warning.List
		s.warnOfScheduler(&w)
		if warned := len(w.Describe()) == 1 && w.Describe()[0].Code == "scheduler_quiet"; warned != c.warned {
			t.Errorf("%+v: got %v", c, w)
		}
	}
}

// A retired node is silent and uncapped, and so is not at its floor.
func TestSilentNodesAreNotSaidToBeAtTheirFloors(t *testing.T) {
	var w warning.List
	s := &Summary{enclaves: []enclave{{EnclaveView: root.EnclaveView{Answering: true}, nodes: 2}}}
	s.warnOfSilence(&w, api.Status{Managers: make([]api.Manager, 1)})
	if got := w.Describe(); len(got) != 1 || !strings.HasPrefix(got[0].Text, "2 nodes do not answer and will get no lease:") {
		t.Errorf("the warnings are %+v", got)
	}
}
