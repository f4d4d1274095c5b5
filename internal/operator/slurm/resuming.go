package slurm

import (
	"slices"
	"time"

	"wattlease/internal/base/hostlist"
	"wattlease/internal/operator/api"
)

// longestEpilog is for how long a job that is completing is expected to free its nodes at any moment. After that it is stuck.
const longestEpilog = 2 * time.Minute

// presumeResumed lists as running the suspended jobs that wait only for the epilogs of jobs that have ended. The
// roots resumed them with those jobs' end notices, and Slurm will with no hook once the nodes are through.
func presumeResumed(list *api.ReconcileJobs, completing []string) {
	if len(list.Suspended) == 0 || len(completing) == 0 {
		return
	}
	freed, taken := nodeSet{}, nodeSet{}
	for _, nodes := range completing {
		freed.add(nodes)
	}
	for _, j := range list.Jobs {
		taken.add(j.Nodes)
	}
	presumed := map[string]bool{}
	list.Suspended = slices.DeleteFunc(list.Suspended, func(j api.JobNotice) bool {
		resumes := freed.meets(j.Nodes) && !taken.meets(j.Nodes)
		if resumes {
			list.Jobs, presumed[j.ID] = append(list.Jobs, j), true
		}
		return resumes
	})
	for i, ran := range list.Ran {
		if presumed[ran.ID] { // or its suspension would be taken for its resumption
			list.Ran[i].SwitchedAgoMS = 0
		}
	}
}

// nodeSet takes no note of a malformed hostlist, for which the roots refuse the list.
type nodeSet map[string]bool

func (s nodeSet) add(nodes string) {
	_ = hostlist.Each(nodes, func(name []byte) { s[string(name)] = true })
}

func (s nodeSet) meets(nodes string) (met bool) {
	_ = hostlist.Each(nodes, func(name []byte) { met = met || s[string(name)] })
	return met
}
