package grants

import (
	"slices"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/power"
	"wattlease/internal/protocol/lease"
	"wattlease/internal/protocol/wire"
)

// A lowering leaves a device with no timer the time for two writes. If one node misses its cut, the second
// write is the other nodes', so it must begin as soon as that shows, and long before the node's lease would end.

// longestDelivery is how long a cut may take to arrive, over three renewals. More would put off the other nodes' cuts, and less bring them at each loss.
const longestDelivery = 3 * lease.NodeRenewal

// mostCuts bounds those that are remembered for a device that takes none.
const mostCuts = 16

// slowCut is a grant that is under the device's setting, and under all earlier such grants.
type slowCut struct {
	headroom power.Watts
	sent     clock.Time
	seq      uint64
	arrived  bool
	followed bool // another write has landed since, so nothing higher than that is on its way
}

// noteCut comes before a grant's headroom becomes the node's granted.
func (n *Lease) noteCut(now clock.Time, headroom power.Watts) {
	switch last := len(n.cuts) - 1; {
	case headroom >= n.landed || n.terms.Timing.HasTimer():
		n.cuts = nil
	case last < 0 || headroom < n.cuts[last].headroom && last < mostCuts:
		n.cuts = append(n.cuts, slowCut{headroom: headroom, sent: now, seq: n.seq})
	}
}

// hearCut comes before a report's setting becomes the node's landed.
func (n *Lease) hearCut(r *wire.Report) {
	if len(n.cuts) == 0 {
		return
	}
	n.cuts = slices.DeleteFunc(n.cuts, func(c slowCut) bool { return max(c.headroom, n.granted) >= r.Landed })
	for i := range n.cuts {
		c := &n.cuts[i]
		if c.arrived = c.arrived || r.Awaits > c.seq; r.Landed != n.landed {
			c.followed = r.Landed < n.landed
		}
	}
}

// cutIsLate reports whether the node's oldest cut has not arrived in its time, or has not shown in the time of one write.
func (n *Lease) cutIsLate(now clock.Time) bool {
	if len(n.cuts) == 0 {
		return false
	}
	if !n.cuts[0].arrived {
		return now.Sub(n.cuts[0].sent) > longestDelivery
	}
	return now.Sub(n.cuts[0].sent) > lease.Settling(n.terms.Timing.Write)+lease.NodeRenewal
}

// WaitingCuts returns how many cuts of a device with no timer have yet to land. Another would wait behind those.
func (n *Lease) WaitingCuts() int { return len(n.cuts) }

// ifCutFails returns the headroom that the node is then left with.
func (n *Lease) ifCutFails() power.Watts {
	if n.cuts[0].followed {
		return min(n.landed, n.account.Sent())
	}
	return n.account.Sent()
}

// addMissedCuts counts such nodes as stuck, under a limit that does not fit. A cut that has waited
// behind another write may yet land in time, but it counts too, since its failure would show too late.
func (l *Limit) addMissedCuts(now clock.Time) {
	if l.ledger.Fits() {
		return
	}
	for _, n := range l.leases {
		if n.cutIsLate(now) {
			l.Stuck[&n.account] = max(l.StuckWith(n), n.ifCutFails())
		}
	}
}
