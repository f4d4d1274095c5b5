package root

import (
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/root/state"
)

// quietSeconds is how long no further machine must have been found for a recovery to end.
// An agent of the old epoch can get grants for 4.6 s after its roots have stopped, and
// announces itself 6.3 s after the last. Twelve seconds on a fast clock are more than both.
const quietSeconds = 12

// census decides when a recovered cluster has heard all the machines that can reach it.
// It counts looks, a second or more apart, so a pause of the leader is not taken for quiet.
type census struct {
	found  uint64 // State.LastFound
	looks  int    // since that changed
	looked clock.Time
}

// quiet returns the value for Update.Quiet. It does not begin to count until some agent
// has been heard: roots that are cut off from all nodes have learned nothing by waiting.
func (c *census) quiet(now clock.Time, s *state.State) uint64 {
	if !s.Recovering {
		return 0
	}
	if c.found != s.LastFound {
		*c = census{found: s.LastFound, looked: now}
	}
	if now.Sub(c.looked) >= time.Second {
		c.looks, c.looked = c.looks+1, now
	}
	if c.looks < quietSeconds {
		return 0
	}
	return c.found
}
