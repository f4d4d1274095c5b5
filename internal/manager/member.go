package manager

import (
	"cmp"
	"net/netip"
	"slices"
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/power"
	"wattlease/internal/policy/allocate"
	"wattlease/internal/protocol/lease"
	"wattlease/internal/protocol/ledger"
	"wattlease/internal/protocol/wire"
)

const (
	// silence is how long a node may be unheard before it is called. Less calls nodes that are only
	// late, and more leaves a dead one's watts in the sharing for longer.
	silence = lease.NodeRenewal + 250*time.Millisecond
	// resendGap spaces copies of a grant. More makes a lost one dearer, and less sends copies of those that are only slow.
	resendGap = 40 * time.Millisecond
	// largeRaise is the least that is sent a second time, unless a report has shown that it arrived. A node
	// that misses a raise has no reason to ask before its next renewal. Less costs more datagrams.
	largeRaise power.Watts = 300
	// roomWait is the longest that a grant waits for the rest of a raise. More saves grants, and leaves freed watts unused.
	roomWait = 8 * time.Millisecond
	// overdue is how late an acknowledgement may be before a node's watts count as stuck. Less cuts its
	// neighbours for a mere hiccup, and more holds up those who wait for its watts.
	overdue = 150 * time.Millisecond
	// Calls start at the first gap and back off to the second, which trades a quick return against calls to the dead.
	minCallGap, maxCallGap = 50 * time.Millisecond, 400 * time.Millisecond
)

// member is a manager's view of one node.
type member struct {
	wire.Member
	listed    netip.AddrPort // the roster's; Addr follows its reports
	enclave   *enclave
	fence     lease.Fence
	account   *ledger.Account
	parts     wire.Parts // that limits follows
	limits    []*limit   // the enclave's own first, and the innermost last
	witness   bool
	inherited bool // a predecessor may have granted it watts

	awake     bool // it is in the enclave's list of those
	watched   bool // the same
	corrected bool // its need is not what its agent believes
	sharing   bool // its watts can be moved, as of the last pass that looked at it
	seat      allocate.Seat
	kept      power.Watts // outside the sharing, for its own use; see underFormerFloor
	uncovered power.Watts // by its last change of floor, under a ramp
	stuck     power.Watts // what its limits count for it
	short     clock.Time  // since when it has been below its share; 0 if it is not

	run       uint64 // 0 until it has answered
	heard     clock.Time
	heardFrom netip.AddrPort
	resident  resident
	anchors   lease.Anchors[clock.Time] // readings of its device's clock, in this run
	claimed   clock.Time                // the deadline in its first report
	claimedAt clock.Time                // its device's clock in that report
	// setting is the most above its floor that it may be set to. It is kept only until the
	// takeover has fitted: till then no grant is above the one before.
	setting power.Watts
	called  clock.Time
	callGap time.Duration

	draw  power.Watts
	soFar heardTally // its agent's last word of the open tally, unless that has been passed on
	outlook
	trough      trough
	departing   bool
	excused     bool
	within      bool
	floorAcked  uint64
	formerFloor power.Watts // the highest that its lease may have been granted above, until it has acknowledged the present one

	sent      sentGrant
	delivery  delivery
	reprieves reprieves
	evidence  evidence
	asked     bool       // for a grant, and has not had it
	awaited   clock.Time // since when an acknowledgement has been due; 0 if none is
	heldBack  clock.Time // since when a grant has waited for room; 0 if none does
	released  bool
	step      wire.Step // its progress, which the root waits for
	stepSent  bool
}

type sentGrant struct {
	seq          uint64
	at           clock.Time
	headroom     power.Watts
	job          uint32
	floorVersion uint64
	until        clock.Time
	ends         clock.Time // about when until is, on the manager's clock
	pace         time.Duration
	resend       bool // a large raise that no report has confirmed
}

// accepts reports whether a report comes from the node as this manager serves it. A second
// machine under the same name must not be heard: its word that it holds nothing would free
// the watts that the first is still drawing. Whoever has stolen a key that has since ended could say the same.
func (n *member) accepts(r *wire.Report) bool {
	served := r.Hardware == n.Hardware && r.Serial == n.Serial
	return served && r.Fence == n.fence && r.Run != 0
}

func (n *member) receive(now clock.Time, from netip.AddrPort, r *wire.Report) {
	e := n.enclave
	switch {
	case n.released, n.awaitsOtherLease(from, r):
		return
	case n.run == 0 && r.Unsure:
		// An agent that restarted just after a cut from 3 kW to 2 kW would claim 2 kW, and the
		// difference would be given away while its node still draws it. Its sensor counts all the same.
		n.hearEvidence(now, r)
		return
	case r.Run != n.run:
		n.meet(now, r)
	case r.Clock < n.anchors.Newest():
		return
	case !n.answering(now):
		n.wake()
	}
	n.Addr, n.heardFrom, n.heard, n.callGap = from, from, now, 0
	n.draw, n.departing, n.excused, n.within = r.Draw, r.Departing, r.Excused, r.Within
	n.followDelivery(now, r)
	n.reprieves.hear(r)
	n.hearEvidence(now, r)
	n.anchors.Hear(r.Clock, e.manager.renewals+1, e.confirmed.Number)
	// A report that acknowledges no grant frees nothing: it may come from an agent
	// that restarted and forgot that this manager has a successor.
	if r.Acked != 0 {
		n.acknowledge(now, r)
	}
	if !allFitted(n.limits) {
		n.followClaim(r)
	}
	news := n.observe(now, r)
	n.watchDraw(now, r)
	// A renewal does not wait for the next pass, unless that pass may change it.
	n.asked = n.asked || r.Renew
	if n.asked && !news {
		n.serve(now)
	}
	if n.asked {
		n.list()
	}
}

// meet takes in the first report of a run.
func (n *member) meet(now clock.Time, r *wire.Report) {
	e := n.enclave
	if n.run == 0 {
		n.claim(now, r)
	}
	n.run, n.anchors = r.Run, lease.Anchors[clock.Time]{}
	n.delivery = delivery{}
	n.wake()
	e.urgent = true
}

func (n *member) acknowledge(now clock.Time, r *wire.Report) {
	e, held := n.enclave, n.account.Held()
	n.account.Ack(r.Acked, r.Holding)
	if r.Acked == n.sent.seq {
		n.sent.resend = false
		if r.Obeying { // an agent that has given watts back needs no grant to say the same
			n.sent.headroom = min(n.sent.headroom, r.Landed)
		}
	}
	freed := n.account.Held() < held
	awaited := e.raiseWaits || n.Leaving != 0 || slices.ContainsFunc(n.limits, (*limit).awaited)
	floorTaken := n.FloorPending && r.FloorVersion > n.floorAcked
	if freed && awaited || floorTaken {
		e.dirty = true
	}
	n.floorAcked = max(n.floorAcked, r.FloorVersion)
	if !n.owesAck() {
		n.awaited = 0
	} else if freed {
		n.awaited = now
	}
}

// settling returns how long the node's device may take to obey a cut.
func (n *member) settling() time.Duration {
	return lease.Landing(n.Timing) + lease.Settling(n.Timing.Settle)
}

// most returns the headroom that takes the node to the hardware's highest setting.
func (n *member) most() power.Watts { return max(n.Range.Max-n.Floor, 0) }

func (n *member) owesAck() bool {
	return n.account.OwesAck() || n.FloorPending && n.floorAcked != n.FloorVersion
}

func (n *member) heardLately(now clock.Time) bool {
	return n.run != 0 && n.run == n.resident.run && now.Sub(n.heard) < silence+n.sent.pace
}

// lost reports whether the node has been unserved, or has owed an acknowledgement,
// for so long that it can have no use for its offer.
func (n *member) lost(now clock.Time) bool {
	term := lease.Stretch(lease.NodeTerm)
	return now.Sub(n.lastServed()) > term || n.awaited != 0 && now.Sub(n.awaited) > term+n.settling()
}

// answering reports whether the node's watts can be moved now.
func (n *member) answering(now clock.Time) bool {
	return n.served(now) && (n.awaited == 0 || now.Sub(n.awaited) < n.settling()+overdue+n.sent.pace)
}

// serve sends the node whatever is due.
func (n *member) serve(now clock.Time) {
	if n.released {
		return
	}
	n.giveUpIfFallen(now)
	if !n.heardLately(now) {
		n.call(now)
		return
	}
	// An offer that has come since the last pass may be lower than the nodes' offers together.
	// Renewing those would let a lowering's old watts outlast its 5 s.
	if !n.account.Sendable() {
		return
	}
	until, ok := n.deadline()
	if !ok || n.Floor < n.Range.Min { // its device takes no floor that low, and a higher one is not yet reserved
		return
	}
	owed := n.owesAck()
	if !owed {
		n.awaited = 0
	}
	waited := now.Sub(n.sent.at) - n.sent.pace
	ackLate := waited > n.settling()+resendGap
	if ackLate && n.awaited != 0 {
		n.enclave.congestion.suspect(now)
	}
	cutMaybeLost, raiseMaybeLost := owed && ackLate, n.sent.resend && waited > resendGap
	outOfDate := n.asked || n.changed() || until.Sub(n.sent.until) > silence
	if outOfDate || cutMaybeLost || raiseMaybeLost {
		n.grantOrHoldBack(now, until)
	}
}

// grantOrHoldBack lets a grant wait a moment if the rest of a raise is about to follow. Other
// nodes' cuts free watts a few at a time, and each would cost a grant.
func (n *member) grantOrHoldBack(now, until clock.Time) {
	cut := n.account.Offer() < n.sent.headroom
	paced := n.enclave.pace() > 0 // the next pass may then be too far off for a renewal to wait
	if n.belowShare() && !cut && !paced {
		n.heldBack = cmp.Or(n.heldBack, now)
		if end := n.heldBack.Add(roomWait); now < end {
			n.enclave.due = min(n.enclave.due, end)
			return
		}
	}
	n.grant(now, until)
}

// changed reports whether the node's last grant is out of date.
func (n *member) changed() bool {
	return n.account.Offer() != n.sent.headroom || n.FloorVersion != n.sent.floorVersion || n.jobTag() != n.sent.job
}

// deadline returns how far the node's lease may run, on its device's clock.
func (n *member) deadline() (clock.Time, bool) {
	e := n.enclave
	_, ok := n.anchors.Confirmed(e.confirmed.Number)
	until := min(n.anchors.Newest().Add(lease.NodeTerm), n.latestDeadline())
	return until, ok && e.wired() && until > n.anchors.Newest()
}

// latestDeadline returns how far the root's word lets the node's lease run, however lately the node was heard.
func (n *member) latestDeadline() clock.Time {
	confirmed, _ := n.anchors.Confirmed(n.enclave.confirmed.Number)
	until := confirmed.Add(lease.RootTerm)
	if !allFitted(n.limits) {
		until = min(until, n.claimed)
	}
	return until
}

func (n *member) grant(now, until clock.Time) {
	e, seq, owed := n.enclave, n.sent.seq+1, n.owesAck()
	expiry := n.heard.Add(lease.Stretch(lease.NodeTerm))
	headroom := n.account.Send(seq, n.most(), expiry)
	pace := e.pace()
	large := min(headroom, n.want()-n.Floor) >= n.sent.headroom+largeRaise
	busy := pace > 0 || e.manager.backlog.behind
	n.sent = sentGrant{
		seq: seq, at: now, headroom: headroom, job: n.jobTag(), floorVersion: n.FloorVersion,
		until: until, ends: n.heard.Add(until.Sub(n.anchors.Newest())), pace: pace, resend: large && !busy,
	}
	n.asked, n.heldBack = false, 0
	n.delivery.send(now, seq)
	if owed && n.awaited == 0 {
		n.awaited = now
	}
	e.manager.backlog.grants++
	g := &e.manager.grant
	*g = wire.Grant{
		Node: n.Node, Serial: n.Serial, Run: n.run, Fence: n.fence, Seq: seq, Enclave: e.tenure.Enclave, Manager: e.tenure.Manager,
		Floor: n.Floor, FloorVersion: n.FloorVersion, Headroom: headroom, Want: n.belief.Want, Job: n.jobTag(),
		Until: until, Anchor: n.anchors.Newest(), Pace: n.sent.pace, Witness: n.witness, Ack: owed, Ramped: e.ramped(), Cause: n.cause(),
		RootTicks: e.manager.rootTicks(now), Scarce: slices.ContainsFunc(n.limits, (*limit).isScarce), Tight: e.tight, Timing: n.Timing,
		Reprieve: n.reprieve(headroom, until, expiry), Moved: n.Addr != n.listed, AtMax: !wire.Throttled(n.most()-headroom, n.Range.Span()),
	}
	e.manager.out.Send(n.Addr, g)
}

func (n *member) call(now clock.Time) {
	if n.Addr.IsValid() && (n.callGap == 0 || now.Sub(n.called) >= n.callGap+n.enclave.pace()) {
		n.called, n.callGap = now, min(max(n.callGap*9/8, minCallGap), maxCallGap)
		call := &wire.Call{Node: n.Node, Serial: n.Serial, Fence: n.fence, Timing: n.Timing, Wall: n.enclave.manager.welcome.Wall, Root: n.enclave.manager.listedLeader()}
		n.enclave.manager.out.Send(n.Addr, call)
		if n.listed != n.Addr && n.listed.IsValid() { // the last report may have been a dead run's, come late
			n.enclave.manager.out.Send(n.listed, call)
		}
	}
}

// release reports whether a leaving node is known to hold nothing. From then on
// it gets no grant, not even of its floor, which its next enclave may change.
func (n *member) release(now clock.Time) bool {
	known := !n.unclaimed() || n.enclave.whole().takeover.over
	shown := !n.unproven(now) // no other manager would know to wait for its sensor
	empty := n.Leaving != 0 && known && n.account.Held() == 0 && shown
	n.released = n.released || empty
	return n.released
}
