package grants

import (
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/power"
	"wattlease/internal/protocol/lease"
	"wattlease/internal/protocol/wire"
)

// A lowering leaves a device with no timer the time for two writes. If one node misses its cut, the second
// write is the other nodes', so it must begin as soon as that shows, and long before the node's lease would end.

// longestDelivery is how long a cut may take to arrive, over three renewals. More would put off the other nodes' cuts, and less bring them at each loss.
const longestDelivery = 3 * lease.NodeRenewal

// slowCut is the oldest grant that is under the device's setting. It is zero if there is none.
type slowCut struct {
	sent    clock.Time
	seq     uint64
	queued  bool // another write was under way
	arrived bool
}

// noteCut comes before a grant's headroom becomes the node's granted.
func (n *Lease) noteCut(now clock.Time, headroom power.Watts) {
	if headroom >= n.landed {
		n.cut = slowCut{}
	} else if n.cut.sent == 0 {
		n.cut = slowCut{sent: now, seq: n.seq, queued: n.granted != n.landed || n.terms.FloorPending}
	}
}

// hearCut comes before a report's setting becomes the node's landed.
func (n *Lease) hearCut(r *wire.Report) {
	if n.cut.arrived = n.cut.arrived || r.Awaits > n.cut.seq; r.Landed < n.landed {
		n.cut = slowCut{}
	}
}

// missesCut reports whether a sound device would have shown its cut by now.
func (n *Lease) missesCut(now clock.Time) bool {
	var allowed time.Duration
	switch t := n.terms.Timing; {
	case n.cut.sent == 0 || t.HasTimer():
		return false
	case !n.cut.arrived:
		allowed = longestDelivery
	case n.cut.queued:
		allowed = lease.Landing(t) + lease.NodeRenewal
	default:
		allowed = lease.Settling(t.Write) + lease.NodeRenewal
	}
	return now.Sub(n.cut.sent) > allowed
}

// addMissedCuts counts such nodes as stuck, under a limit that does not fit.
func (l *Limit) addMissedCuts(now clock.Time) {
	if l.ledger.Fits() {
		return
	}
	for _, n := range l.leases {
		if n.missesCut(now) {
			l.Stuck[&n.account] = n.account.Sent()
		}
	}
}
