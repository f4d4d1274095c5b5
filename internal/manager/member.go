package manager

import (
	"net/netip"
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/manager/grants"
	"wattlease/internal/protocol/lease"
	"wattlease/internal/protocol/wire"
)

const (
	// silence is how long a node may be unheard before it is called. Less calls nodes that are only
	// late, and more leaves a dead one's watts in the sharing for longer.
	silence = lease.NodeRenewal + 250*time.Millisecond
	// overdue is how late an acknowledgement may be before a node's watts count as stuck. Less cuts its
	// neighbours for a mere hiccup, and more holds up those who wait for its watts.
	overdue = 150 * time.Millisecond
)

// member is a manager's view of one node. Only its lease bears on what the node may draw.
type member struct {
	wire.Member
	enclave     *enclave
	rosterPlace int // -1 until the enclave has been renumbered
	lease       grants.Lease
	sender
	sensor
	demand
	progress

	listed    netip.AddrPort // the roster's address; Addr follows its reports
	heardFrom netip.AddrPort
	resident  resident

	tallies nodeTallies
	tried   triedRun
	steps   testSteps
}

// receive takes in a report of the node's agent.
func (n *member) receive(now clock.Time, from netip.AddrPort, r *wire.Report) {
	if n.awaitsOtherLease(now, from, r) {
		return
	}
	answered := n.answering(now)
	heard := n.lease.Hear(now, r)
	switch heard.Kind {
	case grants.Ignored:
		return
	case grants.Unsure: // its sensor counts all the same
		n.hearEvidence(now, r)
		return
	case grants.Claim:
		n.sent.headroom, n.sent.ends = heard.Claimed, now.Add(min(r.Until.Sub(r.Clock), lease.RootTerm))
		n.resumeWrites(now, r)
		n.setStuck(n.lease.Held()) // until a pass has found its want, or the root would take it to have none
		n.followClaimUnderRamp(now, r)
		n.meet()
	case grants.Restart:
		if n.awaited != 0 { // a new agent can acknowledge nothing until its own writes have settled
			n.awaited = now
		}
		n.meet()
	case grants.Routine:
		if !answered {
			n.wake()
		}
	}
	n.Addr, n.heardFrom, n.handle, n.callGap = from, from, r.Handle, 0
	n.draw, n.withheld = r.Draw+r.Withheld, r.Withheld
	n.sensorFailed, n.peaking = r.SensorFailed, r.Peaking && !r.Departing
	n.departing, n.excused, n.within = r.Departing, r.Excused, r.Within
	n.hearOfTrial(r)
	n.followTest(now, r)
	n.followDelivery(now, r)
	n.followLapse(now, r)
	n.hearEvidence(now, r)
	if r.Acked != 0 {
		n.followAck(now, r, heard)
	}
	if heard.CutLanded {
		n.wake()
	}
	news := n.observe(now, r)
	n.watchDraw(now, r)
	// A request that has waited in the socket may have been answered since it was sent.
	answeredSince := r.Awaits <= n.sent.seq && heard.Kind == grants.Routine && now.Sub(n.sent.at) < n.enclave.manager.lateness.unread/4
	n.asked = n.asked || r.Renew && !answeredSince
	if news && !n.enclave.manager.lateness.overloaded() { // the next pass may change its grant
		n.ringBy(now.Add(passWait))
	} else {
		n.serve(now)
	}
}

// meet follows the first report of a run, which gets no grant until the root has confirmed a renewal.
func (n *member) meet() {
	n.delivery, n.enclave.urgent = delivery{}, true
	n.wake()
}

// settling returns how long the node's device may take to obey a cut.
func (n *member) settling() time.Duration {
	return lease.Landing(n.Timing) + lease.Settling(n.Timing.Settle)
}

// ackWait returns how long the node may owe an acknowledgement before its watts count as stuck. Over a long settle, the
// two clocks can drift apart by more than overdue. Every cut would then end by seeming stuck, and bring on another.
func (n *member) ackWait() time.Duration {
	drift := lease.Stretch(n.Timing.Settle) - n.Timing.Settle
	return n.settling() + max(overdue, drift+resendGap) + n.leeway()
}

func (n *member) heardLately(now clock.Time) bool {
	return n.lease.Run() != 0 && n.lease.Run() == n.resident.run && now.Sub(n.lease.Heard()) < silence+n.leeway()
}

// lost reports whether the node has been unserved, or has owed an acknowledgement,
// for so long that it can have no use for its offer.
func (n *member) lost(now clock.Time) bool {
	term := lease.Stretch(lease.NodeTerm) + n.enclave.manager.lateness.unread
	return now.Sub(n.lastServed()) > term || n.awaited != 0 && now.Sub(n.awaited) > term+n.settling()
}

// answering reports whether the node's watts can be moved now.
func (n *member) answering(now clock.Time) bool {
	return n.served(now) && (n.awaited == 0 || now.Sub(n.awaited) < n.ackWait())
}
