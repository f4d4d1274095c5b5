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

// AwaitsCut reports whether a lowering is under way in one of the enclave's lines, whose offer stands for it until it has been heard.
func (e *Enclave) AwaitsCut(now clock.Time, n *Line) bool {
	return e.hold != 0 && n.limit.Held() > n.limit.headroom && e.notYetHeard(now)
}

// stuck returns the watts of a line with holds that others must be cut for.
func (e *Enclave) stuck(now clock.Time, n *Line) power.Watts {
	watts := n.Held()
	if now < e.tenure.deafAt {
		watts = min(watts, n.stuck)
	}
	if e.AwaitsCut(now, n) {
		watts = min(watts, n.Offer())
	}
	return watts
}
