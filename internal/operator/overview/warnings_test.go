package overview

import (
	"net/netip"
	"strings"
	"testing"
	"time"

	"wattlease/internal/base/datasheet"
	"wattlease/internal/base/power"
	"wattlease/internal/operator/api"
	"wattlease/internal/policy/placement"
	"wattlease/internal/protocol/datagram"
	"wattlease/internal/protocol/seal"
	"wattlease/internal/protocol/wire"
	"wattlease/internal/root"
	"wattlease/internal/root/state"
)

func TestWarningsNameTheirCause(t *testing.T) {
	first, second := netip.MustParseAddrPort("10.0.0.1:7401"), netip.MustParseAddrPort("10.0.0.2:7401")
	s := &Summary{Stamp: Stamp{Machine: state.Machine{Cap: 100_000}, Floors: 109_000}}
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
		twins: []twin{{"n6", first, second}}, unheard: []string{"n9"}, foundFloor: []string{"m1"},
		mismatches: []mismatch{{"m2", &datasheet.Sheet{Range: datasheet.Range{Min: 300, Max: 900}}, &datasheet.Sheet{Range: datasheet.Range{Min: 400, Max: 900}}}},
	}
	s.view = root.View{Lag: 404 * time.Millisecond, Managers: []placement.ManagerView{
		{Session: wire.Session{Manager: 4}, Up: true, Slow: true}, {Session: wire.Session{Manager: 5}, Up: true, Unreached: []string{"m3", "m4"}},
	}}
	rack := func(name string, floors power.Watts) circuit {
		return circuit{original: &state.Circuit{ListedCircuit: state.ListedCircuit{Name: name}}, limit: 5000, floors: floors}
	}
	s.Unconfirmed.Circuits, s.overLimit = true, []circuit{rack("r1", 5500), rack("r2", 7000)}
	s.Time, s.history = time.UnixMilli(7000), []*state.Change{{Request: state.Request{Kind: state.SetLimit, At: 1000}, Result: state.Result{Revision: 4}}}
	s.pending = []pending{{Pending: state.Pending{Revision: 4}, circuits: []string{"r3"}}}
	status := s.Status(Surroundings{
		Roots:     []api.Root{{ID: 2, State: api.RootFollower, DiskStalled: true, Slow: true}},
		Datagrams: datagram.Stats{Mismatches: []datagram.Mismatch{{VersionError: seal.VersionError{Sender: "manager 3", Version: 1}, Peer: first}}},
	})
	want := [][2]string{ // the worst first
		{"floors_over_cap", "by 9kW"},
		{"floors_over_limit", "circuit r2, 7kW, pass its limit by 2kW"},
		{"cannot_save", "not even a lower cap"},
		{"hold_off", "until you have checked the circuits with `wattlease confirm`"},
		{"limit_overdue", "6s ago and is not yet enforced, so r3"},
		{"root_disk_stalled", "root 2"},
		{"node_heard_unknown", "n6 is served at 10.0.0.1:7401 and also runs at 10.0.0.2:7401"},
		{"node_heard_unknown", "n[1-2]: said to be off, but an agent was heard, so 4.3kW"},
		{"node_heard_unknown", "n3: removed"},
		{"node_heard_unknown", "n5: not registered"},
		{"node_removed_not_off", "n4: "},
		{"floors_assumed", "n[8-9]: "},
		{"hardware_mismatch", "n7: "},
		{"hardware_mismatch", "m1: "},
		{"hardware_mismatch", "m2 reports 400W-900W"},
		{"version_mismatch", "10.0.0.1:7401, manager 3 runs an older"},
		{"root_slow", "root 2"},
		{"root_slow", "400ms"},
		{"manager_slow", "manager 4"},
		{"manager_slow", "m[3-4]: manager 5"},
	}
	if len(status.Warnings) != len(want) {
		t.Fatalf("the warnings are %+v", status.Warnings)
	}
	for i, w := range status.Warnings {
		if w.Code != want[i][0] || !strings.Contains(w.Text, want[i][1]) {
			t.Errorf("%s says %q, where %q is due", w.Code, w.Text, want[i])
		}
	}
}

func TestARecoveryHasOneWarningThatListsWhatIsUnconfirmed(t *testing.T) {
	s := &Summary{Stamp: Stamp{Floors: 1200, Machine: state.Machine{FormerCap: 5000, Unconfirmed: state.Unconfirmed{Machines: true, Feed: true, Circuits: true, Limits: true}}}}
	s.view.Managers = []placement.ManagerView{{Up: true}}
	got := s.Status(Surroundings{CanSave: true}).Warnings
	if len(got) != 1 || !strings.Contains(got[0].Text, "12 s, and you have checked the cap, feed, circuits, limits with") {
		t.Errorf("the warnings are %+v", got)
	}
}

func TestACapIsNotOverdueForTheTimeThatARecoveryListened(t *testing.T) {
	s := &Summary{Time: time.UnixMilli(20_000)}
	status := api.Status{Pending: []api.Pending{{Entry: api.Entry{Action: string(state.SetCap), Time: time.UnixMilli(1000)}}}}
	for listened, want := range map[time.Duration]int{time.Second: 0, 6 * time.Second: 1} {
		var w warnings
		s.view.Listened = &listened
		if s.warnOfChanges(&w, status); len(w.Describe()) != want {
			t.Errorf("%v after the recovery, the warnings are %+v", listened, w.Describe())
		}
	}
}

func TestHavingNoManagerIsWarnedOf(t *testing.T) {
	got := new(Summary).Status(Surroundings{CanSave: true}).Warnings
	if len(got) != 1 || got[0].Code != "enclaves_unserved" || !strings.Contains(got[0].Text, "wattlease manager") {
		t.Errorf("the warnings are %+v", got)
	}
}

func TestAnExcessOnNodesLargerThanTheDefaultIsShown(t *testing.T) {
	s := Stamp{Machine: state.Machine{Limits: state.Limits{Max: 900}, Cap: 100_000}, NodeCount: 64, Floors: 76_800, Held: 60_000}
	if got := s.DescribeCap().EnforcedW; got != 136_800 {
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
		var w warnings
		s.warnOfScheduler(&w)
		got := w.Describe()
		if warned := len(got) == 1 && got[0].Code == "scheduler_quiet"; warned != c.warned {
			t.Errorf("%+v: got %v", c, got)
		}
	}
}
