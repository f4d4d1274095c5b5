package offers

import (
	"cmp"
	"net/netip"
	"slices"
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/protocol/lease"
	"wattlease/internal/protocol/wire"
)

const (
	// Resend is the time between copies of an offer or a roster that has not been acknowledged.
	// A longer time delays the repair of a loss, and a shorter one repeats messages that are only slow.
	Resend = 30 * time.Millisecond
	// confirmGap spaces offers that only confirm a renewal. More saves messages, and shortens what is left of a lease when the roots fail.
	confirmGap = lease.RootRenewal * 3 / 2
)

// Reason is why an offer is sent. Of two reasons, the higher counts.
type Reason uint8

// The reasons.
const (
	NotDue Reason = iota
	Repeat        // it renews or repeats what the last one said
	News          // it says something else
)

// Withheld reports whether no offer may be sent for now, since one of the enclave's circuits is being measured, or its roster waits.
// No offer waits longer than one measuring takes, or a stream of new circuits would hold back every cut and renewal.
func (e *Enclave) Withheld(now clock.Time, rosterWaits bool) bool {
	t := &e.tenure
	if !rosterWaits && !slices.ContainsFunc(e.lines, (*Line).beingMeasured) {
		t.withheld = 0
		return false
	}
	t.withheld = cmp.Or(t.withheld, now)
	return now.Sub(t.withheld) < Silence
}

// Due returns the lease's own reason for an offer.
func (e *Enclave) Due(now clock.Time) Reason {
	switch {
	case e.tenure.offer.Seq == 0 || slices.ContainsFunc(e.lines, (*Line).hasNews):
		return News
	case e.offerMaybeLost(now) || e.confirmationDue(now):
		return Repeat
	}
	return NotDue
}

// offerMaybeLost reports whether the manager is overdue in acknowledging this leader's first offer, or its last cut.
func (e *Enclave) offerMaybeLost(now clock.Time) bool {
	t := &e.tenure
	if now.Sub(t.offered) <= Resend {
		return false
	}
	cutUnseen := t.seen < t.changed && slices.ContainsFunc(e.lines, (*Line).owesAck)
	return cutUnseen || t.seenLeader != e.books.fence
}

// confirmationDue reports whether a renewal is worth an offer of its own. Most confirmations go out with an offer that changes something.
func (e *Enclave) confirmationDue(now clock.Time) bool {
	t := &e.tenure
	told := t.offer.Confirmed.Number
	ageing := now.Sub(e.renewed) > confirmGap && now.Sub(t.offered) > Resend
	return e.confirmed().Number > told && (told < t.urgent || ageing)
}

// confirmed returns the newest renewal that arrived before a read barrier which a quorum has answered.
func (e *Enclave) confirmed() heardRenewal {
	renewal, _ := e.tenure.anchors.Confirmed(e.books.answered)
	return renewal
}

// Send records the enclave's next offer, sends it to its manager, and returns it without its parts. The caller's draft, o, has
// the fields that only advise the manager or ask it something. All those that make up the lease are set here.
func (e *Enclave) Send(now clock.Time, to netip.AddrPort, why Reason, o wire.Offer) wire.Offer {
	b, t, confirmed := e.books, &e.tenure, e.confirmed()
	lease.Assert(b.detached() || b.followsCircuits(), "offers are made under the committed circuits")
	b.seq++
	if why == News {
		t.changed = b.seq
	}
	e.renewed = max(e.renewed, confirmed.at)
	expiry := confirmed.at.Add(lease.Stretch(lease.RootTerm))
	since := t.offer.Since
	if t.offer.Seq == 0 || !slices.EqualFunc(e.lines[1:], t.offer.Parts, (*Line).allowsStill) {
		since = b.seq
	}
	whole, parts := e.Whole().send(b.seq, expiry), t.offer.Parts[:0]
	for _, n := range e.lines[1:] {
		parts = append(parts, n.send(b.seq, expiry))
	}
	o.Tenure, o.Leader, o.Seq, o.Confirmed = t.Tenure, b.fence, b.seq, confirmed.Renewal
	o.Headroom, o.Share, o.Held, o.Excess, o.Level, o.Scarce = whole.Headroom, whole.Share, whole.Held, whole.Excess, whole.Level, whole.Scarce
	o.Short, o.Pressed = whole.Short, whole.Pressed
	o.Wired, o.Total, o.Since, o.Holds = e.saved.Wired, uint32(len(parts)), since, e.Hold() != 0
	t.offer, t.offered, t.withheld = o, now, 0
	for t.offer.First, t.offer.Parts = range wire.Pages(parts) {
		b.out.Send(to, &t.offer)
	}
	t.offer.Parts = parts
	return o
}
