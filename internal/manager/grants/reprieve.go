package grants

import (
	"cmp"
	"slices"
	"time"

	"wattlease/internal/protocol/lease"
	"wattlease/internal/protocol/wire"
)

// A node that has been cut off for 2 s has 0.2 s of its lease left. If the grant that it then gets is a cut or a new
// floor, a slow device falls to its floor before that has landed: an agent extends no setting above its newest grant.
// So the node first gets a reprieve, which is the grant that its device has, with a later deadline.
//
// The ledger still holds those watts, since no cut has been acknowledged. A reprieve ends no later than that grant could
// have when it was last sent, so it needs no new word from the root, and a lowering is enforced within the same 5 s.

// slowWrite is the longest write that fits in what such a cut leaves of a lease.
const slowWrite = 100 * time.Millisecond

// reprieves is what a manager keeps of one run of a slow device's agent.
type reprieves struct {
	given  []Terms // whose bounds have not passed
	ending *Terms  // those in the device, if its last report showed too little time for another write, and their bound leaves enough
	seq    uint64  // of the last reprieve
}

// remember notes the terms of a grant.
func (n *Lease) remember(t Terms) {
	if n.Timing.Write <= slowWrite {
		return
	}
	n.reprieves.given = append(slices.DeleteFunc(n.reprieves.given, func(old Terms) bool {
		return old.bound <= n.anchors.Newest() || old.Floor == t.Floor && old.Headroom == t.Headroom
	}), t)
}

// watchDeadline takes in what a report says of the lease in the device.
func (n *Lease) watchDeadline(r *wire.Report) {
	n.reprieves.ending = nil
	landedBy := r.Clock.Add(lease.Landing(n.Timing))
	if r.Until <= r.Clock || r.Until >= landedBy {
		return
	}
	for _, t := range n.reprieves.given {
		if t.Floor == cmp.Or(r.Floor, n.Floor) && t.Headroom == r.Landed && t.bound >= landedBy {
			n.reprieves.ending = &t
		}
	}
}

// needsReprieve reports whether the node's next grant must wait until a report shows more time on its device.
func (n *Lease) needsReprieve() bool {
	t := n.reprieves.ending
	if t == nil || t.Floor == n.Floor && t.Headroom <= n.account.Offer() {
		return false
	}
	floorReserved := t.FloorVersion >= n.floorAcked && (t.FloorVersion == n.FloorVersion || n.FloorPending)
	return floorReserved && t.Headroom <= n.account.Sent()
}
