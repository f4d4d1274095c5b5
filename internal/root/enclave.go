package root

import (
	"cmp"
	"net/netip"
	"slices"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/power"
	"wattlease/internal/policy/allocate"
	"wattlease/internal/policy/placement"
	"wattlease/internal/protocol/wire"
	"wattlease/internal/root/offers"
	"wattlease/internal/root/state"
)

// enclave is the leader's view of one enclave.
type enclave struct {
	*state.Enclave
	leader       *leader
	lease        *offers.Enclave
	lines        []*line // its own, and then its parts' by ID
	measured     uint64  // the roster that their most is for
	rewired      uint64  // the roster with which it last gained or lost a part
	rewiredAfter uint64  // the leader's last offer before that

	silentUngated  map[*state.Node]clock.Time // since when; see ungated.go
	bootsNoted     clock.Time                 // the time of the readings that last said so
	partUnheard    bool                       // at the last division, the wants of a shared part were unknown
	floorSum       floorSum
	placed         *placement.Enclave
	readingsWanted clock.Time // when the leader itself last needed new readings; 0 for never
	tenure         tenure
	savedHall      *state.Hall // as after the last entry, and safe to read while the state is lent out
	lendsFrom      power.Watts // likewise, the state's LendsFrom
	minimumShort   power.Watts // as in HallView
	sharedHall     *state.Hall // as at the last rebalance that knew the hall's wants, or found its loan run out

	shape      uint64 // counts the changes to which of its lines tell of their wants
	partsWants partsWants
	zones      [2]allocate.Zone // storage for its claim: its own wants, and its parts'
	zoneList   [2]*allocate.Zone

	drawn   power.Watts     // as in wire.Summary, kept through a takeover
	unsure  bool            // drawn is only an upper bound, as this leader or a new manager has yet to hear all of it
	lapsed  power.Watts     // is still held for leases that have run out, so a ramp does not count it
	kept    power.Watts     // of its offer by nodes that keep their settings, at its last fall
	counted state.RampCount // by this leader; zero until it has heard a summary
	wanted  timedWatts      // under a ramp, when all its nodes last answered
}

// tenure is what the leader knows of an enclave under its present fence.
type tenure struct {
	wire.Tenure
	offered clock.Time // when the first offer was sent
	since   clock.Time // of the first offer that confirmed a renewal
	inTouch clock.Time // since when its summaries have come with no break
	addr    netip.AddrPort
	summary wire.Summary // the newest, less its uses
	stuck   clock.Time   // when a summary last showed stuck watts

	offer     wire.Offer // the last one sent, less its parts
	roster    sentRoster
	inspected clock.Time
	readings  readings
	lapses    lapses
	evidence  evidence

	pacesFound, pacesSent paces
	hallAsk               hallAsk
	jobParts              jobParts

	// Only a hall has these.
	terms      wire.HallTerms // as last heard
	unanswered bool           // as last heard
	hall       HallView
	ping       wire.HallPing // the last from its leader
	pinged     clock.Time    // when that came
	raise      creditRaise
	told       toldCredit
	rival      rival
}

// whole returns the enclave's line under the cap.
func (e *enclave) whole() *line { return e.lines[0] }

// stuck returns the watts that its manager cannot move.
func (e *enclave) stuck() power.Watts { return e.whole().use.Stuck }

func (e *enclave) receiveSummary(now clock.Time, from netip.AddrPort, s *wire.Summary) {
	l, t := e.leader, &e.tenure
	wasInTouch, shape := e.heardLately(now), e.shape
	heard := e.lease.Hear(now, s, l.root.barriers+1)
	if !heard.Current {
		return
	}
	if s.Fallen > t.summary.Fallen { // a ramp brings those nodes back slowly, so this is no short dip, and others must not be cut for their old wants
		for _, n := range e.lines {
			n.recent = nil
		}
	}
	for i := range s.Uses {
		if n := e.line(s.Uses[i].Part); n != nil {
			l.stakes.moved += n.hear(now, &s.Uses[i])
		}
	}
	l.stakes.freed += heard.Freed
	// The stakes leave out some news, and under a ramp the passing of time makes room as well.
	l.dirty = l.dirty || !wasInTouch || e.shape != shape || heard.Urgent || l.state.Schedule.Ramp != 0 ||
		s.Totals.Answering != t.summary.Totals.Answering || t.evidence.waits() && s.Unproven != t.summary.Unproven
	if !heard.First {
		return
	}
	if !wasInTouch {
		t.inTouch = now
	}
	e.followRamp(now, s)
	if s.Totals.Departing > t.summary.Totals.Departing {
		e.wantReadings(now) // which name those nodes, so that others can be cut for them
	}
	t.addr, t.summary = from, *s
	t.summary.Uses = nil
	if e.stuck() > 0 {
		t.stuck = now
	}
	if heard.Urgent {
		l.root.leadership.hurry = true
		if l.borrower != nil {
			l.borrower.urgent = cmp.Or(l.borrower.urgent, l.root.barriers+1)
		}
	}
}

// line returns the line of a part or of the whole enclave, or nil.
func (e *enclave) line(part uint32) *line {
	if int(part) < len(e.lines) && e.lines[part].Part() == part { // as it is until a part has ended
		return e.lines[part]
	}
	if i, found := slices.BinarySearchFunc(e.lines, part, func(n *line, part uint32) int { return cmp.Compare(n.Part(), part) }); found {
		return e.lines[i]
	}
	return nil
}

// inheritedUnheard reports whether an earlier leader chose the enclave's manager, and this one has had no summary from it.
func (e *enclave) inheritedUnheard() bool {
	return e.tenure.summary.Renewal.Number == 0 && e.tenure.Fence.Less(e.leader.fence)
}

func (e *enclave) heardLately(now clock.Time) bool {
	return e.lease.Contact(now) == offers.InTouch
}

// serve sends the enclave's manager whatever is due, and returns when more will be.
func (e *enclave) serve(now clock.Time) clock.Time {
	t := &e.tenure
	if !e.heardLately(now) { // a manager that its offers have never reached sends no summary to correct the address
		t.addr = cmp.Or(e.leader.placer.Managers.Addr(e.Manager), t.addr)
	}
	if !t.addr.IsValid() {
		return clock.Never
	}
	if why := max(e.lease.Due(now), e.adviceDue()); why != offers.NotDue && !e.lease.Withheld(now, e.wiringWaits(now)) {
		e.sendOffer(now, why)
	}
	if e.Hall != nil || e.lease.Undeclared() {
		return clock.Never
	}
	return e.serveRoster(now)
}

// adviceDue returns the reason for an offer that lies outside the lease.
func (e *enclave) adviceDue() offers.Reason {
	switch t := &e.tenure; {
	case t.offer.Ramp != e.leader.rampPerNode():
		return offers.News
	case t.evidence.waits() && !t.offer.Proving:
		return offers.Repeat
	}
	return offers.NotDue
}

func (e *enclave) sendOffer(now clock.Time, why offers.Reason) {
	l, t := e.leader, &e.tenure
	t.offer = e.lease.Send(now, t.addr, why, wire.Offer{
		Inspect: e.inspect(now), Proving: t.evidence.waits(), Tight: l.cap.tight, Quick: l.cap.someQuick, Loose: l.isLoose(), FloorsCounted: e.countedNow().Roster,
		Ramp: l.rampPerNode(), Band: l.ramp.band.perNode, Ramping: l.ramp.binds, Allowance: l.allowanceToKeep(), Nodes: uint32(l.state.NodeCount()),
	})
	e.sendPaces(now)
	t.offered = cmp.Or(t.offered, now)
	if t.since == 0 && t.offer.Confirmed.Number != 0 {
		t.since = now
	}
}
