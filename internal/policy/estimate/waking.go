package estimate

import "wattlease/internal/base/clock"

// A job that nobody announced shows first on the few idle nodes that have a cushion. If it is parallel, those wait for the rest and read low.
// On slow devices they would be cut again before the rest had any watts. So once one node has woken, all idle ones get enough to show
// whether they have too, and those that may be waiting keep their first watts while another is still held back.

const (
	// Idle nodes get wakeRoom for wakeLaps, unless another node woke within wakeGapLaps.
	wakeRoom, wakeLaps, wakeGapLaps = 0.05, 0.5, 3
	// A node counts as just woken for wokenLaps. It may be waiting while it draws under highestWait.
	wokenLaps, highestWait = 1.6, 0.25
	// It holds the others back while it is pinned under half of its range. They show that for laggingLaps more.
	halfRange, laggingLaps = 0.5, 0.5
)

// waking is what is known of the unannounced starts among an enclave's slow nodes.
type waking struct {
	began  clock.Time // when the idle nodes last got their room
	lagged clock.Time // when a node that had just woken last held the others back
	last   clock.Time // when a node last woke
	pace   float32    // about the lowest bound of such a node then. One that waits for it draws no less
}

// sleep is one node's part in that.
type sleep struct {
	idle bool
	woke clock.Time
}

// followWaking takes in the node's newest reading.
func (n *Node) followWaking() {
	h, r, s, w := &n.history, &n.history.last, &n.sleep, &n.job.waking
	if h.hasJob || !isSlow(n.timing) || n.timing.Window == 0 {
		return
	}
	wasIdle := s.idle
	s.idle = h.idle < step && n.footing.draws.highest() < h.idle+2*fine && n.footing.asked < halfRange && !n.justWoke(r.at)
	if wasIdle && !s.idle {
		if s.woke = r.at; !n.isWithin(r.at, w.last, wakeGapLaps) {
			w.began = r.at
		}
		w.last = r.at
	}
	if n.justWoke(r.at) && r.pinned && r.bound < halfRange && (r.bound < w.pace+fine || !n.isWithin(r.at, w.lagged, laggingLaps)) {
		w.lagged, w.pace = r.at, r.bound
	}
}

func (n *Node) justWoke(now clock.Time) bool { return n.isWithin(now, n.sleep.woke, wokenLaps) }

// isWithin reports whether something has happened in the node's last few laps.
func (n *Node) isWithin(now, happened clock.Time, count float32) bool {
	return happened != 0 && laps(now.Sub(happened), n.timing) < count
}

// whileWaking returns the least that the node wants for the sake of a job that may have just started, or 0.
func (n *Node) whileWaking(now clock.Time) float32 {
	h, w := &n.history, &n.job.waking
	if h.hasJob || !isSlow(n.timing) || n.job.enclave.NoRoom {
		return 0
	}
	switch top := n.workingDraw(); {
	case n.isWithin(now, w.began, wokenLaps) && n.justWoke(now) && n.isWithin(now, w.lagged, laggingLaps) && top > max(h.idle+fine, w.pace-fine) && (top < highestWait || h.last.pinned):
		return warmHeight
	case n.isWithin(now, w.began, wakeLaps) && top < step && !n.supply.Tight:
		return wakeRoom
	}
	return 0
}
