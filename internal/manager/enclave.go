package manager

import (
	"slices"

	"wattlease/internal/base/clock"
	"wattlease/internal/manager/grants"
	"wattlease/internal/policy/estimate"
	"wattlease/internal/protocol/water"
	"wattlease/internal/protocol/wire"
)

// enclave is one tenure: one enclave, served under one fence.
type enclave struct {
	manager *Manager
	tenure  wire.Tenure
	books   *grants.Books
	level   water.Level // the machine's, from the root's newest offer

	limits  []*limit // as in the books
	byPart  map[uint32]*limit
	roster  roster
	members []*member
	jobs    map[uint64]*job // the nodes with no job are under 0
	learned estimate.Habits

	nodesPerAgent, step float64 // as in allocate.Step, when the members were last seated

	passes
	place
	raises     raises
	ramp       ramp
	congestion congestion
	poll       poll

	summary    wire.Summary // the last one sent
	urgent     bool         // the next one must go at once
	knowsWants bool         // the policy has heard enough nodes for the root to share by what they want
	lastFull   clock.Time   // when one last had new Totals
	turn       int          // says which parts the next of those repeats
	progressed clock.Time   // when steps were last sent
	repeated   clock.Time   // and when all of them were
}

// newEnclave begins a tenure with its first offer.
func newEnclave(m *Manager, now clock.Time, o *wire.Offer) *enclave {
	e := &enclave{manager: m, tenure: o.Tenure, books: grants.Open(now, o, &m.renewals), ramp: ramp{unclaimed: o.Headroom}}
	e.followLimits()
	return e
}

func (e *enclave) receiveOffer(now clock.Time, o *wire.Offer) {
	if !e.books.Accept(o) {
		return
	}
	e.hurry()
	if e.ramped() != (o.Ramp != 0) {
		e.listAll()
	}
	e.ramp.rate, e.ramp.binds = o.Ramp, o.Ramping
	e.level, e.learned.Even, e.poll.asked = o.Level, o.Even, o.Poll
	e.followLimits()
	e.follow(wire.PartOffer{Part: wire.Whole, Headroom: o.Headroom, Share: o.Share, Held: o.Held, Shared: true, Level: o.Level, Advice: o.Advice})
	for _, p := range o.Parts {
		e.follow(p)
	}
	e.lowered = slices.ContainsFunc(e.limits, (*limit).OverOffered)
	if o.Inspect {
		e.sendReadings(now)
	}
}
