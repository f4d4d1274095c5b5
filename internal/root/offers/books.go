// Package offers is the root leader's lease kernel. It alone decides what an enclave may be offered, and until when. It does no I/O.
//
// Its ledgers run ahead of the committed ones in package state. The rest of the root hands it the managers' summaries,
// and targets (Line.Aim and Books.Restrain). Targets may be late or absurd. That wastes watts, but whatever they
// are, these rules hold under the cap and under each circuit's limit:
//
//   - Only a committed entry sets the headroom, and an offer rises only into watts that nobody holds.
//   - A cut is sent at once, since it is safe whoever leads next. A raise is sent only once it is committed,
//     in the same entry as the cuts that paid for it.
//   - Watts stay held until their manager has acknowledged a cut, or until their lease has run out and settled.
//   - A renewal is confirmed only once a quorum has followed this leader since the renewal arrived.
//
// Say that 2 kW pass from enclave A to enclave B:
//
//	                                  A's offer  A's held  B's offer  B is sent
//	targets of 0 for A and 2 kW for B  0          2 kW      0          0
//	A's summary acknowledges the cut   0          0         0          0
//	Raise, and then Propose            0          0         2 kW       0
//	the entry is applied               0          0         2 kW       2 kW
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
	state *state.State // nil while the books are detached
	fence lease.Fence
	out   wire.Outbox

	enclaves []*Enclave // in the state's order
	byName   map[string]*Enclave
	limits   []*Limit // the cap, and then the circuits in the state's order
	circuits map[*state.Circuit]*Limit
	parts    map[*state.Part]*Line
	wiring   uint64      // the state's Wiring, when its circuits were last followed
	spare    power.Watts // the state's Spare
	paid     power.Watts // its PaidFromLoan
	lent     state.LentRaises
	reserves reserves
	promises promises
	owesBase bool // the hall has told its site that it knows its first base, and has yet to take that

	seq       uint64 // of the newest offer to any enclave
	answered  uint64 // the newest read barrier that may confirm renewals
	raises    ledger.Raises
	proposing bool
	proposed  state.Line // the sums of the cap's lines in the entry under way
	loan      *Loan      // nil unless the cluster is a hall

	coveredUntil int64 // while they are detached, the last second in which a renewal may be confirmed
}

// Open begins a leadership. All that the state says is held counts as just renewed.
func Open(now clock.Time, s *state.State, fence lease.Fence, out wire.Outbox) *Books {
	b := &Books{state: s, fence: fence, out: out, byName: map[string]*Enclave{}, limits: []*Limit{{Advice: Advice{Shared: true}, Stuck: ledger.Stuck{}}}}
	b.Follow()
	for _, n := range b.Cap().lines {
		n.inherit(now)
	}
	return b
}

// Cap returns the machine's own limit.
func (b *Books) Cap() *Limit { return b.limits[0] }

// Circuit returns a circuit's limit. It follows FollowCircuits.
func (b *Books) Circuit(c *state.Circuit) *Limit { return b.circuits[c] }

// Part returns a part's line. It follows FollowCircuits.
func (b *Books) Part(p *state.Part) *Line { return b.parts[p] }

// Enclave returns the lease of the enclave with that name, or nil.
func (b *Books) Enclave(name string) *Enclave { return b.byName[name] }

// InOffice reports whether a tenure is that of an enclave's present manager.
func (b *Books) InOffice(t wire.Tenure) bool {
	e := b.byName[t.Enclave]
	return e != nil && e.tenure.Tenure == t
}

// Seq returns the number of the newest offer to any enclave.
func (b *Books) Seq() uint64 { return b.seq }

// Follow takes in the state's enclaves, their managers and the cap's headroom. It must come after each entry that may change those.
func (b *Books) Follow() {
	for i, e := range b.enclaves {
		inPlace := i < len(b.state.Enclaves) && b.state.Enclaves[i] == e.saved
		if !inPlace && b.state.Enclave(e.saved.Name) != e.saved {
			e.Whole().account.Close()
			delete(b.byName, e.saved.Name)
		}
	}
	machine := b.Cap()
	b.enclaves, machine.lines = b.enclaves[:0], machine.lines[:0]
	for _, saved := range b.state.Enclaves {
		e := b.byName[saved.Name]
		if e == nil {
			e = &Enclave{books: b, saved: saved, lines: []*Line{machine.open(wire.Whole, &saved.Line)}, converted: converted(saved)}
			b.byName[saved.Name] = e
		}
		if e.tenure.Fence.Revision != saved.Fence {
			e.tenure = tenure{Tenure: wire.Tenure{Session: saved.Manager, Enclave: saved.Name, Fence: b.state.FenceAt(saved.Fence)}}
		}
		e.followConversions()
		b.enclaves, machine.lines = append(b.enclaves, e), append(machine.lines, e.Whole())
	}
	machine.setHeadroom(b.state.Headroom())
	b.spare, b.owesBase = b.state.Spare(), b.state.Tie != nil && b.state.Tie.Awaited.Watts != 0
	if b.paid, b.lent = b.state.PaidFromLoan(), b.state.LentRaises(); b.loan != nil {
		b.loan.recount()
	}
}

// FollowCircuits takes in the state's circuits and their parts, and reports whether those may have
// changed. It must come before anything is raised, sent or proposed under a new state.
func (b *Books) FollowCircuits(now clock.Time) (changed bool) {
	if b.followsCircuits() {
		return false
	}
	circuits, parts := b.circuits, b.parts
	b.limits, b.circuits, b.parts, b.wiring = b.limits[:1], map[*state.Circuit]*Limit{}, map[*state.Part]*Line{}, b.state.Wiring
	for _, saved := range b.state.Circuits {
		c := circuits[saved]
		if c == nil {
			c = &Limit{circuit: saved, Stuck: ledger.Stuck{}}
			if circuits != nil && len(saved.Parts) > 1 { // it is new, and not just to this leader
				c.measureUntil = now.Add(Silence)
			}
		}
		b.limits, b.circuits[saved], c.lines = append(b.limits, c), c, c.lines[:0]
	}
	for _, e := range b.enclaves { // lines are made in the order in which they are visited, so that they lie together in memory
		e.lines = e.lines[:1]
		for _, p := range e.saved.Parts {
			n, c := parts[p], b.circuits[p.Circuit]
			if n == nil {
				n = c.open(p.ID, &p.Line)
				n.inherit(now)
			}
			e.lines, c.lines, b.parts[p] = append(e.lines, n), append(c.lines, n), n
		}
	}
	for _, c := range b.limits[1:] {
		c.setHeadroom(b.state.CircuitHeadroom(c.circuit))
	}
	for p, n := range parts { // in any order
		if b.parts[p] == nil {
			n.account.Close()
		}
	}
	return true
}

func (b *Books) followsCircuits() bool { return b.circuits != nil && b.wiring == b.state.Wiring }

// Confirm takes in that a quorum has answered a read barrier, and the time by the roots' clocks. It stops all renewals while
// a limit is near that the state has not yet applied. Say one starts at 14:00:00, and the disks stall at 13:59:50: leases
// that were renewed under the old ceiling until 13:59:59 would outlast it by 4 s.
func (b *Books) Confirm(barrier uint64, wall calendar.Period) {
	if b.loan != nil {
		barrier = b.loan.confirms(barrier)
	}
	if b.covers(wall) {
		b.answered = barrier
	}
}

// Reclaim does what only time brings. Nobody else gets the watts that it takes back from silent enclaves until a quorum has committed that.
func (b *Books) Reclaim(now clock.Time) {
	for _, e := range b.enclaves {
		e.reclaim(now)
	}
	b.CutAroundStuck(now)
	for _, c := range b.limits {
		c.measure(now)
	}
}

// CutAroundStuck lowers the offers so that they fit each limit beside the watts that holds keep.
func (b *Books) CutAroundStuck(now clock.Time) {
	for _, c := range b.limits {
		clear(c.Stuck)
	}
	for _, e := range b.enclaves {
		e.tenure.began = cmp.Or(e.tenure.began, now)
		for _, n := range e.lines {
			if e.hold != 0 {
				n.limit.Stuck[n.account] = e.stuck(now, n)
			}
		}
	}
	for _, c := range b.limits {
		c.fitAroundStuck()
	}
}

// Restrain stops raises that would take all that is held under the cap above some watts, as a ramp
// needs. It cannot lift the headroom, and a new headroom ends it.
func (b *Books) Restrain(watts power.Watts) {
	b.Cap().ledger.SetLimit(max(min(watts, b.Cap().headroom), 0))
}

// Raise lifts offers towards their targets, as far as there is room.
func (b *Books) Raise() {
	lease.Assert(b.followsCircuits(), "raises are made under the committed circuits")
	b.FollowReserves()
	if b.keepPromises(); b.loan != nil {
		b.loan.fit()
	}
	for _, e := range b.enclaves {
		for _, n := range e.lines {
			b.raises.Add(n.account, n.mayRiseTo())
		}
	}
	if len(b.raises) == 0 {
		return
	}
	for _, l := range b.limits {
		l.heldBefore = l.Held()
	}
	b.raises.Make()
	overrun := func(l *Limit) bool { return l.Held() > max(l.heldBefore, l.headroom) }
	lease.Assert(!slices.ContainsFunc(b.limits, overrun), "an offer rises only into watts that nobody holds")
}
