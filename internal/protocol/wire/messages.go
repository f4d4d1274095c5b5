// Package wire defines the datagrams of the lease protocol and their encoding.
// Each carries whole state, so loss, duplication and reordering are harmless.
package wire

import (
	"cmp"
	"net/netip"
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/datasheet"
	"wattlease/internal/base/power"
	"wattlease/internal/protocol/lease"
	"wattlease/internal/protocol/water"
)

// Outbox sends messages. Send does not block and keeps no reference to m.
type Outbox interface {
	Send(to netip.AddrPort, m Message)
}

// Announce tells the roots where a node that hears from no manager can be called.
type Announce struct {
	Node     string
	Serial   uint64
	Orphaned bool // its grants have stopped
	Hardware datasheet.Hardware
	Floor    power.Watts // the highest floor that its device has, or may come to have with no new grant
	Version  string      // of its program, for people
}

// Probe asks a node that is said to be off for an Announce.
type Probe struct {
	Node   string
	Serial uint64
}

// Call asks a node to adopt a fence and to report to the caller.
type Call struct {
	Node   string
	Serial uint64
	Fence  lease.Fence
}

// Report is a node's state, sent to its manager.
type Report struct {
	Node         string
	Serial       uint64
	Run          uint64
	Hardware     uint32 // datasheet.Hardware.Key
	Fence        lease.Fence
	Clock        clock.Time  // the device's, now
	Acked        uint64      // newest grant under Fence that has landed in this run, with all before it settled
	Holding      power.Watts // the most above its floor that it may draw without a newer grant
	Landed       power.Watts // its setting now, above its floor
	Floor        power.Watts // in the device; 0 from an agent that does not say
	Until        clock.Time  // the deadline in the device
	FloorVersion uint64      // carried by the grant Acked
	Draw         power.Watts // the sensor's latest
	Measured     power.Watts // from a node in shadow, what its sensor really says. Draw and Sensed are then as if it enforced
	Want         power.Watts // with its floor; it counts only if nothing is Sensed
	Departing    bool        // as in Reading
	Overdrawn    bool        // as in Reading
	Within       bool        // as in Reading
	Untried      bool        // as in Reading
	Fell         bool        // under a ramp: Draw is lower than the last report's, by more than the sensor's noise
	Renew        bool        // answer with a grant
	Obeying      bool        // Landed is that of a grant under Fence, which has not run out
	Unsure       bool        // Holding may be too low: what an earlier agent replaced may still be settling

	Tallies []Tally // in one report every few seconds
	Sensed  Sensed
}

// Sensed is what a node's sensor has shown since the last report, corrected for its bias. It is zero if the sensor gives nothing.
type Sensed struct {
	Count               uint32        // of readings; 0 repeats the newest
	Pinned              uint32        // how many of them were AtBound
	Age                 time.Duration // of the newest, at Report.Clock
	Draw, Bound         power.Watts   // in the newest one's window, as means
	MeanDraw, MeanBound power.Watts   // over all of them
	Error, Doubt        power.Watts   // the most that Draw is off by chance, and through what is left of the bias
	Flag                bool          // the sensor says when the node is throttled
	AtBound             bool          // the newest says so, or is within the error of its bound
}

// Grant is a node's lease.
type Grant struct {
	Node         string
	Serial       uint64
	Run          uint64
	Fence        lease.Fence
	Seq          uint64
	Enclave      string
	Manager      uint32
	Floor        power.Watts
	FloorVersion uint64
	Headroom     power.Watts   // above Floor
	Want         power.Watts   // with its floor, as its manager estimates it
	Job          uint32        // changes when an announced job starts or ends; 0 for none
	Until        clock.Time    // on the device's clock
	Anchor       clock.Time    // the newest Report.Clock heard
	Pace         time.Duration // the least time between reports, from an overloaded manager
	Witness      bool          // tell the roots soon if grants stop
	Ack          bool          // answer with a report once the device has taken it
	Ramped       bool          // report a fall of the draw at once
	Cause        Cause         // of any want that it does not meet
	Throttling   Throttling

	Dating Dating // as of its sending
	Stays  []Stay
}

// Session names one run of one manager. A restarted manager is a new one.
type Session struct {
	Manager uint32
	Run     uint64
}

// Hello is a manager's heartbeat. It echoes the newest Welcome, to show that
// messages pass both ways.
type Hello struct {
	Session
	Leader lease.Fence
	Stamp  clock.Time

	NeighbourLimit uint64 // the size of its machine's neighbour table, if that is too small

	Beat
	Lag      time.Duration // the round trip to this root, and more if heartbeats are lost
	Pace     time.Duration // as in Grant
	Favoured bool          // this root answers, and no other is clearly quicker
	Guards   bool          // it waits for real nodes' watchdogs, which an older manager does not

	Saved Commit // from the newest Welcome, so that roots which were rolled back learn of it

	Version string // of its program, for people
}

// Commit names an entry of the roots' log that has been saved.
type Commit struct {
	Lineage, Term, Index uint64
}

// Beat names one heartbeat to one root.
type Beat struct {
	Root   uint8 // its place in the manager's list
	Number uint64
}

// Welcome is a root's answer to a Hello.
type Welcome struct {
	Session
	Leader lease.Fence
	Stamp  clock.Time

	Beat          // the Hello's
	Follower bool // it does not lead, and answers only so that the way to it can be measured

	Saved Commit // the latest, from a leader
	Wall  int64  // a leader's wall clock, in Unix milliseconds
}

// Tenure names one manager's charge of one enclave.
type Tenure struct {
	Session
	Enclave string
	Fence   lease.Fence
}

// Renewal names one Summary.
type Renewal struct {
	Number uint64     // rises across all of a session's enclaves
	Sent   clock.Time // on the manager's clock
}

// Summary renews an enclave's lease and says what its nodes want. Each use counts by itself, so it may
// leave out parts that have not changed. If its uses do not fit one message, several carry the same renewal.
type Summary struct {
	Tenure
	Renewal Renewal
	Urgent  bool        // something waits for this renewal to be confirmed
	Leader  lease.Fence // with Seen, names the newest Offer received
	Seen    uint64
	Roster  uint64 // version of the newest whole roster received
	Totals  Totals
	Uses    []Use
	Fallen  power.Watts // under a ramp: all the headroom that silent nodes' leases had when they ran out, in this tenure
	Shed    power.Watts // under a ramp: all that its nodes' demand has fallen by, in this tenure

	Unlanded power.Watts // under a ramp: the part of the Whole's Holding that is not Stuck, and not known to be in a device

	Polled bool   // its manager answers polls and waits for watchdogs, which an older one does not
	Sensed uint64 // the newest Offer.Poll that every node it hears has answered; Totals are from after that

	Patches bool // its manager takes offers with a Base, which an older one does not
}

// Whole stands for the whole enclave where a part is named. A part is the nodes of an
// enclave that lie in one circuit.
const Whole = 0

// Use is what an enclave, or one of its parts, holds and wants.
type Use struct {
	Part    uint32
	Holding power.Watts // the most that it may have without a newer offer
	Stuck   power.Watts // held by nodes that do not answer; they are not in Wants
	// Wants is nil unless this is the Whole or a Shared part, and while a successor collects claims. It leaves out the shared
	// parts within, and counts each other one only up to its offer.
	Wants *water.Curve
	Level water.Level // at which its offer holds its nodes back; water.Top if it does not
}

// Totals describes an enclave to operators. No promise depends on it.
type Totals struct {
	Setting    power.Watts // the sum of its nodes' Readings, as are Draw and Want
	Draw       power.Watts
	Want       power.Watts
	Answering  uint32 // nodes
	Throttled  uint32
	Departing  uint32
	Unmeasured power.Watts // the settings of the nodes that do not answer
	Excess     power.Watts // what departing nodes draw above their settings
}

// Add counts one more node.
func (t *Totals) Add(r Reading) {
	t.Setting += r.Setting
	t.Draw += r.Draw
	t.Want += cmp.Or(r.Want, r.Setting)
	if r.Answering {
		t.Answering++
	} else {
		t.Unmeasured += r.Setting
	}
	if r.Throttled {
		t.Throttled++
	}
	if r.Departing {
		t.Departing++
		t.Excess += max(r.Draw-r.Setting, 0)
	}
}

// AtMost bounds the settings by what a ledger allows now. Readings from before a cut, summed with
// others' from after the raise that it paid for, would count those watts twice. What sensors say is left as it is.
func (t Totals) AtMost(allowed power.Watts) Totals {
	t.Setting, t.Unmeasured = min(t.Setting, allowed), min(t.Unmeasured, allowed)
	return t
}

// Offer is an enclave's lease. If its parts do not fit one message, it counts only once all its
// pages have come: a confirmation must not prolong grants under a circuit's old limit.
type Offer struct {
	Tenure
	Leader    lease.Fence
	Seq       uint64
	Headroom  power.Watts
	Share     power.Watts // what Headroom will rise to, once other enclaves have made room
	Held      power.Watts // what a successor inherits
	Confirmed Renewal     // the newest that a quorum has confirmed
	Level     water.Level
	Inspect   bool // answer with Readings
	Ramping   bool // the ramp holds nodes under their wants
	Guarded   bool // the enclave has had a real node

	Wired        uint64 // the oldest roster that says which nodes are in these parts
	First, Total uint32 // as in a Page
	Parts        []PartOffer

	Ramp power.Rate  // one node's even part of how fast the sum of the settings may rise; 0 for no ramp
	Even power.Watts // one node's even part of the machine's headroom; 0 if that is not known

	Poll uint64 // a revision whose cuts have settled, and wait for the sensors to bear them out; 0 for none

	// Base, unless it is 0, makes the offer a patch. It is the Seq of an offer that the manager has told of. There
	// are the same parts as in that one, and those that Parts leaves out have not changed since.
	Base uint64

	Advice Advice
}

// PartOffer is a part's lease from its circuit. Its watts mean what an Offer's do.
type PartOffer struct {
	Part                  uint32
	Headroom, Share, Held power.Watts
	Shared                bool        // the root divides the circuit by what its parts want
	Level                 water.Level // of a shared circuit

	Advice Advice
}

// Advice is zero unless the cap is advisory and has nodes that enforce. No lease depends on it.
type Advice struct {
	// Given says that this limit is so too, as are all around it. Its Headroom then takes all its nodes to their
	// highest settings, and Share is what they would have if it were enforced. Only those in shadow follow that.
	Given bool
	Share power.Watts
	Apart bool // this limit is enforced, and the one around it gives advice
}

// Revoke tells a manager that its tenure has ended.
type Revoke struct {
	Tenure
}

// Page places a message in a list that is too long for one datagram.
type Page struct {
	Version uint64 // of the roster that the list follows
	First   uint32 // position of the page's first item
	Total   uint32 // items in the whole list
}

// Roster is a page of an enclave's members.
type Roster struct {
	Tenure
	Page
	Members []Member
}

// Member is what a manager must know of one node.
type Member struct {
	Node         string
	Addr         netip.AddrPort // invalid until the node has announced itself
	Joined       uint64         // revision
	Leaving      uint64         // revision; 0 while it stays
	Floor        power.Watts
	FloorVersion uint64
	FloorPending bool   // the root waits for the node to acknowledge FloorVersion
	Job          uint64 // the same for the nodes of one announced job; 0 for none
	Priority     power.Priority
	Parts        Parts
	Serial       uint64 // of its valid key

	// Only the agent whose Report has this key is served, so one name has one lease.
	// It is 0 until an agent has announced itself.
	Hardware uint32
	Range    datasheet.Range  // grants stay within it, and none is sent while Floor is under it
	Timing   datasheet.Timing // of that hardware, or slower
	Guard    datasheet.Guard  // of that hardware, or with a longer watchdog
}

// Linger returns the longest that the node may go on drawing a lease that has run out.
func (m *Member) Linger() time.Duration { return m.Guard.Watchdog + m.Timing.Settle }

// Jobs is a page of the jobs of an enclave's members, in roster order. It stands for the
// Roster of its Version, which is twenty times as long, if nothing else has changed.
type Jobs struct {
	Tenure
	Page
	Since uint64 // the oldest version of the roster that differs only in jobs
	Runs  []JobRun
}

// JobRun gives the same Job and Priority to the next members.
type JobRun struct {
	Members  uint32
	Job      uint64
	Priority power.Priority
}

// Parts are those that a node lies in, the outermost first. The rest are 0.
type Parts [lease.MaxCircuitDepth]uint32

// Progress reports steps that the root waits for.
type Progress struct {
	Tenure
	Steps []Step
}

// Step is one node's progress. Each field names the revision that it answers,
// or is 0.
type Step struct {
	Node     string
	Released uint64 // Member.Leaving: the node holds nothing and gets no more grants
	Floor    uint64 // Member.FloorVersion: the device has that floor

	Answering bool `cbor:",omitempty"` // with Released: its agent is still heard
}

// Readings is a page of node readings, in roster order, for operators.
type Readings struct {
	Tenure
	Page
	Nodes  []Reading
	Sensed uint64 // as in Summary
}

// Reading is a manager's view of one node. All powers include the floor.
type Reading struct {
	Setting   power.Watts // as granted; for a node that does not answer, the most that it may have
	Draw      power.Watts // what its sensor says; 0 for unknown if it does not answer
	Want      power.Watts // an estimate of its draw with no limit, as last known; 0 if it never answered this manager
	Throttled bool
	Clipped   bool // it is throttled only at its peaks, which are served after every want
	Answering bool
	Departing bool // its device does not follow its grants: it draws more, or takes no writes
	Overdrawn bool // it has had a reading above what its settings allow in the last lease.Probation
	Within    bool // its agent has watched it for that long, and seen none
	Untried   bool // neither: its agent is new, or its sensor is broken
}
