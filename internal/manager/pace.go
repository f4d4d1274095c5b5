package manager

import (
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/protocol/lease"
)

// A manager has one way to slow down: its pace. That is the least time between a node's reports, and passes and resends are spaced
// in proportion. Any lasting wait sets one, whether for the manager's CPU or on the way to the nodes. Otherwise late
// answers would bring retries, and retries later answers, until every lease ran out.

const (
	// A wait that is longer than onTime adds to the strain, but no more than latest does, so one
	// pause sets only a short pace. A smaller onTime takes a busy manager for an overloaded one.
	onTime, latest = 10 * time.Millisecond, 600 * time.Millisecond
	// burst is the strain that a swing of the whole machine may cause with no pace. More reacts later to an overload.
	burst = 200 * time.Millisecond
	// slowest delays no renewal. A lease that was older would not last through an election and a takeover.
	slowest = lease.NodeRenewal
	// Each heartbeat forgets one in strainMemory of the strain, and one in turnMemory of the longest turn.
	// More keeps a pace for longer after an overload, and less lets the overload come back.
	strainMemory, turnMemory = 32, 16
)

// pacer turns the waits that each heartbeat finds into a pace.
type pacer struct{ strain time.Duration }

func (p *pacer) beat(wait time.Duration) {
	p.strain = min(max(p.strain-p.strain/strainMemory+min(wait, latest)-onTime, 0), burst+slowest)
}

// pace is 0 unless the waits have lasted.
func (p *pacer) pace() time.Duration { return max(p.strain-burst, 0) }

func (e *enclave) pace() time.Duration { return max(e.manager.pacer.pace(), e.congestion.pace()) }

// lateness is what a manager knows of its own delays, so that it blames no node and no root for them.
type lateness struct {
	turn     time.Duration // the latest that a heartbeat has lately been: about the longest turn of the loop
	readAll  clock.Time    // when a turn last left no message unread
	unread   time.Duration // how long ago that was, in the last turn
	renewals lateRenewals
}

func (l *lateness) beat(late time.Duration) {
	l.turn = max(l.turn-l.turn/turnMemory, min(late, latest))
}

// overloaded reports whether turns, or the wait of unread messages, have grown well beyond those of a burst.
func (l *lateness) overloaded() bool { return l.inSocket() > longestQueue }

// inSocket returns how long a message may have waited to be read.
func (l *lateness) inSocket() time.Duration { return max(l.turn, l.unread) }

// leeway returns how much longer than usual the node's answers may take, through no fault of its own.
func (n *member) leeway() time.Duration { return n.sent.pace + n.enclave.manager.lateness.unread }
