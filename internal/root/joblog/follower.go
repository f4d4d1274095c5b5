package joblog

import (
	"cmp"
	"slices"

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
	at      int64 // is the same on every root, whenever it applies the entry; 0 if no request has been dated
	jobs    []changedJob
	all     bool // jobs has all that run, as entries may have been skipped
	ceiling ceiling

	listed     bool // the entry is a scheduler's list of all that run
	recovering bool
}

type changedJob struct {
	*state.Job // only the fields that never change are read
	size       int
	hostlist   func() string // nil if it keeps the nodes that the book has
}

// Follow must be called after each change to the state. It costs a step for each job that has changed.
func (f *Follower) Follow(s *state.State) (_ Changes, changed bool) {
	c := Changes{fence: s.FenceAt(s.Revision), ceiling: ceilingOf(&s.Machine)}
	if !f.Since.Less(c.fence) {
		return c, false
	}
	changes := s.JobChanges()
	c.all = s != f.state || c.fence.Epoch != f.last.fence.Epoch
	if c.all {
		changes.Jobs = append(slices.Collect(s.Jobs()), changes.Jobs...)
	}
	// A start takes a full node from its oldest job, whose end was most likely lost. In a flood of notices each start does
	// that to dozens of jobs. Listing their nodes would take far longer than the start, so the book leaves them those.
	starts := !c.all && slices.ContainsFunc(changes.Jobs, func(j *state.Job) bool { return j.Started == s.Revision })
	for _, j := range changes.Jobs {
		listed := changedJob{Job: j, size: j.Size()}
		if !starts || j.Started == s.Revision {
			listed.hostlist = j.Hostlist()
		}
		c.jobs = append(c.jobs, listed)
	}
	c.listed, c.recovering = changes.Listed, s.Unconfirmed.Machines
	c.at, changed = cmp.Or(changes.At, s.LastAsked()), c.all || c.listed || len(c.jobs) > 0 || c.ceiling != f.last.ceiling
	f.state, f.last = s, Changes{fence: c.fence, ceiling: c.ceiling}
	return c, changed
}

// Forget makes the next Changes list all jobs, after one was dropped.
func (f *Follower) Forget() { f.state = nil }
