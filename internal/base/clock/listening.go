package clock

import "time"

// MaxListeningStep is more than the 40 ms between a manager's heartbeats, and between a root's
// steps. A longer one would count more of a pause as silence.
const MaxListeningStep = 50 * time.Millisecond

// Listening measures others' silence. It starts at 0, and counts only the time in which
// this process could have heard them. On its own clock, a root that was paused for 5 s would wake
// and take every manager and agent for silent, before it had read its socket.
type Listening struct {
	Time     Time
	Advanced Time // when Time last was, on the process's own clock
}

// Advance is called at each sign that the process is listening.
func (c *Listening) Advance(now Time) { c.AdvanceUpTo(now, MaxListeningStep) }

// AdvanceUpTo is Advance for a process whose turns may be that long.
func (c *Listening) AdvanceUpTo(now Time, step time.Duration) {
	c.Time, c.Advanced = c.Time.Add(min(now.Sub(c.Advanced), step)), now
}

// Since returns how long the process has listened since Time read t.
func (c *Listening) Since(t Time) time.Duration { return c.Time.Sub(t) }
