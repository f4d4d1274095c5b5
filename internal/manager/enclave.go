package manager

import (
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/power"
	"wattlease/internal/policy/allocate"
	"wattlease/internal/protocol/lease"
	"wattlease/internal/protocol/ledger"
	"wattlease/internal/protocol/water"
	"wattlease/internal/protocol/wire"
)

const (
	// coalesce is the least time between two passes over an enclave.
	coalesce = time.Millisecond
	// patience is how long a manager keeps to the root's level when that leaves its
	// own offer unused or overdrawn. Waiting for the root saves writing each node twice.
	patience = 15 * time.Millisecond
	// sweep is the longest time between two passes.
	sweep = 25 * time.Millisecond
)

// enclave is one tenure: one enclave, served under one fence.
type enclave struct {
	manager *Manager
	tenure  wire.Tenure

	// From the root's newest offer.
	leader    lease.Fence
	seen      uint64
	rootLevel water.Level
	promised  power.Watts // what the offer will rise to
	confirmed wire.Renewal

	ledger   ledger.Ledger
	takeover takeover
	roster   roster
	members  []*member
	habits

	pool     allocate.Pool
	sharing  []*member // those in pool
	shares   []power.Watts
	raises   ledger.Raises
	stuck    power.Watts
	level    water.Level
	starved  bool       // a raise waits for room
	strained clock.Time // since when the root's level has not suited the offer; 0 if it does

	passed clock.Time
	due    clock.Time
	dirty  bool // something has happened since the last pass

	summary    wire.Summary // the last one sent
	counted    power.Watts  // what the root counts as held, as far as this manager knows
	urgent     bool         // the next one must go at once
	progressed clock.Time
}

func (e *enclave) receiveOffer(now clock.Time, o *wire.Offer) {
	if o.Leader.Less(e.leader) || o.Leader == e.leader && o.Seq <= e.seen {
		return
	}
	promised := max(o.Share, o.Headroom)
	if promised != e.promised {
		e.strained = 0
	}
	e.leader, e.seen, e.rootLevel, e.dirty = o.Leader, o.Seq, o.Level, true
	e.promised, e.counted = promised, o.Held
	e.ledger.SetLimit(o.Headroom)
	if o.Confirmed.Number > e.confirmed.Number {
		e.confirmed = o.Confirmed
		e.reclaim()
	}
	if o.Inspect {
		e.sendReadings(now)
	}
}

// reclaim frees what had lapsed when the root last confirmed this manager. Any
// later, and a deposed manager could hand out watts that its successor is renewing.
func (e *enclave) reclaim() {
	var slowest time.Duration
	for _, n := range e.members {
		// A node goes on drawing a lease that has run out, until it has settled.
		n.account.Lapse(e.confirmed.Sent.Add(-lease.Aftermath(n.Timing.Settle)))
		slowest = max(slowest, n.Timing.Settle)
	}
	e.takeover.confirm(e.confirmed, slowest)
}

func (e *enclave) step(now clock.Time) clock.Time {
	if e.dirty || e.urgent {
		e.due = min(e.due, e.passed.Add(coalesce))
	}
	rest := e.manager.pacer.pace() / 5
	if now >= max(e.due, e.passed.Add(rest)) {
		e.pass(now)
	}
	return max(e.due, e.passed.Add(rest))
}

// pass shares the offer out again and sends whatever that changes.
func (e *enclave) pass(now clock.Time) {
	e.passed, e.due, e.dirty = now, now.Add(sweep), false
	e.gather(now)
	e.share(now)
	e.urgent = e.takeover.advance(now, &e.ledger, e.members, e.manager.renewals+1) || e.urgent
	// The root goes first: its answer has further to travel than the grants.
	e.summarize(now)
	for _, n := range e.members {
		n.serve(now)
	}
	e.reportProgress(now)
}

// gather sorts the members into those that share the offer and those whose watts
// are stuck.
func (e *enclave) gather(now clock.Time) {
	e.pool.Reset(e.manager.load.Inertia(e.manager.pacer.pace()))
	e.sharing, e.stuck = e.sharing[:0], e.takeover.reserve.Held()
	for place, n := range e.members {
		most := n.most()
		if n.Leaving != 0 || n.lost(now) {
			most = 0
		}
		n.account.Lower(most)
		switch {
		case !n.answering(now):
			e.stuck += n.account.Held()
		case n.Leaving == 0:
			e.pool.Add(place, n.need(now, most))
			e.sharing = append(e.sharing, n)
		}
	}
}

func (e *enclave) share(now clock.Time) {
	budget := max(e.promised-e.stuck, 0)
	own := e.pool.Fill(e.level, e.rootLevel, budget)
	near := allocate.Toward(e.level, own, e.rootLevel)
	if e.level = own; near == own || e.pool.Taken(near) == e.pool.Taken(own) {
		e.level, e.strained = near, 0
	} else if e.strained == 0 || now.Sub(e.strained) < patience {
		if e.strained == 0 {
			e.strained = now
		}
		e.level, e.due = near, min(e.due, e.strained.Add(patience))
	}
	if e.cut(); e.ledger.Offered() > e.ledger.Limit() && e.level > own {
		e.level = own
		e.cut()
	}
	e.ledger.Fit()
	e.raises = e.raises[:0]
	for i, n := range e.sharing {
		e.raises.Add(n.account, e.shares[i])
	}
	e.starved = !e.raises.Make()
}

func (e *enclave) cut() {
	e.shares = e.pool.Shares(e.shares[:0], e.level)
	for i, n := range e.sharing {
		n.account.Lower(e.shares[i])
	}
}
