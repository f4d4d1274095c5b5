package state

import (
	"net/netip"
	"slices"

	"wattlease/internal/base/datasheet"
	"wattlease/internal/base/power"
)

// MaxStraysPerName bounds what one node's key can have reserved.
const MaxStraysPerName = 64

// Stray is a machine that gets no lease, but may be drawing its floor. That floor stays
// reserved until an operator says that the machine is off: silence may be a pause or a cut.
type Stray struct {
	Node     string
	Addr     netip.AddrPort      // invalid if it never announced itself
	Hardware *datasheet.Hardware `cbor:",omitempty"` // nil if it never did
	Version  string              `cbor:",omitempty"` // of its agent
	Floor    power.Watts
	Cause    StrayCause
	Heard    bool   `cbor:",omitempty"` // it has announced itself as a stray
	Assumed  bool   `cbor:",omitempty"` // Floor is the most that it can have, until it is heard after a recovery
	FoundIn  uint64 `cbor:",omitempty"` // the epoch of the last recovery that heard it

	Overheard bool `cbor:",omitempty"` // it runs, but all that it sends is of another version or under an ended key

	Known power.Watts `cbor:",omitempty"` // while Floor is Assumed: the last that it was known to have, if any

	Overdraw  power.Watts `cbor:",omitempty"`            // as in Node
	Unlimited power.Watts `cbor:",omitempty" format:"7"` // likewise
	OnTrial   bool        `cbor:",omitempty" format:"5"` // likewise
	OwnID     bool        `cbor:",omitempty" format:"6"` // likewise
	Cleared   bool        `cbor:",omitempty" format:"6"` // likewise

	amongReal bool // as in Node, while the state counts it
}

// StrayCause says why a machine gets no lease.
type StrayCause string

// The causes. Only the first, the third and the last are stored; the others follow from the node.
const (
	StrayRemoved StrayCause = "removed"
	StrayOff     StrayCause = "off"     // its node is said to be off
	StrayUnknown StrayCause = "unknown" // no node has its name
	StrayTwin    StrayCause = "twin"    // another machine has its node's lease
	StrayRefused StrayCause = "refused" // its agent describes hardware that cannot be served
)

// Strays returns a copy of all strays, in no fixed order of names.
func (s *State) Strays() []Stray {
	all := s.storedStrays()
	for i, stray := range all {
		if stray.Cause == StrayRefused && stray.IsBelieved() && s.registered(stray.Node) == nil { // its device only lacks a node that keeps its setting
			stray.Cause = StrayUnknown
		}
		all[i].Cause = s.cause(stray.Node, stray.Cause)
	}
	return all
}

func (s *State) storedStrays() (all []Stray) {
	for _, strays := range s.strays {
		all = append(all, strays...)
	}
	return all
}

// StraysOf returns the strays under one name, as stored. The caller must not keep or change the list.
func (s *State) StraysOf(name string) []Stray { return s.strays[name] }

// cause brings a stray's cause up to date with what has become of its node.
func (s *State) cause(name string, before StrayCause) StrayCause {
	switch {
	case before == StrayRefused:
		return before
	case s.nodes[name] != nil:
		return StrayTwin
	case s.off[name] != nil:
		return StrayOff
	case before == StrayUnknown:
		return before
	}
	return StrayRemoved
}

func (s *State) strayWithID(name string, id uint64) int {
	return slices.IndexFunc(s.strays[name], func(stray Stray) bool { return stray.Hardware != nil && stray.Hardware.ID == id })
}

// findStray returns the place of a machine among the strays under a name, or -1. One with
// another ID at its address is the same, as is one of which only the name is known.
func (s *State) findStray(name string, id uint64, addr netip.AddrPort) int {
	if i := s.strayWithID(name, id); i >= 0 {
		return i
	}
	return slices.IndexFunc(s.strays[name], func(stray Stray) bool { return stray.Addr == addr || stray.Hardware == nil })
}

func (s *State) strayFloor(a *Announcement) power.Watts {
	return min(a.leastDraw(), s.credibleFloor(a.Node))
}

func (s *State) isNewsOfStray(a *Announcement) bool {
	i := s.findStray(a.Node, a.Hardware.ID, a.Addr)
	if i < 0 {
		return len(s.strays[a.Node]) < MaxStraysPerName
	}
	stray := &s.strays[a.Node][i]
	known := stray.Heard && stray.Addr == a.Addr && stray.Hardware.Key() == a.Hardware.Key()
	known = known && (*stray.Hardware == a.Hardware || s.Format() < Format7) // the key leaves some fields out
	endsGuess := stray.Assumed && !s.Recovering
	return !known || s.strayFloor(a) > stray.Floor || endsGuess
}

func (s *State) strayFrom(a *Announcement) Stray {
	hardware, cause := a.Hardware, StrayUnknown
	if s.registered(a.Node) != nil {
		cause = StrayRemoved // should it outlast its node
	}
	return Stray{Node: a.Node, Addr: a.Addr, Hardware: &hardware, Version: a.Version, Floor: s.strayFloor(a), Cause: cause, Heard: true, OwnID: a.OwnID}
}

func (s *State) hearStray(a *Announcement) {
	heard, i := s.strayFrom(a), s.findStray(a.Node, a.Hardware.ID, a.Addr)
	heard.Unlimited = s.unlimitedIfOn[a.Node]
	if i >= 0 {
		before := s.dropStray(a.Node, i)
		if before.Heard {
			heard.Unlimited = 0
		}
		heard.Unlimited = max(heard.Unlimited, before.Unlimited)
		heard.Floor, heard.FoundIn = before.floorWith(heard.Floor), before.FoundIn
		heard.Overdraw, heard.OnTrial = before.Overdraw, before.handsQuarantineTo(heard)
		heard.Cleared = before.Cleared && before.Hardware != nil && before.Hardware.ID == a.Hardware.ID
		if before.Cause != StrayRefused {
			heard.Cause = before.Cause
		}
	}
	heard.FoundIn = s.noteFound(heard.FoundIn)
	if !s.servable(a) {
		heard.Cause = StrayRefused
	}
	heard.amongReal = s.HasReal
	heard.Unlimited = s.unlimitedOfStray(heard, heard.Unlimited)
	if s.Recovering {
		// A manager of the old epoch may raise its floor just after this announcement, and it
		// may then be cut off. So its word counts only once the recovery is over.
		heard = s.assumeHighest(heard)
	}
	s.addStray(heard)
}

// floorWith returns the stray's floor once it has announced one. Only a recovery's guess is lowered: the
// announcement may be a late one, from before a grant raised the floor.
func (stray Stray) floorWith(announced power.Watts) power.Watts {
	if stray.Assumed {
		return announced
	}
	return max(stray.Floor, announced)
}

// FallenStray says that a stray has left the kept setting that is reserved as its floor.
type FallenStray struct {
	Node        string
	ID          uint64
	Kept, Floor power.Watts
}

// lowerFallen skips a stray whose floor has since been reserved for another reason.
func (s *State) lowerFallen(fallen []FallenStray) {
	for _, f := range fallen {
		i := s.strayWithID(f.Node, f.ID)
		if i < 0 || s.strays[f.Node][i].Assumed || s.strays[f.Node][i].Floor != f.Kept {
			continue
		}
		stray := s.dropStray(f.Node, i)
		stray.Floor = min(stray.Floor, max(f.Floor, stray.Hardware.Min))
		s.addStray(stray)
	}
}

// assumeHighest returns the stray as a recovery counts it, which is at its highest setting.
func (s *State) assumeHighest(stray Stray) Stray {
	stray.Known = stray.knownFloor()
	stray.Floor, stray.Assumed = max(stray.Floor, s.highestSetting(stray)), true
	return stray
}

func (stray Stray) knownFloor() power.Watts {
	if stray.Assumed {
		return stray.Known
	}
	return stray.Floor
}

func (stray Stray) sums() floorSums {
	sums := floorSums{reserved: stray.Floor, needed: stray.Floor, found: stray.knownFloor(), aside: stray.Untested()}
	sums = sums.withOverdraw(stray.Overdraw, stray.Hardware).withUnlimited(stray.UnlimitedDraw())
	return sums.watchedIf(stray.Hardware != nil && stray.Hardware.Mode == datasheet.Watch || stray.MayBeReal())
}

func (s *State) addStray(stray Stray) {
	stray.amongReal = s.HasReal
	s.strays[stray.Node] = append(s.strays[stray.Node], stray)
	s.countFloors(s.CircuitOf(stray.Node), stray.sums())
}

func (s *State) dropStray(name string, i int) Stray {
	stray := s.strays[name][i]
	s.countFloors(s.CircuitOf(name), stray.sums().negated())
	s.strays[name] = slices.Delete(s.strays[name], i, i+1)
	if len(s.strays[name]) == 0 {
		delete(s.strays, name)
	}
	stray.amongReal = false
	return stray
}

// dropStrays frees the floors of all the strays under a name.
func (s *State) dropStrays(name string) {
	for len(s.strays[name]) > 0 {
		s.dropStray(name, 0)
	}
}

// asStray returns the record of a node's machine once it has lost the node's lease. Its floor is Assumed only
// if it is a recovery's guess: a late announcement could otherwise lower one that was really granted.
func (n *Node) asStray() Stray {
	return Stray{
		Node: n.Name, Addr: n.Addr, Hardware: n.Hardware, Version: n.Version, Floor: n.Reserved, Cause: StrayRemoved,
		Assumed: n.Unheard() && n.Guessed, FoundIn: n.FoundIn, Overdraw: n.Overdraw, Unlimited: n.Unlimited, OnTrial: n.OnTrial, Cleared: n.Cleared, OwnID: n.OwnID,
	}
}

// adoptable returns the place of the stray that becomes the machine of a node that is
// added or switched on, or -1. One that has been heard comes first.
func (s *State) adoptable(name string) int {
	strays := s.strays[name]
	if i := slices.IndexFunc(strays, func(stray Stray) bool { return stray.Heard && stray.Cause != StrayRefused }); i >= 0 {
		return i
	}
	return slices.IndexFunc(strays, func(stray Stray) bool { return stray.Cause != StrayRefused })
}

// adopt makes a stray the machine of a node that holds no lease. Its reserve goes with it.
func (s *State) adopt(n *Node, stray Stray) {
	n.Addr, n.FoundFloor = stray.Addr, 0
	n.Guessed, n.FoundIn, n.Unlimited = stray.Assumed, stray.FoundIn, max(n.Unlimited, stray.Unlimited)
	s.setVersion(n, stray.Version)
	s.setHardware(n, stray.Hardware)
	if stray.Heard {
		n.Dormant = 0
	}
	if stray.Heard && !stray.Assumed && stray.Floor > n.TargetFloor() {
		n.FoundFloor = stray.Floor
	}
	n.Published = min(n.TargetFloor(), stray.Floor)
	if stray.Assumed || !s.roomIsKnown(n) { // its reserve may be more than it has, so its next announcement must say
		n.Published = 0
	}
	s.reserve(n, stray.Floor)
	s.inheritDistrust(n, stray)
	n.OwnID = stray.OwnID
	if stray.Floor > n.Published || n.hasHoldOnRecord() {
		s.awaitConfirmation(n)
	}
	s.followLimit(n)
	s.noteMismatch(n)
}
