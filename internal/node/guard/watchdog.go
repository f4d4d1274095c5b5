package guard

import (
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/datasheet"
	"wattlease/internal/node/device"
)

// A node must be at its floor, or down, Linger after a deadline. But a watchdog can be fed once more than its
// guard has decided: Linux feeds it when the guard dies, IPMI when the kernel panics, and a guard that is stopped
// in the middle of a feed finishes it when resumed. So a timeout bounds twice its length, and the long one, which
// gives a crashed guard time to come back, is used only while the deadline is at least that far away.
const (
	// Linger is for how long a hung guard or kernel may keep a setting past its deadline.
	Linger = datasheet.MaxWatchdog

	longTimeout, shortTimeout = Linger, Linger / 2
	// feedGap leaves even the short timeout room for four feeds to be missed.
	feedGap = shortTimeout / 5
)

// watchdog is what the guard knows of its watchdog.
type watchdog struct {
	armed, busy bool
	timeout     time.Duration // of the last feed
	due         clock.Time    // of the next
	fires       clock.Time    // by the last feed that succeeded
	downBy      clock.Time    // when the node is sure to be down, if the guard decides on no further feed
}

// broken reports whether the watchdog should have fired by now. Since the guard still runs, nothing stands behind it.
func (w *watchdog) broken(now clock.Time) bool { return now > w.fires }

// covers reports whether the node would be down in time if the guard hung with that setting in the parts.
func (w *watchdog) covers(now clock.Time, s device.Setting) bool {
	return s.At(now) == s.Floor || !w.broken(now) && w.downBy <= s.Until.Add(Linger)
}

// feed feeds the watchdog if that is due and allowed, and returns when it is next due.
func (g *Guard) feed(now clock.Time) clock.Time {
	w, soon := &g.watchdog, now.Add(longTimeout)
	// Arming counts as a feed too. Otherwise a guard that kept failing and restarting would keep the node up.
	if w.busy || !g.fits(now, now) {
		return clock.Never
	}
	timeout := longTimeout
	if !g.fits(now, soon) || g.newest.At(soon) < g.newest.At(now) {
		timeout = shortTimeout
	}
	if now >= w.due || timeout < w.timeout {
		w.busy, w.timeout, w.due, w.downBy = true, timeout, now.Add(feedGap), max(w.downBy, now.Add(2*timeout))
		g.hardware.Feed(timeout)
	}
	return w.due
}

// Fed answers a call of Hardware.Feed.
func (g *Guard) Fed(now clock.Time, err error) {
	w := &g.watchdog
	if w.busy = false; err == nil {
		w.armed, w.fires, w.downBy = true, now.Add(w.timeout), now.Add(2*w.timeout)
	}
}
