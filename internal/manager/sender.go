package manager

import (
	"cmp"
	"net/netip"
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

// sender decides when a node is sent the grant that its lease allows, or a call. A mistake here can let a lease run out, but grants nothing.
type sender struct {
	addr     netip.AddrPort // where its last report came from, unless the roster has named another since
	sent     sentGrant
	asked    bool        // for a grant, and has not had it
	witness  bool        // as in wire.Grant
	awaited  clock.Time  // since when an acknowledgement has been due; 0 if none is
	heldBack clock.Time  // since when a grant has waited for room; 0 if none does
	stays    []wire.Stay // that wait for a grant to carry them

	called  clock.Time
	callGap time.Duration
}

// sentGrant is a node's last grant. Its Headroom follows what the node is known to have given up since.
type sentGrant struct {
	grants.Terms
	seq    uint64
	at     clock.Time
	pace   time.Duration
	job    uint32
	resend bool // a large raise that no report has confirmed
}

// noteAnswer takes in what a report says of the grants that were sent.
func (n *member) noteAnswer(now clock.Time, from netip.AddrPort, r *wire.Report, news grants.News) {
	n.addr, n.callGap, n.asked = from, 0, n.asked || r.Renew
	if news.Claim {
		n.sent.Headroom = news.Setting
	}
	if r.Acked == 0 {
		return
	}
	if r.Acked == n.sent.seq {
		n.sent.resend = false
		if r.Obeying { // an agent that has given watts back needs no grant to say the same
			n.sent.Headroom = min(n.sent.Headroom, r.Landed)
		}
	}
	if !n.owesAck() {
		n.awaited = 0
	} else if news.Freed || news.FloorTaken { // what is still owed was sent later
		n.awaited = now
	}
}

// serve sends the node whatever is due.
func (n *member) serve(now clock.Time) {
	if !n.heardLately(now) && !n.Released() {
		n.call(now)
	} else if next, ok := n.Next(now); ok && n.due(now, next) {
		n.send(now, next)
	}
}

// due reports whether the grant that the lease allows should go now.
func (n *member) due(now clock.Time, next grants.Terms) bool {
	if next.Reprieve { // one is enough, unless the node asks again
		return n.asked || !n.sent.Reprieve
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
	outOfDate := n.asked || n.changed() || next.Until.Sub(n.sent.Until) > nodeSilence
	return (outOfDate || cutMaybeLost || raiseMaybeLost) && !n.holdBack(now)
}

// resendAt returns the first time at which due may ask for a grant that says nothing new, or the node's watts may come to be stuck.
func (n *member) resendAt(now clock.Time) clock.Time {
	cutShort := n.Anchor().Add(lease.NodeTerm).Sub(n.sent.Until) > nodeSilence // the root's next word may allow more
	switch {
	case n.sent.resend || cutShort:
		return now
	case n.owesAck():
		return min(n.sent.at, cmp.Or(n.awaited, now)).Add(n.settling() + resendGap + n.sent.pace)
	}
	return clock.Never
}

// holdBack lets a grant wait a moment if the rest of a raise is about to follow. Other
// nodes' cuts free watts a few at a time, and each would cost a grant.
func (n *member) holdBack(now clock.Time) bool {
	cut := n.Offer() < n.sent.Headroom
	if !n.belowShare() || cut {
		return false
	}
	n.heldBack = cmp.Or(n.heldBack, now)
	end := n.heldBack.Add(roomWait)
	if now < end {
		n.enclave.due = min(n.enclave.due, end)
	}
	return now < end
}

// changed reports whether the node's last grant is out of date.
func (n *member) changed() bool {
	return n.Offer() != n.sent.Headroom || n.FloorVersion != n.sent.FloorVersion || n.jobTag() != n.sent.job
}

func (n *member) send(now clock.Time, t grants.Terms) {
	e, g := n.enclave, &n.enclave.manager.grant
	n.Issue(now, g)
	owed, pace := n.owesAck(), e.pace()
	large := min(t.Headroom, n.want()-n.Floor) >= n.sent.Headroom+largeRaise
	busy := pace > 0 || e.manager.backlog.behind
	n.sent = sentGrant{Terms: t, seq: g.Seq, at: now, job: n.jobTag(), pace: pace, resend: large && !busy}
	n.asked, n.heldBack = false, 0
	n.uptake.noteGrant(now)
	if owed && n.awaited == 0 {
		n.awaited = now
	}
	g.Want, g.Job, g.Pace, g.Witness, g.Ack, g.Ramped = n.want(), n.jobTag(), pace, n.witness, owed || n.balks(), e.ramped()
	g.Cause, g.Throttling, g.Dating, g.Stays = n.cause(), n.throttling(), e.manager.dating(now), n.takeStays()
	e.manager.out.Send(n.addr, g)
}

func (n *member) call(now clock.Time) {
	if n.addr.IsValid() && (n.callGap == 0 || now.Sub(n.called) >= n.callGap+n.enclave.pace()) {
		n.called, n.callGap = now, min(max(n.callGap*9/8, minCallGap), maxCallGap)
		call := &wire.Call{Node: n.Node, Serial: n.Serial, Fence: n.Fence()}
		n.enclave.manager.out.Send(n.addr, call)
		if n.Addr != n.addr && n.Addr.IsValid() { // the last report may have been a dead run's, come late
			n.enclave.manager.out.Send(n.Addr, call)
		}
	}
}
