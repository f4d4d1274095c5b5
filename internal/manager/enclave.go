package manager

import (
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/protocol/lease"
	"wattlease/internal/protocol/water"
	"wattlease/internal/protocol/wire"
)

// enclave is one tenure: one enclave, served under one fence.
type enclave struct {
	manager *Manager
	tenure  wire.Tenure
	began   clock.Time

	// From the root's newest offer.
	offers    uint64 // how many have been taken in
	leader    lease.Fence
	seen      uint64
	wiredAt   uint64
	level     water.Level // the machine's
	confirmed wire.Renewal

	reclaimed clock.Time // what had lapsed by then has been freed

	limits  []*limit // the enclave's own is the first
	byPart  map[uint32]*limit
	roster  roster
	members []*member
	habits
	passes
	ramp       ramp
	congestion congestion
	unproven   uint64  // as in wire.Summary
	doubted    int     // about how many nodes have such a cut
	proving    bool    // as in wire.Offer
	lossShare  float64 // of its recent grants

	summary     wire.Summary // the last one sent
	urgent      bool         // the next one must go at once
	lastFull    clock.Time   // when one last had all parts, and new Totals
	partsRested clock.Time   // until when summaries leave out the parts; 0 if those are few
	progressed  clock.Time   // when steps were last sent
	repeated    clock.Time   // and when all of them were
}

// newEnclave begins a tenure with its first offer.
func newEnclave(m *Manager, now clock.Time, o *wire.Offer) *enclave {
	e := &enclave{manager: m, tenure: o.Tenure, began: now, byPart: map[uint32]*limit{}}
	e.addLimit(wire.Whole, o.Held).takeover.firstOffer = o.Headroom
	for _, p := range o.Parts {
		e.addLimit(p.Part, min(p.Held, o.Held))
	}
	e.due, e.ramp.floorsCounted = now, o.FloorsCounted
	return e
}

func (e *enclave) receiveOffer(now clock.Time, o *wire.Offer) {
	if o.Leader.Less(e.leader) || o.Leader == e.leader && o.Seq <= e.seen {
		return
	}
	e.offers, e.ramp.binds = e.offers+1, o.Ramping
	e.setRampRate(now, o.Ramp)
	e.leader, e.seen, e.wiredAt, e.dirty = o.Leader, o.Seq, o.Wired, true
	e.level, e.proving, e.tight = o.Level, o.Proving, o.Tight
	e.accept(wire.PartOffer{Part: wire.Whole, Headroom: o.Headroom, Share: o.Share, Held: o.Held, Shared: true, Level: o.Level, Scarce: o.Scarce})
	for _, p := range o.Parts {
		e.accept(p)
	}
	e.dropEndedLimits()
	if o.Confirmed.Number > e.confirmed.Number {
		e.confirmed = o.Confirmed
		e.ramp.confirm(o)
		e.reclaim()
		e.confirmTakeovers(now)
	}
	if o.Inspect {
		e.sendReadings(now)
	}
}

// reclaim frees what had lapsed when the root last confirmed this manager. Any
// later, and a deposed manager could hand out watts that its successor is renewing.
func (e *enclave) reclaim() {
	if e.confirmed.Sent.Sub(e.reclaimed) < sweep { // it takes a walk over all members
		return
	}
	e.reclaimed = e.confirmed.Sent
	for _, n := range e.members {
		// A node goes on drawing a lease that has run out, until it has settled.
		n.account.Lapse(e.confirmed.Sent.Add(-lease.Aftermath(n.Timing.Settle)))
	}
}

// slowestSettle returns the longest that a member goes on drawing a setting that has fallen.
func (e *enclave) slowestSettle() (slowest time.Duration) {
	for _, n := range e.members {
		slowest = max(slowest, n.Timing.Settle)
	}
	return slowest
}
