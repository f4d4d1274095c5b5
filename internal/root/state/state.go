// Package state is what the roots replicate: the cap, floors, membership, who
// serves each enclave, and the committed ledger. Applying the same log gives the
// same state on every replica.
package state

import (
	"net/netip"
	"slices"
	"strings"
	"time"

	"wattlease/internal/base/datasheet"
	"wattlease/internal/base/power"
	"wattlease/internal/protocol/lease"
	"wattlease/internal/protocol/wire"
)

// State is the replicated state. Only Apply changes it; everyone else reads.
type State struct {
	Machine
	Enclaves []*Enclave // by name
	Pending  []Pending  // saved but not yet enforced, oldest first
	History  []Change   // oldest first
	Denials  []Change   // requests beyond their actors' roles, oldest first
	Accounts []Account  // by name; replaced whole, so a reader may keep it

	nodes    map[string]*Node
	departed map[string]power.Watts // reserved for removed nodes that may still run
	jobs     map[string]*Job
	notices  []notice // the latest job notices, oldest first
	results  map[string]Result
	reserved power.Watts // sum of Node.Reserved, and of departed
	needed   power.Watts // sum of Node.need, and of departed
	raising  []*Node     // may wait for a floor to be reserved
}

// Machine holds the state's single values.
type Machine struct {
	Limits
	Epoch    uint64 // 0 until the cluster has been created
	Base     uint64 // a revision is Base plus a log index
	Revision uint64 // of the last entry applied
	Changed  uint64 // revision of the last change that an operator made
	Cap      power.Watts
	Feed     power.Watts      // what the building delivers; no cap may be higher
	Device   datasheet.Device // of nodes that are added with none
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
	Roster  uint64       // revision of the last change that its manager must learn
	Offer   power.Watts  // no lease sent from now on carries more
	Held    power.Watts  // the most that its nodes may still have above their floors

	Members []*Node `cbor:"-"` // in order of joining, those leaving included
	Size    int     `cbor:"-"` // nodes that it has once all moves are done

	LongestSettle time.Duration // of all the members that it has had
}

// Settle returns at least the longest that one of its nodes goes on drawing a setting that has fallen.
func (e *Enclave) Settle() time.Duration { return e.LongestSettle }

// Node is one registered node.
type Node struct {
	Name string
	Addr netip.AddrPort

	// What these point to is shared, and never changed.
	Sheet    *datasheet.Sheet    // as registered
	Hardware *datasheet.Hardware // as its agent reported; nil until then
	Key      uint32              // of Hardware, or 0

	Enclave   string // it draws from this one
	Target    string // and ends up in this one; empty if it is being removed
	Joined    uint64
	Leaving   uint64 // revision that told it to leave; 0 while it stays
	MoveSince uint64 // oldest request that waits for it to move

	Floor        power.Watts // as last asked
	Published    power.Watts // what grants carry
	Reserved     power.Watts // the highest floor that its device may have
	FloorVersion uint64      // revision that set Published
	Unconfirmed  bool        // the device may not have Published yet
	FloorSince   uint64      // oldest request that waits for its floor

	Job     *Job   `cbor:"-"` // the one that it counts for
	sharing []*Job // all its jobs, the oldest first, if it has several; replaced whole
}

// New returns the state before the first entry.
func New() *State {
	return &State{nodes: map[string]*Node{}, departed: map[string]power.Watts{}, jobs: map[string]*Job{}, results: map[string]Result{}}
}

// Created reports whether a Genesis has been applied.
func (s *State) Created() bool { return s.Epoch != 0 }

// FenceAt returns the fence of a revision.
func (s *State) FenceAt(revision uint64) lease.Fence {
	return lease.Fence{Epoch: s.Epoch, Revision: revision}
}

// Node returns the node with that name, or nil.
func (s *State) Node(name string) *Node { return s.nodes[name] }

// NodeCount returns the number of registered nodes.
func (s *State) NodeCount() int { return len(s.nodes) }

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

// Floors returns the sum of all reserved floors.
func (s *State) Floors() power.Watts { return s.reserved }

// LowestCap returns the lowest cap that fits all floors, reserved or asked for.
func (s *State) LowestCap() power.Watts { return s.needed }

// Headroom returns what the root may lease out. Only after a restore can the floors
// exceed the cap.
func (s *State) Headroom() power.Watts { return max(s.Cap-s.needed, 0) }

// Held returns the most that all nodes may still have above their floors.
func (s *State) Held() power.Watts {
	var held power.Watts
	for _, e := range s.Enclaves {
		held += e.Held
	}
	return held
}

// touch marks a change to a node that its manager must learn.
func (s *State) touch(n *Node) {
	e := s.Enclave(n.Enclave)
	e.Roster, e.LongestSettle = s.Revision, max(e.LongestSettle, n.Timing().Settle)
}
