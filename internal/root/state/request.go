package state

import (
	"cmp"
	"slices"

	"wattlease/internal/base/calendar"
	"wattlease/internal/base/datasheet"
	"wattlease/internal/base/power"
)

// Request is a change that a client asks for. It is checked when it is applied. Its Kind says
// which fields count. A new field needs the tag that Format describes.
type Request struct {
	ID         string `cbor:",omitempty"` // a retry with the same ID gets the first result
	Kind       Kind
	Actor      string `cbor:",omitempty"`
	Reason     string `cbor:",omitempty"`
	At         int64  `cbor:",omitempty"`            // Unix milliseconds, by the roots' clocks
	Arrived    int64  `cbor:",omitempty" format:"5"` // the same, but a notice's At may be earlier
	IfRevision uint64 `cbor:",omitempty"`            // refuse if an operator has changed anything since
	Denied     string `cbor:",omitempty"`            // why Actor may not ask for this; the request is only recorded
	Token      uint64 `cbor:",omitempty"`            // the Fingerprint of Actor's token, if the request came with one
	Began      uint64 `cbor:",omitempty" format:"6"` // if that token is a session, the revision at which it began

	Watts    power.Watts    `cbor:",omitempty"`
	Nodes    string         `cbor:",omitempty"` // a hostlist
	To       string         `cbor:",omitempty"`
	Name     string         `cbor:",omitempty"`
	Names    []string       `cbor:",omitempty"`
	Title    string         `cbor:",omitempty"`
	Owner    Owner          `cbor:",omitzero"`
	Priority power.Priority `cbor:",omitempty"`
	Jobs     []ListedJob    `cbor:",omitempty"`
	Notes    ListNotes      `cbor:",omitzero"`
	AsOf     uint64         `cbor:",omitempty"`
	Account  *Account       `cbor:",omitempty"`

	Ranges   map[string]power.JobRange `cbor:",omitzero" format:"4"`  // of the jobs that have one, by name
	Shares   map[string][]Share        `cbor:",omitzero" format:"6"`  // likewise
	Resize   bool                      `cbor:",omitempty" format:"6"` // a start goes on with the job's run if it keeps any of its nodes
	NewRange RangeChange               `cbor:",omitzero" format:"4"`

	Now   calendar.Period `cbor:",omitzero"` // set by the leader, as in Schedule, if the request NeedsTime
	Times *Times          `cbor:",omitempty"`
	Ramp  power.Rate      `cbor:",omitempty"`
	Terms LoadTerms       `cbor:",omitzero"`
	Meter Metered         `cbor:",omitzero" format:"6"` // as in a Load
	Table *Table          `cbor:",omitempty" format:"6"`
	Taken int64           `cbor:",omitempty"` // when a reading was first sent, in Unix milliseconds on its meter's clock; 0 if unknown

	Catches []Catch `cbor:",omitempty" format:"7"` // a reader's news of the load's meters

	Circuit string      `cbor:",omitzero" format:"4"` // as in a NamedLimit
	Share   string      `cbor:",omitzero" format:"4"` // as in a NamedLimit
	Band    power.Watts `cbor:",omitzero" format:"4"` // as in a Schedule

	Circuits []ListedCircuit `cbor:",omitempty"`
	Cells    []Cell          `cbor:",omitempty"` // of the circuits that it lists or adds; see Divide
	Omitted  int             `cbor:",omitempty"` // in the history: how many of Circuits were left out
	Prune    bool            `cbor:",omitempty"` // remove the circuits that are not listed

	Min    power.Watts        `cbor:",omitempty"`
	Max    power.Watts        `cbor:",omitempty"`
	Device *datasheet.Device  `cbor:",omitempty"`
	Hold   datasheet.HoldSpec `cbor:",omitzero" format:"4"`
	Mode   string             `cbor:",omitempty" format:"4"` // a datasheet.Mode
	Types  []NodeType         `cbor:",omitempty"`            // set by the leader: of the nodes to add
	Spare  bool               `cbor:",omitempty"`            // only the strays under these names are off
	Heard  string             `cbor:",omitempty"`            // set by the leader: some of Nodes that are not off
	Waited int64              `cbor:",omitempty"`            // for how many milliseconds before it arrived the caller had been trying

	Succeeded   string `cbor:",omitempty" format:"5"` // set by the leader, with Spare: those of Nodes on which only the successor runs
	Overtaken   string `cbor:",omitempty"`            // set by the leader: some of Nodes that a later request switches on
	WereRemoved bool   `cbor:",omitempty"`            // set by the leader: its history has the removal of all of Nodes that the state does not know

	Refused *Refusal `cbor:",omitempty" format:"5"` // set by the leader, for a cause that the state cannot see; the request is only recorded

	Ticket *Ticket `cbor:",omitempty" format:"4"`
	Force  bool    `cbor:",omitempty" format:"4"` // a hall and its site part without the other's word
	NoLoan bool    `cbor:",omitempty" format:"6"` // with Force: that hall keeps no loan

	was      string // for its Change; set while it is applied
	newTerms bool   // for its Change too

	sheets         map[string]*datasheet.Sheet // by node, from a Genesis
	enclavesBefore int                         // from a Genesis
}

// Check returns why r would be refused now, or nil. It changes nothing.
func (s *State) Check(r *Request) *Refusal {
	_, refusal := s.plan(r)
	return refusal
}

// Answered reports whether a request with that ID would get an earlier one's result.
func (s *State) Answered(id string) bool {
	_, seen := s.results[id]
	return seen
}

// FirstResult returns the result that a request with that ID got, or else the one given.
func (s *State) FirstResult(id string, otherwise Result) Result {
	return cmp.Or(s.results[id], otherwise)
}

func (s *State) request(r *Request) Result {
	// A raise to 24 MW is saved, its answer is lost, and another operator lowers the cap to 18 MW.
	// Applied again, the raise's retry would undo that.
	if result, seen := s.results[r.ID]; seen {
		return result
	}
	if s.mayHaveForgotten(r) {
		return forgottenRetry()
	}
	s.denyIfRevoked(r)
	if i := s.findDenial(r); i >= 0 {
		return s.Denials[i].Result
	}
	remember := s.remember
	if s.IsReading(r) {
		remember = s.rememberReading
	}
	change, refusal := s.plan(r)
	if refusal == nil {
		r.newTerms = r.Kind == SetLoad && s.changesTerms(r)
		r.was = s.former(r)
		schedule := s.Schedule
		if change(); r.Kind == SetLoad || r.Kind == RemoveLoad {
			s.awaitPromises(&schedule)
			s.awaitFallbacks(schedule.LoadsForSite().WhenSilent)
		}
		s.awaitPriority(r)
		s.keepPins(r)
	}
	result := Result{Revision: s.Revision, Refusal: refusal, Arrived: r.Arrived}
	result.Serial = s.rotatedSerial(r, result)
	remember(r, result)
	return result
}

// findDenial returns the place of an earlier try of a denied request, or -1. Denials are
// not among the results, since a new token of the same name may make the request again.
func (s *State) findDenial(r *Request) int {
	if r.Denied == "" || r.ID == "" || s.Format() < Format4 {
		return -1
	}
	return slices.IndexFunc(s.Denials, func(c *Change) bool { return c.Request.ID == r.ID })
}

// plan checks a request and returns the function that carries it out.
func (s *State) plan(r *Request) (func(), *Refusal) {
	if refusal := cmp.Or(s.checkConditions(r), s.checkPending(r)); refusal != nil {
		return nil, refusal
	}
	return s.planKind(r)
}

func (s *State) planKind(r *Request) (func(), *Refusal) {
	kind, known := kinds[r.Kind]
	if !known {
		return nil, refuse(Invalid, "unknown kind of request %q", r.Kind)
	}
	if refusal := cmp.Or(s.CheckFormat(r), s.checkLevel(r.Kind)); refusal != nil {
		return nil, refusal
	}
	return kind.plan(s, r)
}

// checkConditions refuses a request that its actor may not make, or whose IfRevision does not hold.
func (s *State) checkConditions(r *Request) *Refusal {
	if r.Denied != "" {
		return refuse(Denied, "%s", r.Denied)
	}
	if r.Refused != nil {
		return r.Refused
	}
	if r.IfRevision > s.Revision { // or a mistyped number would guard against nothing
		return refuse(Conflict, "there is no revision %d yet; the last change was revision %d", r.IfRevision, s.Changed)
	}
	if r.IfRevision != 0 && s.Changed > r.IfRevision {
		return refuse(Conflict, "revision %d changed the cluster after revision %d; read the history and try again", s.Changed, r.IfRevision)
	}
	return nil
}
