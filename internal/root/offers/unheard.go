package offers

import (
	"wattlease/internal/base/clock"
	"wattlease/internal/base/power"
)

// An enclave that has a new leader or manager, or is about to get one, is not yet heard. That is not the same as stuck: its nodes
// are likely to make their part of a lowering in a moment. If others were cut for that part, they would dip for nothing.

// notYetHeard is true for the first Silence of a tenure under this leader, and for the Silence in which a silent manager is replaced.
func (e *Enclave) notYetHeard(now clock.Time) bool {
	t := &e.tenure
	awaitsSuccessor := e.saved.Hall == nil && e.Contact(now) == Silent && t.deafAt != 0 && now.Sub(t.deafAt) < Silence
	return !e.vacant() && (t.began == 0 || now.Sub(t.began) < Silence || awaitsSuccessor)
}

// Stuck takes the watts of one of the enclave's lines that are out of reach now, and returns those that others must be cut for.
func (e *Enclave) Stuck(now clock.Time, n *Line, outOfReach power.Watts) power.Watts {
	isLowering := n.limit.Held() > n.limit.headroom
	if e.hold != 0 && isLowering && e.notYetHeard(now) {
		return min(outOfReach, n.Offer())
	}
	return outOfReach
}
