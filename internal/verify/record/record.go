// Package record writes and reads the files that a run leaves behind. Every
// time in them is microseconds on one true clock.
package record

import (
	"fmt"
	"path"

	"wattlease/internal/base/power"
	"wattlease/internal/verify/scenario"
)

// The names in a record's directory.
const (
	ScenarioFile = "scenario.yaml"
	RunFile      = "run.json"
	SettingsDir  = "settings" // of *.csv
	LedgerDir    = "ledger"   // of *.jsonl
	HallsDir     = "halls"    // of NAME/ledger
	RequestsFile = "requests.jsonl"
	FaultsFile   = "faults.jsonl"
)

// Record is a whole run in memory.
type Record struct {
	Scenario    *scenario.Scenario
	Run         Run
	Settings    *Settings
	Ledger      []Ledger   // with repeats; only one root's lines are in the order written
	HallLedgers [][]Ledger // one for each of the machine's halls; Ledger is then the site's
	Requests    []Request
	Faults      []Fault
	Missing     []string // how the files fall short of Run.Lines
}

// New returns an empty record, for a run that is played in memory.
func New(s *scenario.Scenario) *Record {
	return &Record{Scenario: s, Settings: NewSettings(&s.Machine), HallLedgers: make([][]Ledger, len(s.Machine.Halls))}
}

// LedgerOf returns the ledger of one of the machine's clusters.
func (r *Record) LedgerOf(cluster int) *[]Ledger {
	if cluster == scenario.Top {
		return &r.Ledger
	}
	return &r.HallLedgers[cluster-1]
}

// LedgerDirOf returns where in a record that ledger lies.
func LedgerDirOf(m *scenario.Machine, cluster int) string {
	if cluster == scenario.Top {
		return LedgerDir
	}
	return path.Join(HallsDir, m.Halls[cluster-1].Name, LedgerDir)
}

// Run is when a run began and ended.
type Run struct {
	ZeroUS       int64 `json:"zero_us"`
	EndUS        int64 `json:"end_us"`
	ClockErrorUS int64 `json:"clock_error_us"` // the most that two machines' times may be apart
	// ByHand says that someone changed the cluster in a way that the record has no line for.
	ByHand bool `json:"by_hand,omitempty"`
	// DevicesHeld says that someone held a device, so that its rows may not be what it obeyed.
	DevicesHeld bool `json:"devices_held,omitempty"`
	// Lines counts the lines of each file, so that a copy that was cut off
	// between two lines is noticed. WriteRun fills it in.
	Lines map[string]int `json:"lines,omitempty"`
}

// Setting is one write to a node's hardware.
type Setting struct {
	TimeUS     int64
	Node       string
	Cap, Floor power.Watts
	UntilUS    int64
	Enclave    string
	Manager    uint32
}

// Ledger is a root replica's ledger just after it applied a change.
type Ledger struct {
	TimeUS   int64                  `json:"t_us"`
	Revision uint64                 `json:"revision"`
	Cap      power.Watts            `json:"cap_w"`
	Ceiling  *power.Watts           `json:"ceiling_w,omitempty"` // with a meter: what the cluster leaves for the nodes
	Floors   power.Watts            `json:"floors_w"`
	Held     map[string]power.Watts `json:"held_w"`
	Limits   map[string]power.Watts `json:"limits_w,omitempty"` // of the circuits whose limits the change set
	// Root is the replica that wrote the line, by the name of its file. It is 0 if that is not known.
	Root int `json:"-"`
}

// Request is what a client sent and got. What does not apply, or was not
// reached, is nil.
type Request struct {
	Do       scenario.Action  `json:"do"`
	Cap      *power.Watts     `json:"cap_w"`
	Nodes    *string          `json:"nodes"` // a hostlist
	Floor    *power.Watts     `json:"floor_w"`
	To       *string          `json:"to"`
	Circuit  *string          `json:"circuit"`
	Limit    *power.Watts     `json:"limit_w"`
	SentUS   int64            `json:"sent_us"`
	SavedUS  *int64           `json:"saved_us"`
	DoneUS   *int64           `json:"done_us"`
	Revision *uint64          `json:"revision"`
	Outcome  scenario.Outcome `json:"outcome"`
	// AnsweredUS is when a refusal came back. Without it, a refusal may have
	// been decided at any time that its client could still be asking.
	AnsweredUS *int64 `json:"answered_us,omitempty"`
	Error      string `json:"error,omitempty"`
}

// NewRequest returns the request of an event as it is sent, its outcome unknown.
func NewRequest(m *scenario.Machine, e *scenario.Event, sentUS int64) Request {
	r := Request{Do: e.Do, SentUS: sentUS, Outcome: scenario.Unknown}
	switch e.Do {
	case scenario.SetCap:
		r.Cap = new(e.Cap)
	case scenario.SetFloor:
		r.Nodes, r.Floor = new(m.Hostlist(e.Nodes)), new(e.Floor)
	case scenario.SetLimit:
		r.Circuit, r.Limit = new(e.Circuit), new(e.Limit)
	default:
		r.Nodes, r.To = new(m.Hostlist(e.Nodes)), new(e.To)
	}
	return r
}

// Describe says what a request asks for. Its names and hostlists go through shorten.
func (r *Request) Describe(shorten func(string) string) string {
	switch {
	case r.Do == scenario.SetCap && r.Cap != nil:
		return fmt.Sprintf("set the cap to %v", *r.Cap)
	case r.Do == scenario.SetLimit && r.Circuit != nil && r.Limit != nil:
		return fmt.Sprintf("set the limit of %s to %v", shorten(*r.Circuit), *r.Limit)
	case r.Do == scenario.SetFloor && r.Nodes != nil && r.Floor != nil:
		return fmt.Sprintf("set the floor of %s to %v", shorten(*r.Nodes), *r.Floor)
	case r.Do == scenario.Move && r.Nodes != nil && r.To != nil:
		return fmt.Sprintf("move %s to %s", shorten(*r.Nodes), shorten(*r.To))
	}
	return string(r.Do)
}

// Fault is a fault as it was made. Its sides hold root:N, manager:N and hostlists.
type Fault struct {
	Do     scenario.Action `json:"do"`
	FromUS int64           `json:"from_us"` // fully in effect
	ToUS   int64           `json:"to_us"`   // before its lifting started
	Target []string        `json:"target"`
	From   []string        `json:"from"` // of a cut; empty for every other process
	OneWay bool            `json:"one_way,omitempty"`
	Rate   *float64        `json:"rate,omitempty"` // of a drift
	Disk   scenario.Disk   `json:"disk,omitempty"` // of a kill

	Meter scenario.MeterFaultKind `json:"fault,omitempty"` // of a meter_fault
}
