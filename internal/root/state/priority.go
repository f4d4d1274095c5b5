package state

import (
	"slices"
	"strings"

	"wattlease/internal/base/power"
)

// setsPriority reports whether an operator gives a job a priority or a range. A scheduler's notices are hints, and wait for nothing.
func (r *Request) setsPriority() bool {
	return r.Kind == SetJobPriority || r.Kind == StartJob && r.Reason != "" && r.Priority != power.Normal || r.SetsRange()
}

// awaitPriority makes a job's new priority or range pending until each of its nodes has acknowledged a grant
// from a manager that knows of it. Managers report such an acknowledgement as they do that of a floor.
func (s *State) awaitPriority(r *Request) {
	p := Pending{Kind: SetJobPriority, Job: r.Name, Priority: r.Priority}
	if asked := r.Ranges[r.Name]; r.Kind == SetJobRange {
		p.Range = new(r.NewRange)
	} else if r.SetsRange() {
		p.Range = &RangeChange{&asked.Min, &asked.Max}
	}
	if !r.setsPriority() || s.priorityIsUndone(p) { // a start leaves a pinned priority as it is
		return
	}
	var nodes []*Node
	for _, j := range s.jobsCalled(r.Name) {
		nodes = slices.AppendSeq(nodes, j.Nodes())
	}
	slices.SortFunc(nodes, func(a, b *Node) int { return strings.Compare(a.Name, b.Name) }) // replicas yield them in different orders
	for _, n := range nodes {
		s.awaitConfirmation(n)
	}
	s.awaitNames(p, namesOf(nodes))
}

// priorityIsUndone reports whether p set the priority or the range of a job that has since ended or got another.
func (s *State) priorityIsUndone(p Pending) bool {
	if p.Kind != SetJobPriority {
		return false
	}
	for j := range s.eachJobCalled(p.Job) { // every entry asks this, so it stops at the first
		if p.Range == nil && j.Priority == p.Priority || p.Range != nil && p.Range.Of(j.Range) == j.Range {
			return false
		}
	}
	return true
}
