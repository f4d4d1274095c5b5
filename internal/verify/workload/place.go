package workload

import (
	"cmp"
	"slices"
	"time"

	"wattlease/internal/verify/scenario"
)

// request is a job that has a size but no nodes yet.
type request struct {
	scenario.Job
	size int
}

// place gives each request, in order of start, nodes of its own. Logs can
// overfill their machine, so a job that does not fit waits until it does, and
// keeps its length. It returns the jobs that start in time, and how many waited.
func place(requests []request, nodes int, duration time.Duration) (jobs []scenario.Job, waited int) {
	free := make([]int, 0, nodes)
	for i := range nodes {
		free = append(free, i+1)
	}
	var queue []request
	var running []scenario.Job // in order of end
	for now := time.Duration(0); now < duration; {
		for len(running) > 0 && running[0].End <= now {
			free, running = append(free, running[0].Nodes...), running[1:]
		}
		arrived := len(queue)
		for len(requests) > 0 && requests[0].Start <= now {
			queue, requests = append(queue, requests[0]), requests[1:]
		}
		stay := queue[:0]
		for i, r := range queue {
			if r.size > len(free) {
				stay = append(stay, r)
				if i >= arrived {
					waited++
				}
				continue
			}
			job := r.Job
			job.Start, job.End = now, min(duration, now+r.End-r.Start)
			job.Nodes, free = slices.Sorted(slices.Values(free[:r.size])), free[r.size:]
			jobs = append(jobs, job)
			at, _ := slices.BinarySearchFunc(running, job.End, func(j scenario.Job, end time.Duration) int { return cmp.Compare(j.End, end) })
			running = slices.Insert(running, at, job)
		}
		queue, now = stay, duration
		if len(running) > 0 {
			now = running[0].End
		}
		if len(requests) > 0 {
			now = min(now, requests[0].Start)
		}
	}
	return jobs, waited
}
