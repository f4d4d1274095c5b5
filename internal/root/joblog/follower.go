package joblog

import (
	"cmp"
	"slices"

	"wattlease/internal/base/power"
	"wattlease/internal/protocol/lease"
	"wattlease/internal/root/state"
)

// Follower copies what a Book needs out of each state that a root applies. It belongs to the root's loop.
type Follower struct {
	Since lease.Fence // the book has seen all entries up to this one, which a restarted root applies again

	state *state.State
	last  Changes
}

// Changes is what one entry of the log means to a Book.
type Changes struct {
	fence     lease.Fence
	at        int64 // 0 if the entry does not say
	jobs      []changedJob
	lent      []lentJob
	times     state.ListTimes
	unseen    []state.UnseenRun
	skipped   bool  // entries before it were not followed, so jobs has all that run
	began     bool  // as in state.JobChanges
	listed    bool  // the entry is a scheduler's list, so each job that it leaves does run
	noticed   bool  // the entry is a job's end notice
	recovered int64 // the date of the last recovery, or 0
	ceiling   ceiling
	served    state.Served

	replayed bool // the book has seen the entry, and needs only those two, which it does not save
}

type changedJob struct {
	*state.Job // only the fields that never change are read
	size       int
	hostlist   func() string
	ended      int64    // the date of its end, if that is earlier than the entry
	revived    *revival // if a recovery that was not followed may have lost its end
}

// lentJob says how many of a running job's nodes count for others.
type lentJob struct {
	Key
	nodes int
}

// ceiling is what the whole machine is held under.
type ceiling struct {
	watts power.Watts
	limit string // "" for the cap
}

// Follow must be called after each change to the state. It costs a step for each job that has changed.
func (f *Follower) Follow(s *state.State) (_ Changes, changed bool) {
	c := Changes{fence: s.FenceAt(s.Revision), ceiling: ceiling{s.Gross(), s.BindingLimit()}, served: s.Served()}
	changes := s.JobChanges()
	c.at, c.began, c.listed, c.noticed = changes.At, changes.Began, changes.Listed, changes.Noticed
	c.times, c.unseen, c.skipped = changes.ListTimes, changes.Unseen, s != f.state || c.fence.Epoch != f.last.fence.Epoch
	same := c.ceiling == f.last.ceiling && c.served == f.last.served
	f.state, f.last = s, c
	if !f.Since.Less(c.fence) {
		return Changes{ceiling: c.ceiling, served: c.served, replayed: true}, !same
	}
	if len(s.Gaps) > 0 {
		c.recovered = cmp.Or(s.Runs.RecoveredAt, int64(s.Epoch)*1000) // formats 1 and 2 have only the epoch
	}
	if c.skipped {
		changes.Jobs = append(slices.Collect(s.Jobs()), changes.Jobs...)
	}
	for _, j := range changes.Jobs {
		changed := changedJob{Job: j, size: j.Size(), hostlist: j.Hostlist(), ended: changes.Ends[j.Name]}
		if c.skipped {
			changed.revived = revivalOf(s, j, c.recovered)
		}
		c.jobs = append(c.jobs, changed)
	}
	for _, j := range slices.Concat(changes.Jobs, changes.Recounted) {
		if j.Size() > 0 {
			c.lent = append(c.lent, lentJob{Key{j.Name, j.At}, j.Lent()})
		}
	}
	return c, c.skipped || c.listed || len(c.jobs) > 0 || !same
}

// revivalOf returns nil if the job has started since the last recovery.
func revivalOf(s *state.State, j *state.Job, recovered int64) *revival {
	if len(s.Gaps) == 0 || j.Started > s.Gaps[len(s.Gaps)-1].After {
		return nil
	}
	return &revival{At: recovered, Known: max(j.At, s.Reconciled.At)}
}

// Forget makes the next Changes list all jobs, after one was dropped.
func (f *Follower) Forget() { f.state = nil }
