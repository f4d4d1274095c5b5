package root

import (
	"net/netip"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/power"
	"wattlease/internal/policy/placement"
	"wattlease/internal/protocol/wire"
	"wattlease/internal/root/offers"
	"wattlease/internal/root/state"
)

// enclave is the leader's view of one enclave.
type enclave struct {
	*state.Enclave
	leader         *leader
	lease          *offers.Enclave
	whole          *line            // under the cap
	lines          map[uint32]*line // by part
	wasAway        bool             // it was silent or fallen at the last division
	fallen         bool             // under a ramp: its nodes may be at their floors, and it has not yet given up all that it held
	place          *placement.Enclave
	readingsWanted clock.Time // when the leader itself last needed new readings; 0 for never
	tenure         tenure
}

// tenure is what the leader knows of an enclave under its present fence.
type tenure struct {
	wire.Tenure
	since   clock.Time // of the first offer that confirmed a renewal
	inTouch clock.Time // since when its summaries have come with no break
	addr    netip.AddrPort
	summary wire.Summary // the newest, less its uses
	stuck   clock.Time   // when a summary last showed stuck watts

	poll      uint64 // in the last offer, as is ramp
	ramp      power.Rate
	roster    sentRoster
	inspected clock.Time
	readings  readings
	unnamed   bool   // more nodes depart than the last readings had
	sensed    uint64 // the newest poll that it has answered
}

func newEnclave(l *leader, kept *offers.Enclave) *enclave {
	e := &enclave{Enclave: kept.Saved(), leader: l, lease: kept, lines: map[uint32]*line{}}
	e.whole, e.place = e.line(kept.Whole()), placement.NewEnclave(e)
	return e
}

// stuck returns the watts that its manager cannot move.
func (e *enclave) stuck() power.Watts { return e.whole.use.Stuck }

func (e *enclave) receiveSummary(now clock.Time, from netip.AddrPort, s *wire.Summary) {
	l, t := e.leader, &e.tenure
	wasInTouch := e.heardLately(now)
	newest, freed := e.lease.Hear(now, s, l.root.barriers+1)
	if !newest {
		return
	}
	for i := range s.Uses {
		e.hearUse(now, &s.Uses[i])
	}
	l.dirty, l.news = true, l.news || freed
	if s.Renewal.Number == t.summary.Renewal.Number { // another page, or a copy
		return
	}
	if !wasInTouch {
		t.inTouch = now
	}
	// These count from the tenure's start, and an earlier leader has taken them off the ramp. Taken
	// again, hours of dips would send the whole machine to its floors at each election.
	if !e.inheritedUnheard() {
		l.ramp.lower(s.Fallen - t.summary.Fallen)
		l.ramp.shed(s.Shed - t.summary.Shed)
	}
	if s.Totals.Departing > t.summary.Totals.Departing {
		t.unnamed = true
		e.WantReadings(now)
	}
	e.hearPoll(now, s)
	t.addr, t.summary = from, *s
	t.summary.Uses = nil
	if e.stuck() > 0 {
		t.stuck = now
	}
	if e.lease.Urgent() {
		l.root.leadership.hurry = true
	}
}

// inheritedUnheard reports whether an earlier leader chose the enclave's manager, and this one has had no summary from it.
func (e *enclave) inheritedUnheard() bool {
	return e.tenure.summary.Renewal.Number == 0 && e.tenure.Fence.Less(e.leader.fence)
}

func (e *enclave) heardLately(now clock.Time) bool { return e.lease.HeardLately(now) }

// serve sends the enclave's manager whatever is due, and returns when more will be.
func (e *enclave) serve(now clock.Time) clock.Time {
	t := &e.tenure
	if !t.addr.IsValid() {
		t.addr = e.leader.placer.Addr(e.Manager)
	}
	if !t.addr.IsValid() {
		return clock.Never
	}
	if o := e.lease.NextOffer(now, t.poll < e.leader.poll() || t.ramp != e.leader.rampPerNode()); o != nil {
		e.sendOffer(now, *o)
	}
	return e.serveRoster(now)
}

func (e *enclave) sendOffer(now clock.Time, o wire.Offer) {
	l, t := e.leader, &e.tenure
	if t.since == 0 && o.Confirmed.Number != 0 {
		t.since = now
	}
	t.poll, t.ramp = l.poll(), l.rampPerNode()
	o.Inspect, o.Poll, o.Ramp, o.Ramping = e.inspect(now), t.poll, t.ramp, l.ramp.binds
	o.Even = l.state.Room() / power.Watts(max(l.state.NodeCount(), 1))
	page := &l.page
	*page = o
	for page.First, page.Parts = range wire.Pages(o.Parts) {
		l.root.out.Send(t.addr, page)
	}
}
