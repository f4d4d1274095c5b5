package state

import (
	"time"

	"wattlease/internal/base/hostlist"
)

// These are rough, and only decide on which goroutine the work is done.
const (
	effortPerByte = 40 * time.Nanosecond
	effortPerNode = 250 * time.Nanosecond // for a visit; a change takes up to ten times as long

	effortPerLimit = 30 * time.Microsecond // for an entry that works the ceilings out again

	// largestDecoded is the longest entry that is decoded just to see what it is.
	largestDecoded = 256 << 10
)

// EffortToRestore returns about how long a snapshot of that many bytes takes to read.
func EffortToRestore(bytes int) time.Duration { return time.Duration(bytes) * effortPerByte }

// EffortToVisit returns about how long a look at that many nodes takes.
func EffortToVisit(nodes int) time.Duration { return time.Duration(nodes) * effortPerNode }

// EffortToSnapshot returns about how long Snapshot takes.
func (s *State) EffortToSnapshot() time.Duration {
	const nodesPerJob = 40
	return time.Duration(len(s.nodes)+len(s.off)+nodesPerJob*(len(s.jobs)+len(s.notices)+len(s.History))) * effortPerNode
}

// Effort returns about how long an entry of that many bytes takes to decode and apply. Most kinds may visit every node.
func (s *State) Effort(bytes int, decode func() Command) time.Duration {
	effort := time.Duration(bytes) * effortPerByte
	if bytes > largestDecoded {
		return effort + MaxNodes*effortPerNode
	}
	c := decode()
	effort += s.effortToLogCeilings(c.Clock.Now)
	if c.Request != nil && (c.Request.Now.Until != 0 || c.Request.Kind == RemoveLimit) || c.Update != nil && c.Update.Now.Until > s.Schedule.Now.Until {
		effort += time.Duration(len(s.Schedule.Limits)) * effortPerLimit
	}
	_, behind := s.desk.Lag()
	switch {
	case c.Genesis != nil, behind && s.mayWaitForBook(&c), c.Request != nil && kinds[c.Request.Kind].effort == mostNodes:
		return effort + MaxNodes*effortPerNode
	case c.Request != nil && c.Request.Notes.Dates != nil:
		return effort + EffortToVisit(s.NodeCount()) + s.effortToDate(c.Request)
	case c.Request != nil && kinds[c.Request.Kind].effort != namedNodes:
		return effort + time.Duration(s.NodeCount())*effortPerNode
	case c.Request != nil:
		named, _ := hostlist.Count(c.Request.Nodes) // a bad list is soon refused
		return effort + EffortToVisit(named+s.Unnamed(c.Request))
	}
	return effort
}

// mayWaitForBook leaves out a recovery, which comes while no job is billed.
func (s *State) mayWaitForBook(c *Command) bool {
	if r := c.Request; r != nil && (r.Kind == DateRuns || r.Kind == ReconcileJobs && (!r.Notes.Abridged.Part || len(r.Notes.Began) > 0)) {
		return true
	}
	return len(c.Proofs) > 0 || s.monthEndsBy(s.head.After(c.Clock, 0))
}

// effortToLogCeilings is the most that the time since the last entry can take, which is if a ramp ran all through it.
func (s *State) effortToLogCeilings(now int64) time.Duration {
	const effortPerLook = 3 * time.Microsecond
	seconds := max(now-s.head.Now, 0) / 1000
	return time.Duration(min(seconds*int64(len(s.Schedule.Limits)), maxLooks)) * effortPerLook
}

// effortToDate counts each part of a run between its suspensions, and each run that the book has of those jobs.
func (s *State) effortToDate(r *Request) time.Duration {
	const effortPerRun = 100 * time.Microsecond
	runs := 0
	for _, run := range r.Notes.Dates.Runs {
		runs += 1 + len(run.Suspended)
	}
	for _, line := range r.Jobs {
		runs += s.Book().CountRuns(line.Name)
	}
	return time.Duration(runs) * effortPerRun
}

// MayLower reports whether the command may lower a limit or take watts from under one, which must then hold within 5 s of its being saved.
func (c Command) MayLower() bool {
	if u := c.Update; u != nil { // a machine that is found, or that overdraws, takes its watts without waiting for room
		return len(u.Heard)+len(u.Overheard)+len(u.Handovers)+len(u.Overdraws)+len(u.Strays)+len(u.Fallen)+len(u.Halls)+len(u.HallLoads)+len(u.Trials) > 0 || u.Tie != nil
	}
	if c.Request == nil {
		return c.Genesis != nil
	}
	return c.Request.Kind.MayLower()
}
