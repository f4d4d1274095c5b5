// Package state is what the roots replicate: the cap, floors, membership, who
// serves each enclave, and the committed ledger. Applying the same log gives the
// same state on every replica.
//
// An entry is a Genesis, a client's Request, or the leader's Update: start with apply.go. Each kind of
// request has a plan function, which changes nothing. It returns a refusal, or else the function that makes
// the change, so a dry run and the real one share their checks. A plan may return both; the refusal then counts.
//
// Whatever an entry does, Apply ends by fitting the offers to the headroom that is left, reserving
// the floors that now have room, and dropping from Pending the changes that are now enforced.
package state

import (
	"net/netip"
	"slices"
	"strings"
	"time"

	"wattlease/internal/base/datasheet"
	"wattlease/internal/base/hostlist"
	"wattlease/internal/base/power"
	"wattlease/internal/protocol/lease"
	"wattlease/internal/protocol/wire"
	"wattlease/internal/root/billing"
	"wattlease/internal/root/bookkeeping"
	"wattlease/internal/root/feedlog"
	"wattlease/internal/root/seating"
)

// State is the replicated state. Only Apply changes it; everyone else reads.
type State struct {
	Machine
	Enclaves []*Enclave // by name
	Circuits []*Circuit // by name
	Pending  []Pending  // saved but not yet enforced, oldest first
	History  []*Change  // oldest first; an entry is never changed in place, so a reader may keep it
	Denials  []*Change  // requests beyond their actors' roles, oldest first
	Events   []*Change  // what the leader has seen happen, oldest first
	Accounts []Account  // by name; replaced whole, so a reader may keep it
	Endings  Endings    // of sessions
	Gaps     []Gap      // oldest first

	book        *billing.Book // see book.go
	desk        *bookkeeping.Desk
	head        bookHead
	facts       bookkeeping.Facts // of the entry being applied
	formerEpoch uint64            // the one before, while a recovery is being applied

	nodes      map[string]*Node // the members of enclaves
	ordered    []*Node          // the same; see order.go
	seats      []*seat          // theirs, in that order
	series     []int            // the places in that order whose names no range would have after the one before
	off        map[string]*Node
	strays     map[string][]Stray
	keys       map[string]NodeKey
	unusedKeys map[string]bool // those of keys under which no agent has been heard
	versions   map[string]int  // members, by Version
	simulated  int             // members that are Simulated
	seating    *seating.Table[*Node]
	jobs       map[string]*Job // the table's
	notices    []notice        // the latest job notices, oldest first
	readings   []notice        // and the latest of meters
	recorded   share           // all of the history
	refused    share           // its refusals
	results    map[string]Result
	floors     floorSums           // of all members and strays
	vacant     map[string]*Circuit // the innermost circuit of each name that no registered node has
	wiredNames hostlist.Groups     // see CircuitNodes
	touched    []*Circuit          // by the entry being applied
	jobChanges JobChanges          // by the last entry
	turns      []*turn             // the nodes that wait for a floor to be reserved, oldest first
	mismatches map[string]*Node    // every mismatched node, and some that no longer are
	overdrawn  map[string]*Node    // those that have an Overdraw
	onTrial    map[string]*Node    // those that are OnTrial
	reserves   knownReserves
	hung       map[string]*Node // those that are Hung
	format     Format           // see State.Format
	proofs     proofs
	leasesFit  bool // the entry being applied says that a hall's leases fit its base and its loan
	raisesFit  bool // also beside all floors that wait

	unlimitedIfOn map[string]power.Watts // the Unlimited of machines that are said to be off, by name
}

// Machine holds the state's single values.
type Machine struct {
	Limits
	Epoch    uint64 // 0 until the cluster has been created
	Base     uint64 // a revision is Base plus a log index
	Revision uint64 // of the last entry applied
	Changed  uint64 // revision of the last change that an operator made
	Dropped  uint64 `cbor:",omitempty"` // revision of the last change that has left the history
	Wiring   uint64 `cbor:",omitempty"` // revision that last changed which circuits or parts there are, or any one's headroom, members or ranges
	Unproven uint64 `cbor:",omitempty"` // as in the last Update
	Cap      power.Watts
	Feed     power.Watts      // what the building delivers; no cap may be higher. 0 in format 1
	Device   datasheet.Device // of nodes that are added with none
	Hold     datasheet.Hold   `cbor:",omitempty"` // of those nodes too

	Schedule  Schedule       `cbor:",omitempty"`
	FeedLog   feedlog.Log    `cbor:",omitzero"` // what the meter that includes the nodes has read
	Allowance wire.Allowance `cbor:",omitzero"` // as in the last Update

	PastCeilings []PastCeiling `cbor:",omitempty"` // oldest and highest first, and all above the present one; never changed in place

	Reconciled Reconciliation `cbor:",omitzero"` // the last

	WatchTotals watchTotals `cbor:",omitempty"` // never changed in place

	HasReal bool `cbor:",omitempty"` // it or its site has had a real node; see simulated.go

	Runs runs `cbor:",omitzero"`

	IsSite bool `cbor:",omitempty"` // its enclaves are halls; see halls.go
	Tie    *Tie `cbor:",omitempty"` // nil unless it is a hall of some site

	FormerTie    *Tie          `cbor:",omitempty"` // which hall it last was, if it has left
	RankLead     uint64        `cbor:",omitempty"` // see joining.go
	EndedTickets []wire.HallID `cbor:",omitempty"` // of halls that a recovery found, and that were then removed; never changed in place

	// What a recovery leaves; see State.recover.
	Recovering   bool        // nothing is leased, as machines may be running that nobody has heard
	Misdated     uint64      `cbor:",omitempty"` // an epoch that it has replaced, and that is the higher only for a fast clock
	CreatedAgain bool        `cbor:",omitempty"` // it began with the creation, so no token has ever worked in this cluster
	LastFound    uint64      // revision that last recorded a machine not heard since; 0 for none
	FormerCap    power.Watts // the last that was known before it
	Doubts       Doubts      `cbor:"-"` // see storedMachine

	LaterRoots          wire.RootsVersion `cbor:",omitzero" format:"7"`  // see OutvotedBy
	LaterRootsOverruled bool              `cbor:",omitempty" format:"7"` // an operator has confirmed since, so the next power cut needs none
	CachesSpent         bool              `cbor:",omitempty" format:"7"` // see DisksBeyondCaches

	Rehearsal bool `cbor:",omitempty"` // it was restored for practice, and its roots exchange no datagram with anyone

	RecoveredIn uint64 `cbor:",omitempty"` // the epoch of the last recovery; see MayCall
	Saved       uint64 `cbor:",omitempty"` // the highest Command.Saved
}

// Limits are fixed when a cluster is created.
type Limits struct {
	Min, Max               power.Watts // the range of settings of nodes that are added with none
	MinEnclave, MaxEnclave int         // nodes; 0 in a Genesis means package lease's
	EnclaveSize            int         // of enclaves that are made for new nodes
	FollowJobs             bool
}

// Enclave is a group of nodes with one lease from the root.
type Enclave struct {
	Name    string
	Manager wire.Session // zero until one is assigned
	Fence   uint64       // revision that assigned Manager
	Roster  uint64       // revision of the last change that its manager must learn, but for those of jobs
	Jobs    uint64       `cbor:",omitempty"` // revision of the last of those
	Line

	Members []*Node `cbor:"-"` // in order of joining, those leaving included
	Size    int     `cbor:"-"` // nodes that it has once all moves are done

	Parts    []*Part `cbor:"-"`          // by ID
	LastPart uint32  `cbor:",omitempty"` // the highest ID that a part has had
	Wired    uint64  `cbor:",omitempty"` // revision that last put any of its members into a new circuit, or gave its manager a quarantine's reserve

	Counted RampCount `cbor:",omitzero"` // zero without a ramp, or before format 4

	LongestSettle time.Duration // of all the members that it has had
	LongestWrite  time.Duration `cbor:",omitempty" format:"7"` // likewise, if that is above quickWrite

	Hall *Hall `cbor:",omitempty"` // nil unless the cluster is a site
}

// Settle returns at least the longest that one of its nodes goes on drawing a setting that has fallen.
func (e *Enclave) Settle() time.Duration { return e.LongestSettle }

// LongestSettle returns that of all enclaves.
func (s *State) LongestSettle() (settle time.Duration) {
	for _, e := range s.Enclaves {
		settle = max(settle, e.Settle())
	}
	return settle
}

// Node is one registered node.
type Node struct {
	Name    string
	place   int    // in State.ordered, while it is a member
	Number  uint32 `cbor:",omitempty"` // names it in bills; 0 before format 4
	seat    *seat  // has its jobs, once it is a member
	Enclave string // it draws from this one; empty while it is off

	Addr    netip.AddrPort
	Version string `cbor:",omitempty"` // of its agent, as last announced

	// What these point to is shared, and never changed.
	Sheet     *datasheet.Sheet    `cbor:"-"` // as registered
	Hardware  *datasheet.Hardware `cbor:"-"` // as its agent reported; nil until then
	Key       uint32              // of Hardware, or 0
	FoundIn   uint64              `cbor:",omitempty"` // the epoch of the last recovery that heard its machine
	Successor *Stray              `cbor:",omitempty"` // the machine that gets its lease once it is released

	FormerHold datasheet.Hold `cbor:",omitempty"` // the most cautious since it last acknowledged one; see holds.go

	Target    string // the enclave that it ends up in; empty if it is being removed or switched off
	Joined    uint64
	Leaving   uint64 // revision that told it to leave; 0 while it stays
	MoveSince uint64 // oldest request that waits for it to move
	Home      string `cbor:",omitempty"`            // where it returns to, if it is off or being switched off
	Down      bool   `cbor:",omitempty"`            // an operator says that it is powered down, and it has not been heard since
	WasDown   bool   `cbor:",omitempty"`            // its machine was said to be down, though the node is on, and has since been neither heard nor released
	Covered   bool   `cbor:",omitempty" format:"6"` // its machine's highest setting is reserved in place of its hold; see covering.go
	OnAt      int64  `cbor:",omitempty"`            // the At of the last request that added it or switched it on, even if it was on already

	// See floors.go.
	Floor        power.Watts // as last asked
	Published    power.Watts // what grants carry
	Reserved     power.Watts // the highest floor that its device may have
	HiddenFloor  power.Watts `cbor:",omitempty"` // an operator's floor, while the registered minimum is at or above it
	Entering     bool        `cbor:",omitempty"` // it was added or switched on, and its floor has yet to have room
	RaiseSince   uint64      `cbor:",omitempty"` // revision since which its floor has waited for room; see turns.go
	FloorVersion uint64      // revision that set Published
	FloorSince   uint64      // oldest request that waits for its floor
	Dormant      power.Watts `cbor:",omitempty"` // Reserved when it went off, or what would cover its machine, until that is reserved
	DormantMin   power.Watts `cbor:",omitempty"` // its device's lowest setting then, if that was under the registered one
	Clamped      bool        `cbor:",omitempty"` // its device cannot go up to Floor, so no room is kept for the rest; format 2 kept it
	Guessed      bool        `cbor:",omitempty"` // Reserved is a recovery's guess
	Unconfirmed  bool        // the device may not have Published yet
	WasWatched   bool        `cbor:",omitempty" format:"5"` // it is capped now, but its sensor has yet to show that
	FloorOnly    uint64      `cbor:",omitempty" format:"5"` // the last FloorVersion that it has confirmed but for keeping its setting; 0 once it confirms all
	FoundFloor   power.Watts `cbor:",omitempty"`            // a higher floor that its device was found with, until it is gone
	Overdraw     power.Watts `cbor:",omitempty"`            // what it drew when last seen above its grant, until it is seen within one
	Unlimited    power.Watts `cbor:",omitempty" format:"7"` // the most that it can draw, while it may have no limit; see unlimited.go
	OnTrial      bool        `cbor:",omitempty" format:"5"` // it is in quarantine; see quarantine.go
	Kept         power.Watts `cbor:",omitempty" format:"7"` // what its manager is known to keep for that; see reserves.go
	OwnID        bool        `cbor:",omitempty" format:"6"` // its agent made its ID up, so each new run has another, with no reboot
	Testing      bool        `cbor:",omitempty" format:"6"` // an operator wants its device tested
	OddTest      bool        `cbor:",omitempty" format:"6"` // flips with each new test, so that a manager tells it from the last
	Cleared      bool        `cbor:",omitempty" format:"6"` // an operator has ended its quarantine, and its agent may not know that yet
	Passed       bool        `cbor:",omitempty" format:"7"` // its device has passed the last test that was asked for, and has not been caught since
	Partly       bool        `cbor:",omitempty" format:"7"` // with Passed: some part was idle in that test
	Hung         bool        `cbor:",omitempty" format:"5"` // see hung.go
	HungAt       power.Watts `cbor:",omitempty" format:"5"` // as Hang.Setting
	amongReal    bool        // the state's HasReal
	counted      floorSums   // its share of the totals

	Circuit *Circuit `cbor:"-"` // the innermost that it lies in, or nil
}

// New returns the state before the first entry.
func New() *State {
	table := seating.NewTable[*Node]()
	return &State{
		book:  new(billing.Book),
		nodes: map[string]*Node{}, off: map[string]*Node{}, strays: map[string][]Stray{}, seating: table, jobs: table.ByName,
		results: map[string]Result{}, mismatches: map[string]*Node{}, overdrawn: map[string]*Node{}, onTrial: map[string]*Node{}, hung: map[string]*Node{},
		vacant: map[string]*Circuit{}, keys: map[string]NodeKey{}, unusedKeys: map[string]bool{}, versions: map[string]int{},
		unlimitedIfOn: map[string]power.Watts{},
	}
}

// Created reports whether a Genesis has been applied.
func (s *State) Created() bool { return s.Epoch != 0 }

// FenceAt returns the fence of a revision.
func (s *State) FenceAt(revision uint64) lease.Fence {
	return lease.Fence{Epoch: s.Epoch, Revision: revision}
}

// Node returns the node with that name, or nil if there is none or it is off.
func (s *State) Node(name string) *Node { return s.nodes[name] }

// NodeCount returns the number of registered nodes that are not off.
func (s *State) NodeCount() int { return len(s.nodes) }

// NodeNames returns the registered nodes, in no fixed order.
func (s *State) NodeNames() []string {
	names := make([]string, 0, len(s.nodes))
	for name := range s.nodes {
		names = append(names, name)
	}
	return names
}

// Enclave returns the enclave with that name, or nil.
func (s *State) Enclave(name string) *Enclave {
	if i, found := s.findEnclave(name); found {
		return s.Enclaves[i]
	}
	return nil
}

func (s *State) findEnclave(name string) (int, bool) {
	return slices.BinarySearchFunc(s.Enclaves, name, func(e *Enclave, name string) int {
		return strings.Compare(e.Name, name)
	})
}

// touch marks a change to a node that its manager must learn.
func (s *State) touch(n *Node) {
	e := s.Enclave(n.Enclave)
	e.Roster, e.LongestSettle = s.Revision, max(e.LongestSettle, n.Timing().Settle)
	s.noteWrite(e, n)
	s.touchCircuits(n.Circuit)
}
