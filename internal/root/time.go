package root

import (
	"errors"
	"time"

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

// TokenTime returns what tokens expire by, or zero until a majority's clocks have been heard. Where
// those cannot say which of two times is right, it is the later, so that a wrong clock revives no token.
func (r *Root) TokenTime() time.Time {
	t, _ := r.clocks()
	return t.Latest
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

// watchTime has the log told the time once a second. It tells the books too, which confirm no renewal while a limit is near that the log lacks.
func (l *leader) watchTime() {
	wall := calendar.Period{Until: calendar.Forever}
	l.next.time = calendar.Period{}
	if l.state.Schedule.Active() {
		if now, known := l.root.Now(); known {
			wall, l.next.time = now, now
		}
	}
	l.books.Confirm(l.barrier, wall)
}

// timeIsNews reports whether the time alone is worth an entry.
func (l *leader) timeIsNews() bool {
	sc := &l.state.Schedule
	return l.next.time.Until != 0 && sc.After(l.next.time).Until != sc.Now.Until
}
