package root

import (
	"wattlease/internal/base/clock"
	"wattlease/internal/base/power"
	"wattlease/internal/protocol/wire"
	"wattlease/internal/root/state"
)

const (
	// A recorded draw is replaced once it is wrong by one part in overdrawPart, which keeps
	// a sensor's noise out of the log.
	overdrawPart = 20
	// maxOverdraws keeps an entry quick to apply when a whole machine is overdrawn.
	maxOverdraws = 4096
)

// watchOverdrawn asks once a second for the readings that may clear a node's record.
func (l *leader) watchOverdrawn(now clock.Time) {
	if now.Sub(l.watched) < inspectionGap {
		return
	}
	l.watched = now
	for n := range l.state.Overdrawn() {
		l.byName[n.Enclave].wantReadings(now)
	}
}

// noteOverdraws puts what the enclave's new readings change in the next entry. Whatever
// does not fit is noticed again in later ones.
func (e *enclave) noteOverdraws() {
	l, u := e.leader, &e.leader.next.update
	for i, reading := range e.tenure.readings.whole.Nodes {
		n := e.Members[i]
		draw := overdrawAfter(n.Overdraw, reading)
		if draw != n.Overdraw && len(u.Overdraws) < maxOverdraws {
			u.Overdraws, l.news = append(u.Overdraws, state.Overdraw{Node: n.Name, Draw: draw}), true
		}
	}
}

// overdrawAfter returns a node's record after a reading. Only a sensor clears it. A node that
// is silent, or whose agent has just restarted, is not reported as departing, yet draws as before.
func overdrawAfter(recorded power.Watts, r wire.Reading) power.Watts {
	changed := r.Draw > r.Setting && max(r.Draw-recorded, recorded-r.Draw) > recorded/overdrawPart
	switch {
	case r.Within:
		return 0
	case r.Overdrawn() && (recorded == 0 || changed):
		return max(r.Draw, r.Setting) // its job may be in a dip just now
	}
	return recorded
}
