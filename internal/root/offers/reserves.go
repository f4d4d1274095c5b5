package offers

import (
	"wattlease/internal/base/power"
	"wattlease/internal/protocol/wire"
	"wattlease/internal/root/state"
)

// A device in quarantine may draw its whole range, whatever its line holds. So no other line is raised into those watts.

// reserves are the state's, as of a revision.
type reserves struct {
	revision uint64
	byLine   map[*state.Line]state.Reserve
}

// lineReserve is what a line keeps for such devices.
type lineReserve struct {
	state.Reserve
	aside power.Watts // the most that the line's nodes may draw, as far as that is more than it holds

	mayLapse bool        // the state makes it Unkept once an offer has no room for it
	offered  uint64      // the first of the offers in a row that have room for it; 0 if the last had none
	holding  power.Watts // by the last summary that told of the line, if that knew of the reserve and of such an offer; otherwise 0
}

// send takes in an offer.
func (r *lineReserve) send(seq uint64, headroom power.Watts) {
	if headroom < r.Watts {
		r.offered, r.holding = 0, 0
	} else if r.offered == 0 {
		r.offered = seq
	}
}

// hearReserve takes in a summary. A manager adds to what it holds only as much of a reserve as its offer has room for.
func (e *Enclave) hearReserve(s *wire.Summary, n *Line, use *wire.Use) {
	r := &n.reserve
	if r.holding = 0; s.Roster >= e.saved.Wired && s.Leader == e.books.fence && 0 < r.offered && r.offered <= s.Seen {
		r.holding = use.Holding
	}
}

// leavesOutReserve reports whether a summary answers an offer that had no room for a reserve, which the log still takes to be inside the line.
func (n *Line) leavesOutReserve(s *wire.Summary) bool {
	r := &n.reserve
	return r.Watts > 0 && r.Unkept == 0 && r.mayLapse && (r.offered == 0 || s.Seen < r.offered)
}

// Reserve returns what the line must keep for devices in quarantine.
func (n *Line) Reserve() power.Watts { return n.reserve.Watts }

// HasReserves reports whether some manager keeps one.
func (b *Books) HasReserves() bool { return len(b.reserves.byLine) > 0 }

// FollowReserves takes in the state's. It follows FollowCircuits, and must come before anything is raised or proposed under a new state.
func (b *Books) FollowReserves() {
	hadAny := b.HasReserves()
	if b.reserves.revision != b.state.Revision {
		b.reserves = reserves{b.state.Revision, b.state.Reserves()}
	}
	if !hadAny && !b.HasReserves() && !b.state.IsSite {
		return
	}
	for _, e := range b.enclaves {
		for _, n := range e.lines {
			r := b.reserves.byLine[n.saved]
			if e.saved.Hall != nil { // it keeps them inside its loan
				r.Watts = e.saved.Hall.Untested()
			}
			n.followReserve(r)
			n.reserve.mayLapse = e.saved.Hall == nil && b.state.Format() >= state.Format7
		}
	}
}

func (n *Line) followReserve(next state.Reserve) {
	r := &n.reserve
	if next.Watts < r.Watts { // the state may have taken those watts off the offer
		n.account.Lower(n.sendable())
	}
	if more := next.Unkept - r.Unkept; more > 0 { // other nodes may have all that it holds now, but get no raise before these
		r.aside, r.offered, r.holding = max(r.aside, n.Held())+more, 0, 0
	}
	if r.Reserve, r.aside = next, max(min(r.aside, n.Held()+next.Unkept), next.Watts); next.Unkept == 0 {
		r.aside = next.Watts
	}
	n.account.SetAside(r.aside)
}

// Keepings returns the managers that have made room for a reserve, of which the log has yet to hear. It follows FollowReserves.
func (b *Books) Keepings() (keepings []state.Keeping) {
	for _, e := range b.enclaves {
		if e.keepsNewReserve() {
			keepings = append(keepings, state.Keeping{Enclave: e.saved.Name, Roster: e.saved.Wired})
		}
	}
	return keepings
}

// keepsNewReserve goes by the offers that were sent. One that is only saved can be withdrawn, and its watts are then free at once.
func (e *Enclave) keepsNewReserve() bool {
	if e.Whole().reserve.Unkept == 0 || e.tenure.summarized == 0 {
		return false
	}
	for _, n := range e.lines {
		if r := &n.reserve; r.Watts > 0 && (r.holding < r.Watts || r.holding > n.account.Sent() || n.sendable() < r.Watts) {
			return false
		}
	}
	return true
}
