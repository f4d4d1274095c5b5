package api

import (
	"cmp"
	"fmt"
	"slices"

	"wattlease/internal/base/hostlist"
)

// MaxShares is how many a job may have.
const MaxShares = 1000

// Share is what a job holds on each of some of its nodes. Jobs on one node divide its energy by their GPUs, or by their CPUs if none has a GPU.
type Share struct {
	Nodes string  `json:"nodes,omitempty" doc:"A hostlist; by default all of the job's nodes that no other share names"`
	GPUs  float64 `json:"gpus,omitempty" minimum:"0" maximum:"1000000" doc:"On each of those nodes, to a thousandth"`
	CPUs  float64 `json:"cpus,omitempty" minimum:"0" maximum:"1000000" doc:"Likewise"`
}

// checkShares also bounds their cost, by that of the job's own hostlist.
func (j JobNotice) checkShares() error {
	named, unnamed := 0, 0
	for _, share := range j.Shares {
		if share.GPUs == 0 && share.CPUs == 0 {
			return fmt.Errorf("a share of job %q has neither gpus nor cpus", j.ID)
		}
		count, err := hostlist.Count(share.Nodes)
		if share.Nodes == "" {
			unnamed++
		} else if err != nil {
			return fmt.Errorf("a share of job %q: %w", j.ID, err)
		}
		named += count
	}
	if unnamed > 1 {
		return fmt.Errorf("job %q has %d shares with no nodes, and may have one", j.ID, unnamed)
	}
	if named == 0 {
		return nil
	}
	if has, err := hostlist.Count(j.Nodes); err == nil && named > has {
		return fmt.Errorf("the shares of job %q name %d nodes, and the job has %d", j.ID, named, has)
	}
	return nil
}

// Check returns what is wrong with the job's shares.
func (r *StartJob) Check() error { return r.checkShares() }

// Check returns what is wrong with the jobs' shares.
func (r *ReconcileJobs) Check() (err error) {
	for _, j := range slices.Concat(r.Jobs, r.Suspended, r.Held) {
		err = cmp.Or(err, j.checkShares())
	}
	return err
}
