package grants

import (
	"wattlease/internal/base/clock"
	"wattlease/internal/base/power"
	"wattlease/internal/protocol/lease"
	"wattlease/internal/protocol/ledger"
	"wattlease/internal/protocol/wire"
)

// Lease is one node's entry in the books.
type Lease struct {
	wire.Member // as in the roster; only Update may change it

	books     *Books
	fence     lease.Fence
	account   ledger.Account
	parts     wire.Parts // that limits follows
	limits    []*Limit   // the enclave's own first, and the innermost last
	inherited bool       // a predecessor may have granted it watts
	released  bool

	run        uint64 // 0 until it has answered
	heard      clock.Time
	anchors    lease.Anchors[clock.Time] // readings of its device's clock, in this run
	seq        uint64                    // of its last grant
	floorAcked uint64

	claim     claim
	reprieves reprieves
}

// Admit opens the lease of a node that is new to the roster.
func (b *Books) Admit(m wire.Member) Lease {
	n := Lease{Member: m, books: b, fence: b.tenure.Fence, inherited: m.Joined <= b.tenure.Fence.Revision}
	n.fence.Revision = max(n.fence.Revision, m.Joined)
	return n
}

// Update takes in what a newer roster says of the node.
func (n *Lease) Update(m wire.Member) {
	if m.Hardware != n.Hardware || m.Serial != n.Serial {
		// The agent that was heard may not take the new range, and lacks the new key, so it counts as silent.
		n.heard = n.heard.Add(-lease.NodeTerm)
	}
	n.Member = m
}

// Close forgets a node that the roster no longer has. The root leaves it out only once it has been released.
func (n *Lease) Close() { n.account.Close() }

// Accepts reports whether a report comes from the node as this manager serves it. A second
// machine under the same name must not be heard: its word that it holds nothing would free
// the watts that the first is still drawing. Whoever has stolen a key that has since ended could say the same.
func (n *Lease) Accepts(r *wire.Report) bool {
	served := r.Hardware == n.Hardware && r.Serial == n.Serial
	return served && r.Fence == n.fence && r.Run != 0
}

// News is what a report has changed.
type News struct {
	Claim      bool        // it is the node's first in this tenure
	Setting    power.Watts // what that claim may be renewed at
	NewRun     bool
	Freed      bool // the node holds less
	FloorTaken bool // it has a floor that the root waits for
	Landed     bool // a cut has landed that brings a takeover nearer to fitting
}

// Hear takes in a report that the lease Accepts. It returns false for one that must be ignored.
func (n *Lease) Hear(now clock.Time, r *wire.Report) (news News, ok bool) {
	switch {
	case n.released:
		return news, false
	case n.run == 0 && r.Unsure:
		// An agent that restarted just after a cut from 3 kW to 2 kW would claim 2 kW, and the
		// difference would be given away while its node still draws it.
		return news, false
	case r.Run != n.run:
		if n.run == 0 {
			news.Claim, news.Setting = true, n.takeClaim(now, r)
		}
		n.run, n.anchors = r.Run, lease.Anchors[clock.Time]{}
		n.reprieves.given, news.NewRun = nil, true
	case r.Clock < n.anchors.Newest():
		return news, false
	}
	n.heard = now
	n.anchors.Hear(r.Clock, n.books.renewals.sent+1, n.books.confirmed.Number)
	// A report that acknowledges no grant frees nothing: it may come from an agent
	// that restarted and forgot that this manager has a successor.
	if r.Acked != 0 {
		held := n.account.Held()
		n.account.Ack(r.Acked, r.Holding)
		news.Freed, news.FloorTaken = n.account.Held() < held, n.FloorPending && r.FloorVersion > n.floorAcked
		if r.Acked >= n.reprieves.seq { // or a reprieve that is on its way may bring the old floor back
			n.floorAcked = max(n.floorAcked, r.FloorVersion)
		}
	}
	if !allFitted(n.limits) {
		news.Landed = n.followClaim(r)
	}
	n.watchDeadline(r)
	return news, true
}

// Lower cuts the node's offer to a target. What it has been granted stays held.
func (n *Lease) Lower(target power.Watts) { n.account.Lower(max(target, 0)) }

// Terms are what a grant sets a device to.
type Terms struct {
	Floor        power.Watts
	FloorVersion uint64
	Headroom     power.Watts
	Until        clock.Time // on the device's clock
	Reprieve     bool

	bound clock.Time // the latest deadline that the root's word allows them
}

// Next returns what the node may be granted now, if anything.
func (n *Lease) Next(now clock.Time) (t Terms, ok bool) {
	if n.released || now.Sub(n.heard) >= lease.NodeTerm {
		return t, false
	}
	// An offer of the root's may have come that is lower than the nodes' offers together.
	// Renewing those would let a lowering's old watts outlast its 5 s.
	if !n.account.Sendable() {
		return t, false
	}
	bound, ok := n.bound()
	if !ok || n.Floor < n.Range.Min { // its device takes no floor that low, and a higher one is not yet reserved
		return t, false
	}
	t = Terms{Floor: n.Floor, FloorVersion: n.FloorVersion, Headroom: min(n.Offer(), n.Most()), bound: bound}
	if n.needsReprieve() {
		t = *n.reprieves.ending
		t.Reprieve = true
	}
	t.Until = min(n.anchors.Newest().Add(lease.NodeTerm), t.bound)
	return t, true
}

// bound returns how far the root's word lets the node's lease run, on its device's clock.
func (n *Lease) bound() (clock.Time, bool) {
	confirmed, ok := n.anchors.Confirmed(n.books.confirmed.Number)
	until := confirmed.Add(lease.RootTerm)
	if !allFitted(n.limits) {
		until = min(until, n.claim.until)
	}
	return until, ok && n.books.Wired() && until > n.anchors.Newest()
}

// Issue records the grant that Next allows, and writes it into g. The caller adds only what does not bind the device.
func (n *Lease) Issue(now clock.Time, g *wire.Grant) {
	t, ok := n.Next(now)
	assert(ok, "a grant is issued only when one is allowed")
	n.seq++
	expiry := n.heard.Add(lease.Stretch(lease.NodeTerm)) // by then it is sure to have run out, on the manager's clock
	if t.Reprieve {
		n.reprieves.seq = n.seq
		n.account.Repeat(n.seq, t.Headroom, expiry)
	} else {
		n.account.Send(n.seq, t.Headroom, expiry)
		n.remember(t)
	}
	assert(0 <= t.Headroom && t.Headroom <= n.account.Sent() && t.Headroom <= n.Held(), "granted watts are held")
	tenure := &n.books.tenure
	*g = wire.Grant{
		Node: n.Node, Serial: n.Serial, Run: n.run, Fence: n.fence, Seq: n.seq, Enclave: tenure.Enclave, Manager: tenure.Manager,
		Floor: t.Floor, FloorVersion: t.FloorVersion, Headroom: t.Headroom, Until: t.Until, Anchor: n.anchors.Newest(),
	}
}

// Release reports whether a leaving node is known to hold nothing. From then on
// it gets no grant, not even of its floor, which its next enclave may change.
func (n *Lease) Release() bool {
	known := !n.Unclaimed() || n.books.whole().takeover.stage == released
	empty := n.Leaving != 0 && known && n.account.Held() == 0
	n.released = n.released || empty
	return n.released
}

// Released returns what Release last did.
func (n *Lease) Released() bool { return n.released }

// HasFloor reports whether the node has acknowledged the floor that the roster names.
func (n *Lease) HasFloor() bool { return n.floorAcked == n.FloorVersion }

// Offer returns the headroom that the node's next grant may carry.
func (n *Lease) Offer() power.Watts { return n.account.Offer() }

// Held returns the most headroom that the node may still have. It is above Offer until a cut is acknowledged.
func (n *Lease) Held() power.Watts { return n.account.Held() }

// Most returns the headroom that takes the node to the hardware's highest setting.
func (n *Lease) Most() power.Watts { return max(n.Range.Max-n.Floor, 0) }

// Fence returns the one that the node must report under.
func (n *Lease) Fence() lease.Fence { return n.fence }

// Limits returns those that the node is under: the enclave's own first, and the innermost last.
func (n *Lease) Limits() []*Limit { return n.limits }

// Met reports whether the node has answered in this tenure.
func (n *Lease) Met() bool { return n.run != 0 }

// Heard returns when the node last did, on the manager's clock.
func (n *Lease) Heard() clock.Time { return n.heard }

// Anchor returns what its device's clock read in that report.
func (n *Lease) Anchor() clock.Time { return n.anchors.Newest() }
