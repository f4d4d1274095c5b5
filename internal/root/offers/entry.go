package offers

import (
	"wattlease/internal/base/power"
	"wattlease/internal/protocol/lease"
	"wattlease/internal/protocol/wire"
	"wattlease/internal/root/state"
)

// Proposing reports whether an entry is on its way into the log. The books have one at a time,
// so that each line has just two offers that the log may come to hold: the saved one and the proposed one.
func (b *Books) Proposing() bool { return b.proposing }

// Uncommitted reports whether any line differs from the log, and about how many watts wait for it. Those
// that an enclave and its parts both wait for are the same watts, and count once.
func (b *Books) Uncommitted() (differs bool, raises power.Watts) {
	for _, e := range b.enclaves {
		var largest power.Watts
		for _, n := range e.lines {
			differs = differs || n.uncommitted()
			largest = max(largest, n.Offer()-n.saved.Offer)
		}
		raises += largest
	}
	return differs, raises
}

// Propose puts every line that differs from the log into an entry, which the caller must propose.
func (b *Books) Propose(u *state.Update) {
	lease.Assert(!b.proposing, "only one entry is under way")
	lease.Assert(b.followsCircuits(), "entries are made under the committed circuits")
	b.proposing, b.proposed = true, state.Line{Offer: b.Cap().ledger.Offered(), Held: b.Cap().Held()}
	for _, e := range b.enclaves {
		for _, n := range e.lines {
			n.proposed = n.Offer()
			switch {
			case !n.uncommitted():
			case n.part == wire.Whole:
				u.Leases = append(u.Leases, state.Lease{Enclave: e.saved.Name, Offer: n.proposed, Held: n.Held()})
			default:
				u.PartLeases = append(u.PartLeases, state.PartLease{Enclave: e.saved.Name, Part: n.part, Offer: n.proposed, Held: n.Held()})
			}
		}
	}
}

// Applied takes in that the entry is in the state, which may have refused its lines.
func (b *Books) Applied() {
	b.proposing, b.proposed = false, state.Line{}
	for _, e := range b.enclaves {
		for _, n := range e.lines {
			n.proposed = unlimited
		}
	}
}
