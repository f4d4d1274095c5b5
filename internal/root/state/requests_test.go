package state

import (
	"fmt"
	"maps"
	"net/netip"
	"reflect"
	"slices"
	"testing"

	"wattlease/internal/base/datasheet"
	"wattlease/internal/base/hostlist"
	"wattlease/internal/base/power"
	"wattlease/internal/testutil/allocated"
)

// asked is a cluster of 512 nodes in four enclaves that requests are applied to.
type asked struct {
	*State
	t *testing.T
}

func newAsked(t *testing.T) asked {
	s := New()
	s.Apply(1, Command{Genesis: &Genesis{
		Epoch: 1, Limits: Limits{Min: 100, Max: 300, EnclaveSize: 128}, Cap: power.Megawatt, Nodes: "n[001-512]",
		Accounts: []Account{{Name: "first", Role: AdminRole}},
	}})
	return asked{s, t}
}

func address(host byte) netip.AddrPort {
	return netip.AddrPortFrom(netip.AddrFrom4([4]byte{10, 0, 0, host}), 7401)
}

// ask applies a request, and wants that refusal, or none if the code is empty.
func (a asked) ask(r Request, want Code) uint64 {
	a.t.Helper()
	result := a.Apply(a.Revision-a.Base+1, Command{Request: &r})
	var got Code
	if result.Refusal != nil {
		got = result.Refusal.Code
	}
	if got != want {
		a.t.Fatalf("%+v: refusal is %+v, want %q", r, result.Refusal, want)
	}
	return result.Revision
}

func (a asked) wantJobs(want map[string]string) {
	a.t.Helper()
	restored, err := Restore(a.Snapshot())
	if err != nil {
		a.t.Fatal(err)
	}
	for _, s := range []*State{a.State, restored} {
		got := map[string]string{}
		for j := range s.Jobs() {
			var names []string
			for n := range j.Nodes() {
				names = append(names, n.Name)
			}
			got[j.Name] = hostlist.Compress(names)
		}
		if !maps.Equal(got, want) {
			a.t.Fatalf("jobs are %v, want %v", got, want)
		}
	}
}

func TestNextJobMayStartBeforeLastEnds(t *testing.T) {
	a := newAsked(t)
	a.ask(Request{Kind: StartJob, Name: "last", Nodes: "n[001-008]"}, "")
	a.ask(Request{Kind: StartJob, Name: "next", Nodes: "n[005-012],login1"}, "")
	a.ask(Request{Kind: StartJob, Name: "elsewhere", Nodes: "login1"}, NotFound)
	a.wantJobs(map[string]string{"last": "n[001-004]", "next": "n[005-012]"})
	a.ask(Request{Kind: EndJob, Name: "last"}, "")
	a.wantJobs(map[string]string{"next": "n[005-012]"})
}

func TestReconcileLosesToNewerNotices(t *testing.T) {
	a := newAsked(t)
	a.ask(Request{Kind: StartJob, Name: "lost-end", Nodes: "n001"}, "")
	a.ask(Request{Kind: StartJob, Name: "ends", Nodes: "n002"}, "")
	asOf := a.ask(Request{Kind: StartJob, Name: "steady", Title: "climate", Nodes: "n003"}, "")
	a.ask(Request{Kind: EndJob, Name: "ends"}, "")
	a.ask(Request{Kind: StartJob, Name: "fresh", Nodes: "n004"}, "")
	a.ask(Request{Kind: ReconcileJobs, AsOf: asOf, Jobs: []ListedJob{
		{Name: "ends", Nodes: "n002"}, {Name: "steady", Nodes: "n003"}, {Name: "elsewhere", Nodes: "login1"},
		{Name: "lost-start", Nodes: "n[004-007]"}, {Name: "later", Nodes: "n[007-008]"},
	}}, "")
	a.wantJobs(map[string]string{"steady": "n003", "fresh": "n004", "lost-start": "n[005-006]", "later": "n[007-008]"})
	if j := a.Job("steady"); j.Started != asOf || j.Title != "climate" || len(a.History) != 0 {
		t.Errorf("reconciling restarted %+v or wrote the history %v", j, a.History)
	}
	a.ask(Request{Kind: ReconcileJobs, Jobs: []ListedJob{{Name: "bad", Nodes: "n[2-1]"}}}, Invalid)
	a.ask(Request{Kind: ReconcileJobs}, "")
	a.wantJobs(map[string]string{})
}

func TestRequestsAboutWholeEnclaves(t *testing.T) {
	a := newAsked(t)
	a.ask(Request{Kind: SplitEnclave, Name: "e001", To: "e002"}, Conflict)
	a.ask(Request{Kind: SplitEnclave, Name: "e001", To: "half"}, "")
	a.ask(Request{Kind: SplitEnclave, Name: "half", To: "quarter"}, EnclaveSize)
	a.ask(Request{Kind: MergeEnclaves, Names: []string{"half", "half", "e003"}, To: "e002"}, "")
	a.ask(Request{Kind: EndEnclave, Name: "half"}, NotFound)
	a.ask(Request{Kind: EndEnclave, Name: "e004"}, "")
	a.ask(Request{Kind: CreateEnclave, Nodes: "n[129-192]", To: "new"}, "")
	sizes := map[string]int{}
	for _, e := range a.Enclaves {
		sizes[e.Name] = e.Size
	}
	if want := map[string]int{"e001": 192, "e002": 256, "e003": 0, "e004": 0, "new": 64}; !maps.Equal(sizes, want) {
		t.Errorf("sizes are %v, want %v", sizes, want)
	}
}

func TestLastAdminStays(t *testing.T) {
	a := newAsked(t)
	before := a.Accounts
	kept := slices.Clone(before)
	a.ask(Request{Kind: RevokeToken, Name: "first"}, Conflict)
	a.ask(Request{Kind: AddToken, Account: &Account{Name: "copy", Role: AdminRole}}, Conflict)
	a.ask(Request{Kind: AddToken, Account: &Account{Name: "another", Role: AdminRole, Hash: [32]byte{1}}}, "")
	a.ask(Request{Kind: RevokeToken, Name: "first"}, "")
	if !reflect.DeepEqual(before, kept) {
		t.Errorf("a reader's accounts changed under it, to %v", before)
	}
}

func TestDenialsChangeNothingAndSpareTheHistory(t *testing.T) {
	a := newAsked(t)
	saved := a.ask(Request{Kind: SetCap, Watts: 100 * power.Kilowatt}, "")
	for i := range maxDenials + 10 {
		a.ask(Request{ID: fmt.Sprint(i), Kind: SetCap, Watts: power.Megawatt, Denied: "a viewer"}, Denied)
	}
	if a.Cap != 100*power.Kilowatt || a.Changed != saved || len(a.History) != 1 || len(a.Denials) != maxDenials {
		t.Errorf("cap %v, changed at %d, %d changes, %d denials", a.Cap, a.Changed, len(a.History), len(a.Denials))
	}
}

// BenchmarkLargeJob is what a start and an end of 40,000 nodes cost every root's loop.
func BenchmarkLargeJob(b *testing.B) {
	s := New()
	s.Apply(1, Command{Genesis: &Genesis{Epoch: 1, Limits: Limits{Min: 100, Max: 300}, Cap: power.Gigawatt, Nodes: "n[000001-100000]"}})
	for b.Loop() {
		s.Apply(s.Revision+1, Command{Request: &Request{Kind: StartJob, Name: "large", Nodes: "n[000001-040000]"}})
		s.Apply(s.Revision+1, Command{Request: &Request{Kind: EndJob, Name: "large"}})
	}
}

func TestASnapshotAllocatesLittleForEachNode(t *testing.T) {
	s := New()
	s.Apply(1, Command{Genesis: &Genesis{Epoch: 1, Limits: Limits{Min: 100, Max: 300}, Cap: power.Gigawatt, Nodes: "n[00001-20000]"}})
	var heard []Announcement
	for _, n := range s.nodes {
		heard = append(heard, Announcement{Node: n.Name, Addr: address(1), Hardware: datasheet.Hardware{ID: 1 << 63, Sheet: *n.Sheet}})
	}
	s.Apply(2, Command{Update: &Update{Heard: Group(heard)}})
	var size uint64
	if bytes := allocated.By(func() { size = uint64(len(s.Snapshot())) }); bytes > 150*20_000 { // format 3 took 380 for each node
		t.Errorf("a snapshot of %d bytes allocated %d", size, bytes)
	}
}
