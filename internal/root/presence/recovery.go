package presence

import (
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/root/state"
)

// QuietSeconds is how long no further machine must have been found for a recovery to end.
// An agent of the old epoch can get grants for 4.6 s after its roots have stopped, and
// announces itself 6.3 s after the last. Twelve seconds on a fast clock are more than both.
const QuietSeconds = 12

// Once only registered nodes have been found for longSeconds, briefSeconds are quiet enough: more
// than agents leave between announcements. Otherwise each straggler, such as a node on a bad
// link, would keep the whole machine at its floors for another 12 s.
const longSeconds, briefSeconds = 24, 5

// recoveryWait decides when a recovered cluster has heard all the machines that can reach it. It counts
// seconds one at a time, so that a pause counts as one at most and is not taken for quiet.
//
// Followers count too, since agents announce themselves to every root. Otherwise each election would begin the wait anew.
type recoveryWait struct {
	lastFound  uint64     // State.QuietSince
	sinceFound int        // seconds since that changed
	sinceStray int        // seconds since the last stray was found, or else the first machine
	sinceNews  int        // seconds since an announcement said something that the log did not have
	counted    clock.Time // when the last second was
}

// noteNews is called for an announcement that the log does not have yet. A stray is a machine that
// the backup has no place for, and more of those may follow.
func (w *recoveryWait) noteNews(stray bool) {
	w.sinceNews = 0
	if stray {
		w.sinceStray = 0
	}
}

// begun reports whether this root has waited in a recovery, which may be over by now.
func (w *recoveryWait) begun() bool { return w.lastFound != 0 }

// takeOffice gives up the quiet from before the last news, which the leader of the time may never have saved.
func (w *recoveryWait) takeOffice() { w.sinceFound = min(w.sinceFound, w.sinceNews) }

// Quiet returns the value for Update.Quiet. A follower calls it too, only to count.
func (h *Listener) Quiet(now clock.Time) uint64 { return h.recovery.quiet(now, h.state) }

// quiet returns 0 until the wait is over. It does not begin to count until
// some agent has been heard: roots that are cut off from all nodes have learned nothing by waiting. But it counts
// if every known machine is said to be off, since none of them may be powered until the recovery is over.
func (w *recoveryWait) quiet(now clock.Time, s *state.State) uint64 {
	if !s.Recovering {
		return 0
	}
	if found := s.QuietSince(); w.lastFound != found {
		w.lastFound, w.sinceFound, w.counted = found, 0, now
	}
	if w.lastFound != 0 && now.Sub(w.counted) >= time.Second {
		w.sinceFound, w.sinceStray, w.sinceNews, w.counted = w.sinceFound+1, w.sinceStray+1, w.sinceNews+1, now
	}
	needed := QuietSeconds
	if w.sinceStray >= longSeconds {
		needed = briefSeconds
	}
	if w.sinceFound < needed {
		return 0
	}
	return w.lastFound
}
