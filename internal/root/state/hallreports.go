package state

import (
	"cmp"
	"reflect"
	"slices"

	"wattlease/internal/base/power"
	"wattlease/internal/protocol/wire"
)

// This file decides whose word a site takes about a hall, and what it makes of that word.

// HallReport is a hall's word on itself.
type HallReport struct {
	wire.HallID
	Leader wire.Session // as in wire.HallSummary
	Terms  wire.HallTerms
	Census Census `cbor:",omitzero" format:"5"`

	Renewal uint64 `cbor:",omitempty" format:"7"` // the number of the summary that had those terms

	// Shared is the site's own word that the hall is down to its share of a base that was freed.
	Shared bool `cbor:",omitempty" format:"5"`

	// Holding is the site's own word that a Doubted hall follows it, and may still have so much above its base.
	Holding power.Watts `cbor:",omitempty" format:"6"`
}

// DropNewerFields clears what the log's present format would leave out of a report.
func (s *State) DropNewerFields(r *HallReport) {
	for later := s.Format() + 1; later <= Newest; later++ {
		dropFieldsOf(later, reflect.ValueOf(r))
	}
}

// Knows reports whether a hall that is on record, if any, may be the sender of a message with that key's serial and that Holder.
func (s *State) Knows(e *Enclave, serial uint64, holder uint32) bool {
	return e != nil && (e.Hall.Serial == serial || s.isSpare(e, serial, holder))
}

// isSpare reports whether the cluster that has a hall's place now uses a SpareKey.
func (s *State) isSpare(e *Enclave, serial uint64, holder uint32) bool {
	return s.Format() >= Format7 && serial > e.Hall.Serial && holder != 0 && holder == e.Manager.Manager
}

// SpareSerial returns the serial for the SpareKey of a hall's ticket, or 0 if it could use none. A hall that is added later has a higher one.
func (s *State) SpareSerial(e *Enclave) uint64 {
	if e.Hall.Census.TakesSpare && s.isSpare(e, s.Revision, e.Manager.Manager) {
		return s.Revision
	}
	return 0
}

// TakesReport reports whether the state would take in a report. The word of a deposed leader counts for nothing.
func (s *State) TakesReport(r *HallReport) bool {
	e := s.Enclave(r.Hall)
	known := s.Knows(e, r.Serial, r.Leader.Manager)
	if e == nil || !known && e.Hall.Serial < r.Serial {
		return s.mayHaveLost(r) && len(s.Enclaves) < 2*MaxHalls
	}
	switch h := e.Hall; {
	case !known:
		return false
	case s.Outdates(h, &r.Terms):
		return false
	case r.Leader.Manager != e.Manager.Manager: // two clusters with one ticket would each take the base
		return s.isVacant(e)
	}
	return r.Leader.Run > e.Manager.Run || r.Leader == e.Manager && (r.Serial != e.Hall.Serial || r.Terms != e.Hall.Terms || r.Census != e.Hall.Census || r.Shared || r.Holding != 0)
}

// Outdates reports whether terms come from the restored backup of a hall that had left, and are of no use: that hall
// has since joined again, or told that its nodes are capped. No other hall is settled with no base. A restored site cannot tell, and needs its word.
func (s *State) Outdates(h *Hall, t *wire.HallTerms) bool {
	return s.Format() >= Format5 && t.Left && t.Settled && t.Base.Watts == 0 && !h.Unheard() && (!h.Terms.Left || h.Terms.Watched == 0)
}

// isVacant reports whether no cluster is known to have used a hall's ticket. One that has left still draws the base.
func (s *State) isVacant(e *Enclave) bool {
	if s.Format() < Format5 {
		return e.Hall.Unheard() || e.Hall.Outside()
	}
	return e.Manager.Manager == 0
}

// mayHaveLost reports whether a hall that is not on record may have a base, by entries that a recovery has lost.
func (s *State) mayHaveLost(r *HallReport) bool {
	newcomer := r.Terms.Base.Watts == 0 && r.Terms.Joining != 0 && s.Format() >= Format5
	return s.Outcome(r.Serial).Lost && !r.Terms.Left && !newcomer && !slices.Contains(s.EndedTickets, r.HallID)
}

// endTicket keeps a hall that was found after a recovery from being found again.
func (s *State) endTicket(id wire.HallID) {
	if s.Outcome(id.Serial).Lost && s.Format() >= Format5 {
		s.EndedTickets = append(slices.Clip(s.EndedTickets), id)
	}
}

// hearHalls comes before an entry's leases, so that none is raised into floors that the same entry finds.
func (s *State) hearHalls(reports []HallReport) {
	for _, r := range reports {
		if !s.TakesReport(&r) {
			continue
		}
		var h Hall
		if e := s.Enclave(r.Hall); e != nil {
			if h = *e.Hall; s.isSpare(e, r.Serial, r.Leader.Manager) {
				s.endTicket(wire.HallID{Hall: r.Hall, Serial: h.Serial})
				h.Serial = r.Serial
			}
		}
		if lost := h.Serial != r.Serial || h.Unheard(); lost {
			s.findHall(&h, &r)
		} else if !h.Heard {
			s.noteFound(0)
		}
		if h.Terms, h.Census, h.Heard = r.Terms, r.Census, true; h.Settled() && s.LendsFrom(&h) == 0 { // or lendFreedBases does that
			h.Reserved = h.Published.Watts
		}
		if h.Terms.Left && h.Base < h.Reserved && s.Format() >= Format5 { // it has left before it could obey a lowering
			s.replaceBase(r.Hall)
			h.Base = h.Reserved
			s.publishBase(&h, h.Base)
		}
		h.Renewal, h.Unshared = r.Renewal, h.Unshared && !r.Shared
		h.LeftUntested = h.Terms.Left && h.Terms.Untested > 0 && s.Format() >= Format6
		if !h.Terms.Left {
			h.LeftWith = 0
		}
		h.Doubted = h.Doubted && !h.Settled() && !h.Outside()
		if h.Doubted && r.Holding != 0 { // from now on that is a loan like any other
			loan := max(h.Published.Watts+r.Holding-h.Reserved, 0) // which counts from Reserved, also while the base is being lowered
			h.Doubted, h.Converted = false, h.Converted+loan
			s.Enclave(r.Hall).Held += loan
		}
		s.setHall(r.Hall, &h)
		if s.Enclave(r.Hall).Manager != r.Leader {
			s.assign([]Assignment{{r.Hall, r.Leader}})
		}
	}
}

// Unheard reports whether the hall has said nothing since a recovery.
func (h *Hall) Unheard() bool { return h.Doubted && h.Published.Watts == 0 }

// findHall takes a hall's first word since a recovery. The base that it has is reserved, whether or not
// there is room. It takes the place of the saved one only if it is newer.
func (s *State) findHall(h *Hall, r *HallReport) {
	has := r.Terms.Base
	if h.Serial == r.Serial && !h.Published.Version.Less(has.Version) && s.Format() >= Format5 {
		h.Reserved = cmp.Or(max(h.Reserved, has.Watts), h.Base)
	} else {
		if base := cmp.Or(has.Watts, h.Base, r.Terms.Needed(), 1); base != h.Base {
			s.replaceBase(r.Hall)
			h.Base = base
		}
		h.Reserved = max(h.Reserved, h.Base)
	}
	h.Serial, h.Heard, h.Doubted = r.Serial, true, true
	s.publishBase(h, min(h.Base, h.Reserved)) // a saved raise still waits for room
	s.noteFound(0)
}

// doubtHall follows a recovery, which may have lost the hall's joining or a change of its base. holder is the cluster that was on record.
func (s *State) doubtHall(e *Enclave, holder uint32) {
	h := *e.Hall
	h.Published, h.Heard, h.Doubted, h.Terms.Left, h.LeftWith, h.Unshared = wire.Base{}, true, true, false, 0, false
	if s.Format() >= Format5 {
		h.Published.Version, e.Manager.Manager = e.Hall.Published.Version, holder
	}
	s.setHall(e.Name, &h)
}
