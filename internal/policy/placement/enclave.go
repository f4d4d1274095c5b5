package placement

import (
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/protocol/wire"
)

// Source is what the leader knows of one enclave.
type Source interface {
	Status(now clock.Time) Status
	// MemberName returns the name of one of its Status.Members.
	MemberName(i int) string
	// SilentNames lists the nodes that did not answer in its last readings.
	SilentNames() []string
	// Target says how to ping any node, and whether that is a member. The address is invalid if there is no way.
	Target(node string) (t wire.Target, member bool)
	// HasAddresses reports whether any member has ever been heard.
	HasAddresses() bool
	// AwaitsNodes reports whether a member is leaving, or is said to be off.
	AwaitsNodes() bool
	// WantReadings has its manager send readings that are newer than now.
	WantReadings(now clock.Time)
}

// Status is how an enclave stands under its present manager.
type Status struct {
	Name     string
	Manager  wire.Session
	Assigned bool // it has had a manager
	Size     int  // its nodes, once the moves that are under way have ended
	Members  int  // its nodes now

	InTouch    bool       // its manager's summaries arrive
	Confirmed  clock.Time // when its manager's first renewal was confirmed; 0 before that
	Roster     uint64     // the version that its manager has; 0 for none
	SentRoster uint64     // the version that its manager was last sent

	Answering int        // the nodes that its manager last said that it hears
	Lossy     bool       // many of its grants are being lost
	Deaf      bool       // as in wire.Summary
	Stuck     bool       // it has watts that its manager cannot move
	LastStuck clock.Time // when a summary last showed such watts
}

// RunsSmoothly reports whether the enclave's manager is heard, has a roster, and has no watts stuck.
func (s Status) RunsSmoothly() bool { return s.InTouch && !s.Stuck && s.Roster != 0 }

// Enclave is what a Placer knows of one enclave.
type Enclave struct {
	source        Source
	status        Status   // as of the last review
	manager       *manager // as of the last review; nil if the leader has not heard it
	surveyBackoff surveyBackoff
	takeoverEnds  clock.Time // at the latest, on the managers' clock; 0 if this leader has not assigned it
	tenure        tenure
}

// tenure is the part of that which ends with the enclave's fence.
type tenure struct {
	lag       time.Duration // of its manager
	reported  clock.Time    // when it was last in touch and had its roster, on the managers' clock
	hadRoster uint64        // the version that it had then
	successor *manager      // chosen, and on its way to the log
	survey    *survey       // nil unless one is under way
	rescued   bool          // its successor was chosen without waiting for the survey
	// orphans are its nodes that reach the root but get no grants, and when each last said so. Their manager may well hear them.
	orphans map[string]clock.Time
}

// NewEnclave returns an enclave for Placer.Enclaves.
func NewEnclave(source Source) *Enclave { return &Enclave{source: source} }

// BeginTenure is called when the enclave has a new fence.
func (e *Enclave) BeginTenure() {
	former := e.tenure
	if e.tenure = (tenure{}); former.rescued {
		e.tenure.survey = former.survey
	}
}

// Lag returns that of the enclave's manager, as in wire.Hello.
func (e *Enclave) Lag() time.Duration { return e.tenure.lag }

// Pace returns that of the enclave's manager, as in wire.Hello.
func (e *Enclave) Pace() time.Duration {
	if e.manager == nil {
		return 0
	}
	return e.manager.hello.Pace
}

// HearOrphan takes in a member's word that its grants have stopped.
func (e *Enclave) HearOrphan(now clock.Time, node string) {
	if e.tenure.orphans == nil {
		e.tenure.orphans = map[string]clock.Time{}
	}
	e.tenure.orphans[node] = now
}

// weight returns what the enclave adds to its manager's load.
func (e *Enclave) weight() int { return max(e.status.Size, 1) }

// Movable reports whether an enclave may be moved just to even the load. If a node does not
// answer, a successor keeps every unclaimed watt reserved. So such an enclave is left alone
// until its stuck watts have been freed and handed on.
func (e *Enclave) Movable(now clock.Time) bool {
	if e.source.AwaitsNodes() { // a successor would begin the wait for a silent one anew
		return false
	}
	s := e.source.Status(now)
	return s.RunsSmoothly() && (s.Answering == s.Members || now.Sub(s.LastStuck) > afterStuck)
}
