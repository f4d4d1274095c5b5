package state

import "slices"

// The API charges a token for the work that its requests give the roots' loops.

// Unnamed returns about how many nodes r would visit that its hostlists do not name.
func (s *State) Unnamed(r *Request) (nodes int) {
	const glancesPerVisit = 10 // whether a change still waits for a node is quickly seen
	if r.Denied != "" {
		return 0
	}
	if slices.Contains(waitingKinds, r.Kind) {
		nodes = (s.pendingNames() + s.namedByPending()) / glancesPerVisit
	}
	switch r.Kind {
	case StartJob, EndJob, ClearJob:
		if j := s.jobs[r.Name]; j != nil {
			nodes += j.has
		}
	case SetJobPriority:
		for _, j := range s.jobsCalled(r.Name) {
			nodes += j.has
		}
	case ReconcileJobs:
		nodes += s.mayEnd(r.Notes.Abridged)
	case SplitEnclave, MergeEnclaves, EndEnclave:
		nodes += len(s.nodes)
	case RemoveCircuit, SetLimit:
		if c := s.Circuit(r.Name); c != nil && (r.Kind == RemoveCircuit || r.Watts > c.Limit) { // a raise is compared with its nodes
			nodes += c.Size
		}
	case ImportCircuits:
		nodes += len(s.nodes) / glancesPerVisit // those of the circuits that it removes
	default:
	}
	return nodes
}

// mayEnd returns how many nodes the jobs have that a list may end.
func (s *State) mayEnd(a Abridgement) int {
	if a.Part {
		return 0
	}
	nodes := s.jobSizes
	for _, name := range a.Kept {
		if j := s.jobs[name]; j != nil {
			nodes -= j.has
		}
	}
	return min(nodes, len(s.nodes))
}

// TextSize returns about how many bytes of text r has.
func (r *Request) TextSize() int {
	size := len(r.Reason) + len(r.Nodes) + len(r.Name) + len(r.Title) + r.Owner.textSize()
	for _, j := range r.Jobs {
		size += len(j.Name) + len(j.Title) + len(j.Nodes) + j.Owner.textSize()
	}
	for _, j := range r.Notes.Requeued {
		size += len(j.Line.Name) + len(j.Line.Title) + len(j.Line.Nodes) + j.Line.Owner.textSize()
	}
	for _, times := range []map[string]int64{r.Notes.Ended, r.Notes.Ran, r.Notes.Began, r.Notes.Switched} {
		for name := range times {
			size += len(name)
		}
	}
	for _, c := range r.Circuits {
		size += len(c.Name) + len(c.Nodes)
	}
	for _, c := range r.Cells {
		size += len(c.Nodes)
	}
	return size
}
