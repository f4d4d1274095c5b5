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

// Once only registered nodes have been found for longSeconds, briefSeconds are quiet enough: more
// than agents leave between announcements. Otherwise each straggler, such as a node on a bad
// link, would keep the whole machine at its floors for another 12 s.
const longSeconds, briefSeconds = 24, 5

// census decides when a recovered cluster has heard all the machines that can reach it.
// It counts looks, a second or more apart, so a pause of the leader is not taken for quiet.
type census struct {
	found  uint64 // State.LastFound
	looks  int    // since that changed
	total  int    // since the first machine was found, or the last stray
	looked clock.Time
}

// noteStray is called for news of a machine that the backup has no place for. More may follow.
func (c *census) noteStray() { c.total = 0 }

// quiet returns the value for Update.Quiet. It does not begin to count until some agent
// has been heard: roots that are cut off from all nodes have learned nothing by waiting.
func (c *census) quiet(now clock.Time, s *state.State) uint64 {
	if !s.Recovering {
		return 0
	}
	if c.found != s.LastFound {
		c.found, c.looks, c.looked = s.LastFound, 0, now
	}
	if c.found != 0 && now.Sub(c.looked) >= time.Second {
		c.looks, c.total, c.looked = c.looks+1, c.total+1, now
	}
	needed := quietSeconds
	if c.total >= longSeconds {
		needed = briefSeconds
	}
	if c.looks < needed {
		return 0
	}
	return c.found
}
