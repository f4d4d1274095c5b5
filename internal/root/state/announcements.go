package state

import (
	"net/netip"
	"slices"

	"wattlease/internal/base/datasheet"
	"wattlease/internal/base/power"
)

// credibleFloor is the highest floor that any agent is believed to have. Where nodes are
// registered with more, it is twice their highest setting. Without a limit, one node's key
// or one faulty driver could send the whole machine to its floors.
const credibleFloor = 20 * power.Kilowatt

// Announcement is what an agent has said of itself, and from where.
type Announcement struct {
	Node     string
	Addr     netip.AddrPort
	Hardware datasheet.Hardware
	Floor    power.Watts // the highest that its device has
	Serial   uint64      // of its key
	Version  string      // of its program
	OwnID    bool        // as in Node
}

// Announcements are those of machines that have all this in common, as the log stores them.
type Announcements struct {
	Likeness
	Machines []announced
}

// Likeness is what most agents say alike.
type Likeness struct {
	Sheet   datasheet.Sheet
	Serial  uint64 `cbor:",omitempty"`
	Version string `cbor:",omitempty"`
	OwnID   bool   `cbor:",omitempty" format:"6"`
}

type announced struct {
	_     struct{} `cbor:",toarray"`
	Node  string
	Addr  netip.AddrPort
	ID    uint64
	Floor power.Watts
}

// Group packs announcements for an Update.
func Group(all []Announcement) (groups []Announcements) {
	places := map[Likeness]int{}
	for _, a := range all {
		likeness := Likeness{a.Hardware.Sheet, a.Serial, a.Version, a.OwnID}
		place, seen := places[likeness]
		if !seen {
			place = len(groups)
			places[likeness], groups = place, append(groups, Announcements{Likeness: likeness})
		}
		groups[place].Machines = append(groups[place].Machines, announced{Node: a.Node, Addr: a.Addr, ID: a.Hardware.ID, Floor: a.Floor})
	}
	return groups
}

// Announcements unpacks what Group packed.
func (u *Update) Announcements() (all []Announcement) {
	for _, g := range u.Heard {
		for _, m := range g.Machines {
			all = append(all, Announcement{m.Node, m.Addr, datasheet.Hardware{ID: m.ID, Sheet: g.Sheet}, m.Floor, g.Serial, g.Version, g.OwnID})
		}
	}
	return all
}

// leastDraw returns the least that the machine may be drawing with no lease.
func (a *Announcement) leastDraw() power.Watts { return max(a.Floor, a.Hardware.Min) }

func (s *State) credibleFloor(name string) power.Watts {
	highest := s.Max
	if n := s.registered(name); n != nil {
		highest = max(highest, n.Sheet.Max)
	}
	return max(credibleFloor, 2*highest)
}

// servable reports whether a manager could serve the hardware that an agent describes.
func (s *State) servable(a *Announcement) bool {
	return a.Hardware.ID != 0 && a.Hardware.Check() == nil && s.allowsTiming(a) && a.leastDraw() <= s.credibleFloor(a.Node)
}

// Speaker says which machine an announcement came from.
type Speaker int

// The speakers.
const (
	// OwnMachine is the one that the node's lease is for, or the first to be heard.
	OwnMachine Speaker = iota
	// NewMachine has another ID at the same address: the node was rebooted or replaced.
	NewMachine
	// StrayMachine is any other. It gets no lease.
	StrayMachine
)

// Speaker tells the machines under one name apart.
func (s *State) Speaker(a *Announcement) Speaker {
	n := s.nodes[a.Node]
	switch {
	case n == nil || !s.servable(a):
		return StrayMachine
	case n.Hardware == nil || n.Hardware.ID == a.Hardware.ID:
		return OwnMachine
	case n.Addr == a.Addr && s.strayWithID(a.Node, a.Hardware.ID) < 0:
		return NewMachine
	}
	return StrayMachine
}

// IsNews reports whether an announcement would change the state.
func (s *State) IsNews(a *Announcement) bool {
	if s.HasEndedKey(a) { // it may have been on its way to the log when the key ended
		return false
	}
	return s.isNewsOfKey(a) || s.isNewsOfMachine(a)
}

func (s *State) isNewsOfMachine(a *Announcement) bool {
	speaker := s.Speaker(a)
	if speaker == StrayMachine {
		return s.isNewsOfStray(a)
	}
	n := s.nodes[a.Node]
	if n.Down || n.WasDown || !s.MayCall(n.FoundIn) || a.leastDraw() > n.Reserved {
		return true
	}
	if speaker == NewMachine {
		return n.Successor == nil || *n.Successor.Hardware != a.Hardware
	}
	described := n.Hardware != nil && *n.Hardware == a.Hardware && n.Version == a.Version
	return !described || n.Addr != a.Addr || n.Unheard()
}

func (s *State) hear(a *Announcement) {
	if n := s.hearMachine(a); n != nil {
		s.followDevice(n, a, s.describe(n, a))
	}
}

// hearMachine returns the node if the announcement is news from its own machine. It takes in any other.
func (s *State) hearMachine(a *Announcement) *Node {
	if !s.IsNews(a) {
		return nil
	}
	s.hearKey(a)
	if !s.isNewsOfMachine(a) { // it was also in an earlier entry
		return nil
	}
	speaker := s.Speaker(a)
	if speaker == StrayMachine {
		s.hearStray(a)
		return nil
	}
	n := s.nodes[a.Node]
	if (n.Down || n.WasDown) && n.hasHoldOnRecord() { // its manager may have freed a setting that it keeps
		s.awaitConfirmation(n)
	}
	n.Down, n.WasDown = false, false // whatever an operator has said, it runs
	if n.Unheard() || !s.MayCall(n.FoundIn) {
		n.FoundIn = s.noteFound(n.FoundIn)
	}
	if speaker == OwnMachine {
		return n
	}
	// The node has been rebooted or replaced.
	successor := s.strayFrom(a)
	successor.FoundIn = n.FoundIn
	s.handOver(n, successor)
	s.reserveFoundFloor(n, a.leastDraw())
	return nil
}

// describe takes in the word of the node's own machine, and returns the floor that its device may have.
func (s *State) describe(n *Node, a *Announcement) (floor power.Watts) {
	floor, n.OwnID = a.leastDraw(), a.OwnID
	var stray Stray
	if i := s.findStray(a.Node, a.Hardware.ID, a.Addr); i >= 0 && n.Hardware == nil {
		stray = s.dropStray(a.Node, i)
		floor, n.Unlimited = stray.floorWith(floor), max(n.Unlimited, stray.Unlimited)
	}
	if n.Hardware == nil && n.hasHoldOnRecord() { // it may keep a setting that is in no ledger
		s.awaitConfirmation(n)
	}
	hardware := a.Hardware
	n.Addr, n.Dormant = a.Addr, 0
	s.setHardware(n, &hardware)
	s.setVersion(n, a.Version)
	if s.Format() >= Format7 && stray.Hardware != nil { // A removed node behind a BMC comes back this way.
		stray.OnTrial = stray.handsQuarantineTo(s.strayFrom(a))
		s.inheritDistrust(n, stray)
	}
	return floor
}

// followDevice brings the node's floors in line with a device that has just been described.
func (s *State) followDevice(n *Node, a *Announcement, floor power.Watts) {
	s.reserveFoundFloor(n, floor)
	if n.Published < a.Hardware.Min || n.Published > n.Reserved {
		// Until its own floor has room, it keeps the one that it has. That raises nothing.
		s.publishFloor(n, min(n.TargetFloor(), a.leastDraw()))
	}
	s.publishIfReserved(n)
	s.followLimit(n)
	s.noteMismatch(n)
	s.touch(n)
}

// reserveFoundFloor reserves a floor that a device holds, whether or not the cap has room: it
// is being drawn. It stays reserved until the device has taken the published one.
func (s *State) reserveFoundFloor(n *Node, floor power.Watts) {
	if floor > max(n.Reserved, n.TargetFloor()) {
		n.FoundFloor = floor
	}
	s.reserve(n, max(n.Reserved, floor))
	if floor != n.Published { // an acknowledgement on its way may be from before the device had this floor
		s.awaitConfirmation(n)
	}
}

// AddressOf returns the address on record for the machine with an announcement's ID, if there is one.
func (s *State) AddressOf(a *Announcement) netip.AddrPort { return s.recordOf(a).Addr }

// IsFromBeforeRecovery reports whether that address is one that MayCall rules out.
func (s *State) IsFromBeforeRecovery(a *Announcement) bool {
	machine := s.recordOf(a)
	return machine.Addr.IsValid() && !s.MayCall(machine.FoundIn)
}

// recordOf returns the record that an announcement would move to its own address, or an empty one.
func (s *State) recordOf(a *Announcement) Stray {
	switch n, i := s.nodes[a.Node], s.strayWithID(a.Node, a.Hardware.ID); {
	case s.Speaker(a) == OwnMachine && n.Hardware != nil:
		return n.asStray()
	case i >= 0:
		return s.strays[a.Node][i]
	case n != nil && n.Successor != nil && n.Successor.Hardware.ID == a.Hardware.ID:
		return *n.Successor
	}
	return Stray{}
}

// MayBeAnotherTwin reports whether a known ID at a new address may come from another of the name's machines. A copy has
// its original's ID again whenever its agent restarts. Only a new port that none of the others has is taken for the same machine.
func (s *State) MayBeAnotherTwin(a *Announcement) bool {
	recorded := s.AddressOf(a)
	mayBeAt := func(other netip.AddrPort) bool {
		return other.IsValid() && other != recorded && (other == a.Addr || a.Addr.Addr() != recorded.Addr())
	}
	n := s.nodes[a.Node]
	amongStrays := slices.ContainsFunc(s.strays[a.Node], func(stray Stray) bool { return mayBeAt(stray.Addr) })
	return recorded.IsValid() && (amongStrays || n != nil && mayBeAt(n.Addr))
}
