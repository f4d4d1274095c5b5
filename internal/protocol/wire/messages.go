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

// Process names the process that sent a message, which tells two agents of any version apart. It is
// no part of the message's encoding: the receiver takes it from the seal.
type Process uint64

// Sent notes the process in a message that it has sent, if that has a place for it.
func (p Process) Sent(m Message) {
	switch m := m.(type) {
	case *Announce:
		m.Process = p
	case *Pong:
		m.Process = p
	}
}

// Announce tells the roots where a node that hears from no manager can be called.
type Announce struct {
	Node     string
	Serial   uint64
	Orphaned bool // its grants have stopped
	Hardware datasheet.Hardware
	Floor    power.Watts // the highest floor that its device has, or may come to have with no new grant
	Version  string      // of its program, for people

	Overdrawn, Within bool   // as in Reading, for a machine that has no manager to tell
	Run               uint64 // as in Report
	Echo              uint64 // that of the Probe which it answers, or 0

	Doubted uint64 // the epoch of a call that it will follow only if one of its roots has that epoch, or 0

	Process Process
}

// Probe asks a node that is said to be off, or seems to have moved, for an Announce. It also answers a doubt about an epoch.
type Probe struct {
	Node   string
	Serial uint64
	Copy   bool   // another machine has its ID, so the run that Echo names is to take another
	Echo   uint64 // comes back in the answer, to tell that from a late announcement
	Epoch  uint64 // the Announce.Doubted that it answers, which is this root's epoch; otherwise 0
}

// Call asks a node to adopt a fence and to report to the caller.
type Call struct {
	Node   string
	Serial uint64
	Fence  lease.Fence
	Timing datasheet.Timing // as in Grant
	Wall   uint64           // as in the manager's newest Welcome
	Root   netip.AddrPort   // the manager's leader, as its cluster file lists it; invalid from an older manager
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
	Until        clock.Time  // the deadline in the device
	FloorVersion uint64      // carried by the grant Acked
	Draw         power.Watts // the sensor's latest
	Belief       Belief
	Departing    bool // as in Reading
	Excused      bool // as in Reading
	Within       bool // as in Reading
	Fell         bool // under a ramp: Draw has fallen by more than the sensor's noise, and no grant shows that this was heard
	Renew        bool // answer with a grant
	Obeying      bool // Landed is that of a grant under Fence, which has not run out
	Unsure       bool // Holding may be too low: what an earlier agent replaced may still be settling

	Above power.Watts // the least that it drew by the latest reading, if that is more than it may draw now; otherwise 0

	Floor power.Watts // of its last grant, unless it is Obeying; 0 from an older agent

	Awaits uint64 // one more than the Seq of the newest grant that has arrived under Fence; 0 from an older agent
	Missed bool   // the grant before that one was lost

	Tallies []Tally // one report every few seconds has those that are due
	SoFar   bool    // Tallies has only the open one, as other renewals do. The manager passes it on only if this agent is not heard again
}

// Belief is an agent's estimate of what its node would draw with no limit. All powers
// include the floor.
type Belief struct {
	Job      uint32 // the Grant.Job that it is for
	Want     power.Watts
	Peak     power.Watts // the most that it is likely to want soon
	Watch    power.Watts // the part of Want that is there only to see a dip end
	Idle     power.Watts // what the node wants with no job
	Start    power.Watts // what it wants when its next job starts; 0 for its highest setting
	Dip      bool        // its demand has fallen from Peak, and is expected back
	FirstDip bool        // and its job has had no dip before, so nothing says for how long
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
	Want         power.Watts   // the last Belief.Want heard
	Job          uint32        // changes when an announced job starts or ends; 0 for none
	Until        clock.Time    // on the device's clock
	Anchor       clock.Time    // the newest Report.Clock heard
	Pace         time.Duration // the least time between reports, from an overloaded manager
	Witness      bool          // tell the roots soon if grants stop
	Ack          bool          // answer with a report once the device has taken it
	Ramped       bool          // report a fall of the draw at once
	Cause        Cause         // of any want that it does not meet
	AtMax        bool          // it is about the highest setting that the node is registered for
	Scarce       bool          // a few throttled nodes pay for all that the others leave unused
	Tight        bool          // they do so under a cap whose whole headroom is little more than the probes of idle nodes would take
	RootTicks    uint32        // the root leader's clock, in RootTicks, by which all nodes time their probes

	Timing datasheet.Timing // the Member's, which counts where it is slower than the device's own

	Reprieve Reprieve // zero for none
	Moved    bool     // the roots have another address for the node than its reports come from
}

// Reprieve lets the setting in a device last until a grant that replaces it has landed.
type Reprieve struct {
	Headroom power.Watts // it is for a setting that is at most this far above its own floor
	Until    clock.Time
}

// RootTick is the unit of Grant.RootTicks.
const RootTick = 50 * time.Millisecond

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
	Wall  uint64 // the time by a leader's roots, in the seconds that epochs count; 0 if it is unknown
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
	Lossy   bool        // many of its grants are being lost
	Leader  lease.Fence // with Seen, names the newest Offer received
	Seen    uint64
	Roster  uint64 // version of the newest whole roster received
	Totals  Totals
	Uses    []Use
	Fallen  power.Watts // under a ramp: all the headroom that leases had when they ran out, or that higher floors have replaced, in this tenure
	Shed    power.Watts // under a ramp: all that its nodes' demand has fallen by, in this tenure

	Unproven uint64 // the first renewal after the oldest cut that a sensor has yet to show; 0 for none

	Uncovered power.Watts // under a ramp: all that its nodes drew of the watts that their floors were lowered by, in this tenure
	Leaving   power.Watts // under a ramp: the headroom that its leaving nodes want, which Uses leave out
	Unheard   Unheard
	Allowance Allowance // from the last Offer that confirmed a renewal, for the next leader; zero if that is long ago
}

// Unheard has the parts of a Summary's sums that no leader is known to have followed.
type Unheard struct{ Fallen, Uncovered power.Watts }

// Allowance is the state of a leader's ramp. Managers keep it, as it also changes between entries of the log.
type Allowance struct {
	Leader    uint64      // the revision of that leader's fence
	Seq       uint64      // of the Offer
	Headroom  power.Watts // that the whole machine may have
	InTransit power.Watts // that is kept for now, even if nobody wants it
}

// Before reports whether b is newer.
func (a Allowance) Before(b Allowance) bool {
	return a.Leader < b.Leader || a.Leader == b.Leader && a.Seq < b.Seq
}

// Whole stands for the whole enclave where a part is named. A part is the nodes of an
// enclave that lie in one circuit.
const Whole = 0

// Use is what an enclave, or one of its parts, holds and wants.
type Use struct {
	Part    uint32
	Holding power.Watts // the most that it may have without a newer offer
	Stuck   power.Watts // held by nodes that do not answer; they are not in Wants
	// Wants is nil unless this is the Whole or a Shared part. It leaves out the shared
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
	Floors     power.Watts // of the nodes that are counted; 0 from an older manager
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
// pages have come, or earlier ones that may stand in for them: a confirmation must not prolong grants under a circuit's old limit.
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
	Proving   bool // a change waits for Summary.Unproven to rise
	Ramping   bool // the ramp holds nodes under their wants
	Scarce    bool // as in a Grant, under the cap
	Tight     bool // as in a Grant

	Wired        uint64 // the oldest roster that says which nodes are in these parts
	First, Total uint32 // as in a Page
	Parts        []PartOffer
	Since        uint64 // the oldest Seq whose pages may stand in, as no part has been cut, added or ended after it; 0 for none

	Ramp power.Rate // one node's even part of how fast the machine's draw may rise; 0 for no ramp

	Allowance Allowance // zero for no ramp
}

// PartOffer is a part's lease from its circuit. Its watts mean what an Offer's do.
type PartOffer struct {
	Part                  uint32
	Headroom, Share, Held power.Watts
	Shared                bool        // the root divides the circuit by what its parts want
	Level                 water.Level // of a shared circuit
	// OverLimit says that the circuit's parts together may hold more than it has room for. No node
	// in it may rise until they fit, even if this part is under its own offer.
	OverLimit bool
	Scarce    bool // as in a Grant, under a shared circuit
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
}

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
	Nodes []Reading
}

// Reading is a manager's view of one node. All powers include the floor.
type Reading struct {
	Setting   power.Watts // as granted; for a node that does not answer, the most that it may have
	Draw      power.Watts // what its sensor says; 0 for unknown if it does not answer
	Want      power.Watts // as last known; 0 if it never answered this manager
	Throttled bool
	Answering bool // it is heard, and its grants arrive
	OneWay    bool // it is heard, and its grants do not arrive
	Departing bool // its device does not follow its grants: it draws more, or takes no writes
	Excused   bool // it departs, but is not known to draw more: it takes no writes, or its sensor reads the impossible
	Within    bool // for some seconds its sensor has shown no more than its settings allow. A new agent cannot tell yet
}

// Heard reports whether the node's agent is known to be running.
func (r Reading) Heard() bool { return r.Answering || r.OneWay }

// Overdrawn reports whether the node has lately drawn more than its settings allow.
func (r Reading) Overdrawn() bool { return r.Departing && !r.Excused && !r.Within }
