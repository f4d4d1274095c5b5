package root

import (
	"math"
	"net/netip"
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/power"
	"wattlease/internal/policy/allocate"
	"wattlease/internal/protocol/lease"
	"wattlease/internal/protocol/ledger"
	"wattlease/internal/protocol/wire"
	"wattlease/internal/root/state"
)

const (
	// renewal spaces offers that only confirm a renewal.
	renewal = 100 * time.Millisecond
	// resend spaces offers and rosters that have not been acknowledged.
	resend = 30 * time.Millisecond
	// silence is how long an enclave may be unheard before its watts count as stuck.
	silence = 250 * time.Millisecond

	unlimited power.Watts = math.MaxInt64
)

// enclave is the leader's view of one enclave.
type enclave struct {
	*state.Enclave
	leader         *leader
	account        *ledger.Account
	share          power.Watts // what the policy gives it
	proposed       power.Watts // its offer in the entry under way
	renewed        clock.Time  // when the newest confirmed renewal arrived, under any fence
	fled           uint32      // a manager that could not reach its nodes
	nextFlight     clock.Time  // the earliest time to leave another for that reason
	readingsWanted clock.Time  // when the leader itself last needed new readings; 0 for never
	tenure         tenure
}

// tenure is what the leader knows of an enclave under its present fence.
type tenure struct {
	wire.Tenure
	since   clock.Time // of the first offer that confirmed a renewal
	inTouch clock.Time // since when its summaries have come with no break
	addr    netip.AddrPort
	summary wire.Summary
	anchors lease.Anchors[heardRenewal]
	urgent  uint64     // the newest renewal that something waits for
	stuck   clock.Time // when a summary last showed stuck watts
	orphans orphans

	offer     wire.Offer // the last one sent
	offered   clock.Time
	changed   uint64 // the first offer that carried its watts
	roster    sentRoster
	inspected clock.Time
	readings  readings
}

type heardRenewal struct {
	wire.Renewal
	at clock.Time
}

func (e *enclave) receiveSummary(now clock.Time, from netip.AddrPort, s *wire.Summary) {
	l, t := e.leader, &e.tenure
	if s.Renewal.Number <= t.summary.Renewal.Number {
		return
	}
	if !e.heardLately(now) {
		t.inTouch = now
	}
	t.addr, t.summary, l.dirty = from, *s, true
	t.anchors.Hear(heardRenewal{s.Renewal, now}, l.root.barriers+1, l.answered)
	if s.Stuck > 0 {
		t.stuck = now
	}
	if s.Urgent || t.offer.Confirmed.Number == 0 {
		t.urgent, l.root.spell.hurry = s.Renewal.Number, true
	}
	if s.Leader == l.fence {
		held := e.account.Held()
		e.account.Ack(s.Seen, s.Holding)
		l.news = l.news || e.account.Held() < held
	}
}

// reclaim takes back what a silent enclave can no longer be using. Nobody else
// gets those watts until a quorum has committed that.
func (e *enclave) reclaim(now clock.Time) {
	if e.renewed == 0 {
		e.renewed = now
	}
	if now.Sub(e.renewed) > lease.Stretch(lease.RootTerm) && !e.heardLately(now) {
		e.account.Lower(0)
	}
	// Its nodes go on drawing leases that have run out, until they have settled.
	e.account.Lapse(now.Add(-lease.Aftermath(e.Settle())))
}

func (e *enclave) heardLately(now clock.Time) bool {
	heard := e.tenure.anchors.Newest()
	return heard.Number != 0 && now.Sub(heard.at) < silence
}

func (e *enclave) wants(now clock.Time) allocate.Enclave {
	t := &e.tenure
	if !e.heardLately(now) {
		return allocate.Enclave{Fixed: e.account.Held()}
	}
	return allocate.Enclave{Fixed: t.summary.Stuck, Wants: &t.summary.Wants}
}

// sendable returns the most that an offer may carry now: no more than any entry
// that is committed or may yet be.
func (e *enclave) sendable() power.Watts { return min(e.Offer, e.proposed) }

// awaited returns what an offer of that headroom will rise to.
func (e *enclave) awaited(headroom power.Watts) power.Watts {
	if e.account.Offer() < e.share {
		return e.share
	}
	return max(headroom, min(e.tenure.offer.Share, e.share)) // the log is quick, so that wait is no news
}

// serve sends the enclave's manager whatever is due, and returns when more will be.
func (e *enclave) serve(now clock.Time) clock.Time {
	t := &e.tenure
	if !t.addr.IsValid() {
		if t.addr = e.leader.managers.addr(e.Manager); !t.addr.IsValid() {
			return clock.Never
		}
	}
	confirmed, _ := t.anchors.Confirmed(e.leader.answered)
	headroom := min(e.account.Offer(), e.sendable())
	news := t.offer.Seq == 0 || headroom != t.offer.Headroom || e.awaited(headroom) != t.offer.Share
	newer := confirmed.Number > t.offer.Confirmed.Number
	unseen := t.summary.Leader != e.leader.fence || t.summary.Seen < t.changed && e.account.Held() > e.account.Offer()
	if waited := now.Sub(t.offered); news || unseen && waited > resend ||
		newer && (t.offer.Confirmed.Number < t.urgent || now.Sub(e.renewed) > renewal*3/2 && waited > resend) {
		e.sendOffer(now, confirmed, news)
	}
	return e.serveRoster(now)
}

func (e *enclave) sendOffer(now clock.Time, confirmed heardRenewal, news bool) {
	l, t := e.leader, &e.tenure
	l.seq++
	if news {
		t.changed = l.seq
	}
	if e.renewed = max(e.renewed, confirmed.at); t.since == 0 && confirmed.Number != 0 {
		t.since = now
	}
	headroom := e.account.Send(l.seq, e.sendable(), confirmed.at.Add(lease.Stretch(lease.RootTerm)))
	t.offer, t.offered = wire.Offer{
		Tenure: t.Tenure, Leader: l.fence, Seq: l.seq, Headroom: headroom, Share: e.awaited(headroom), Held: e.account.Sent(),
		Confirmed: confirmed.Renewal, Level: l.level, Inspect: e.inspect(now),
	}, now
	l.root.out.Send(t.addr, &t.offer)
}
