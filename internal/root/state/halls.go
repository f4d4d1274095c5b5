package state

import (
	"cmp"
	"slices"

	"wattlease/internal/base/power"
	"wattlease/internal/protocol/wire"
)

// A site is a cluster whose enclaves are halls. A hall's loan is its enclave's lease, its leader is that
// enclave's manager, and its base is the enclave's only floor. So a base changes as a floor does:
//
//	                                   Base  Reserved  Published
//	a raise is saved                   9 MW  8 MW      8 MW     the headroom shrinks by 1 MW at once
//	the loans have given that much up  9 MW  9 MW      9 MW     offers carry it
//	a lowering is saved                8 MW  9 MW      8 MW     the hall may still use 9 MW
//	the hall says that it has settled  8 MW  8 MW      8 MW     the headroom grows by 1 MW
//
// tie.go has the hall's side.

// MaxHalls is the most halls that a site takes.
const MaxHalls = 256

// Hall is what a site has on record of one hall, beside its enclave's lease. It is replaced whole, so a reader may keep it.
type Hall struct {
	Serial    uint64         // as in wire.HallID
	Base      power.Watts    // as last asked
	Reserved  power.Watts    // the highest base that the hall may have
	Published wire.Base      // what offers carry; zero until there is room, and from a recovery until the hall is heard
	Terms     wire.HallTerms // as the hall last said
	Heard     bool           // it may have been sent a base
	Doubted   bool           // a recovery has yet to learn what it may draw
}

// Settled reports whether the hall is known to keep to its published base and its loan.
func (h *Hall) Settled() bool {
	return h.Published.Watts != 0 && h.Terms.Settled && h.Terms.Base == h.Published
}

// Outside reports whether no cluster is using the hall's place: none has joined yet, or it has left.
func (h *Hall) Outside() bool { return !h.Heard || h.Terms.Left }

// Floors returns what is reserved for the hall. Its nodes' floors can pass its base, if it finds machines that nobody had registered.
func (h *Hall) Floors() power.Watts { return max(h.Reserved, h.Terms.Floors) }

// Joining returns what a hall that is still joining may have above its base and its loan. That keeps a limit from
// being enforced, but takes nothing from the headroom: the hall needs its loan to get there without a dip.
func (e *Enclave) Joining() power.Watts {
	if e.Hall == nil || e.Hall.Outside() {
		return 0
	}
	return max(e.Hall.Terms.Joining-e.Hall.Floors()-e.Held, 0)
}

func (s *State) joining() (sum power.Watts) {
	if s.IsSite {
		for _, e := range s.Enclaves {
			sum += e.Joining()
		}
	}
	return sum
}

func (h *Hall) sums() floorSums {
	if h == nil {
		return floorSums{}
	}
	reserved := h.Floors()
	needed := max(reserved, h.Base)
	return floorSums{
		reserved: reserved, needed: needed, asked: h.Base, capacity: max(h.Terms.Capacity, needed),
		overdrawn: int(h.Terms.Overdrawn), watched: int(h.Terms.Watched), uncapped: h.uncapped(),
	}
}

// setHall replaces a hall's record, and keeps the totals. A nil record removes the hall.
func (s *State) setHall(name string, h *Hall) {
	i, found := s.findEnclave(name)
	if !found {
		s.Enclaves = slices.Insert(s.Enclaves, i, &Enclave{Name: name})
	}
	e := s.Enclaves[i]
	s.floors.add(e.Hall.sums().negated())
	s.floors.add(h.sums())
	if h == nil {
		s.Enclaves = slices.Delete(s.Enclaves, i, i+1)
		return
	}
	e.Hall, e.Roster, e.LongestSettle = h, s.Revision, max(e.LongestSettle, h.Terms.Linger.Settle)
}

var hallSection = section{
	store: func(*State, *image) {}, // halls are stored with their enclaves
	restore: func(s *State, _ *image) error {
		for _, e := range s.Enclaves {
			s.floors.add(e.Hall.sums())
		}
		return nil
	},
}

func (s *State) planAddHall(r *Request) (func(), *Refusal) {
	switch {
	case s.Enclave(r.Name) != nil:
		return nil, refuse(Conflict, "hall %s exists; `wattlease hall base` changes its base", r.Name)
	case len(s.Enclaves) >= MaxHalls:
		return nil, refuse(Invalid, "a site takes at most %d halls", MaxHalls)
	}
	return func() { s.askBase(r, Hall{Serial: s.Revision}) }, cmp.Or(checkName("a hall", r.Name), s.checkBase(r, Hall{}))
}

func (s *State) planBase(r *Request) (func(), *Refusal) {
	e := s.Enclave(r.Name)
	if e == nil {
		return nil, noSuchHall(r.Name)
	}
	return func() { s.askBase(r, *e.Hall) }, s.checkBase(r, *e.Hall)
}

func noSuchHall(name string) *Refusal {
	return refuse(NotFound, "no hall is named %.80q; `wattlease status` shows them", name)
}

func (s *State) checkBase(r *Request, h Hall) *Refusal {
	switch {
	case r.Watts <= 0 || r.Watts > s.Feed:
		return refuse(Invalid, "a base must be above 0 W and at most the feed of %v, not %v", s.Feed, r.Watts)
	case r.Watts < h.Terms.Floors && r.Watts < h.Base:
		return refuse(UnderFloors, "a base of %v does not fit the floors of hall %s, which are %v", r.Watts, r.Name, h.Terms.Floors)
	}
	more := h.sums().negated()
	h.Base = r.Watts
	more.add(h.sums())
	return s.checkGrowth(growth{total: rise{more: more}})
}

func (s *State) askBase(r *Request, h Hall) {
	s.markReplaced(func(p Pending) bool { return p.Hall == r.Name && (h.Base != r.Watts || s.pendingIsFull()) })
	s.Pending = append(s.Pending, Pending{Revision: s.Revision, Kind: r.Kind, Hall: r.Name})
	h.Base = r.Watts
	if h.Published.Watts != 0 && h.Base < h.Published.Watts {
		s.publishBase(&h)
	}
	s.setHall(r.Name, &h)
}

func (s *State) publishBase(h *Hall) {
	h.Published, h.Reserved = wire.Base{Watts: h.Base, Version: s.FenceAt(s.Revision)}, max(h.Reserved, h.Base)
	if !h.Heard {
		h.Reserved = h.Base
	}
}

// reserveBases finishes raises once the loans have made room for them.
func (s *State) reserveBases() {
	if !s.IsSite || !s.hasRoom(s.capBudget(), s.Ceiling(), 0) {
		return
	}
	for _, e := range s.Enclaves {
		if e.Hall.Base > e.Hall.Published.Watts {
			h := *e.Hall
			s.publishBase(&h)
			s.setHall(e.Name, &h)
		}
	}
}

// awaitsHall reports whether p asked for a base that its hall does not yet keep to, or whose room a joining hall may be using.
func (s *State) awaitsHall(p Pending, machine budget) bool {
	if p.Hall == "" {
		return false
	}
	h := s.Enclave(p.Hall).Hall
	return h.Published.Watts != h.Base || !h.Settled() && !h.Outside() || machine.crowdedOut()
}

// planRemoveHall frees a hall's base and loan. A hall that is cut off goes on using its base, so silence is no reason.
func (s *State) planRemoveHall(r *Request) (func(), *Refusal) {
	e := s.Enclave(r.Name)
	switch {
	case e == nil:
		return nil, noSuchHall(r.Name)
	case !e.Hall.Outside() && !r.Force:
		return nil, refuse(Conflict, "hall %s has not left, and may be using its base; run `wattlease site leave` in that hall, or give --force if it has no power", r.Name)
	}
	return func() {
		s.markReplaced(func(p Pending) bool { return p.Hall == r.Name })
		s.setHall(r.Name, nil)
	}, nil
}

// HallReport is a hall's word on itself.
type HallReport struct {
	wire.HallID
	Leader wire.Session // as in wire.HallSummary
	Terms  wire.HallTerms
}

// TakesReport reports whether the state would take in a report. The word of a deposed leader counts for nothing. A
// hall that is not on record counts only if a recovery may have lost the entry that added it.
func (s *State) TakesReport(r *HallReport) bool {
	e := s.Enclave(r.Hall)
	if e == nil || e.Hall.Serial < r.Serial {
		return !r.Terms.Left && s.Outcome(r.Serial).Lost && len(s.Enclaves) < 2*MaxHalls
	}
	switch h := e.Hall; {
	case h.Serial != r.Serial:
		return false
	case r.Leader.Manager != e.Manager.Manager: // two clusters with one ticket would each take the base
		return h.unheard() || h.Outside()
	}
	return r.Leader.Run > e.Manager.Run || r.Leader == e.Manager && r.Terms != e.Hall.Terms
}

// hearHalls comes before an entry's leases, so that none is raised into floors that the same entry finds.
func (s *State) hearHalls(reports []HallReport) {
	for _, r := range reports {
		if !s.TakesReport(&r) {
			continue
		}
		var h Hall
		if e := s.Enclave(r.Hall); e != nil {
			h = *e.Hall
		}
		if lost := h.Serial != r.Serial || h.unheard(); lost {
			s.findHall(&h, &r)
		} else if !h.Heard {
			s.noteFound(0)
		}
		if h.Terms, h.Heard = r.Terms, true; h.Settled() {
			h.Reserved = h.Published.Watts
		}
		h.Doubted = h.Doubted && !h.Settled() && !h.Outside()
		s.setHall(r.Hall, &h)
		if s.Enclave(r.Hall).Manager != r.Leader {
			s.assign([]Assignment{{r.Hall, r.Leader}})
		}
	}
}

// unheard reports whether the hall has said nothing since a recovery.
func (h *Hall) unheard() bool { return h.Doubted && h.Published.Watts == 0 }

// findHall takes a hall's first word since a recovery. The base that it has counts, whether or not there is room.
func (s *State) findHall(h *Hall, r *HallReport) {
	if base := cmp.Or(r.Terms.Base.Watts, h.Base, r.Terms.Floors, 1); base != h.Base {
		s.markReplaced(func(p Pending) bool { return p.Hall == r.Hall })
		h.Base = base
	}
	h.Serial, h.Heard, h.Doubted = r.Serial, true, true
	s.publishBase(h)
	s.noteFound(0)
}

// doubted returns a hall's record after a recovery, which may have lost its joining or a change of its base.
func (h *Hall) doubted() *Hall {
	after := *h
	after.Published, after.Heard, after.Doubted, after.Terms.Left = wire.Base{}, true, true, false
	return &after
}
