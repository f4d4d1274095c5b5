package clock

import "time"

// MaxListeningStep is more than the 40 ms between a manager's heartbeats, and between a root's
// steps. A longer one would count more of a pause as silence.
const MaxListeningStep = 50 * time.Millisecond

// Listening is the Clock that measures others' silence. It starts at 0, and counts only the time in which
// a root could have heard them. On its own clock, a root that was paused for 5 s would wake
// and take every manager and agent for silent, before it had read its socket.
type Listening struct {
	time     Time
	Advanced Time // on the root's own clock
}

// Advance is called at each sign that the root is listening.
func (c *Listening) Advance(now Time) {
	c.time, c.Advanced = c.time.Add(min(now.Sub(c.Advanced), MaxListeningStep)), now
}

// Now implements Clock.
func (c *Listening) Now() Time { return c.time }

// Since returns the time that has been listened for since an earlier reading.
func (c *Listening) Since(t Time) time.Duration { return c.time.Sub(t) }
