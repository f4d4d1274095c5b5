package offers

import (
	"slices"

	"wattlease/internal/base/power"
	"wattlease/internal/protocol/ledger"
	"wattlease/internal/root/state"
)

// A later limit may have been promised room that a load or a hall's hold has since taken; see state/promises.go. The lines with
// holds then share what is left of that room, in proportion to what their nodes could keep.

// promises are the state's Shortfalls at some revision.
type promises struct {
	revision   uint64
	saved      []state.Shortfall
	shortfalls []shortfall // the same, with the books' lines
}

type shortfall struct {
	room  power.Watts
	lines []*Line
}

// lineBound is zero unless the line is in a shortfall. Its figures leave out the line's reserve.
type lineBound struct {
	keepable power.Watts // as a state.Keeper's Most
	offer    power.Watts // beside what the other lines have stuck
	raise    power.Watts // beside all that they hold
}

// Bound returns the most that the line may be offered for a later limit's sake, if there is any such bound.
func (n *Line) Bound() (most power.Watts, bounded bool) {
	if n.bound.keepable == 0 {
		return unlimited, false
	}
	return n.bound.offer + n.Reserve(), true
}

// Echo returns a hall's Declared, or 0 until its loan has followed the bound as far as the hall can cut. The hall gives no node a new hold before.
func (e *Enclave) Echo() uint64 { return e.echo }

// mayKeep returns how much of some watts the line's nodes with holds could have.
func (n *Line) mayKeep(watts power.Watts) power.Watts {
	return min(max(watts-n.Reserve(), 0), n.bound.keepable)
}

// mayRiseTo returns the line's target, within its bound.
func (n *Line) mayRiseTo() power.Watts {
	if n.bound.keepable == 0 {
		return n.target
	}
	return min(n.target, min(n.bound.raise, n.bound.offer)+n.Reserve())
}

// keepPromises cuts the offers to their bounds. It follows FollowReserves.
func (b *Books) keepPromises() {
	if b.promises.revision != b.state.Revision {
		b.followPromises()
	}
	for _, short := range b.promises.shortfalls {
		offer := short.share(func(n *Line) power.Watts { return n.limit.Stuck[n.account] })
		raise := short.share((*Line).Held)
		for i, n := range short.lines {
			n.bound.offer, n.bound.raise = offer[i], raise[i]
			n.account.Lower(offer[i] + n.Reserve())
		}
	}
	for _, e := range b.enclaves {
		n := e.Whole()
		if e.echo = 0; e.saved.Hall != nil && n.mayKeep(n.Held()) <= n.bound.offer+n.stuck {
			e.echo = e.saved.Hall.Terms.Declared
		}
	}
}

func (b *Books) followPromises() {
	for _, short := range b.promises.shortfalls {
		for _, n := range short.lines {
			n.bound = lineBound{}
		}
	}
	b.promises = promises{revision: b.state.Revision}
	if len(b.state.Schedule.Promises) == 0 {
		return
	}
	b.promises.saved = b.state.Shortfalls(b.keptAtMost())
	for _, saved := range b.promises.saved {
		short := shortfall{room: saved.Room}
		for _, k := range saved.Keepers {
			n := b.lineOf(k)
			n.bound.keepable, short.lines = k.Most, append(short.lines, n)
		}
		b.promises.shortfalls = append(b.promises.shortfalls, short)
	}
}

// keptAtMost returns at least what all nodes with holds can have above their floors. It looks at an enclave's nodes only when its roster has changed.
func (b *Books) keptAtMost() (sum power.Watts) {
	for _, e := range b.enclaves {
		switch {
		case e.Hold() == 0:
		case e.saved.Hall != nil:
			return power.Max
		default:
			for hold, watts := range e.holders() {
				if hold != 0 {
					sum += watts
				}
			}
		}
	}
	return sum
}

// Shortfalls returns the state's, as of the last raises.
func (b *Books) Shortfalls() []state.Shortfall { return b.promises.saved }

func (b *Books) lineOf(k state.Keeper) *Line {
	lines := b.byName[k.Enclave.Name].lines
	return lines[slices.IndexFunc(lines, func(n *Line) bool { return n.saved == k.Line })]
}

// share returns each line's part of the room. What a line has beyond its part comes off the parts of the others.
func (s shortfall) share(has func(*Line) power.Watts) []power.Watts {
	shares := make([]power.Watts, len(s.lines))
	all := make([]*power.Watts, len(s.lines))
	for i, n := range s.lines {
		shares[i], all[i] = n.bound.keepable, &shares[i]
	}
	same := func(w *power.Watts) *power.Watts { return w }
	ledger.ScaleAll(all, same, s.room)
	within, left := all[:0], s.room
	for i, n := range s.lines {
		if kept := n.mayKeep(has(n)); kept > shares[i] {
			left -= kept
		} else {
			within = append(within, &shares[i])
		}
	}
	ledger.ScaleAll(within, same, max(left, 0))
	return shares
}
