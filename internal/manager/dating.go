package manager

import (
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/protocol/wire"
)

// leaderTime is the newest reading of the leader's clock for bills. It was taken between two moments on the manager's clock.
type leaderTime struct {
	millis          int64 // 0 until there is one
	asked, answered clock.Time
}

// earliest returns the least that the leader's clock can read now, or 0.
func (t leaderTime) earliest(now clock.Time) int64 {
	if t.millis == 0 {
		return 0
	}
	return t.millis + atLeast(now.Sub(t.answered))
}

// noteLeaderTime follows a Welcome that has been taken in.
func (m *Manager) noteLeaderTime(now clock.Time, w *wire.Welcome) {
	if *w != m.welcome || w.Millis == 0 || int(w.Root) >= len(m.links) {
		return
	}
	if b := m.links[w.Root].beats[w.Number%remembered]; b.number == w.Number {
		m.leaderTime = leaderTime{w.Millis, b.sent, now}
		m.dateReports()
	}
}

// atLeast returns how many milliseconds have surely passed in some time on the manager's clock. That holds even if the clock has stopped.
func atLeast(d time.Duration) int64 { return (d - d/20).Milliseconds() }

// nodeDating works out the bounds on the leader's time for one node. The upper one is for an earlier
// report, since only a heartbeat that was sent after a report had arrived can show how early that was sent.
type nodeDating struct {
	report clock.Time // the Clock of a report that waits for such a heartbeat, or 0
	heard  clock.Time
	ready  wire.Dating // for the next grant, but for Earliest
}

func (d *nodeDating) hear(now clock.Time, r *wire.Report) (waits bool) {
	if !r.Renew || d.report != 0 {
		return false
	}
	d.report, d.heard = r.Clock, now
	return true
}

// dateReports bounds the times of the reports that came before the leader's clock was last asked for.
func (m *Manager) dateReports() {
	t, waiting := m.leaderTime, m.undated[:0]
	for _, d := range m.undated {
		if d.heard < t.asked {
			d.ready, d.report = wire.Dating{Report: d.report, Latest: t.millis + 1 - atLeast(t.asked.Sub(d.heard))}, 0
		} else {
			waiting = append(waiting, d)
		}
	}
	m.undated = waiting
}

// forGrant returns the newest bounds, once.
func (d *nodeDating) forGrant(now clock.Time, t leaderTime) (dating wire.Dating) {
	if dating, d.ready = d.ready, (wire.Dating{}); dating.Report != 0 {
		dating.Earliest = t.earliest(now)
	}
	return dating
}
