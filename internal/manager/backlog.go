package manager

import (
	"cmp"
	"slices"
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/power"
)

const (
	// A turn begins no more of the policy's work after policySlice, and no more sending after turnLength. Less of the
	// first makes targets stale sooner. More of either leaves reports unread, and so renewals and freed watts waiting.
	policySlice, turnLength = 3 * time.Millisecond, 6 * time.Millisecond
	// policyWait is the longest that a pass waits for the policy's turn, before it goes without. Less
	// scales all of an enclave's nodes down where the policy would have cut a few.
	policyWait = 20 * time.Millisecond
	// longestQueue is how long larger changes may keep an enclave from being served. Less serves in plain turns, whatever the watts.
	longestQueue = 150 * time.Millisecond
)

// backlog is the one way in which a manager that has too much to do holds work back. Each turn is short, whatever is
// left over, so heartbeats and renewals never wait for long. What waits is done late but once, on the newest facts.
//
// A grant costs far more than deciding it. When a large job swings, sending takes tens of milliseconds, and the level
// moves all the while. So the root hears of every enclave first, and then the largest changes are sent.
type backlog struct {
	stopwatch func() time.Duration
	toPass    []*enclave
	toServe   []*enclave
	behind    bool // the last turn left something to send
}

// place is an enclave's place in the backlog. Its times are 0 while it does not wait.
type place struct {
	unshared clock.Time  // since when it has waited for the policy
	unserved clock.Time  // since when it has had something to send
	worth    power.Watts // of sending that, as of the last pass
}

// rank orders the enclaves that wait for the policy. One whose offer has been lowered goes ahead, since no node of it is renewed meanwhile.
func (e *enclave) rank() clock.Time {
	if e.lowered {
		return e.unshared.Add(-policyWait)
	}
	return e.unshared
}

// work does one turn's part, and reports whether any is left.
func (b *backlog) work(now clock.Time, enclaves []*enclave) (more bool) {
	began := b.stopwatch()
	b.toPass = b.toPass[:0]
	for _, e := range enclaves {
		if e.unshared != 0 || now >= e.nextPass() {
			e.unshared, b.toPass = cmp.Or(e.unshared, now), append(b.toPass, e)
		}
	}
	slices.SortStableFunc(b.toPass, func(x, y *enclave) int { return cmp.Compare(x.rank(), y.rank()) })
	for _, e := range b.toPass {
		if more = more || b.stopwatch()-began >= policySlice; !more {
			e.pass(now, true)
		} else if now.Sub(max(e.unshared, e.passed)) >= policyWait {
			e.pass(now, false)
		}
	}

	overdue := func(e *enclave) time.Duration { return max(now.Sub(e.unserved), longestQueue) }
	slices.SortStableFunc(b.toServe, func(x, y *enclave) int {
		return cmp.Or(cmp.Compare(overdue(y), overdue(x)), cmp.Compare(y.worth, x.worth))
	})
	served := 0
	for ; served < len(b.toServe) && (served == 0 || b.stopwatch()-began < turnLength); served++ {
		b.toServe[served].serve(now)
		b.toServe[served].unserved = 0
	}
	b.toServe = slices.Delete(b.toServe, 0, served)
	b.behind = len(b.toServe) > 0
	return more || b.behind
}

// add queues an enclave that has just had a pass.
func (b *backlog) add(now clock.Time, e *enclave) {
	if e.unserved == 0 {
		e.unserved, b.toServe = now, append(b.toServe, e)
	}
	e.worth = 0
	for _, n := range e.awake {
		// A raise counts double: it ends a loss, where a cut only makes room for one.
		change := n.Offer() - n.sent.Headroom
		e.worth += max(2*change, -change)
	}
}
