package offers

import (
	"math"
	"slices"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/datasheet"
	"wattlease/internal/base/power"
	"wattlease/internal/protocol/lease"
	"wattlease/internal/protocol/wire"
	"wattlease/internal/root/state"
)

// An enclave's lines lapse only after the longest hold of its members, which may be never. While a manager
// serves it, that manager's acknowledgements free all that its silent nodes do not have.
//
// With no manager, a line can still shrink to what the nodes with holds can have. But first the log must say that the enclave
// has none. Its last manager could otherwise return, and renew the other nodes on watts that the line no longer holds.

// Hold returns the longest hold of the enclave's members.
func (e *Enclave) Hold() datasheet.Hold {
	if e.holdAt != e.saved.Roster {
		e.hold, e.holdAt = e.saved.LongestHold(), e.saved.Roster
	}
	return e.hold
}

func (e *Enclave) overstays() map[uint32]state.Overstay {
	if e.Hold() == 0 {
		return nil
	}
	return e.saved.Overstays()
}

// Kept returns the part of the enclave's offer that outlasts its being Abandoned.
func (e *Enclave) Kept() power.Watts { return min(e.Whole().Offer(), e.overstays()[wire.Whole].Kept) }

// ranOut reports whether every lease under the enclave's offers has run out and settled, but for holds.
func (e *Enclave) ranOut(now clock.Time) bool {
	settled := lease.EndedBy(now, e.saved.Settle(), 0)
	return !slices.ContainsFunc(e.lines, func(n *Line) bool { return n.account.Expiry() >= settled })
}

// ShouldBeVacated reports whether watts would be freed if the log gave the enclave to no manager.
func (e *Enclave) ShouldBeVacated(now clock.Time) bool {
	hadTime := e.tenure.began != 0 && now.Sub(e.tenure.began) > lease.RootTerm
	if e.Hold() == 0 || e.vacant() || !hadTime || !e.ranOut(now) {
		return false
	}
	most := e.overstays()
	return slices.ContainsFunc(e.lines, func(n *Line) bool { return n.account.Sent() > most[n.part].Held })
}

func (e *Enclave) vacant() bool { return e.tenure.Session == wire.Session{} }

// abandon cuts the offers, but not under what nodes keep: the next manager's first grants would take that away.
func (e *Enclave) abandon(now clock.Time) {
	most, shrinks := e.overstays(), e.Hold() != 0 && e.vacant() && e.ranOut(now)
	for _, n := range e.lines {
		n.account.Lower(most[n.part].Kept)
		if shrinks {
			n.account.Ack(math.MaxUint64, most[n.part].Held)
		}
	}
	e.shrinkLoan(now)
}
