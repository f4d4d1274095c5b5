package state

import (
	"fmt"
	"testing"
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
