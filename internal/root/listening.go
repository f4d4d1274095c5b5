package root

import (
	"time"

	"wattlease/internal/base/clock"
)

// maxListeningStep is more than the 40 ms between a manager's heartbeats, and between a root's
// steps. A longer one would count more of a pause as silence.
const maxListeningStep = 50 * time.Millisecond

// listeningClock measures others' silence. It starts at 0, and counts only the time in which
// this root could have heard them. On its own clock, a root that was paused for 5 s would wake
// and take every manager and agent for silent, before it had read its socket.
type listeningClock struct {
	time     clock.Time
	advanced clock.Time // on the root's own clock
}

// advance is called at each sign that the root is listening.
func (c *listeningClock) advance(now clock.Time) {
	c.time, c.advanced = c.time.Add(min(now.Sub(c.advanced), maxListeningStep)), now
}

func (c *listeningClock) since(t clock.Time) time.Duration { return c.time.Sub(t) }
