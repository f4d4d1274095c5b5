package manager

import (
	"cmp"
	"slices"
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/power"
	"wattlease/internal/manager/grants"
	"wattlease/internal/protocol/lease"
	"wattlease/internal/protocol/wire"
)

const (
	// resendGap spaces copies of a grant. More makes a lost one dearer, and less sends copies of those that are only slow.
	resendGap = 40 * time.Millisecond
	// largeRaise is the least that is sent a second time, unless a report has shown that it arrived. A node
	// that misses a raise has no reason to ask before its next renewal. Less costs more datagrams.
	largeRaise power.Watts = 300
	// roomWait is the longest that a grant waits for the rest of a raise. More saves grants, and leaves freed watts unused.
	roomWait = 8 * time.Millisecond
	// Calls start at the first gap and back off to the second, which trades a quick return against calls to the dead.
	minCallGap, maxCallGap = 50 * time.Millisecond, 400 * time.Millisecond
)

// sender decides when a node is sent a grant or a call. Its lease decides what a grant may say.
type sender struct {
	written     clock.Time // when a grant last changed its setting
	renewedLate clock.Time // when a keeping node last got a grant after it had gone unrenewed

	sent     sentGrant
	handle   wire.Handle // of its last report
	worth    power.Watts // of the change that waits in the backlog
	delivery delivery
	asked    bool       // the node has asked for a grant, and has not had it
	awaited  clock.Time // since when an acknowledgement has been due; 0 if none is
	heldBack clock.Time // since when a grant has waited for room; 0 if none does
	called   clock.Time
	callGap  time.Duration
	witness  bool // as in wire.Grant
}

type sentGrant struct {
	seq          uint64
	at           clock.Time
	headroom     power.Watts
	job          uint32
	floorVersion uint64
	anchor       clock.Time
	until        clock.Time
	ends         clock.Time // about when until is, on the manager's clock
	pace         time.Duration
	brief        bool // until is short of a whole term
	resend       bool // a large raise that no report has confirmed
}

// followAck takes in a report that acknowledges a grant, once the lease has.
func (n *member) followAck(now clock.Time, r *wire.Report, heard grants.Hearing) {
	e := n.enclave
	if r.Acked == n.sent.seq {
		n.sent.resend = false
		if r.Obeying { // an agent that has given watts back needs no grant to say the same
			n.sent.headroom = min(n.sent.headroom, r.Landed)
		}
	}
	awaited := !e.raises.waiting.empty() || n.Leaving != 0 || slices.ContainsFunc(n.limits, (*limit).awaited)
	if heard.Freed && awaited || heard.FloorTaken {
		e.dirty = true
	}
	if !n.owesAck() {
		n.awaited = 0
	} else if heard.Freed || heard.FloorTaken { // a cut may have queued behind that write
		n.awaited = now
	}
}

func (n *member) owesAck() bool { return n.lease.OwesCut() || n.lease.OwesFloor() }

// wentUnrenewed reports whether the node has been sent no grant for so long that its lease counts as overdue.
func (n *member) wentUnrenewed(now clock.Time) bool {
	return n.sent.ends.Sub(now) < lease.Foresight(n.Timing)
}

// serve sends the node whatever is due.
func (n *member) serve(now clock.Time) {
	e := n.enclave
	if n.sendWhatIsDue(now); n.isUnserved(now) || n.sent.brief { // the next confirmation may let it have more
		e.unsent.add(n.rosterPlace)
	} else {
		e.unsent.remove(n.rosterPlace)
	}
	e.readings[n.rosterPlace] = n.reading(now)
	n.setWorth(0)
	n.resetAlarm(now)
}

// isUnserved reports whether the node is due a grant that it has not been sent.
func (n *member) isUnserved(now clock.Time) bool {
	return (n.asked || n.changed()) && n.heardLately(now)
}

func (n *member) sendWhatIsDue(now clock.Time) {
	if n.lease.Released() {
		return
	}
	n.giveUpIfFallen(now)
	if !n.heardLately(now) {
		n.call(now)
		return
	}
	until, ok := n.lease.Deadline(now)
	if !ok {
		if n.Keep && n.awaited != 0 { // a cut that the outage overtook cannot be sent again, so the node is not at fault
			n.awaited = now
		}
		return
	}
	owed := n.owesAck()
	if !owed {
		n.awaited = 0
	}
	waited := now.Sub(n.sent.at) - n.leeway()
	ackLate := waited >= n.settling()+resendGap
	if ackLate && n.awaited != 0 {
		n.enclave.congestion.suspect(now)
	}
	cutMaybeLost, raiseMaybeLost := owed && ackLate, n.sent.resend && waited >= resendGap
	outOfDate := n.asked || n.changed() || until.Sub(n.sent.until) > silence
	if outOfDate || cutMaybeLost || raiseMaybeLost {
		n.grantOrHoldBack(now)
	}
}

// grantOrHoldBack lets a grant wait a moment if the rest of a raise is about to follow. Other
// nodes' cuts free watts a few at a time, and each would cost a grant.
func (n *member) grantOrHoldBack(now clock.Time) {
	cut := n.lease.Offer() < n.sent.headroom
	if n.belowShare() && !cut || n.isNew() && n.lease.Offer() == 0 {
		if n.heldBack = cmp.Or(n.heldBack, now); now < n.heldBackUntil() {
			return
		}
	}
	n.grant(now)
}

func (n *member) heldBackUntil() clock.Time {
	if n.isNew() {
		return n.heldBack.Add(firstWait)
	}
	return n.heldBack.Add(roomWait)
}

// changed reports whether the node's last grant is out of date.
func (n *member) changed() bool {
	return n.lease.Offer() != n.sent.headroom || n.FloorVersion != n.sent.floorVersion || n.jobTag() != n.sent.job
}

func (n *member) grant(now clock.Time) {
	e, g := n.enclave, &n.enclave.manager.grant
	offer := n.lease.Offer()
	if n.lease.Grant(now, g); n.lease.Offer() < offer {
		n.wake() // the raise that was withheld waits for room
	}
	n.payForGrant(now, g.Headroom)
	n.noteSetting(n.Floor + g.Headroom)
	if g.Headroom != n.sent.headroom {
		n.written = now
	}
	pace := e.pace()
	large := min(g.Headroom, n.want()-n.Floor) >= n.sent.headroom+largeRaise
	busy := pace > 0 || e.manager.backlog.behind
	if n.Keep && n.wentUnrenewed(now) {
		n.renewedLate = now
	}
	n.sent = sentGrant{
		seq: g.Seq, at: now, headroom: g.Headroom, job: n.jobTag(), floorVersion: n.FloorVersion,
		anchor: g.Anchor, until: g.Until, ends: n.lease.Heard().Add(g.Until.Sub(g.Anchor)), pace: pace, resend: large && !busy,
		brief: g.Until.Sub(g.Anchor) < lease.NodeTerm,
	}
	n.asked, n.heldBack = false, 0
	n.delivery.send(now, g.Seq)
	if g.Ack && n.awaited == 0 {
		n.awaited = now
	}
	e.manager.backlog.grants++
	g.Want, g.Job, g.Pace, g.Witness, g.Moved = n.shownWant(), n.jobTag(), pace, n.witness, n.Addr != n.listed
	g.Cause, g.AtMax, g.Ramped = n.cause(), !wire.Throttled(n.most()-g.Headroom, n.Range.Span()), e.ramped()
	n.askInGrant(now, g)
	g.Handle, g.Writes = n.handle, n.thrift.Budget.Tell(now)
	n.tellOfQuarantine(now, g)
	e.manager.out.Send(n.Addr, g)
}

// nextCall allows for an answer to the last that has not been read yet.
func (n *member) nextCall() clock.Time {
	return n.called.Add(n.callGap + n.enclave.pace() + n.enclave.manager.lateness.unread/4)
}

func (n *member) call(now clock.Time) {
	if n.Addr.IsValid() && (n.callGap == 0 || now >= n.nextCall()) {
		n.enclave.manager.backlog.grants++
		n.called, n.callGap = now, min(max(n.callGap*9/8, minCallGap), maxCallGap)
		call := &wire.Call{Node: n.Node, Serial: n.Serial, Fence: n.lease.Fence(), Timing: n.Timing, Joined: n.Joined, Wall: n.enclave.manager.welcome.Wall, Root: n.enclave.manager.listedLeader()}
		call.Misdated = n.enclave.manager.welcome.Misdated
		n.enclave.manager.out.Send(n.Addr, call)
		if n.listed != n.Addr && n.listed.IsValid() { // the last report may have been a dead run's, come late
			n.enclave.manager.out.Send(n.listed, call)
		}
	}
}
