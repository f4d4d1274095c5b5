package joblog

import (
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
	fence   lease.Fence
	at      int64 // 0 if the entry does not say
	jobs    []changedJob
	all     bool // jobs has all that run, as entries may have been skipped
	ceiling ceiling
}

type changedJob struct {
	*state.Job // only the fields that never change are read
	size       int
	hostlist   func() string
}

// ceiling is what the whole machine is held under.
type ceiling struct {
	watts power.Watts
	limit string // "" for the cap
}

// Follow must be called after each change to the state. It costs a step for each job that has changed.
func (f *Follower) Follow(s *state.State) (_ Changes, changed bool) {
	c := Changes{fence: s.FenceAt(s.Revision), ceiling: ceiling{s.Gross(), s.BindingLimit()}}
	if !f.Since.Less(c.fence) {
		return c, false
	}
	changes := s.JobChanges()
	c.all = s != f.state || c.fence.Epoch != f.last.fence.Epoch
	if c.all {
		changes.Jobs = append(slices.Collect(s.Jobs()), changes.Jobs...)
	}
	for _, j := range changes.Jobs {
		c.jobs = append(c.jobs, changedJob{j, j.Size(), j.Hostlist()})
	}
	c.at, changed = changes.At, c.all || len(c.jobs) > 0 || c.ceiling != f.last.ceiling
	f.state, f.last = s, Changes{fence: c.fence, ceiling: c.ceiling}
	return c, changed
}

// Forget makes the next Changes list all jobs, after one was dropped.
func (f *Follower) Forget() { f.state = nil }
