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

// watchTime has the log told the time once a second, and stops all renewals while a limit is near that
// the state has not yet applied. Say one starts at 14:00:00, and the disks stall at 13:59:50: leases
// that were renewed under the old ceiling until 13:59:59 would outlast it by 4 s.
func (l *leader) watchTime() {
	sc := &l.state.Schedule
	l.next.time = calendar.Period{}
	if sc.Active() {
		now, known := l.root.Now()
		if known {
			l.next.time = now
		} else {
			now.Until = calendar.Forever
		}
		if !l.state.Covers(now) {
			return
		}
	}
	l.answered = l.barrier
}

// timeIsNews reports whether the time alone is worth an entry.
func (l *leader) timeIsNews() bool {
	sc := &l.state.Schedule
	return l.next.time.Until != 0 && sc.After(l.next.time).Until != sc.Now.Until
}
