package manager

import (
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/protocol/lease"
	"wattlease/internal/protocol/wire"
)

const (
	// watching is how long an enclave's nodes are pinged after a cut had to be sent again. More costs pings, and less may miss a queue.
	watching = time.Second
	// The usual round trip is the shortest of the last one or two periods. One that is longer by
	// more than slightQueue has waited for the rest. A smaller slightQueue takes jitter for a queue.
	period      = 2 * time.Second
	slightQueue = 20 * time.Millisecond
	// Such a wait counts queueGain times. The pace has to pass through that queue, and a slow onset lets it fill.
	queueGain = 8
	// Only one in calmBeats heartbeats with no queue eases the pace. A pace that ends between two bursts lets the second fill the queue.
	calmBeats = 4
	// stride takes successive pings to members that are far apart. It is a prime above any enclave's size.
	stride = 7919
)

// congestion sets a pace for an enclave whose messages queue on their way, as on a narrow link.
// Otherwise small changes and retries would crowd out the renewals.
//
// Only a delay that has grown counts. Sending less cures neither distance nor random loss.
type congestion struct {
	watchUntil clock.Time
	link       link
	pacer
	deaf bool // as in wire.Summary

	usual, shortest time.Duration // shortest is of this period alone
	periodEnd       clock.Time
}

func (c *congestion) suspect(now clock.Time) { c.watchUntil = now.Add(watching) }

// followPings is called at each heartbeat.
func (c *congestion) followPings(now clock.Time, beat uint64) {
	trip, _ := c.link.trip(now)
	if trip == unanswered { // the pings may be in the longest queue of all, so the pace stands
		return
	}
	if wait := c.queued(now, trip); wait > 0 || beat%calmBeats == 0 {
		c.beat(queueGain * wait)
	}
}

// queued returns how much of a round trip was spent waiting on the way.
func (c *congestion) queued(now clock.Time, trip time.Duration) time.Duration {
	if now >= c.periodEnd {
		c.usual, c.shortest, c.periodEnd = c.shortest, trip, now.Add(period)
	}
	c.usual, c.shortest = min(c.usual, trip), min(c.shortest, trip)
	return max(trip-c.usual-slightQueue, 0)
}

func (m *Manager) tripToLeader(now clock.Time) time.Duration {
	if int(m.welcome.Root) >= len(m.links) {
		return unanswered
	}
	trip, _ := m.links[m.welcome.Root].trip(now)
	return trip
}

// watchCongestion pings one member, while there is reason to. Far from the roots there always is, since pings show a cut 0.5 s sooner than renewals do.
// So there is for a manager that is short of CPU: only answers from the leader, and none from the nodes, show that it is cut off and not just late.
func (e *enclave) watchCongestion(now clock.Time, beat uint64) {
	c, trip := &e.congestion, e.manager.tripToLeader(now)
	far := lease.TooFarToSurvey <= trip && trip < unanswered
	listens := far || e.manager.pacer.pace() > 0
	c.deaf = listens && trip < unanswered && c.link.hasFallenSilent(now)
	if far {
		c.suspect(now)
	}
	congested := now < c.watchUntil || c.strain > 0
	if !congested && !listens || len(e.members) == 0 {
		return
	}
	if congested {
		c.followPings(now, beat)
	}
	if n := e.members[beat*stride%uint64(len(e.members))]; n.heardLately(now) {
		c.link.send(now, beat)
		e.manager.out.Send(n.Addr, &wire.Ping{Node: n.Node, Serial: n.Serial, Beat: beat})
	}
}
