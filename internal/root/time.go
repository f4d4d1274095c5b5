package root

import (
	"errors"

	"wattlease/internal/base/calendar"
	"wattlease/internal/root/consensus"
	"wattlease/internal/root/state"
)

// ErrNoTime means that nothing was done, because the leader has not lately heard a majority's clocks.
var ErrNoTime = errors.New("the leader has not heard the time from a majority of roots")

func (r *Root) clocks() (t consensus.Time, known bool) {
	if r.config.Time == nil {
		return t, false
	}
	return r.config.Time()
}

// Now returns whole seconds between which the true time lies, by a majority's word.
func (r *Root) Now() (now calendar.Period, known bool) {
	t, known := r.clocks()
	if !known {
		return now, false
	}
	return calendar.Period{From: t.Earliest.Unix(), Until: t.Latest.Unix() + 1}, true
}

// Date gives a request the time, if it needs that.
func (r *Root) Date(request *state.Request) error {
	if !request.NeedsTime() {
		return nil
	}
	now, known := r.Now()
	if !known {
		return ErrNoTime
	}
	request.Now = now
	return nil
}

// watchTime has the log told the time once a second, and lets the books confirm renewals as far as that time allows.
func (l *leader) watchTime() {
	l.next.time = calendar.Period{}
	now, known := l.next.time, false
	if l.state.Schedule.Active() {
		now, known = l.root.Now()
	}
	if known {
		l.next.time = now
	} else {
		now.Until = calendar.Forever
	}
	if l.state.Lifted() { // no lease can break a limit that is advisory, so none need lapse for it
		now = l.state.Schedule.Now
	}
	l.books.Confirm(l.barrier, now)
}

// timeIsNews reports whether the time alone is worth an entry.
func (l *leader) timeIsNews() bool {
	sc := &l.state.Schedule
	return l.next.time.Until != 0 && sc.After(l.next.time).Until != sc.Now.Until
}
