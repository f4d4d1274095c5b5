package root

import (
	"cmp"
	"net/netip"
	"slices"
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/power"
	"wattlease/internal/protocol/lease"
	"wattlease/internal/protocol/wire"
	"wattlease/internal/root/state"
)

const (
	// confirmGap spaces offers that only confirm a renewal. More saves messages, and shortens what is left of a lease when the roots fail.
	confirmGap = lease.RootRenewal * 3 / 2
	// resend spaces offers and rosters that have not been acknowledged. More makes a lost one dearer, and
	// less sends copies of those that are only slow.
	resend = 30 * time.Millisecond
	// silence is how long an enclave may be unheard before its watts count as stuck. Less cuts others
	// for a mere hiccup, and more waits longer for watts that will not come.
	silence = 250 * time.Millisecond
)

// enclave is the leader's view of one enclave.
type enclave struct {
	*state.Enclave
	leader         *leader
	lines          []*line    // its own, and then its parts' by ID
	measured       uint64     // the roster that their most is for
	renewed        clock.Time // when the newest confirmed renewal arrived, under any fence
	rewired        uint64     // the roster with which it last gained or lost a part
	rewiredAfter   uint64     // the leader's last offer before that
	partUnheard    bool       // at the last rebalance, the wants of a shared part were unknown
	floorSum       floorSum
	surveyBackoff  surveyBackoff
	readingsWanted clock.Time // when the leader itself last needed new readings; 0 for never
	tenure         tenure

	lapsed        power.Watts // is still held for leases that have run out, so a ramp does not count it
	floorsCounted uint64      // as in wire.Offer
	wanted        timedWatts  // under a ramp, when all its nodes last answered
}

// tenure is what the leader knows of an enclave under its present fence.
type tenure struct {
	wire.Tenure
	since     clock.Time // of the first offer that confirmed a renewal
	inTouch   clock.Time // since when its summaries have come with no break
	addr      netip.AddrPort
	summary   wire.Summary // the newest, less its uses
	anchors   lease.Anchors[heardRenewal]
	urgent    uint64        // the newest renewal that something waits for
	stuck     clock.Time    // when a summary last showed stuck watts
	lag       time.Duration // its manager's
	reported  clock.Time    // when it was last in touch and had its roster, on the managers' time
	hadRoster uint64        // the version that it had then
	successor *manager      // chosen, and on its way to the log
	orphans   orphans
	survey    *survey // nil unless one is under way

	offer     wire.Offer // the last one sent
	offered   clock.Time
	changed   uint64 // the first offer that carried its watts
	roster    sentRoster
	inspected clock.Time
	readings  readings
	evidence  evidence
}

type heardRenewal struct {
	wire.Renewal
	at clock.Time
}

// whole returns the enclave's line under the cap.
func (e *enclave) whole() *line { return e.lines[0] }

// stuck returns the watts that its manager cannot move.
func (e *enclave) stuck() power.Watts { return e.whole().use.Stuck }

func (e *enclave) receiveSummary(now clock.Time, from netip.AddrPort, s *wire.Summary) {
	l, t := e.leader, &e.tenure
	if s.Renewal.Number < t.summary.Renewal.Number {
		return
	}
	for i := range s.Uses {
		e.receiveUse(now, s, &s.Uses[i])
	}
	l.dirty = true
	if s.Renewal.Number == t.summary.Renewal.Number { // another page, or a copy
		return
	}
	if !e.heardLately(now) {
		t.inTouch = now
	}
	e.followRamp(now, s)
	if s.Totals.Departing > t.summary.Totals.Departing {
		e.wantReadings(now) // which name those nodes, so that others can be cut for them
	}
	t.addr, t.summary = from, *s
	t.summary.Uses = nil
	t.anchors.Hear(heardRenewal{s.Renewal, now}, l.root.barriers+1, l.answered)
	if e.stuck() > 0 {
		t.stuck = now
	}
	if s.Urgent || t.offer.Confirmed.Number == 0 {
		t.urgent, l.root.leadership.hurry = s.Renewal.Number, true
	}
}

func (e *enclave) receiveUse(now clock.Time, s *wire.Summary, use *wire.Use) {
	i, found := slices.BinarySearchFunc(e.lines, use.Part, func(n *line, part uint32) int { return cmp.Compare(n.part, part) })
	if !found {
		return
	}
	l, n := e.leader, e.lines[i]
	n.hear(use)
	n.keepRecentWants(now)
	if n.budget.measuring != 0 {
		n.account.Lower(use.Holding)
	}
	if s.Leader == l.fence {
		held := n.account.Held()
		n.account.Ack(s.Seen, use.Holding)
		l.news = l.news || n.account.Held() < held
	}
}

// reclaim takes back what a silent enclave can no longer be using. Nobody else
// gets those watts until a quorum has committed that.
func (e *enclave) reclaim(now clock.Time) {
	if e.renewed == 0 {
		e.renewed = now
	}
	gone := now.Sub(e.renewed) > lease.Stretch(lease.RootTerm) && !e.heardLately(now)
	if gone {
		e.lapse(now)
	}
	// Its nodes go on drawing leases that have run out, until they have settled.
	settled := now.Add(-lease.Aftermath(e.Settle()))
	for _, n := range e.lines {
		if gone {
			n.account.Lower(0)
		}
		n.account.Lapse(settled)
	}
}

// inheritedUnheard reports whether an earlier leader chose the enclave's manager, and this one has had no summary from it.
func (e *enclave) inheritedUnheard() bool {
	return e.tenure.summary.Renewal.Number == 0 && e.tenure.Fence.Less(e.leader.fence)
}

func (e *enclave) heardLately(now clock.Time) bool {
	heard := e.tenure.anchors.Newest()
	return heard.Number != 0 && now.Sub(heard.at) < silence
}

// serve sends the enclave's manager whatever is due, and returns when more will be.
func (e *enclave) serve(now clock.Time) clock.Time {
	t := &e.tenure
	if !e.heardLately(now) { // a manager that its offers have never reached sends no summary to correct the address
		t.addr = cmp.Or(e.leader.managers.addr(e.Manager), t.addr)
	}
	if !t.addr.IsValid() {
		return clock.Never
	}
	if slices.ContainsFunc(e.lines, func(n *line) bool { return n.budget.measuring != 0 }) {
		return e.serveRoster(now)
	}
	confirmed, _ := t.anchors.Confirmed(e.leader.answered)
	news := t.offer.Seq == 0 || t.offer.Ramp != e.leader.rampPerNode() || slices.ContainsFunc(e.lines, (*line).hasNews)
	if news || t.evidence.waits() && !t.offer.Proving || e.offerMaybeLost(now) || e.confirmationDue(now, confirmed) {
		e.sendOffer(now, confirmed, news)
	}
	return e.serveRoster(now)
}

// offerMaybeLost reports whether the manager should by now have told of this leader's first offer, or of its last cut.
func (e *enclave) offerMaybeLost(now clock.Time) bool {
	t := &e.tenure
	if now.Sub(t.offered) <= resend {
		return false
	}
	cutUnseen := t.summary.Seen < t.changed && slices.ContainsFunc(e.lines, (*line).owesAck)
	return cutUnseen || t.summary.Leader != e.leader.fence
}

// confirmationDue reports whether a renewal is worth an offer of its own. Most ride on one that has news.
func (e *enclave) confirmationDue(now clock.Time, confirmed heardRenewal) bool {
	t := &e.tenure
	told := t.offer.Confirmed.Number
	ageing := now.Sub(e.renewed) > confirmGap && now.Sub(t.offered) > resend
	return confirmed.Number > told && (told < t.urgent || ageing)
}

func (e *enclave) sendOffer(now clock.Time, confirmed heardRenewal, news bool) {
	l, t := e.leader, &e.tenure
	l.seq++
	if news {
		t.changed = l.seq
	}
	e.renewed = max(e.renewed, confirmed.at)
	if t.since == 0 && confirmed.Number != 0 {
		t.since = now
	}
	expiry := confirmed.at.Add(lease.Stretch(lease.RootTerm))
	since := t.offer.Since
	if t.offer.Seq == 0 || !slices.EqualFunc(e.lines[1:], t.offer.Parts, (*line).allowsStill) {
		since = l.seq
	}
	whole, parts := e.whole().send(l.seq, expiry), t.offer.Parts[:0]
	for _, n := range e.lines[1:] {
		parts = append(parts, n.send(l.seq, expiry))
	}
	t.offer, t.offered = wire.Offer{
		Tenure: t.Tenure, Leader: l.fence, Seq: l.seq, Headroom: whole.Headroom, Share: whole.Share, Held: whole.Held,
		Confirmed: confirmed.Renewal, Level: l.cap.level, Inspect: e.inspect(now), Wired: e.Wired, Total: uint32(len(parts)),
		Ramp: l.rampPerNode(), Ramping: l.ramp.binds, Scarce: whole.Scarce, Tight: l.cap.tight, Proving: t.evidence.waits(), Since: since,
		FloorsCounted: e.floorsCounted,
	}, now
	t.offer.Allowance = l.allowance()
	for t.offer.First, t.offer.Parts = range wire.Pages(parts) {
		l.root.out.Send(t.addr, &t.offer)
	}
	t.offer.Parts = parts
}
