package state

// The API charges a token for the work that its requests give the roots' loops.

// glancesPerVisit is for checks that are quickly made, such as whether a change still waits for a node.
const glancesPerVisit = 10

// Unnamed returns about how many nodes r would visit that its hostlists do not name.
func (s *State) Unnamed(r *Request) (nodes int) {
	if r.Denied != "" {
		return 0
	}
	if r.Kind.waitsForNodes() {
		nodes = (s.pendingNames() + s.namedByPending()) / glancesPerVisit
	}
	if visits := kinds[r.Kind].visits; visits != nil {
		nodes += visits(s, r)
	}
	return nodes
}

func visitsAll(s *State, _ *Request) int { return len(s.nodes) }

func visitsJob(s *State, r *Request) int {
	if j := s.jobs[r.Name]; j != nil {
		return j.Size()
	}
	return 0
}

func visitsParts(s *State, r *Request) (nodes int) {
	for _, j := range s.jobsCalled(r.Name) {
		nodes += j.Size()
	}
	return nodes
}

func visitsUnlisted(s *State, r *Request) int { return s.mayEnd(r.Notes.Abridged) }

func visitsCircuit(s *State, r *Request) int {
	if c := s.Circuit(r.Name); c != nil {
		return c.Size
	}
	return 0
}

// visitsIfRaised is for a circuit's limit, since a raise is compared with its nodes.
func visitsIfRaised(s *State, r *Request) int {
	if c := s.Circuit(r.Name); c != nil && r.Watts > c.Limit {
		return c.Size
	}
	return 0
}

func visitsPruned(s *State, _ *Request) int { return len(s.nodes) / glancesPerVisit }

// mayEnd returns how many nodes the jobs have that a list may end.
func (s *State) mayEnd(a Abridgement) int {
	if a.Part {
		return s.sizeOf(a.Over)
	}
	return min(s.seating.Sizes()-s.sizeOf(a.Kept), len(s.nodes))
}

func (s *State) sizeOf(jobs []string) (nodes int) {
	for _, name := range jobs {
		if j := s.jobs[name]; j != nil {
			nodes += j.Size()
		}
	}
	return nodes
}

// TextSize returns about how many bytes of text r has.
func (r *Request) TextSize() int {
	size := len(r.Reason) + len(r.Nodes) + len(r.Name) + len(r.Title) + r.Owner.TextSize()
	for _, j := range r.Jobs {
		size += len(j.Name) + len(j.Title) + len(j.Nodes) + j.Owner.TextSize()
	}
	for _, shares := range r.Shares {
		for _, share := range shares {
			size += len(share.Nodes) + 8
		}
	}
	if dates := r.Notes.Dates; dates != nil {
		for _, nodes := range dates.Unsure {
			size += len(nodes)
		}
	}
	for _, j := range r.Notes.Requeued {
		size += len(j.Line.Name) + len(j.Line.Title) + len(j.Line.Nodes) + j.Line.Owner.TextSize()
	}
	for _, times := range []map[string]int64{r.Notes.Ended, r.Notes.Ran, r.Notes.Began, r.Notes.Switched} {
		for name := range times {
			size += len(name)
		}
	}
	for _, c := range r.Circuits {
		size += len(c.Name) + len(c.Nodes)
	}
	if r.Table != nil {
		for _, line := range r.Table.Lines {
			size += len(line.Circuit)
		}
	}
	for _, c := range r.Cells {
		size += len(c.Nodes)
	}
	return size
}
