package manager

import (
	"cmp"
	"net/netip"
	"slices"
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/power"
	"wattlease/internal/manager/grants"
	"wattlease/internal/policy/allocate"
	"wattlease/internal/protocol/lease"
	"wattlease/internal/protocol/wire"
)

const (
	// nodeSilence is how long a node may be unheard before it is called. Less calls nodes that are only
	// late, and more leaves a dead one's watts in the sharing for longer.
	nodeSilence = lease.NodeRenewal + 250*time.Millisecond
	// overdue is how late an acknowledgement may be before a node's watts count as stuck. Less cuts its
	// neighbours for a mere hiccup, and more holds up those who wait for its watts.
	overdue = 150 * time.Millisecond
)

// member is a manager's view of one node. Its Lease says what it may be sent, its sender when, and the rest what it should have.
type member struct {
	grants.Lease
	sender
	enclave *enclave
	place   int      // in its roster
	limits  []*limit // as in its Lease

	awake   bool // the enclave's next pass looks at it
	sharing bool // its watts can be moved, as of the last pass that looked at it
	seat    allocate.Seat
	short   clock.Time  // since when its offer has been below its share; 0 if it is not
	stuck   power.Watts // what its limits count for it

	// From its last report.
	draw, measured                        power.Watts // they differ only in shadow; see wire.Report
	departing, overdrawn, within, untried bool
	landed                                landing

	trough trough
	uptake uptake
	trial  clock.Time // on its device's clock: only what its sensor has seen since answers a poll

	step     wire.Step // its progress, which the root waits for
	stepSent bool

	outlook
}

func (n *member) receive(now clock.Time, from netip.AddrPort, r *wire.Report) {
	e := n.enclave
	answering, balked, unclaimed := n.answering(now), n.balks(), n.Unclaimed()
	evidence := n.owesEvidence() && r.Clock >= n.evidenceFrom()
	news, ok := n.Hear(now, r)
	if !ok {
		return
	}
	if unclaimed {
		n.noteClaim(r)
	}
	if news.NewRun {
		n.trial = r.Clock.Add(lease.Settling(n.Timing.Settle)) // a new agent judges no reading from before that
		n.uptake, e.urgent = uptake{}, true
	}
	e.urgent = e.urgent || r.Overdrawn && !n.overdrawn // only the root can cut the others
	n.measured = cmp.Or(r.Measured, r.Draw)
	n.draw, n.departing, n.overdrawn, n.within, n.untried = r.Draw, r.Departing, r.Overdrawn, r.Within, r.Untried
	n.noteAnswer(now, from, r, news)
	awaited := news.Freed && (len(e.raises.waiting) > 0 || n.Leaving != 0 || slices.ContainsFunc(n.limits, (*limit).awaited))
	if awaited || news.FloorTaken || evidence {
		e.hurry()
	}
	if news.NewRun || !answering || news.Landed {
		n.wake()
	}
	wantMayChange := n.observe(now, r)
	if wantMayChange {
		n.wake()
	}
	n.watchDraw(now, r)
	if n.uptake.noteReport(r); n.balks() != balked {
		n.wake()
	}
	// A renewal does not wait for the next pass, unless that pass may change it.
	if n.asked && !wantMayChange {
		if e.overslept(now) {
			e.pass(now, false)
		}
		n.serve(now)
	}
	if n.asked {
		n.list()
	}
	if !n.awake {
		n.setAlarm(now)
	}
}

// settling returns how long the node's device may take to obey a cut.
func (n *member) settling() time.Duration {
	return lease.Landing(n.Timing) + lease.Settling(n.Timing.Settle)
}

func (n *member) owesAck() bool { return n.Held() > n.Offer() || n.FloorPending && !n.HasFloor() }

func (n *member) heardLately(now clock.Time) bool {
	return n.Met() && now.Sub(n.Heard()) < nodeSilence+n.sent.pace
}

// lost reports whether the node has been silent, or has owed an acknowledgement,
// for so long that it can have no use for its offer.
func (n *member) lost(now clock.Time) bool {
	term := lease.Stretch(lease.NodeTerm)
	return now.Sub(n.Heard()) > term || n.awaited != 0 && now.Sub(n.awaited) > term+n.settling()
}

// answering reports whether the node's watts can be moved now.
func (n *member) answering(now clock.Time) bool {
	// Its agent waits out the settling on its own clock.
	return n.heardLately(now) && (n.awaited == 0 || now.Sub(n.awaited) < lease.Stretch(n.settling())+overdue+n.sent.pace)
}
