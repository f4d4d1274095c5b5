package state

import "testing"

func TestAListGivesAJobItsCoresOnceEveryRootKnowsOfThem(t *testing.T) {
	for format, want := range map[int]uint32{OldestSharedFormat: 0, Format: 48} {
		s := New()
		s.Apply(1, Command{Format: format, Genesis: &Genesis{Limits: Limits{Min: 1200, Max: 3100}, Cap: 200_000, Nodes: "n[1-64]"}})
		list := []ListedJob{{Name: "6", Nodes: "n2"}, {Name: "7", Nodes: "n1"}}
		for _, r := range []Request{
			{Kind: StartJob, Name: "7", Nodes: "n1"},
			{Kind: ReconcileJobs, Jobs: list, Cores: []uint32{1, 48}},
			{Kind: ReconcileJobs, Jobs: list},
			{Kind: SetJobPriority, Name: "7"},
		} {
			s.Apply(s.Revision+1, Command{Format: format, Request: &r})
		}
		if j := must(Restore(s.Snapshot())).Job("7"); j.Cores != want || j.Started != 2 {
			t.Errorf("in format %d the job is %+v", format, j)
		}
	}
}
