package state

import (
	"cmp"
	"slices"
)

// WithoutEndedJobs returns a list without the lines that it would not start, as newer word has overtaken them. Other requests have none.
func (s *State) WithoutEndedJobs(r Request) Request {
	if r.Kind != ReconcileJobs {
		return r
	}
	asOf, running := cmp.Or(r.AsOf, s.Revision), r.Running()
	settled := s.settledSince(asOf)
	ended := func(line ListedJob) bool {
		return s.jobs[line.Name] == nil && (settled[line.Name] || s.Runs.Relisted > asOf)
	}
	r.Jobs = append(slices.DeleteFunc(slices.Clone(running), ended), r.Jobs[len(running):]...)
	return r
}
