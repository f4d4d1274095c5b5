package lease

import (
	"slices"

	"wattlease/internal/base/cache"
)

// maxWaiting bounds the readings that wait for an answer. It covers a renewal every 100 ms on the longest round trip to the roots.
const maxWaiting = 8

// Anchors keeps the readings that a child's lease may be counted from. A parent may count only from
// one that it heard before it asked its own parent a question which has since been answered: a
// renewal for a manager, a read barrier for the root. Questions are numbered from 1.
//
// Otherwise a manager that is cut off from the root, and deposed, would go on renewing its nodes from
// their newest reports, while its successor waited out one term and gave the same watts to others.
type Anchors[T any] struct {
	newest anchor[T]
	// waiting has earlier readings that are not confirmed, the oldest first and one for each question. So a stream of newer
	// ones cannot outrun the confirmations, and where answers take long, each answer still confirms the latest reading that it can.
	waiting   []anchor[T]
	confirmed anchor[T]
	room      [1]anchor[T] // for waiting
}

type anchor[T any] struct {
	value    T
	question uint64 // the first asked after it was heard; 0 if there is none
}

// Hear records a value. next is the number that the next question will have, and
// answered that of the newest one answered.
func (a *Anchors[T]) Hear(value T, next, answered uint64) {
	a.Confirmed(answered)
	if last := a.newest; last.question > answered && last.question != next && len(a.waiting) < maxWaiting {
		a.waiting = cache.Append(a.room[:], a.waiting, last)
	}
	a.newest = anchor[T]{value, next}
}

// Newest returns the last value heard.
func (a *Anchors[T]) Newest() T { return a.newest.value }

// Confirmed returns the newest value known to have been heard before the answered
// question was asked.
func (a *Anchors[T]) Confirmed(answered uint64) (T, bool) {
	for len(a.waiting) > 0 && a.waiting[0].question <= answered {
		a.confirmed = a.waiting[0]
		a.waiting = slices.Delete(a.waiting, 0, 1)
	}
	if a.newest.question <= answered {
		a.confirmed = a.newest
	}
	return a.confirmed.value, a.confirmed.question != 0
}

// Renewals numbers the renewals of all of a manager's tenures. It never starts again, so an
// old confirmation cannot pass for one of an enclave that was dropped and taken up again.
type Renewals struct{ last uint64 }

// Next returns the number that the next renewal will have.
func (r *Renewals) Next() uint64 { return r.last + 1 }

// Take returns that number, and uses it up.
func (r *Renewals) Take() uint64 {
	r.last++
	return r.last
}
