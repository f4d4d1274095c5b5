// Package player decides what a scenario's jobs and events come to: which notices the
// scheduler sends and in what order, whom each fault hits, and what the record says of
// faults and requests. The lab and the simulator only carry that out, one with real
// processes and one in simulated time, so a scenario means the same in both.
package player

import (
	"cmp"
	"slices"
	"time"

	"wattlease/internal/verify/scenario"
)

// Patience is how long a client goes on asking.
const Patience = 10 * time.Second

// NoticeKind says what a notice tells of its jobs.
type NoticeKind int

// The kinds of notice.
const (
	// Running lists the jobs of time zero, as from a scheduler that has just found the
	// cluster. Notices that are saved after the list was made win over it.
	Running NoticeKind = iota
	Started
	Ended
)

// Notice is what the scheduler tells the cluster at one time. It is repeated through any
// outage, as by a scheduler that reconciles its jobs. A refusal ends the run.
type Notice struct {
	Kind  NoticeKind
	Jobs  []*scenario.Job // one, unless Kind is Running
	Due   time.Duration
	Until time.Duration // it is given up then
	After *Notice       // must be saved or given up first; nil for none
}

// Notices returns a scenario's notices, each after the one that it waits for. A scheduler
// that comes back in the middle of a run sends no list, which would end the later jobs.
func Notices(s *scenario.Scenario, comesBack bool) (notices []*Notice) {
	runEnd := s.Duration + Patience
	list := &Notice{Kind: Running, Until: runEnd}
	jobs := slices.SortedStableFunc(slices.Values(s.Jobs), func(a, b scenario.Job) int { return cmp.Compare(a.Start, b.Start) })
	last := map[string]*Notice{} // by job id, which may be used again
	for _, job := range jobs {
		if job.Unannounced || job.Start >= s.Duration {
			continue
		}
		start := list
		if job.Start > 0 || comesBack {
			// Any later than the job's end, it would take the nodes from their next job.
			start = &Notice{Kind: Started, Due: job.Start, Until: job.End, After: last[job.ID]}
			notices = append(notices, start)
		}
		start.Jobs = append(start.Jobs, &job)
		if job.End < s.Duration {
			last[job.ID] = &Notice{Kind: Ended, Jobs: []*scenario.Job{&job}, Due: job.End, Until: runEnd, After: start}
			notices = append(notices, last[job.ID])
		}
	}
	if len(list.Jobs) > 0 {
		notices = slices.Insert(notices, 0, list)
	}
	return notices
}
