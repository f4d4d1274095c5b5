// Package thrift serves the devices that allow only so many writes a minute. A mistake here wastes watts or writes, and cannot break the cap.
//
// A Budget says which moves are worth one of a node's writes. An Enclave gives such nodes wants that seldom change: a move takes
// them so long that the highest of their recent readings is a better guess than a forecast.
//
// All powers that are not Watts are parts of the node's range.
package thrift

import (
	"math"
	"time"

	"wattlease/internal/base/clock"
)

const (
	// advance is the part of its first minute's writes that a node has in hand at once, since the first moves gain most.
	advance = 0.75
	// A cut leaves the node so much of a write, so that it can soon rise again.
	reserve = 0.9
	// A node with plenty of writes in hand makes any move of leastMove. With fewer it needs more, up to lastMove for its last write.
	plenty, leastMove, lastMove = 3, 0.003, 0.1
	// A cut waits for Deliberation, and for a turn more with each halving of its size.
	turn = 60 * time.Millisecond
)

// Deliberation is how long the level takes to settle after a change. A write that was made sooner might need another.
const Deliberation = 150 * time.Millisecond

// Budget counts one node's writes. Within any minute it allows under twice the budget. From a minute on, it allows no more than the budget on average.
type Budget struct {
	period time.Duration // earns one write
	began  clock.Time
	paid   clock.Time // the writes so far have used the time until then
}

// NewBudget is for a node whose first setting lands at some time.
func NewBudget(perMinute uint32, lands clock.Time) Budget {
	return Budget{period: periodOf(perMinute), began: lands, paid: lands}
}

// InheritedBudget is for a node that another manager has served, and so has had its advance. It gets one write on trust.
func InheritedBudget(perMinute uint32, now clock.Time) Budget {
	period := periodOf(perMinute)
	return Budget{period: period, began: now.Add(-time.Minute), paid: now.Add(-period)}
}

func periodOf(perMinute uint32) time.Duration {
	return max(time.Minute/time.Duration(max(perMinute, 1)), time.Millisecond)
}

// Begun reports whether this is more than the zero value.
func (b *Budget) Begun() bool { return b.period != 0 }

// credit returns how many writes the node has in hand.
func (b *Budget) credit(now clock.Time) float64 {
	advanced := advance * float64(max(b.began.Add(time.Minute).Sub(now), 0))
	return (float64(now.Sub(b.unspentSince(now))) + advanced) / float64(b.period)
}

// unspentSince lets a node save up for nearly a minute, and for at least one cut.
func (b *Budget) unspentSince(now clock.Time) clock.Time {
	return max(b.paid, now.Add(-max(time.Minute-b.period, 2*b.period-1)))
}

// Pay counts a write. A cut that a limit has forced may leave a debt, but of at most one write.
func (b *Budget) Pay(now clock.Time) {
	if b.credit(now) > 0 {
		b.paid = b.unspentSince(now).Add(b.period)
	}
}

// Affords reports whether the node has a write in hand.
func (b *Budget) Affords(now clock.Time) bool { return b.credit(now) >= 1 }

// WorthRaise reports whether a raise of some size is worth a write now.
func (b *Budget) WorthRaise(now clock.Time, size float64) bool { return isWorth(size, b.credit(now)) }

// WorthCut is the same for a cut whose watts another node waits for.
func (b *Budget) WorthCut(now clock.Time, size float64) bool {
	return isWorth(size, b.credit(now)-reserve)
}

func isWorth(size, credit float64) bool {
	dearth := max(plenty-credit, 0) / (plenty - 1)
	return credit >= 1 && size >= leastMove+lastMove*dearth*dearth
}

// CutWait returns how long a cut of some size should wait. So the largest go first, and the others only if watts are still short.
func CutWait(size float64) time.Duration {
	return Deliberation + time.Duration(max(-math.Log2(size), 0)*float64(turn))
}
