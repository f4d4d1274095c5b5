// Package offers is the root leader's lease kernel. It alone decides what an enclave may be offered, and until when. It does no I/O.
//
// Its ledgers run ahead of the committed ones in package state. The rest of the root hands it the managers' summaries,
// and targets (Line.Aim). Targets may be late or absurd. That wastes watts, but whatever they are, under each Limit:
//
//   - Only a committed entry sets the headroom, and an offer rises only into watts that nobody holds.
//   - A cut is sent at once, since it is safe whoever leads next. A raise is sent only once it is committed, with the cuts that paid for it.
//   - Watts stay held until their manager has acknowledged a cut, or until their lease has run out and settled.
//   - A renewal is confirmed only once a quorum has followed this leader since it arrived.
//
// Its work follows the number of enclaves and of the lines that are changing, and not the number of all lines.
package offers

import (
	"cmp"
	"slices"

	"wattlease/internal/base/calendar"
	"wattlease/internal/base/clock"
	"wattlease/internal/base/power"
	"wattlease/internal/protocol/lease"
	"wattlease/internal/protocol/ledger"
	"wattlease/internal/protocol/wire"
	"wattlease/internal/root/state"
)

// Books are the accounts of one leader.
type Books struct {
	state *state.State
	fence lease.Fence

	cap      Limit
	circuits []*Limit // as in the state
	known    map[*state.Circuit]*Limit
	parts    map[*state.Part]*Line
	enclaves []*Enclave // as in the state
	byName   map[string]*Enclave
	wiring   uint64 // the state's, when its circuits were last followed
	layout   uint64

	seq      uint64 // of the newest offer to any enclave
	answered uint64 // the newest barrier that may confirm renewals
	raises   ledger.Raises
}

// Open begins a leadership. All that the state says is held counts as just renewed.
func Open(now clock.Time, s *state.State, fence lease.Fence) *Books {
	b := &Books{state: s, fence: fence, byName: map[string]*Enclave{}}
	b.Follow()
	for _, n := range b.cap.lines {
		n.inherit(now)
	}
	return b
}

// Cap returns the machine's own limit, whose lines are in the order of Enclaves.
func (b *Books) Cap() *Limit { return &b.cap }

// Circuits returns the other limits.
func (b *Books) Circuits() []*Limit { return b.circuits }

// Circuit returns a circuit's limit, or nil if the books do not have it yet.
func (b *Books) Circuit(c *state.Circuit) *Limit { return b.known[c] }

// Enclaves returns all, in the state's order.
func (b *Books) Enclaves() []*Enclave { return b.enclaves }

// Layout changes whenever the enclaves, the circuits or their parts may have.
func (b *Books) Layout() uint64 { return b.layout }

// Follow takes in the state's enclaves, their managers and the headroom. It must come after each entry that may change those.
func (b *Books) Follow() {
	for i, e := range b.enclaves {
		inPlace := i < len(b.state.Enclaves) && b.state.Enclaves[i] == e.saved
		if !inPlace && b.state.Enclave(e.saved.Name) != e.saved {
			e.Whole().end()
			delete(b.byName, e.saved.Name)
			b.layout++
		}
	}
	b.enclaves, b.cap.lines = b.enclaves[:0], b.cap.lines[:0]
	for _, saved := range b.state.Enclaves {
		e := b.byName[saved.Name]
		if e == nil {
			e = &Enclave{books: b, saved: saved}
			e.lines = []*Line{b.cap.open(e, wire.Whole, &saved.Line)}
			e.byPart = map[uint32]*Line{wire.Whole: e.Whole()}
			b.byName[saved.Name] = e
			b.layout++
		}
		if e.tenure.Fence.Revision != saved.Fence {
			e.beginTenure()
		}
		b.enclaves, b.cap.lines = append(b.enclaves, e), append(b.cap.lines, e.Whole())
	}
	b.cap.setHeadroom(b.state.Headroom())
}

// FollowCircuits must come before anything is sent or proposed under a new state.
func (b *Books) FollowCircuits(now clock.Time) {
	if b.known != nil && b.wiring == b.state.Wiring {
		return
	}
	known, parts := b.known, b.parts
	b.circuits, b.known, b.parts = nil, make(map[*state.Circuit]*Limit, len(known)), make(map[*state.Part]*Line, len(parts))
	b.wiring, b.layout = b.state.Wiring, b.layout+1
	for _, saved := range b.state.Circuits {
		c := cmp.Or(known[saved], &Limit{circuit: saved})
		b.circuits, b.known[saved], c.lines = append(b.circuits, c), c, c.lines[:0]
		for _, p := range saved.Parts {
			n := parts[p]
			if n == nil {
				n = c.open(b.byName[p.Enclave.Name], p.ID, &p.Line)
				n.inherit(now)
			}
			n.wake() // the entry may have lowered its offer
			c.lines, b.parts[p] = append(c.lines, n), n
		}
		c.setHeadroom(b.state.CircuitHeadroom(saved))
	}
	for p, n := range parts { // in any order
		if b.parts[p] == nil {
			n.end()
		}
	}
	for _, e := range b.enclaves {
		e.followParts()
	}
}

// Confirm takes in that a quorum has answered a barrier, and the time by the roots' clocks. It stops all renewals while
// a limit is near that the state has not yet applied. Say one starts at 14:00:00, and the disks stall at 13:59:50: leases
// that were renewed under the old ceiling until 13:59:59 would outlast it by 4 s.
func (b *Books) Confirm(barrier uint64, wall calendar.Period) {
	if !b.state.Schedule.Active() || b.state.Covers(wall) {
		b.answered = barrier
	}
}

// Reclaim takes back what silent enclaves can no longer be using. Nobody else gets those watts until a quorum has committed that.
func (b *Books) Reclaim(now clock.Time) {
	for _, e := range b.enclaves {
		e.reclaim(now)
	}
}

// Raise lifts offers towards their targets, as far as there is room.
func (b *Books) Raise() {
	for _, e := range b.enclaves {
		e.awake = slices.DeleteFunc(e.awake, (*Line).rest)
	}
	for n := range b.awake {
		n.limit.fitTargets()
		b.raises.Add(n.account, n.target, 1)
	}
	b.raises.Make()
}

// awake yields the lines that are not resting.
func (b *Books) awake(yield func(*Line) bool) {
	for _, e := range b.enclaves {
		for _, n := range e.awake {
			if !yield(n) {
				return
			}
		}
	}
}

// Unsaved describes how the books differ from the log.
type Unsaved struct {
	Differs  bool
	Lowering bool        // the log holds more than the cap or a circuit has room for
	Raises   power.Watts // about how many watts wait. Those that an enclave and its parts both wait for count once.
}

// Unsaved says whether an entry is worth making.
func (b *Books) Unsaved() (u Unsaved) {
	u.Lowering = b.state.Held() > b.cap.Headroom()
	for _, e := range b.enclaves {
		var largest power.Watts
		for _, n := range e.awake {
			u.Differs = u.Differs || n.unsaved()
			u.Lowering = u.Lowering || n.limit.circuit != nil && n.limit.circuit.Held() > n.limit.Headroom()
			largest = max(largest, n.Offer()-n.saved.Offer)
		}
		u.Raises += largest
	}
	return u
}

// Propose puts every line that differs from the log into an entry. No other may be made until Applied.
func (b *Books) Propose(u *state.Update) {
	for n := range b.awake {
		assert(n.proposed == unlimited, "only one entry is under way")
		if !n.unsaved() {
			continue
		}
		assert(n.Offer() <= n.limit.Headroom(), "no offer is above its limit")
		n.proposed = n.Offer()
		if name := n.enclave.saved.Name; n.part == wire.Whole {
			u.Leases = append(u.Leases, state.Lease{Enclave: name, Offer: n.proposed, Held: n.Held()})
		} else {
			u.PartLeases = append(u.PartLeases, state.PartLease{Enclave: name, Part: n.part, Offer: n.proposed, Held: n.Held()})
		}
	}
}

// Applied takes in that the entry under way is in the state, which may have refused its lines.
func (b *Books) Applied() {
	for n := range b.awake {
		n.proposed = unlimited
	}
}

// assert stops a root that is about to break a rule. That is safe: another is elected, as after any crash.
func assert(holds bool, invariant string) {
	if !holds {
		panic("the lease kernel has broken its rule that " + invariant)
	}
}
