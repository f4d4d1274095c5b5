package state

import (
	"fmt"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"wattlease/internal/base/hostlist"
	"wattlease/internal/base/jobid"
)

// A range is taken on trust from its first name, so a gap or a stranger in the members' order must end it.
func TestARangeFindsJustItsMembersInAnyOrder(t *testing.T) {
	ranges := rapid.Custom(func(t *rapid.T) string {
		low, width := rapid.IntRange(0, 25).Draw(t, "low"), rapid.IntRange(1, 2).Draw(t, "width")
		prefix := rapid.SampledFrom([]string{"n", "n", "m", "n1"}).Draw(t, "prefix")
		return fmt.Sprintf("%s[%0*d-%d]", prefix, width, low, low+rapid.IntRange(0, 15).Draw(t, "more"))
	})
	rapid.Check(t, func(t *rapid.T) {
		s := New()
		for _, list := range rapid.SliceOfN(ranges, 1, 8).Draw(t, "added or dropped") {
			for _, name := range must(hostlist.Expand(list)) {
				if n := s.nodes[name]; n != nil {
					s.dropMember(n)
				} else {
					s.addMember(&Node{Name: name})
				}
			}
		}
		list, find := ranges.Draw(t, "first")+","+ranges.Draw(t, "second"), finder{state: s}
		var want []*Node
		for _, name := range must(hostlist.Expand(list)) {
			if n := s.nodes[name]; n != nil && !slices.Contains(want, n) {
				want = append(want, n)
			}
		}
		if places, _ := find.places(list); !slices.Equal(s.nodesAt(places), want) {
			t.Fatalf("%s is at %v of %v", list, places, s.names)
		}
	})
}

func TestTheIndexOfPartsFindsWhatAllJobsWould(t *testing.T) {
	names := rapid.SampledFrom([]string{"5", "6", "7", "5_1", "5_2", "6_1", "5+0", "5+1", "5+2", "6+1", "5_[2-3]", "x_1", "x+1"})
	rapid.Check(t, func(t *rapid.T) {
		s := New()
		s.Apply(1, Command{Genesis: &Genesis{Epoch: 1, Limits: Limits{Min: 100, Max: 300, EnclaveSize: 64}, Cap: 1e6, Nodes: "n[01-64]"}})
		for range 20 {
			r := Request{Kind: rapid.SampledFrom([]Kind{StartJob, StartJob, EndJob, ReconcileJobs}).Draw(t, "kind"), Name: names.Draw(t, "name"), Nodes: "n01"}
			r.Numbers, r.Jobs = []uint32{rapid.Uint32Max(7).Draw(t, "number")}, []ListedJob{{Name: r.Name, Nodes: r.Nodes}}
			s.Apply(s.Revision+1, Command{Request: &r})
			var got []string
			name := names.Draw(t, "asked")
			for _, j := range s.JobsNamed(name) {
				got = append(got, j.Name)
			}
			if want := jobid.Parts(name, Numbers(s.Jobs())); s.Job(name) == nil && !slices.Equal(got, want) {
				t.Fatalf("%s stands for %v, want %v", name, got, want)
			}
		}
		if s.Apply(s.Revision+1, Command{Request: &Request{Kind: ReconcileJobs}}); len(s.numbered) > 0 {
			t.Fatalf("the index keeps %v", s.numbered)
		}
	})
}
