package state

import (
	"testing"

	"wattlease/internal/base/power"
)

func TestAnArraysPinReachesItsLaterTasks(t *testing.T) {
	kim := Owner{User: "kim"}
	for format, want := range map[int]power.Priority{OldestSharedFormat: power.Normal, Format: power.High} {
		s := New()
		s.Apply(1, Command{Format: format, Genesis: &Genesis{Limits: Limits{Min: 1200, Max: 3100}, Cap: 200_000, Nodes: "n[1-64]"}})
		apply := func(r Request) { // through a snapshot, as after a restart
			s.Apply(s.Revision+1, Command{Format: format, Request: &r})
			s = must(Restore(s.Snapshot()))
		}
		apply(Request{Kind: StartJob, Name: "7_1", Nodes: "n1", Owner: kim})
		apply(Request{Kind: SetJobPriority, Name: "7", Priority: power.High})
		apply(Request{Kind: EndJob, Name: "7_1"})
		apply(Request{Kind: ReconcileJobs, Jobs: []ListedJob{
			{Name: "7_2", Nodes: "n2", Owner: kim}, {Name: "7_3", Nodes: "n3", Owner: Owner{User: "lee"}}, {Name: "77_2", Nodes: "n4", Owner: kim},
		}})
		if s.Job("7_2").Priority != want || s.Job("7_3").Pinned || s.Job("77_2").Pinned {
			t.Errorf("format %d: %+v, %+v, %+v", format, s.Job("7_2"), s.Job("7_3"), s.Job("77_2"))
		}
		apply(Request{Kind: EndJob, Name: "7"})
		if apply(Request{Kind: StartJob, Name: "7_4", Nodes: "n1", Owner: kim}); s.Job("7_4").Pinned {
			t.Errorf("format %d: the pin outlived its array", format)
		}
	}
}
