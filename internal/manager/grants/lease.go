package grants

import (
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/power"
	"wattlease/internal/protocol/lease"
	"wattlease/internal/protocol/ledger"
	"wattlease/internal/protocol/wire"
)

// A lease goes through these stages:
//
//	unclaimed ─┬─ first report ─▶ served ─ leaving, and holds nothing ─▶ released
//	unheard ───┘
//
// A leaving node that never reports is released too: at once if it is unheard, and once a predecessor's grant has ended if it is unclaimed.
type leaseStage uint8

const (
	unclaimed leaseStage = iota // it may have watts from a predecessor, which the reserve covers
	unheard                     // it joined in this tenure, and so with nothing
	served                      // its account has all that it may hold
	released                    // it gets no more grants, not even of its floor, which its next enclave may change
)

// Lease is what one node may hold, and until when.
type Lease struct {
	tenure  *Tenure
	stage   leaseStage
	account ledger.Account
	limits  []*Limit   // the enclave's own first, and the innermost last
	parts   wire.Parts // the parts that limits was made from

	run        uint64                    // of the agent that is served; 0 until one has reported
	heard      clock.Time                // when its newest report came
	anchors    lease.Anchors[clock.Time] // readings of its device's clock, in this run
	seq        uint64                    // of the last grant
	granted    power.Watts               // by that
	raised     clock.Time                // when a grant was last above the one before; 0 for never
	floorAcked uint64                    // the newest version of its floor that its device has taken
	succeeded  clock.Time                // when the next machine first answered at its address; 0 for never
	foreign    bool                      // it keeps another enclave's headroom, and is granted only its floor until that is gone

	fence   lease.Fence
	terms   wire.Member // as the roster lists the node
	claim   claim
	cuts    []slowCut
	landed  power.Watts   // above its floor, as last reported
	obeyed  clock.Time    // when a report last showed that to be within its offer, or to have fallen
	lasts   time.Duration // how long that had left then
	allowed []allowance   // for reprieves; headroom falls along it, and the deadlines rise

	limitsRoom  [3]*Limit
	allowedRoom [6]allowance
}

// Admit returns the lease of a node that is new in the roster. Pass it to SetRoster, and do not copy it afterwards.
func (t *Tenure) Admit(m wire.Member) Lease {
	n := Lease{tenure: t, terms: m, fence: t.name.Fence, stage: unheard}
	n.fence.Revision = max(n.fence.Revision, m.Joined)
	if n.Inherited() {
		n.stage = unclaimed
	}
	return n
}

// SetTerms takes in a newer roster's line for the node.
func (n *Lease) SetTerms(m wire.Member) {
	if m.Hardware != n.terms.Hardware || m.Serial != n.terms.Serial {
		// The agent that was heard may not take the new range, and lacks the new key, so it counts as silent.
		n.heard = n.heard.Add(-lease.NodeTerm)
	}
	n.terms = m
}

// Dismiss forgets a node that has left the roster, and so has been released.
func (n *Lease) Dismiss() { n.account.Close() }

// Fence returns the fence under which the node is served.
func (n *Lease) Fence() lease.Fence { return n.fence }

// Limits returns those that the node is under, the enclave's own first and the innermost last.
func (n *Lease) Limits() []*Limit { return n.limits }

// Inherited reports whether the node was in the enclave before this tenure began.
func (n *Lease) Inherited() bool { return n.terms.Joined <= n.tenure.name.Fence.Revision }

// Unclaimed reports whether the node may have watts from a predecessor that it has not yet reported.
func (n *Lease) Unclaimed() bool { return n.stage == unclaimed }

// Released reports whether the node may join another enclave.
func (n *Lease) Released() bool { return n.stage == released }

// Run returns the run of the agent that is served, or 0 if none has reported.
func (n *Lease) Run() uint64 { return n.run }

// Heard returns when that agent last reported.
func (n *Lease) Heard() clock.Time { return n.heard }

// Offer returns the headroom that the node's next grant may carry.
func (n *Lease) Offer() power.Watts { return n.account.Offer() }

// Granted returns the most that the node may have from the grants so far.
func (n *Lease) Granted() power.Watts { return n.account.Sent() }

// Held returns the larger of Offer and Granted.
func (n *Lease) Held() power.Watts { return n.account.Held() }

// Most returns the headroom that takes the node to its highest setting.
func (n *Lease) Most() power.Watts { return max(n.terms.Range.Max-n.terms.Floor, 0) }

// OwesCut reports whether the node may have watts that it has been asked to give up.
func (n *Lease) OwesCut() bool { return n.account.OwesAck() }

// OwesFloor reports whether the root waits for a floor that the node has yet to acknowledge.
func (n *Lease) OwesFloor() bool { return n.terms.FloorPending && n.floorAcked != n.terms.FloorVersion }

// Lower cuts the node's offer to a target, if it is above that. What it was granted stays held.
func (n *Lease) Lower(target power.Watts) { n.account.Lower(max(target, 0)) }

// Distrust says whether the node's device is in quarantine. No other node is then raised into the range that it may draw.
// A takeover's reserve does that for an unclaimed node with a hold, and may never end.
func (n *Lease) Distrust(quarantined bool) {
	var aside power.Watts
	if reserved := n.Unclaimed() && n.terms.Hold != 0 && n.tenure.whole().Reserve() > 0; quarantined && !reserved {
		aside = n.Most()
	}
	n.account.SetAside(aside)
}

// Raise lifts the node's offer towards a target, as far as there is room.
func (n *Lease) Raise(target power.Watts) {
	if n.mayRise() {
		n.account.Raise(target)
	}
}

// BesideReserves returns as much of a target as leaves the other nodes in quarantine their ranges.
// Raise gives a node in quarantine more than that, or two that a limit has no room for could never be tested.
func (n *Lease) BesideReserves(target power.Watts) power.Watts {
	return n.account.BesideOthers(target, n.Offer())
}

// mayRise holds raises back until the roster says which nodes a new circuit has, since a raise could pass that circuit's limit.
// Say that the root counts 1.5 kW for the new part, which is all that the enclave held then, and the enclave's offer
// has since risen to 3 kW. A raise made now would be granted when the roster arrived, before the part had room for it.
func (n *Lease) mayRise() bool { return !n.foreign && n.stage == served && n.tenure.Wired() }

// Deadline returns how far a grant made now would run, on the device's clock, and whether one may be made.
func (n *Lease) Deadline(now clock.Time) (until clock.Time, ok bool) {
	// The root's newest offer may be lower than the sum of the nodes' offers, until Fit has run.
	// Renewing the nodes meanwhile would let the old watts outlast a lowering's 5 s.
	if n.stage != served || now.Sub(n.heard) >= lease.NodeTerm || !n.account.Sendable() {
		return 0, false
	}
	_, confirmed := n.anchors.Confirmed(n.tenure.confirmed.Number)
	until = min(n.anchors.Newest().Add(lease.NodeTerm), n.latestDeadline())
	floorFits := n.terms.Floor >= n.terms.Range.Min // or its device takes no floor that low, and a higher one is not yet reserved
	return until, confirmed && n.tenure.Wired() && floorFits && until > n.anchors.Newest()
}

// latestDeadline returns the latest deadline that the root's last confirmation allows for this node.
func (n *Lease) latestDeadline() clock.Time {
	confirmed, _ := n.anchors.Confirmed(n.tenure.confirmed.Number)
	until := confirmed.Add(lease.RootTerm)
	if !allFitted(n.limits) {
		until = min(until, n.claim.until)
	}
	return until
}

// Grant counts the node's offer as granted, and sets g to the grant. It may lower the offer first. Deadline must have allowed one.
func (n *Lease) Grant(now clock.Time, g *wire.Grant) {
	until, ok := n.Deadline(now)
	lease.Assert(ok, "a grant is made only when its deadline allows one")
	n.withholdRaise(now)
	owed, expiry := n.OwesCut() || n.OwesFloor(), n.heard.Add(lease.Stretch(lease.NodeTerm))
	n.seq++
	headroom := n.account.Send(n.seq, n.Most(), expiry)
	lease.Assert(headroom <= n.account.Sent(), "granted watts are held")
	if headroom > n.granted {
		n.raised = now
	}
	n.noteCut(now, headroom)
	n.granted = headroom
	m := &n.terms
	*g = wire.Grant{
		Node: m.Node, Serial: m.Serial, Run: n.run, Fence: n.fence, Seq: n.seq, Enclave: n.tenure.name.Enclave, Manager: n.tenure.name.Manager,
		Floor: m.Floor, FloorVersion: m.FloorVersion, Headroom: headroom, Timing: m.Timing,
		Until: until, Anchor: n.anchors.Newest(), Ack: owed, Reprieve: n.reprieve(headroom, until, expiry), Held: m.Hold != 0, Keep: m.Keep,
	}
	lease.Assert(g.Reprieve.Headroom <= n.account.Sent(), "reprieved watts are held")
}

// Release lets a leaving node go, if it is known to hold nothing.
func (n *Lease) Release() {
	known := n.stage != unclaimed || n.tenure.whole().takeover.stage == over || n.tenure.waitedOut && !n.overstays()
	if n.terms.Leaving != 0 && known && n.account.Held() == 0 {
		n.stage = released
	}
}
