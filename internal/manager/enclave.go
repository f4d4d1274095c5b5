package manager

import (
	"cmp"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/power"
	"wattlease/internal/manager/grants"
	"wattlease/internal/policy/estimate"
	"wattlease/internal/policy/thrift"
	"wattlease/internal/protocol/water"
	"wattlease/internal/protocol/wire"
)

// enclave is one tenure: one enclave, served under one fence.
type enclave struct {
	manager *Manager
	tenure  wire.Tenure
	began   clock.Time

	rescuing bool // see rescue.go

	grants *grants.Tenure
	level  water.Level // the machine's, by the newest offer
	nodes  int         // likewise

	limits   []*limit // the enclave's own is the first
	byPart   map[uint32]*limit
	roster   roster
	members  []*member
	wants    estimate.Enclave
	thrift   thrift.Enclave
	paces    paces
	jobParts jobParts
	passes
	upkeep
	outbox
	moving   places         // the members that are inProgress
	doubtful places         // those whose sensors may have yet to show a cut
	readings []wire.Reading // by place, as of when each was last served
	floors   power.Watts    // of all members

	ramp       ramp
	congestion congestion
	questions  questions
	summing    summing
	lapses     lapses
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
	e := &enclave{manager: m, tenure: o.Tenure, began: now, grants: grants.Begin(now, o, &m.renewals)}
	e.followLimits()
	e.due, e.ramp.floorsCounted, e.ramp.inherited.firstOffer = now, o.FloorsCounted, o.Headroom
	return e
}

func (e *enclave) receiveOffer(now clock.Time, o *wire.Offer) {
	accepted := e.grants.Accept(now, o)
	if !accepted.Newest {
		return
	}
	e.followLimits()
	e.confirmed = max(e.confirmed, o.Confirmed.Sent)
	e.ramp.binds, e.dirty = o.Ramping, true
	e.unshared = cmp.Or(e.unshared, now)
	if !e.unsent.empty() { // they may have waited for this confirmation
		e.queue(now)
	}
	e.ramp.band = o.Band
	e.setRampRate(now, o.Ramp)
	e.level, e.nodes, e.proving, e.tight, e.quick = o.Level, int(o.Nodes), o.Proving, o.Tight, o.Quick
	e.loose = o.Loose
	e.followOffer(wire.PartOffer{Part: wire.Whole, Headroom: o.Headroom, Share: o.Share, Held: o.Held, Shared: true, Level: o.Level, Scarce: o.Scarce, Short: o.Short, Pressed: o.Pressed, Excess: o.Excess})
	e.forgetStalePaces(now)
	for _, p := range o.Parts {
		e.followOffer(p)
	}
	if accepted.Confirms {
		e.ramp.confirm(o)
	}
	if accepted.Unclaimed > 0 {
		e.endTakeoverUnderRamp(now, accepted.Unclaimed)
	}
	if o.Inspect {
		e.sendReadings(now)
	}
}
