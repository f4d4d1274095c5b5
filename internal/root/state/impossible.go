package state

import "wattlease/internal/base/power"

// beyondFeed is how many times the feed a load may read. It leaves room for an overload, and for a feed that was given too low.
const beyondFeed = 2

// CannotDeliver reports whether a load's watts cannot be true, as when its meter answers all ones for "no value".
// They still come off the ceiling, but count as unmeasured.
func (m *Machine) CannotDeliver(watts power.Watts) bool {
	return m.Feed != 0 && watts > beyondFeed*m.Feed
}
