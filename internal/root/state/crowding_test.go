package state

import (
	"fmt"
	"testing"

	"wattlease/internal/base/power"
	"wattlease/internal/root/seating"
)

func TestAJobOnEachCoreEndsNoOlderJob(t *testing.T) {
	d := newDated(t)
	d.quick = true
	lines := []ListedJob{{Name: "7", Nodes: "n001"}}
	for i := range 256 {
		lines = append(lines, ListedJob{Name: fmt.Sprint("small", i), Nodes: "n001"})
	}
	for _, line := range lines {
		d.do(10, Request{Kind: StartJob, Name: line.Name, Nodes: line.Nodes})
	}
	d.quick = false
	d.do(30, Request{Kind: ReconcileJobs, Jobs: lines})
	if d.want("10-"); d.JobCount() != len(lines) {
		t.Errorf("%d jobs run", d.JobCount())
	}
}

func TestNewerServicesCrowdOutNoJobOfHigherRank(t *testing.T) {
	d := newDated(t)
	d.quick = true
	lines := []ListedJob{{Name: "high", Nodes: "n[001-002]", Priority: power.High}, {Name: "pinned", Nodes: "n[001-002]"}, {Name: "gpus", Nodes: "n[001-002]"}}
	for i := range 100 {
		lines = append(lines, ListedJob{Name: fmt.Sprint("service", i), Nodes: "n[001-002]"})
	}
	shares := map[string][]Share{"gpus": {{GPUs: 1000}}}
	check := func(after string) {
		for _, name := range []string{"high", "pinned", "gpus", "service99"} {
			if j := d.Job(name); j == nil || j.Size() != 2 || d.JobCount() != seating.MaxJobsPerNode {
				t.Errorf("after %s, %d jobs run, and %s is %+v", after, d.JobCount(), name, j)
			}
		}
	}
	for _, line := range lines {
		if d.do(10, Request{Kind: StartJob, Name: line.Name, Nodes: line.Nodes, Priority: line.Priority, Shares: shares}); line.Name == "pinned" {
			d.do(10, Request{Kind: SetJobPriority, Name: line.Name, Priority: power.High})
		}
	}
	check("the notices")
	d.do(30, Request{Kind: ReconcileJobs, Jobs: lines, Shares: shares})
	check("a list")
}
