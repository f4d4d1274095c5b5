package state

import (
	"wattlease/internal/base/calendar"
	"wattlease/internal/base/power"
	"wattlease/internal/protocol/wire"
)

// Update is the leader's own entry: a whole rebalance, and whatever else has
// gathered since the last one.
type Update struct {
	Leases      []Lease         `cbor:",omitempty"`
	PartLeases  []PartLease     `cbor:",omitempty"`
	Assignments []Assignment    `cbor:",omitempty"`
	Progress    []Progress      `cbor:",omitempty"`
	Heard       []Announcements `cbor:",omitempty"`
	Overheard   []string        `cbor:",omitempty"` // names under which agents run that cannot be read or believed
	KeysUnused  []string        `cbor:",omitempty"` // silent nodes whose agents have gone back to an ended key
	Handovers   []Handover      `cbor:",omitempty"`
	Overdraws   []Overdraw      `cbor:",omitempty"`
	Strays      []StrayOverdraw `cbor:",omitempty"`
	Moves       []Move          `cbor:",omitempty"` // a regrouping: all or none
	Feed        power.Watts     `cbor:",omitempty"` // the cluster file's, for a state that has none
	Quiet       uint64          `cbor:",omitempty"` // QuietSince, once it has stood for long enough to end a recovery

	Unproven uint64 `cbor:",omitempty"` // the oldest revision whose cuts the sensors have yet to confirm; 0 for none
	Proves   bool   `cbor:"-"`          // some change has been waiting for Unproven to get this far

	Ramped uint64 `cbor:",omitempty"` // the revision that set a ramp, once the ledger fits it

	Allowance wire.Allowance `cbor:",omitzero"`            // of the ramp, when these leases were proposed
	Counted   []EnclaveCount `cbor:",omitzero" format:"4"` // in that allowance, where it differs from the last

	Now calendar.Period `cbor:",omitzero"` // as in Schedule, if that is active

	Halls []HallReport `cbor:",omitempty" format:"4"`
	Tie   *TieUpdate   `cbor:",omitempty" format:"4"`

	HallLoads []HallLoads `cbor:",omitempty" format:"6"`

	Fallen []FallenStray `cbor:",omitempty" format:"5"`
	Trials []Trial       `cbor:",omitempty" format:"5"`
	Hangs  []Hang        `cbor:",omitempty" format:"5"`

	Keepings []Keeping `cbor:",omitempty" format:"7"`
	Booting  []string  `cbor:",omitempty" format:"7"` // see ungated.go

	Misdated uint64 `cbor:",omitempty" format:"5"` // as in Machine

	HasReal bool `cbor:",omitempty" format:"6"` // as in Machine, by the word of the site or of a hall

	Watching Watching `cbor:",omitzero" format:"4"`

	// Only format 1 has these.
	Addresses []Address `cbor:",omitempty"`
	Gone      []string  `cbor:",omitempty"` // removed nodes that had fallen silent
}

// Assignment gives an enclave to a manager, under a new fence.
type Assignment struct {
	Enclave string
	Manager wire.Session
}

// Progress is a step that an enclave's manager reported.
type Progress struct {
	_     struct{} `cbor:",toarray"`
	Fence uint64
	Step  wire.Step
}

// Empty reports whether the update has nothing but leases.
func (u *Update) Empty() bool {
	items := len(u.Counted) + len(u.Assignments) + len(u.Progress) + len(u.Heard) + len(u.Overheard) + len(u.KeysUnused) + len(u.Handovers) + len(u.Overdraws) + len(u.Strays) + len(u.Moves)
	return items+len(u.Fallen)+len(u.Trials)+len(u.Keepings)+len(u.Booting)+len(u.Hangs)+len(u.Watching.Draws) == 0 && u.Feed == 0 && u.Quiet == 0 && !u.Proves && u.Ramped == 0 && len(u.Halls)+len(u.HallLoads) == 0 && u.Tie == nil && u.Misdated == 0 && !u.HasReal
}

func (s *State) update(u *Update) {
	s.hearHalls(u.Halls)
	s.hearHallLoads(u.HallLoads)
	s.setLeases(u.Leases, u.PartLeases, s.headroom)
	s.recordKeepings(u.Keepings)
	s.lendFreedBases(u.Halls)
	s.Unproven, s.Allowance = u.Unproven, u.Allowance
	s.noteRampCounts(u.Counted)
	s.fitRamps(u.Ramped)
	for _, name := range u.Gone { // before any removal that this entry finishes
		s.dropStrays(name)
	}
	s.lowerFallen(u.Fallen)               // before any announcement that reserves more again
	for _, a := range u.Announcements() { // before any floor that this entry frees
		s.hear(&a)
	}
	s.reserveForOverheard(u.Overheard)
	for _, name := range u.KeysUnused {
		s.unusedKeys[name] = true
	}
	s.transfer(s.progress(u.Progress))
	s.assign(u.Assignments)
	for _, h := range u.Handovers {
		s.handOverToStray(h)
	}
	s.recordOverdraws(u.Overdraws)
	s.recordTrials(u.Trials)
	s.recordHangs(u.Hangs)
	s.recordBoots(u.Booting)
	s.recordStrayOverdraws(u.Strays)
	s.addWatching(u.Watching)
	if u.HasReal {
		s.becomeReal()
	}
	s.Misdated = max(s.Misdated, u.Misdated)
	if u.Feed != 0 && s.Feed == 0 {
		s.Feed = max(s.Cap, u.Feed)
	}
	// If this entry or one before it has found another machine, more may follow, and the wait begins anew.
	if u.Quiet != 0 && u.Quiet == s.QuietSince() {
		s.Recovering = false
		s.touchAllCircuits()
	}
	if len(u.Moves) > 0 {
		s.regroup(u.Moves)
	}
	s.updateTie(u.Tie)
}

func (s *State) assign(assignments []Assignment) {
	for _, a := range assignments {
		if e := s.Enclave(a.Enclave); e != nil {
			e.Manager, e.Fence, e.Roster = a.Manager, s.Revision, s.Revision
		}
	}
}

// Awaits reports whether the state is waiting for a step. Steps name the revision
// that they answer. Otherwise a late release, from before a node left and came back, would
// let it join its next enclave while it has a lease from this one.
func (s *State) Awaits(p Progress) (floor, release bool) {
	n := s.nodes[p.Step.Node]
	// The fence is a second guard: a deposed manager's step stays true, since its successor gives a leaving node no headroom.
	if n == nil || s.Enclave(n.Enclave).Fence != p.Fence {
		return false, false
	}
	// A machine that is about to lose the lease cannot free the floor that was reserved for the
	// next. Those watts would be leased out, and then reserved again with no room for them.
	pending := n.Unconfirmed && n.Successor == nil
	floorOnly := p.Step.Floor == wire.FloorOnly+n.FloorVersion && n.FloorOnly != n.FloorVersion && s.Format() >= Format5
	return pending && (p.Step.Floor == n.FloorVersion || floorOnly), n.Leaving != 0 && p.Step.Released == n.Leaving
}

// progress takes the steps that are awaited, and returns the nodes that they release.
func (s *State) progress(steps []Progress) (released []*Node) {
	for _, p := range steps {
		floor, release := s.Awaits(p)
		n := s.nodes[p.Step.Node]
		if floor && p.Step.Floor >= wire.FloorOnly {
			s.confirmFloorOnly(n)
		} else if floor {
			s.confirmFloor(n)
		}
		if release {
			n.Leaving = 0
			released = append(released, n)
		}
	}
	return released
}
