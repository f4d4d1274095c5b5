package state

import (
	"slices"
	"strings"
)

// planAwaitedPriority makes a job's new priority pending until each of its nodes has acknowledged a grant
// from a manager that knows of it. Managers report such an acknowledgement as they do that of a floor.
func (s *State) planAwaitedPriority(r *Request) (func(), *Refusal) {
	change, refusal := s.planJobPriority(r.Name, r.Priority)
	if s.legacy {
		return change, refusal
	}
	return func() {
		change()
		var nodes []*Node
		for _, j := range s.jobsCalled(r.Name) {
			nodes = slices.AppendSeq(nodes, j.Nodes())
		}
		slices.SortFunc(nodes, func(a, b *Node) int { return strings.Compare(a.Name, b.Name) }) // replicas yield them in different orders
		for _, n := range nodes {
			s.awaitConfirmation(n)
		}
		s.awaitNames(Pending{Kind: SetJobPriority, Job: r.Name, Priority: r.Priority}, namesOf(nodes))
	}, refusal
}

// priorityIsUndone reports whether p set the priority of a job that has since ended or got another.
func (s *State) priorityIsUndone(p Pending) bool {
	if p.Kind != SetJobPriority {
		return false
	}
	return !slices.ContainsFunc(s.jobsCalled(p.Job), func(j *Job) bool { return j.Priority == p.Priority })
}
