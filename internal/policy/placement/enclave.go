package placement

import (
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/protocol/wire"
)

// Source is what the leader knows of one enclave.
type Source interface {
	Status(now clock.Time) Status
	// MemberNames lists its nodes, and SilentNames those that did not answer in its last readings.
	MemberNames() []string
	SilentNames() []string
	// Target says how to ping any node, and whether that is a member. Its address is invalid if it has none.
	Target(node string) (t wire.Target, member bool)
	// AwaitsNodes reports whether a member is leaving, or is said to be off. A successor would begin the wait for a silent one anew.
	AwaitsNodes() bool
	WantReadings(now clock.Time)
}

// Status is how an enclave stands.
type Status struct {
	Name     string
	Manager  wire.Session
	Assigned bool // it has had a manager
	Guarded  bool // it has had a real node

	Size      int        // its nodes, once the moves that are under way have ended
	Members   int        // its nodes now
	Answering int        // the nodes that its manager last said that it hears
	Reporting bool       // its manager is heard, and has a roster
	Confirmed clock.Time // when its manager's first renewal was; 0 before that
	Stuck     bool       // it has watts that its manager cannot move
	LastStuck clock.Time // when a summary last showed some
}

// Enclave is what a Placer knows of one.
type Enclave struct {
	source        Source
	status        Status // as of the last review
	surveyBackoff surveyBackoff
	tenure        tenure
}

// tenure is the part of that which ends with the enclave's fence.
type tenure struct {
	lag       time.Duration // its manager's
	reported  clock.Time    // when it was last Reporting, on the managers' clock
	successor *manager      // chosen, and on its way to the log
	survey    *survey       // nil unless one is under way
	// The nodes that reach the root but get no grants, and when each last said so. Their manager may well hear them.
	orphans map[string]clock.Time
}

// NewEnclave returns one for Placer.Enclaves.
func NewEnclave(source Source) *Enclave { return &Enclave{source: source} }

// BeginTenure is called when the enclave has a new fence.
func (e *Enclave) BeginTenure() { e.tenure = tenure{} }

// Lag returns that of the enclave's manager, as in wire.Hello.
func (e *Enclave) Lag() time.Duration { return e.tenure.lag }

// HearOrphan takes in a member's word that its grants have stopped.
func (e *Enclave) HearOrphan(now clock.Time, node string) {
	if e.tenure.orphans == nil {
		e.tenure.orphans = map[string]clock.Time{}
	}
	e.tenure.orphans[node] = now
}

// weight returns what the enclave adds to its manager's load.
func (e *Enclave) weight() int { return max(e.status.Size, 1) }

// movable reports whether an enclave may be moved just to even the load. If a node does not
// answer, a successor keeps every unclaimed watt reserved. So such an enclave is left alone
// until its stuck watts have been freed and handed on.
func (e *Enclave) movable(now clock.Time) bool {
	s := &e.status
	handedOn := s.Answering == s.Members || now.Sub(s.LastStuck) > afterStuck
	return s.Reporting && !s.Stuck && handedOn && !e.source.AwaitsNodes()
}
