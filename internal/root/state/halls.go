package state

import (
	"cmp"
	"slices"

	"wattlease/internal/base/datasheet"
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
// conversions.go lets a hall keep its watts through either change.
// hallreports.go takes in what the halls say, and tie.go has the hall's side.

// MaxHalls is the most halls that a site takes.
const MaxHalls = 256

// Hall is what a site has on record of one hall, beside its enclave's lease. It is replaced whole, so a reader may keep it.
type Hall struct {
	Serial    uint64         // as in wire.HallID
	Base      power.Watts    // as last asked
	Reserved  power.Watts    // the highest base that the hall may have
	Published wire.Base      // what offers carry; no watts until there is room, and from a recovery until the hall is heard
	Terms     wire.HallTerms // as the hall last said
	Heard     bool           // it may have been sent a base
	Doubted   bool           // a recovery has yet to learn what it may draw

	Census    Census      `cbor:",omitzero"`  // as the hall last said
	Converted power.Watts `cbor:",omitempty"` // all that has passed from its base to its loan, less what has passed back
	Unshared  bool        `cbor:",omitempty"` // a freed base has gone to its loan, and it has yet to give up what is others' share
	LeftWith  power.Watts `cbor:",omitempty"` // Reserved as it was when the hall left, once its base has been changed since

	// Renewal is that of the report with Terms, so that the site's next leader takes no older summary for news.
	Renewal uint64 `cbor:",omitempty" format:"7"`

	// Minimum is what it gets before any other hall's jobs, as far as it wants that. Unlike a base it is not reserved, and so is lent while unused.
	Minimum power.Watts `cbor:",omitempty" format:"6"`

	// LeftUntested says that it left with devices in quarantine. They count until it joins again or is removed.
	LeftUntested bool `cbor:",omitempty" format:"6"`
}

// lastHeard returns the highest base that a hall which has left can have heard of.
func (h *Hall) lastHeard() power.Watts { return cmp.Or(h.LeftWith, h.Reserved) }

// Settled reports whether the hall is known to keep to its published base and its loan.
func (h *Hall) Settled() bool {
	return h.Published.Watts != 0 && h.Terms.Settled && h.Terms.Base == h.Published
}

// Outside reports whether no cluster is using the hall's place: none has joined yet, or it has left.
func (h *Hall) Outside() bool { return !h.Heard || h.Terms.Left }

// Floors returns what is reserved for the hall. Its nodes' floors can pass its base, if it finds machines that nobody had registered.
func (h *Hall) Floors() power.Watts { return max(h.Reserved, h.Terms.Needed()) }

// SetAside returns what the hall's overdrawn machines can draw beyond its base.
func (h *Hall) SetAside() power.Watts { return max(h.Terms.Floors-max(h.Floors(), h.Base), 0) }

// Untested returns what the hall's devices in quarantine can draw beyond its base and SetAside.
func (h *Hall) Untested() power.Watts {
	if h == nil || h.Terms.Left && !h.LeftUntested {
		return 0
	}
	return max(h.Terms.Floors+h.Terms.Untested-max(h.Floors(), h.Base), 0) - h.SetAside()
}

// asideInBases returns what overdrawn machines can draw above their floors, and yet within their halls' bases.
func (s *State) asideInBases() (sum power.Watts) {
	if s.IsSite {
		for _, e := range s.Enclaves {
			sum += min(e.Hall.Terms.Aside, e.Hall.Floors()-e.Hall.Terms.Needed())
		}
	}
	return sum
}

// Joining returns what a hall that is still joining, or has found floors, may have above its base and its loan. That keeps a limit
// from being enforced, but takes nothing from the headroom: the hall needs its loan to get there without a dip.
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
		overdrawn: int(h.Terms.Overdrawn), aside: h.SetAside(), untested: h.Untested(), watched: int(h.Terms.Watched), uncapped: h.uncapped(),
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

func (s *State) planMinimum(r *Request) (func(), *Refusal) {
	e := s.Enclave(r.Name)
	switch {
	case e == nil:
		return nil, noSuchHall(r.Name)
	case r.Watts < 0 || r.Watts > s.Feed:
		return nil, refuse(Invalid, "a minimum must be from 0 W to the feed of %v, not %v", s.Feed, r.Watts)
	}
	return func() {
		h := *e.Hall
		h.Minimum = r.Watts
		s.setHall(r.Name, &h)
	}, nil
}

func noSuchHall(name string) *Refusal {
	return refuse(NotFound, "no hall is named %.80q; `wattlease status` shows them", name)
}

func (s *State) checkBase(r *Request, h Hall) *Refusal {
	switch {
	case r.Watts <= 0 || r.Watts > s.Feed:
		return refuse(Invalid, "a base must be above 0 W and at most the feed of %v, not %v", s.Feed, r.Watts)
	case r.Watts < h.Terms.Needed() && r.Watts < h.Base:
		return refuse(UnderFloors, "a base of %v does not fit the floors of hall %s, which are %v", r.Watts, r.Name, h.Terms.Needed())
	case r.Watts < h.lastHeard() && h.Terms.Left && s.Format() >= Format5:
		return refuse(Conflict, "hall %s has left, so it would not hear of a lower base, and may go on drawing %v; join it again first, or run `wattlease hall remove` once it is off the feed", r.Name, h.lastHeard())
	}
	more := h.sums().negated()
	h.Base = r.Watts
	more.add(h.sums())
	return s.checkGrowth(growth{total: rise{more: more}})
}

func (s *State) askBase(r *Request, h Hall) {
	s.markReplaced(func(p Pending) bool { return p.Hall == r.Name && (h.Base != r.Watts || s.pendingIsFull()) })
	s.Pending = append(s.Pending, Pending{Revision: s.Revision, Kind: r.Kind, Hall: r.Name, RaisesFloor: r.Watts > h.Reserved && s.Format() >= Format5})
	h.Base = r.Watts
	if h.Terms.Left && s.Format() >= Format5 {
		h.LeftWith, h.Reserved = h.lastHeard(), min(h.Reserved, h.Base)
	}
	if h.Published.Watts != 0 && h.Base < h.Published.Watts {
		s.publishBase(&h, h.Base)
	}
	s.setHall(r.Name, &h)
}

func (s *State) publishBase(h *Hall, base power.Watts) {
	h.Published, h.Reserved = wire.Base{Watts: base, Version: s.FenceAt(s.Revision)}, max(h.Reserved, base)
	if !h.Heard {
		h.Reserved = base
	}
}

// replaceBase ends the wait of the changes of a hall's base.
func (s *State) replaceBase(hall string) {
	s.markReplaced(func(p Pending) bool { return p.Hall == hall })
}

// reserveBases finishes raises once the loans have made room for them.
func (s *State) reserveBases() {
	if !s.IsSite || !s.hasRoom(s.capBudget(), s.Ceiling(), 0) {
		return
	}
	for _, e := range s.Enclaves {
		if e.Hall.Base > e.Hall.Published.Watts {
			h := *e.Hall
			s.publishBase(&h, h.Base)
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
	passes := !p.RaisesFloor && s.Format() >= Format5 && (h.Unshared || h.Terms.Overdrawn > 0 || h.Terms.Needed() > h.Base)
	return h.Published.Watts != h.Base || (!h.Settled() || passes) && !h.Outside() || s.crowdedOut(machine)
}

// planRemoveHall frees a hall's base and loan. A hall that is cut off goes on using its base, so silence is no reason.
func (s *State) planRemoveHall(r *Request) (func(), *Refusal) {
	e := s.Enclave(r.Name)
	switch {
	case e == nil:
		return nil, noSuchHall(r.Name)
	case !e.Hall.Outside() && !r.Force:
		return nil, refuse(Conflict, "hall %s has not left, and may be using its base; run `wattlease site leave` in that hall, or give --force if it has no power", r.Name)
	case !e.Hall.Outside() && !r.NoLoan && e.Hall.Terms.Linger.WholeHold() == datasheet.KeepSetting && s.Format() >= Format6:
		return nil, refuse(Conflict, "all nodes of hall %s keep their settings, so it keeps its loan while it is cut off; "+
			"cut its power or run `wattlease site leave --force` in it, and then add --no-loan here", r.Name)
	}
	return func() {
		s.replaceBase(r.Name)
		s.endTicket(wire.HallID{Hall: r.Name, Serial: e.Hall.Serial})
		s.setHall(r.Name, nil)
	}, nil
}
