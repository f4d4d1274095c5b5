package root

import (
	"cmp"
	"net/netip"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/datasheet"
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

// watchOverdrawn follows the evidence of new cuts, and asks once a second for the readings that may clear a node's record.
func (l *leader) watchOverdrawn(now clock.Time) {
	if l.news || l.dirty || now >= l.due { // or nothing is proposed in this step
		l.gatherEvidence(now)
		l.watchNewRamp(now)
		l.logCounts()
	}
	if now.Sub(l.watched) < inspectionGap {
		return
	}
	l.sumWatchedDraws(now, now.Sub(l.watched))
	l.watched = now
	for n := range l.state.Overdrawn() {
		l.byName[n.Enclave].wantReadings(now)
	}
	for n := range l.state.Hung() {
		l.byName[n.Enclave].wantReadings(now)
	}
	l.watchQuarantines(now)
}

// noteOverdraws puts what the enclave's new readings change in the next entry. Whatever
// does not fit is noticed again in later ones.
func (e *enclave) noteOverdraws() {
	for i, reading := range e.tenure.readings.whole.Nodes {
		n := e.Members[i]
		e.leader.noteOverdraw(n, reading)
		e.leader.noteTrial(n, reading)
		e.leader.noteHang(n, reading)
	}
}

// noteAnnouncedOverdraw takes an announcement for a reading, if its machine has no manager to tell. Its device may ignore its floor.
func (l *leader) noteAnnouncedOverdraw(from netip.AddrPort, m *wire.Announce) {
	reading := wire.Reading{Setting: m.Hardware.Max, Departing: m.Overdrawn, Within: m.Within}
	announced := func(h *datasheet.Hardware) bool { return h != nil && *h == m.Hardware }
	if n := l.state.Node(m.Node); n != nil && announced(n.Hardware) {
		own := reading
		own.Within = m.Within && m.Orphaned // or its manager has newer readings
		l.noteOverdraw(n, own)
		l.noteAnnouncedTrial(from, m, n)
	} else if n != nil && n.UnguardedDraw() != 0 {
		l.noteOverdraw(n, wire.Reading{})
	}
	for _, stray := range l.state.StraysOf(m.Node) {
		u, draw := &l.next.update, overdrawAfter(stray.Overdraw, reading)
		if l.state.IsUnguardedStray(stray) {
			draw = m.Hardware.Max
		}
		provesLimit := stray.Unlimited != 0 && m.Within && l.state.StrayProvesLimit(stray)
		if announced(stray.Hardware) && stray.IsBelieved() && (draw != stray.Overdraw || provesLimit) && len(u.Strays) < maxOverdraws {
			u.Strays, l.news = append(u.Strays, state.StrayOverdraw{Node: m.Node, ID: m.Hardware.ID, Draw: draw}), true
		}
		if announced(stray.Hardware) && stray.IsBelieved() {
			l.noteStrayTrial(from, m, stray)
		}
	}
}

func (l *leader) noteOverdraw(n *state.Node, r wire.Reading) {
	u, draw := &l.next.update, overdrawAfter(n.Overdraw, r)
	draw = cmp.Or(n.UnguardedDraw(), draw) // Such a machine's readings only pretend that it obeys.
	if draw != n.Overdraw && len(u.Overdraws) < maxOverdraws {
		u.Overdraws, l.news = append(u.Overdraws, state.Overdraw{Node: n.Name, Draw: draw}), true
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
