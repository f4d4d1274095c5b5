package manager

import (
	"cmp"
	"slices"

	"wattlease/internal/base/clock"
)

// While wants keep changing, some cuts are always settling, and there is never room for every raise. Room goes
// by the size of a raise, so a middling one could wait for good. A node that has waited too long therefore goes first.

// raiseStarving gives room to the nodes that have been below their shares for twice as long as a cut may take.
func (e *enclave) raiseStarving(now clock.Time) {
	for _, l := range e.limits {
		l.starves = false
	}
	var starving []*member
	for _, n := range e.awake {
		if n.short != 0 && n.belowShare() && now.Sub(n.short) > 2*(n.settling()+overdue) {
			starving = append(starving, n)
		}
	}
	slices.SortStableFunc(starving, func(a, b *member) int { return cmp.Compare(a.short, b.short) })
	for _, n := range starving {
		if n.lease.Raise(n.share()); !n.belowShare() {
			continue
		}
		for _, l := range n.limits {
			l.starves = l.starves || l.Held() >= l.Offer()
		}
	}
}

// mustSettle reports whether a starving node waits for this node's last cut. A raise back into watts that are still
// held needs no room, so nodes that dip and rise faster than their cuts settle could keep their peaks for good.
func (n *member) mustSettle() bool {
	return n.lease.OwesCut() && slices.ContainsFunc(n.limits, func(l *limit) bool { return l.starves })
}

// noteWait keeps the time since which the node has been below its share.
func (n *member) noteWait(now clock.Time) {
	if n.short = cmp.Or(n.short, now); !n.belowShare() {
		n.short = 0
	}
}
