package state

import (
	"cmp"
	"slices"
)

const (
	// MaxHistory is how many changes the history keeps. From format 5 on, it keeps as many refusals beside them.
	MaxHistory = 20_000

	// maxHistoryText bounds the history's bytes too. 20,000 of the longest changes would
	// make each snapshot 150 MB, and a root holds several copies while it writes one.
	maxHistoryText = 16 << 20

	// maxDenials is kept apart from the history, so that a token that may change
	// nothing cannot push real changes out of it.
	maxDenials = 1000

	// maxNotices is how many job notices are remembered, for their retries.
	maxNotices = 20_000

	// maxRecordedNodes bounds a hostlist in the history, in bytes.
	maxRecordedNodes = 4096

	// RecordedCircuits is how many of an import's circuits the history names.
	RecordedCircuits = 5
)

// Change is one entry of the history.
type Change struct {
	Request Request
	Result  Result
	Was     string `cbor:",omitempty"` // what it replaced, in words

	ReplacedBy uint64 `cbor:",omitempty"`            // as in Outcome
	Missed     bool   `cbor:",omitempty" format:"5"` // as in Outcome
	Doubted    bool   `cbor:",omitempty"`            // it is from format 1, and may have been replaced
	NewTerms   bool   `cbor:",omitempty"`            // it changed a load's TTL or fallback
	Watched    bool   `cbor:",omitempty"`            // as in Outcome
}

func (s *State) findChange(revision uint64) (int, bool) { return FindChange(s.History, revision) }

// FindChange returns the place that a revision has, or would have, among changes that are in order.
func FindChange(changes []*Change, revision uint64) (int, bool) {
	return slices.BinarySearchFunc(changes, revision, func(c *Change, revision uint64) int {
		return cmp.Compare(c.Result.Revision, revision)
	})
}

// notice is the outcome of a job notice or a meter's reading, kept for its retries. Those are too
// many for the history, which takes only the ones that give a reason.
type notice struct {
	_      struct{} `cbor:",toarray"`
	ID     string
	Ended  string // the job, if this was its end
	Result Result
}

// keepForRetries appends n to a list of at most that many.
func (s *State) keepForRetries(list []notice, most int, n notice) []notice {
	s.index(n.ID, n.Result)
	if len(list) >= most {
		delete(s.results, list[0].ID)
		list = list[1:]
	}
	return append(list, n)
}

func (s *State) remember(r *Request, result Result) {
	switch {
	case r.Denied != "":
		s.Denials = append(s.Denials[max(0, len(s.Denials)+1-maxDenials):], record(r, result))
	case r.Kind.IsEvent():
		s.Events = append(s.Events[max(0, len(s.Events)+1-MaxEvents):], record(r, result))
	case r.Kind == SignOut: // there are enough researchers to push every change out of the history
	case r.Kind.IsNotice():
		n := notice{ID: r.ID, Result: result}
		if r.Kind.EndsJob() && result.Refusal == nil {
			n.Ended = r.Name
		}
		s.notices = s.keepForRetries(s.notices, maxNotices, n)
		if r.Reason != "" {
			c := s.recordChange(r, result)
			c.Request.ID = "" // its retries are remembered with the notices
			s.addToHistory(c)
		}
	default:
		s.index(r.ID, result)
		if result.Refusal == nil && r.Kind.Conflicts() {
			s.Changed = s.Revision
		}
		s.addToHistory(s.recordChange(r, result))
	}
}

func (s *State) recordChange(r *Request, result Result) *Change {
	c := record(r, result)
	c.Watched = result.Refusal == nil && s.limitsWatched(r)
	return c
}

// share is the room that some entries take in the history.
type share struct{ entries, bytes int }

func (sh share) tooLarge() bool { return sh.entries > MaxHistory || sh.bytes > maxHistoryText }

func (sh share) plus(times int, other share) share {
	return share{sh.entries + times*other.entries, sh.bytes + times*other.bytes}
}

// countInHistory takes 1 for an entry that comes, and -1 for one that goes.
func (s *State) countInHistory(c *Change, times int) {
	room := share{1, c.textSize()}
	if s.recorded = s.recorded.plus(times, room); c.isRefusal() {
		s.refused = s.refused.plus(times, room)
	}
}

func (c *Change) isRefusal() bool { return c.Result.Refusal != nil }

// addToHistory lets a refusal push out only older refusals, so calls that change nothing cannot erase those that did.
func (s *State) addToHistory(c *Change) {
	s.History = append(s.History, c)
	s.countInHistory(c, 1)
	for s.recorded.plus(-1, s.refused).tooLarge() || s.Format() < Format5 && s.recorded.tooLarge() {
		s.dropFromHistory(0)
	}
	for s.refused.tooLarge() {
		s.dropFromHistory(slices.IndexFunc(s.History, (*Change).isRefusal))
	}
}

func (s *State) dropFromHistory(i int) {
	c := s.History[i]
	delete(s.results, c.Request.ID)
	s.countInHistory(c, -1)
	for k := range s.Pending {
		if p := &s.Pending[k]; p.Revision == c.Result.Revision && s.Format() >= Format5 {
			p.SavedAt = c.Request.At
		}
	}
	if i == 0 {
		s.History, s.Dropped = s.History[1:], c.Result.Revision
	} else {
		s.History = slices.Concat(s.History[:i], s.History[i+1:]) // readers share the list
	}
}

func (c *Change) textSize() int { return c.Request.TextSize() + len(c.Was) + c.Result.textSize() }

func (r Result) textSize() int {
	if r.Refusal == nil {
		return 0
	}
	return len(r.Refusal.Message) + len(r.Refusal.SwitchedOn)
}

func record(r *Request, result Result) *Change {
	c := &Change{Request: *r, Result: result, Was: r.was, NewTerms: r.newTerms}
	c.Request.was, c.Request.newTerms, c.Request.Token, c.Request.Began = "", false, 0, 0
	c.Request.Jobs, c.Request.Cells, c.Request.Circuits, c.Request.Types = nil, nil, nil, nil
	c.Request.Notes, c.Request.Shares = ListNotes{}, nil
	if r.Kind != StartJob {
		c.Request.Ranges = nil
	}
	for _, line := range r.Circuits[:min(len(r.Circuits), RecordedCircuits)] {
		c.Request.Circuits = append(c.Request.Circuits, ListedCircuit{Name: line.Name, Limit: line.Limit})
	}
	if r.Ticket != nil {
		c.Request.Ticket = &Ticket{HallID: r.Ticket.HallID, Roots: r.Ticket.Roots}
	}
	if r.Times != nil {
		times := *r.Times
		times.Offsets, c.Request.Times = nil, &times
	}
	c.Request.Omitted = len(r.Circuits) - len(c.Request.Circuits)
	c.Request.Succeeded = ""
	if r.Table != nil {
		c.Request.Table, c.Request.Omitted = &Table{After: r.Table.After}, len(r.Table.Lines)
	}
	if len(r.Nodes) > maxRecordedNodes {
		c.Request.Nodes = r.Nodes[:maxRecordedNodes] + "..."
	}
	return c
}

// index keeps the result that a retry gets.
func (s *State) index(id string, result Result) {
	if id != "" {
		s.results[id] = result
	}
}

// Noticed returns the revision of the last job notice, or 0.
func (s *State) Noticed() uint64 { return lastRevision(s.notices) }

func lastRevision(notices []notice) uint64 {
	if len(notices) == 0 {
		return 0
	}
	return notices[len(notices)-1].Result.Revision
}
