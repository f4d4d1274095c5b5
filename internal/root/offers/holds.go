package offers

import (
	"math"
	"slices"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/datasheet"
	"wattlease/internal/base/power"
	"wattlease/internal/protocol/lease"
	"wattlease/internal/protocol/wire"
)

// An enclave's lines lapse only after the longest hold of its members, which may be never. While a manager
// serves it, that manager's acknowledgements free all that its silent nodes do not have.
//
// With no manager, a line can still shrink to what the nodes with holds can have. But first the log must say that the enclave
// has none. Its last manager could otherwise return, and renew the other nodes on watts that the line no longer holds.

// overstay is the most that a line's nodes can have once their deadlines have passed.
type overstay struct {
	held power.Watts // those with any hold
	kept power.Watts // those that keep their settings
}

// Hold returns the longest hold of the enclave's members.
func (e *Enclave) Hold() datasheet.Hold {
	if e.holdAt != e.saved.Roster {
		e.hold, e.holdAt = e.saved.LongestHold(), e.saved.Roster
	}
	return e.hold
}

// overstays returns one for each part. Those that are zero are left out.
func (e *Enclave) overstays() map[uint32]overstay {
	if e.Hold() == 0 {
		return nil
	}
	if e.saved.Hall != nil { // a site knows nothing of a hall's nodes, so they may have the whole loan
		whole := overstay{held: unlimited}
		if e.Hold() == datasheet.KeepSetting {
			whole.kept = unlimited
		}
		return map[uint32]overstay{wire.Whole: whole}
	}
	sums := map[uint32]overstay{}
	for _, n := range e.saved.Members {
		own := overstay{held: n.Widest()}
		if n.Keeps() {
			own.kept = own.held
		}
		add := func(part uint32) { sums[part] = overstay{sums[part].held + own.held, sums[part].kept + own.kept} }
		add(wire.Whole)
		for c := range n.Circuit.Outward() {
			add(e.saved.Part(c).ID)
		}
	}
	return sums
}

// Kept returns the part of the enclave's offer that outlasts its being Abandoned.
func (e *Enclave) Kept() power.Watts { return min(e.Whole().Offer(), e.overstays()[wire.Whole].kept) }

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
	return slices.ContainsFunc(e.lines, func(n *Line) bool { return n.account.Sent() > most[n.part].held })
}

func (e *Enclave) vacant() bool { return e.tenure.Session == wire.Session{} }

// abandon cuts the offers, but not under what nodes keep: the next manager's first grants would take that away.
func (e *Enclave) abandon(now clock.Time) {
	most, shrinks := e.overstays(), e.Hold() != 0 && e.vacant() && e.ranOut(now)
	for _, n := range e.lines {
		n.account.Lower(most[n.part].kept)
		if shrinks {
			n.account.Ack(math.MaxUint64, most[n.part].held)
		}
	}
}
