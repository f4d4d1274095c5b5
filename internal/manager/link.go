package manager

import (
	"time"

	"wattlease/internal/base/clock"
)

const (
	// remembered is how many heartbeats a link's loss is counted over. More gives a steadier figure, later.
	remembered = 32
	// A link's delay is the shortest round trip that ended within lately. The shortest, because
	// a process that is busy for a moment is no reason to replace it.
	lately = 5 * heartbeat
	// lossCost is the delay that losing every message counts as: about what a few resends take.
	lossCost = 200 * time.Millisecond
	// unanswered is the lag of a link on which nothing has come back lately.
	unanswered = remembered * heartbeat
)

// link measures the way to one root, or to an enclave's nodes, and back, from the answers to the last few heartbeats.
type link struct {
	beats [remembered]beat // by number
}

type beat struct {
	number         uint64 // 0 if this heartbeat went to other roots only
	sent, answered clock.Time
	trip           time.Duration
}

func (l *link) send(now clock.Time, number uint64) {
	l.beats[number%remembered] = beat{number: number, sent: now, answered: clock.Never}
}

func (l *link) skip(number uint64) { l.beats[number%remembered] = beat{} }

// answer takes in an answer that may have waited for up to unread in the manager's own socket.
func (l *link) answer(now clock.Time, number uint64, unread time.Duration) {
	if b := &l.beats[number%remembered]; b.number == number && b.answered == clock.Never {
		b.answered, b.trip = now, max(now.Sub(b.sent)-unread, 0)
	}
}

// trip returns the shortest round trip that has ended lately, and the newest heartbeat that made one.
func (l *link) trip(now clock.Time) (shortest time.Duration, newest uint64) {
	shortest = unanswered
	for _, b := range l.beats {
		if b.number != 0 && b.answered != clock.Never && now.Sub(b.answered) < lately {
			shortest, newest = min(shortest, b.trip), max(newest, b.number)
		}
	}
	return shortest, newest
}

// hasFallenSilent reports whether the link has carried answers, and none lately though it has been tried all that time.
func (l *link) hasFallenSilent(now clock.Time) bool {
	var last beat
	for _, b := range l.beats {
		if b.answered != clock.Never && b.number > last.number {
			last = b
		}
	}
	var tried time.Duration
	for _, b := range l.beats {
		if b.number != 0 && b.sent > last.answered {
			tried += heartbeat
		}
	}
	return last.number != 0 && min(tried, now.Sub(last.answered)) >= lately
}

// lag returns the round trip, plus a charge for the share of heartbeats after that one that were lost.
func (l *link) lag(now clock.Time, after uint64) time.Duration {
	trip, newest := l.trip(now)
	var due, lost int // heartbeats after the newest that was answered may be on their way
	for _, b := range l.beats {
		if after < b.number && b.number <= newest {
			due++
			if b.answered == clock.Never {
				lost++
			}
		}
	}
	return min(trip+lossCost*time.Duration(lost)/time.Duration(max(due, 1)), unanswered)
}
