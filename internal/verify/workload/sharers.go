package workload

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"wattlease/internal/base/hostlist"
)

// sharedFigure is what a log's energy or power means for a job that shares a node.
type sharedFigure uint8

const (
	unsaid    sharedFigure = iota
	wholeNode              // each job has all that the node drew, as in Slurm's accounting
	ownShare               // the node's draw is divided among its jobs
)

var shareWords = strings.Fields("share shares attributed apportioned prorated")

// mostInDoubt is the part of a log's energy that may depend on a sharedFigure that is unsaid.
const mostInDoubt = 0.03

// turn is a time in which a node counts for one job, which is given by its index.
type turn struct {
	job         int
	from, until float64
}

// unshare counts a node that several jobs use at once for the one that started first. A later job gets it
// when that one has ended, as a job of its own.
func unshare(jobs []logJob, n *notes) (alone []logJob, _ error) {
	type node struct{ cluster, name string }
	turns, named, sharing := map[node][]turn{}, 0, 0 // those that have not ended, in order
	places, sharersJoules := map[turn]int{}, map[turn]float64{}
	suspects := map[string]bool{} // unfinished jobs that kept nodes from others
	for i, job := range jobs {
		count, err := hostlist.Count(job.nodelist)
		if job.astray || err != nil || count != int(job.nodes) { // the list may be absent, or cut short
			alone = append(alone, job)
			continue
		}
		named += count
		if named > maxJobNodes {
			return nil, fmt.Errorf("the jobs name over %d nodes in all; choose a shorter --window", maxJobNodes)
		}
		freeFrom := map[float64]float64{}                   // nodes, by time
		_ = hostlist.Each(job.nodelist, func(name []byte) { // it has been counted
			key, from := node{job.cluster, string(name)}, job.start
			others := slices.DeleteFunc(turns[key], func(t turn) bool { return t.until <= job.start })
			for _, t := range others {
				if from = t.until; jobs[t.job].unfinished {
					suspects[jobs[t.job].id] = true
				}
				sharersJoules[t] += cmp.Or(job.watts, jobs[t.job].watts) * max(min(t.until, job.end)-max(t.from, job.start), 0)
			}
			if turns[key] = others; from < job.end {
				freeFrom[from]++
				turns[key] = append(others, turn{i, from, job.end})
			}
		})
		if freeFrom[job.start] < job.nodes {
			sharing++
		}
		for _, from := range slices.Sorted(maps.Keys(freeFrom)) {
			job.start, job.nodes = from, freeFrom[from]
			places[turn{i, from, job.end}], alone = len(alone), append(alone, job)
		}
	}
	for t, joules := range sharersJoules {
		job := &alone[places[t]]
		job.sharersWatts = joules / job.nodeSeconds()
	}
	slices.SortStableFunc(alone, func(a, b logJob) int { return cmp.Compare(a.start, b.start) })
	if sharing > 0 {
		n.note("%d of them shared nodes; each node counts once, for the job that had it first", sharing)
	}
	if len(suspects) > 0 {
		n.note("jobs that have no end, and keep nodes from later jobs: %s. Remove the rows of any that no longer run", someOf(slices.Sorted(maps.Keys(suspects))))
	}
	return alone, nil
}

// addShares takes what unshare returned, and gives each job all that its nodes drew. It refuses a log that may or may not have divided that.
func (l *Log) addShares(jobs []logJob, n *notes) error {
	var own, sharers float64 // joules
	for i := range jobs {
		if job := &jobs[i]; job.watts > 0 && job.watts <= mostMeasured && job.sharersWatts <= mostMeasured {
			own, sharers = own+job.watts*job.nodeSeconds(), sharers+job.sharersWatts*job.nodeSeconds()
			if l.onSharedNodes == ownShare {
				job.watts += job.sharersWatts
			}
		}
	}
	switch {
	case l.onSharedNodes == unsaid && sharers > mostInDoubt*own:
		return fmt.Errorf("jobs share nodes, and the column %s does not say whose draw it has there, which changes the energy by %.0f%%. "+
			"Begin its name with share_ if a node's draw is divided among its jobs, or with whole_ if each job has all of it", l.measured, 100*sharers/own)
	case l.onSharedNodes == ownShare && sharers > 0:
		n.note("a shared node draws the sum of its jobs' shares")
	}
	return nil
}
