// Package thrift serves the devices that allow only so many writes a minute. A mistake here wastes watts or writes, and cannot break the cap.
//
// A Budget counts a node's writes. An Enclave gives its nodes their wants, from what each job's readings have shown, and says which moves are worth a write.
// A moved watt takes a lap to arrive, so it stays near an equal split unless a job's need clearly differs, and for long.
//
// All powers that are not Watts are parts of the node's range.
package thrift

import (
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/protocol/wire"
)

// advance is the part of its first minute's writes that a node has in hand at once, since the first moves gain most.
const advance = 0.75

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

// InheritedBudget is for a node whose earlier writes are unknown, and which has had its advance. It gets one write on trust.
func InheritedBudget(perMinute uint32, now clock.Time) Budget {
	return ResumeBudget(perMinute, now, wire.Writes{Unspent: periodOf(perMinute), Age: time.Minute})
}

// ResumeBudget goes on with a count that was kept elsewhere.
func ResumeBudget(perMinute uint32, now clock.Time, w wire.Writes) Budget {
	return Budget{period: periodOf(perMinute), began: now.Add(-w.Age), paid: now.Add(-max(w.Unspent, -time.Minute))}
}

// Tell returns what ResumeBudget takes, which is zero unless the budget has begun.
func (b *Budget) Tell(now clock.Time) wire.Writes {
	if !b.Begun() {
		return wire.Writes{}
	}
	return wire.Writes{Unspent: now.Sub(b.unspentSince(now)), Age: min(max(now.Sub(b.began), 1), time.Minute)}
}

func periodOf(perMinute uint32) time.Duration {
	return max(time.Minute/time.Duration(max(perMinute, 1)), time.Millisecond)
}

// Begun reports whether this is more than the zero value.
func (b *Budget) Begun() bool { return b.period != 0 }

// credit returns how many writes the node has in hand.
func (b *Budget) credit(now clock.Time) float32 {
	if !b.Begun() {
		return 0
	}
	advanced := advance * float64(max(b.began.Add(time.Minute).Sub(now), 0))
	return float32((float64(now.Sub(b.unspentSince(now))) + advanced) / float64(b.period))
}

// unspentSince lets a node save up for nearly a minute, and for at least one cut.
func (b *Budget) unspentSince(now clock.Time) clock.Time {
	return max(b.paid, now.Add(-b.mostSaved()))
}

func (b *Budget) mostSaved() time.Duration { return max(time.Minute-b.period, 2*b.period-1) }

// wealth is the credit by which moves are priced. The prices are for a budget that saves up usualSavings
// writes. A smaller one counts as that when it is full, or it could never afford a move.
func (b *Budget) wealth(now clock.Time) float32 {
	const usualSavings = 5
	credit := b.credit(now)
	if credit <= 1 {
		return credit
	}
	return 1 + (credit-1)*max((usualSavings-1)*float32(b.period)/float32(b.mostSaved()-b.period), 1)
}

// Pay counts a write. A cut that a limit has forced may leave a debt, but of at most two writes.
func (b *Budget) Pay(now clock.Time) {
	if b.credit(now) > -1 {
		b.paid = b.unspentSince(now).Add(b.period)
	}
}

// Affords reports whether the node has so many writes in hand.
func (b *Budget) Affords(now clock.Time, writes float32) bool { return b.credit(now) >= writes }
