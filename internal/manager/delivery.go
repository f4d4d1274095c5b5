package manager

import (
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/protocol/wire"
)

const (
	// longestDelivery is how long a node may go on reporting that it lacks a grant before it counts as cut
	// off. Less would take a long round trip for a cut, and more leaves a successor less of the lease.
	longestDelivery = 600 * time.Millisecond
	// The share of lost grants is a moving average over about lossMemory of them. More gives a steadier figure, later.
	lossMemory = 32
	// lossyShare is the share from which the root is asked to look for a better manager.
	lossyShare = 0.25
)

// delivery is what a node's reports say of whether its grants arrive. That reports do shows
// nothing of the other direction, which a firewall or a failing link can cut alone.
type delivery struct {
	awaits   uint64     // as in its last report
	owed     uint64     // the oldest grant that it is not known to have had; 0 for none
	owedFrom clock.Time // when that was sent
	cutOff   bool       // its last report showed that it has long had none
}

func (d *delivery) send(now clock.Time, seq uint64) {
	if d.owed == 0 {
		d.owed, d.owedFrom = seq, now
	}
}

// followDelivery takes in which grants a node has had.
func (n *member) followDelivery(now clock.Time, r *wire.Report) {
	d, wasCutOff := &n.delivery, n.delivery.cutOff
	if r.Awaits > d.awaits {
		n.enclave.noteLosses(r.Missed)
	}
	d.awaits = r.Awaits
	n.enclave.manager.lateness.renewals.note(now, n.sent.ends.Sub(now))
	n.enclave.lapses.hear(now, n, r)
	if r.Awaits > d.owed {
		d.owed = 0
	}
	d.cutOff = d.owed != 0 && now.Sub(d.owedFrom) > longestDelivery+n.leeway()
	if d.cutOff != wasCutOff {
		n.wake()
	}
}

// noteLosses takes in that a node has had a grant, and whether the one before that was lost.
func (e *enclave) noteLosses(missed bool) {
	var lost float64
	if missed {
		lost = 1
	}
	e.lossShare += (lost - e.lossShare) / lossMemory
}

// served reports whether messages pass both ways.
func (n *member) served(now clock.Time) bool { return n.heardLately(now) && !n.delivery.cutOff }

// lastServed returns the last time at which they are known to have.
func (n *member) lastServed() clock.Time {
	if n.delivery.cutOff {
		return n.delivery.owedFrom
	}
	return n.lease.Heard()
}
