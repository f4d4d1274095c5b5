// Package lease holds the terms that every level of the tree agrees on.
package lease

import (
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/datasheet"
)

const (
	// NodeTerm is how long a grant outlasts the newest reading of the device's
	// clock that its manager has heard. On a clock 5% slow it is just under the 3 s
	// that are promised. Less would let shorter cuts cost a lease.
	NodeTerm = 2800 * time.Millisecond

	// RootTerm is how long a grant outlasts the newest such reading that the
	// root has confirmed. On a clock 5% slow it is under the 5 s of a lowering. Less
	// would leave less time for an election.
	RootTerm = 4300 * time.Millisecond

	// Witnesses is about how many of an enclave's nodes tell the roots when their
	// grants stop. If all did, a failure would flood the roots.
	Witnesses = 16

	// NodeRenewal is the age at which a node asks for its grant to be renewed. The rest of
	// NodeTerm must outlast a cut of 2 s on a fast clock, and then a try or two.
	NodeRenewal = 500 * time.Millisecond

	// RootRenewal is the longest time between two renewals of an enclave's lease.
	RootRenewal = 100 * time.Millisecond

	// TooFarToSurvey is the round trip to the roots from which a manager that is cut from its nodes is replaced without a survey. Missing
	// a node takes up to 0.85 s of its NodeTerm. A survey and a takeover then take five round trips and 0.3 s, and a slow write more.
	TooFarToSurvey = 240 * time.Millisecond
)

// Stretch returns how long a parent whose clock is 5% fast must wait to be sure
// that term has passed on a device whose clock is 5% slow.
func Stretch(term time.Duration) time.Duration { return term*105/95 + time.Microsecond }

// Settling returns how long a device whose clock is 5% fast must wait to be sure that
// its settle time has passed.
func Settling(settle time.Duration) time.Duration { return (settle*105 + 99) / 100 }

// Landing returns the longest that a sound device takes over a write, on any clock
// here: it may have to finish another first.
func Landing(t datasheet.Timing) time.Duration { return Settling(2 * t.Write) }

// Foresight returns how long before a lease's end its watts count as stuck, under a hold. A node that answers has renewed
// it by then, or acknowledged a cut. Less leaves too little of a lowering's 5 s for a second fault.
func Foresight(t datasheet.Timing) time.Duration {
	return max(NodeTerm-2*NodeRenewal-Landing(t)-Settling(t.Settle), 0)
}

// Aftermath returns how long a parent must wait after a lease has run out, to be sure
// that the node has settled and that its agent no longer counts those watts. It is the agent's
// own wait on the parent's clock, less the rounding that the lease's stretched term has already.
func Aftermath(settle time.Duration) time.Duration {
	return Stretch(Settling(settle)) - Stretch(0)
}

// EndedBy returns the latest expiry of a lease whose watts are sure to be unused at a time, on the parent's clock.
func EndedBy(t clock.Time, settle time.Duration, hold datasheet.Hold) clock.Time {
	if hold.Endless() {
		return -clock.Never
	}
	return t.Add(-Aftermath(settle) - Aftermath(time.Duration(hold)))
}

// ClearlySlower reports whether one round trip is so much longer than another that
// the work is worth moving, from a leader or from a manager.
func ClearlySlower(trip, other time.Duration) bool { return trip > 2*other+15*time.Millisecond }

// Fence orders authority. A higher fence replaces every lower one.
type Fence struct {
	Epoch    uint64 // rises when a cluster is created or restored
	Revision uint64 // of the log entry that gave the authority
}

// Less reports whether g replaces f.
func (f Fence) Less(g Fence) bool {
	return f.Epoch < g.Epoch || f.Epoch == g.Epoch && f.Revision < g.Revision
}

// Misdated reports whether f may give way to g, although g's epoch is the lower. wall is the time by g's roots, or 0 if it is unknown.
//
// An epoch is the time of a recovery, so one that was made under a wrong clock can outrank those after it. Such an epoch
// still lies ahead of them. One that lies in the past is taken for right: g is then of a cluster that it replaced, with an old cap.
func (f Fence) Misdated(g Fence, wall uint64) bool {
	return g.Epoch < f.Epoch && wall != 0 && wall < f.Epoch
}

// The limits on how many nodes share one lease from the root.
const (
	MinEnclave = 64
	MaxEnclave = 512
)

// MaxCircuitDepth is the most circuits that one node lies in.
const MaxCircuitDepth = 6

// Assert stops a root or a manager that is about to break a rule. That is safe: another takes over, as after any crash.
func Assert(holds bool, invariant string) {
	if !holds {
		panic("the lease kernel has broken its rule that " + invariant)
	}
}
