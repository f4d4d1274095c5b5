package workload

import (
	"cmp"
	"errors"
	"math"
	"slices"
)

// Log is the jobs that a machine ran.
type Log struct {
	jobs     []logJob // in order of start
	nodes    float64  // the machine's size, or 0 if the log does not say
	neverRan int
}

// logJob has its times in Unix seconds.
type logJob struct {
	id, partition string
	start, end    float64
	nodes         float64
}

func (l *Log) add(job logJob) {
	if job.nodes > 0 && job.end > job.start {
		l.jobs = append(l.jobs, job)
	} else {
		l.neverRan++
	}
}

func (l *Log) finish() error {
	if len(l.jobs) == 0 {
		return errors.New("no job in it ever ran; export a period in which some did")
	}
	slices.SortFunc(l.jobs, func(a, b logJob) int { return cmp.Or(cmp.Compare(a.start, b.start), cmp.Compare(a.id, b.id)) })
	return nil
}

// busiest returns the start of the window in which most jobs start.
func (l *Log) busiest(window float64) (from float64) {
	most, last := 0, 0
	for first, job := range l.jobs {
		for last < len(l.jobs) && l.jobs[last].start < job.start+window {
			last++
		}
		if last-first > most {
			most, from = last-first, job.start
		}
	}
	return from
}

// within returns the parts of jobs that lie in a window, timed from its start.
func (l *Log) within(from, window float64) (jobs []logJob) {
	for _, job := range l.jobs {
		job.start, job.end = max(0, job.start-from), min(window, job.end-from)
		if job.start < job.end {
			jobs = append(jobs, job)
		}
	}
	return jobs
}

// peak is the most nodes that jobs use at once.
func peak(jobs []logJob) (most float64) {
	type change struct{ at, nodes float64 }
	var changes []change
	for _, job := range jobs {
		changes = append(changes, change{job.start, job.nodes}, change{job.end, -job.nodes})
	}
	slices.SortFunc(changes, func(a, b change) int { return cmp.Or(cmp.Compare(a.at, b.at), cmp.Compare(a.nodes, b.nodes)) })
	used := 0.0
	for _, c := range changes {
		used += c.nodes
		most = math.Max(most, used)
	}
	return most
}
