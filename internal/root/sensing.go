package root

import (
	"slices"
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/protocol/lease"
	"wattlease/internal/protocol/wire"
)

// sensingSlack is for a high reading that travels slower than the acknowledgement before it, under a manager too old to answer polls.
const sensingSlack = 30 * time.Millisecond

// sensing is a wait for the sensors to bear out the cuts up to a revision. See state/sensing.go.
type sensing struct {
	revision uint64
	began    clock.Time
	lag      time.Duration
}

// sensed returns the newest revision that the sensors have borne out, or 0 if that is no news.
func (l *leader) sensed(now clock.Time) (revision uint64) {
	s, waits := l.state, l.sensing
	if s.Sensing() && s.Unsensed > l.sensingFrom {
		l.sensingFrom, waits = s.Unsensed, append(waits, sensing{s.Unsensed, now, l.sensorLag()})
	}
	for len(waits) > 0 && l.heardOut(now, waits[0]) {
		revision, waits = waits[0].revision, waits[1:]
	}
	l.sensing = waits
	return revision
}

// poll returns what the managers are asked about: the newest revision that waits, or 0.
func (l *leader) poll() uint64 {
	if len(l.sensing) == 0 {
		return 0
	}
	return l.sensingFrom
}

// hearPoll takes in a summary's answer. If any node departs, only the readings that name it count as one.
func (e *enclave) hearPoll(now clock.Time, s *wire.Summary) {
	switch t := &e.tenure; {
	case s.Sensed <= t.sensed:
	case s.Totals.Departing == 0:
		t.sensed, e.leader.news = s.Sensed, true
	default:
		e.WantReadings(now)
	}
}

// sensorLag returns how long after a cut has settled the slowest sensor may take to show that it was ignored.
func (l *leader) sensorLag() (lag time.Duration) {
	for _, e := range l.enclaves {
		lag = max(lag, e.Sums().SensorLag)
	}
	return lease.Stretch(lag) + sensingSlack
}

// heardOut reports whether a wait is over: each enclave has answered its poll.
// One that holds nothing need not be in touch, and none is awaited for longer than a lease lasts.
func (l *leader) heardOut(now clock.Time, w sensing) bool {
	waited := now.Sub(w.began)
	owes := func(e *enclave) bool {
		t := &e.tenure
		told := t.sensed >= w.revision
		if !t.summary.Polled { // an older manager can only stay in touch for the sensors' lag, and name the nodes that depart
			told = e.lease.Heard() >= max(w.began, t.inTouch).Add(w.lag) && !t.unnamed
		}
		return !told && (e.Held > 0 || e.heardLately(now) || waited < w.lag)
	}
	return waited > w.lag+lease.RootTerm || !slices.ContainsFunc(l.enclaves, owes)
}
