package offers

import (
	"math"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/datasheet"
	"wattlease/internal/base/power"
	"wattlease/internal/protocol/lease"
	"wattlease/internal/protocol/ledger"
	"wattlease/internal/protocol/wire"
	"wattlease/internal/root/state"
)

// A hall tells its site how long its nodes may linger, and how few watts those with the longest hold can have. Once all other
// nodes of a silent hall must have fallen, the site holds only those watts.
//
// The hall's own ledgers may hold far more when it returns, and cannot tell at once which nodes have fallen. So
// until they fit what the site holds, the hall leaves those few watts of its loan unused.

// holders returns the most that the enclave's members with each hold can have above their floors.
func (e *Enclave) holders() map[datasheet.Hold]power.Watts {
	if e.spans == nil || e.spansAt != e.saved.Roster {
		e.spans, e.spansAt = map[datasheet.Hold]power.Watts{}, e.saved.Roster
		for _, n := range e.saved.Members {
			if n.Hardware != nil && !n.Down && !n.WasDown {
				e.spans[n.Hold()] += max(n.Hardware.Span(), n.Widest())
			}
		}
	}
	return e.spans
}

// Linger returns for how long the hall's nodes may go on drawing a lease that has run out.
func (l *Loan) Linger() (all wire.Linger) {
	for _, e := range l.books.enclaves {
		all.Settle, all.Hold = max(all.Settle, e.saved.Settle()), max(all.Hold, e.Hold())
	}
	if all.Hold == 0 || l.books.state.Format() < state.Format5 {
		return all
	}
	parted, hasOthers := all, false
	for _, e := range l.books.enclaves {
		for hold, watts := range e.holders() {
			if hold == all.Hold || hold.Endless() {
				parted.Few += watts
			} else {
				parted.Lesser, hasOthers = max(parted.Lesser, hold), true
			}
		}
	}
	if !hasOthers || parted.Few == 0 {
		return all
	}
	return parted
}

// shrinkLoan is for an abandoned enclave, and does nothing unless that is a hall.
func (e *Enclave) shrinkLoan(now clock.Time) {
	h, account := e.saved.Hall, e.Whole().account
	if h != nil && h.Terms.Linger.Few != 0 && account.Expiry() < lease.EndedBy(now, e.saved.Settle(), h.Terms.Linger.Lesser) {
		account.Ack(math.MaxUint64, h.Terms.Linger.Few)
	}
}

// cover is what the loan counted from when the site last held all that the hall did, and what that left above the floors.
type cover struct{ from, spare power.Watts }

// unusable returns the part of an offer that the site may be holding for lingering nodes. Floors that
// have risen since the site held everything are no reason, so they cause no needless cut.
func (l *Loan) unusable(o *wire.Offer, from power.Watts) power.Watts {
	s, held := l.books.state, l.books.mostHeld()
	if spare := max(s.SpareOf(from), l.books.spare); held <= spare+o.Held {
		l.cover = &cover{from, spare}
	}
	if c := l.cover; c != nil && c.from == from && held <= c.spare+o.Held {
		return 0
	}
	l.cover = nil
	return s.Tie.Linger.Few
}

// awaitsCover reports whether a new leader should go on Asking, so that the site has time to lend again what it has taken back.
// An offer with an unusable part would cut the very nodes that have kept their settings. It is taken all the same before the loan would be given up.
func (l *Loan) awaitsCover(now clock.Time, o *wire.Offer, from power.Watts) bool {
	return l.giveUp.Sub(now) > Silence && l.books.mostOffered() > l.books.spare && l.unusable(o, from) > 0
}

// seekCover lowers a new leader's offers to what the site still holds, and spares the watts that nodes have kept. The other
// nodes have fallen already, so their managers acknowledge that at once, and all of the loan is then usable.
func (l *Loan) seekCover(o *wire.Offer) {
	machine, kept := &l.books.Cap().ledger, ledger.Stuck{}
	for _, e := range l.books.enclaves {
		kept[e.Whole().account] = e.Kept()
	}
	l.sought = max(l.sought, machine.Offered())
	machine.FitAround(kept, l.books.spare+o.Held)
}
