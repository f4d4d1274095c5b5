package state

const (
	// MaxHistory is how many changes the history keeps.
	MaxHistory = 20_000

	// maxNotices is how many job notices are remembered, for their retries.
	maxNotices = 20_000
)

// Change is one entry of the history.
type Change struct {
	Request Request
	Result  Result
}

// notice is the outcome of a job notice. Those are too many for the history.
type notice struct {
	_      struct{} `cbor:",toarray"`
	ID     string
	Result Result
}

func (s *State) remember(r *Request, result Result) {
	s.index(r.ID, result)
	if r.Kind == StartJob || r.Kind == EndJob {
		if s.notices = append(s.notices, notice{ID: r.ID, Result: result}); len(s.notices) > maxNotices {
			delete(s.results, s.notices[0].ID)
			s.notices = s.notices[1:]
		}
		return
	}
	if result.Refusal == nil {
		s.Changed = s.Revision
	}
	if s.History = append(s.History, Change{*r, result}); len(s.History) > MaxHistory {
		delete(s.results, s.History[0].Request.ID)
		s.History = s.History[1:]
	}
}

func (s *State) index(id string, result Result) {
	if id != "" {
		s.results[id] = result
	}
}
