package state

import (
	"cmp"
	"fmt"

	"wattlease/internal/base/calendar"
	"wattlease/internal/base/datasheet"
	"wattlease/internal/base/power"
)

// Kind says what a Request asks for.
type Kind string

// The kinds of request. Their values are stored on disk.
const (
	SetCap   Kind = "set_cap"  // Watts, Ramp
	SetFeed  Kind = "set_feed" // Watts
	Restored Kind = "restore"  // not a request, but a recovery's line in the history; Watts is its cap

	AddLimit      Kind = "add_limit"      // Name, Watts, Times, Ramp
	RemoveLimit   Kind = "remove_limit"   // Name
	ConfirmLimits Kind = "confirm_limits" // after a recovery
	SetLoad       Kind = "set_load"       // Name, Watts, Terms
	RemoveLoad    Kind = "remove_load"    // Name
	SetRamp       Kind = "set_ramp"       // Ramp

	SetFloor    Kind = "set_floor"    // Nodes, Watts
	SetHardware Kind = "set_hardware" // Nodes, and any of Min, Max and Device
	MoveNodes   Kind = "move"         // Nodes, To
	AddNodes    Kind = "add_nodes"    // Nodes, and any of To, Min, Max and Device
	RemoveNodes Kind = "remove_nodes" // Nodes
	NodesOff    Kind = "nodes_off"    // Nodes, Spare
	NodesOn     Kind = "nodes_on"     // Nodes
	RevokeKeys  Kind = "revoke_keys"  // Nodes
	RotateKey   Kind = "rotate_key"   // Nodes, of which there is one

	CreateEnclave Kind = "create_enclave" // Nodes, To
	SplitEnclave  Kind = "split_enclave"  // Name, To
	MergeEnclaves Kind = "merge_enclaves" // Names, To
	EndEnclave    Kind = "end_enclave"    // Name

	AddCircuit      Kind = "add_circuit"      // Name, Nodes, Watts
	SetLimit        Kind = "set_limit"        // Name, Watts
	RemoveCircuit   Kind = "remove_circuit"   // Name
	ImportCircuits  Kind = "import_circuits"  // Circuits, Prune
	ConfirmCircuits Kind = "confirm_circuits" // after a recovery

	StartJob      Kind = "start_job"      // Name, Title, Owner, Nodes, Priority
	EndJob        Kind = "end_job"        // Name
	ReconcileJobs Kind = "reconcile_jobs" // Jobs, Notes, AsOf

	SetJobPriority Kind = "set_job_priority" // Name, Priority

	AddToken    Kind = "add_token"    // Account
	RevokeToken Kind = "revoke_token" // Name

	ConfirmTokens Kind = "confirm_tokens" // and nodes' keys, after a recovery
)

// Request is a change that a client asks for. It is checked when it is applied.
type Request struct {
	ID         string `cbor:",omitempty"` // a retry with the same ID gets the first result
	Kind       Kind
	Actor      string `cbor:",omitempty"`
	Reason     string `cbor:",omitempty"`
	At         int64  `cbor:",omitempty"` // Unix milliseconds, by the roots' clocks
	IfRevision uint64 `cbor:",omitempty"` // refuse if an operator has changed anything since
	Denied     string `cbor:",omitempty"` // why Actor may not ask for this; the request is only recorded
	Token      uint64 `cbor:",omitempty"` // the Fingerprint of Actor's token, if the request came with one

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

	Now   calendar.Period `cbor:",omitzero"` // set by the leader, as in Schedule, if the request NeedsTime
	Times *Times          `cbor:",omitempty"`
	Ramp  power.Rate      `cbor:",omitempty"`
	Terms LoadTerms       `cbor:",omitzero"`
	Taken int64           `cbor:",omitempty"` // when a reading was first sent, in Unix milliseconds on its meter's clock; 0 if unknown

	Circuits []ListedCircuit `cbor:",omitempty"`
	Cells    []Cell          `cbor:",omitempty"` // of the circuits that it lists or adds; see Divide
	Omitted  int             `cbor:",omitempty"` // in the history: how many of Circuits were left out
	Prune    bool            `cbor:",omitempty"` // remove the circuits that are not listed

	Min    power.Watts       `cbor:",omitempty"`
	Max    power.Watts       `cbor:",omitempty"`
	Device *datasheet.Device `cbor:",omitempty"`
	Types  []NodeType        `cbor:",omitempty"` // set by the leader: of the nodes to add
	Spare  bool              `cbor:",omitempty"` // only the strays under these names are off
	Heard  string            `cbor:",omitempty"` // set by the leader: some of Nodes that are not off
	Waited int64             `cbor:",omitempty"` // for how many milliseconds before At the caller had been trying to switch Nodes off

	Overtaken   string `cbor:",omitempty"` // set by the leader: some of Nodes that a later request switches on
	WereRemoved bool   `cbor:",omitempty"` // set by the leader: its history has the removal of all of Nodes that the state does not know

	format1 bool   // it was read from a log entry of format 1
	was     string // for its Change; set while it is applied

	newTerms bool // for its Change too

	sheets map[string]*datasheet.Sheet // by node, from a Genesis
}

// Result is a request's outcome.
type Result struct {
	Revision uint64
	Refusal  *Refusal `cbor:",omitempty"` // nil if the change is saved
	Serial   uint64   `cbor:",omitempty"` // of the key that RotateKey has made, if that is not Revision
}

// Refusal says why a request changed nothing.
type Refusal struct {
	Code      Code
	Message   string
	LowestCap power.Watts `cbor:",omitempty"` // with UnderFloors, if they do not fit the cap

	Circuit     string      `cbor:",omitempty"` // with UnderFloors, if they do not fit this one's limit
	LowestLimit power.Watts `cbor:",omitempty"`

	Heard      string `cbor:",omitempty"` // with StillHeard: a hostlist of some of those that were
	SwitchedOn string `cbor:",omitempty"` // with Conflict: a hostlist of the nodes that were switched on after a request to switch them off began
}

// Code is the stable name of a cause for refusal.
type Code string

// The causes for refusal.
const (
	Invalid     Code = "invalid"
	NotFound    Code = "not_found"
	UnderFloors Code = "under_floors"
	EnclaveSize Code = "enclave_size"
	Overlap     Code = "overlap"
	AboveFeed   Code = "above_feed"
	StillHeard  Code = "still_heard"
	Conflict    Code = "conflict"
	Denied      Code = "denied"
)

func refuse(code Code, format string, args ...any) *Refusal {
	return &Refusal{Code: code, Message: fmt.Sprintf(format, args...)}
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

func (s *State) request(r *Request) Result {
	// A raise to 24 MW is saved, its answer is lost, and another operator lowers the cap to 18 MW.
	// Applied again, the raise's retry would undo that.
	if result, seen := s.results[r.ID]; seen {
		return result
	}
	s.denyIfRevoked(r)
	remember := s.remember
	if s.IsReading(r) {
		remember = s.rememberReading
	}
	change, refusal := s.plan(r)
	if refusal == nil {
		r.newTerms = r.Kind == SetLoad && s.changesTerms(r) && !s.legacy
		r.was = s.former(r)
		change()
		s.awaitPriority(r)
	}
	result := Result{Revision: s.Revision, Refusal: refusal}
	result.Serial = s.rotatedSerial(r, result)
	remember(r, result)
	return result
}

// plan checks a request and returns the function that carries it out.
func (s *State) plan(r *Request) (func(), *Refusal) {
	if r.Denied != "" {
		return nil, refuse(Denied, "%s", r.Denied)
	}
	if r.IfRevision > s.Revision { // or a mistyped number would guard against nothing
		return nil, refuse(Conflict, "there is no revision %d yet; the last change was revision %d", r.IfRevision, s.Changed)
	}
	if r.IfRevision != 0 && s.Changed > r.IfRevision {
		return nil, refuse(Conflict, "revision %d changed the cluster after revision %d; read the history and try again", s.Changed, r.IfRevision)
	}
	if refusal := s.checkPending(r); refusal != nil {
		return nil, refusal
	}
	switch r.Kind {
	case Elected, TookOver, Fell, Returned:
		return func() {}, nil
	case SetCap:
		return s.planCap(r)
	case AddLimit, RemoveLimit, ConfirmLimits, SetLoad, RemoveLoad, SetRamp:
		return s.planSchedule(r)
	case SetFeed:
		return s.planFeed(r.Watts)
	case AddCircuit, ImportCircuits:
		return s.planCircuits(r)
	case SetLimit:
		return s.planLimit(r.Name, r.Watts)
	case RemoveCircuit:
		return s.planRemoveCircuit(r.Name)
	case ConfirmCircuits:
		return s.confirmCircuits, nil
	case SplitEnclave:
		return s.planSplit(r.Name, r.To)
	case MergeEnclaves:
		return s.planMerge(r.Names, r.To)
	case EndEnclave:
		return s.planEnd(r.Name)
	case StartJob:
		return s.planStartJob(r)
	case ReconcileJobs:
		return s.planReconcile(r)
	case SetJobPriority:
		return s.planJobPriority(r.Name, r.Priority)
	case EndJob:
		return func() { s.noteEnd(r.Name) }, nil
	case AddToken:
		return s.planAddToken(r.Account)
	case ConfirmTokens:
		return s.confirmTokens, nil
	case RevokeToken:
		return s.planRevokeToken(r.Name, r.Actor)
	case SetFloor, SetHardware, MoveNodes, AddNodes, RemoveNodes, NodesOff, NodesOn, RevokeKeys, RotateKey, CreateEnclave:
		return s.planForNodes(r)
	}
	return nil, refuse(Invalid, "unknown kind of request %q", r.Kind)
}

func (s *State) planForNodes(r *Request) (func(), *Refusal) {
	names, refusal := expand(r.Nodes)
	namesEnclave := r.Kind == MoveNodes || r.Kind == CreateEnclave || r.To != ""
	if refusal == nil && namesEnclave {
		refusal = checkEnclaveName(r.To)
	}
	if refusal != nil {
		return nil, refusal
	}
	switch r.Kind {
	case AddNodes:
		return s.planAdd(names, r)
	case NodesOff:
		return s.planOff(names, r)
	case RevokeKeys, RotateKey:
		return s.planEndKeys(names, r)
	}
	nodes, find := make([]*Node, len(names)), finder{state: s}
	for i, name := range names {
		nodes[i] = cmp.Or(find.member(name), s.off[name])
		if nodes[i] == nil {
			return nil, refuse(NotFound, "node %s is not registered", name)
		}
	}
	switch r.Kind {
	case SetFloor:
		return s.planFloor(nodes, r.Watts)
	case SetHardware:
		return s.planHardware(nodes, r)
	case MoveNodes:
		return s.planMove(nodes, r.To)
	case RemoveNodes:
		return s.planRemove(nodes)
	case NodesOn:
		return s.planOn(nodes, r)
	default:
		return s.planCreate(nodes, r.To)
	}
}
