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
	skipped bool // entries before it were not followed, so jobs has all that run
	ceiling ceiling

	replayed bool // the book has seen the entry, and needs only the ceiling, which it does not save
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
	changes := s.JobChanges()
	c.at, c.skipped = changes.At, s != f.state || c.fence.Epoch != f.last.fence.Epoch
	before := f.last.ceiling
	f.state, f.last = s, c
	if !f.Since.Less(c.fence) {
		return Changes{ceiling: c.ceiling, replayed: true}, c.ceiling != before
	}
	if c.skipped {
		changes.Jobs = append(slices.Collect(s.Jobs()), changes.Jobs...)
	}
	for _, j := range changes.Jobs {
		c.jobs = append(c.jobs, changedJob{j, j.Size(), j.Hostlist()})
	}
	return c, c.skipped || len(c.jobs) > 0 || c.ceiling != before
}

// Forget makes the next Changes list all jobs, after one was dropped.
func (f *Follower) Forget() { f.state = nil }
