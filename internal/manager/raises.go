package manager

import (
	"slices"

	"wattlease/internal/base/clock"
	"wattlease/internal/manager/grants"
)

// completingRank is how many ranges a small raise that completes a want counts as. Behind all larger raises it
// would wait for as long as any cut is settling, and until it comes its node cannot show that it wants more.
const completingRank = 4

// raises are an enclave's nodes that are below their shares. While wants keep changing, some cuts are
// always settling, and there is never room for all. Room goes by size, and a raise gains as it waits.
type raises struct {
	waiting []*member // the longest waiting first
	batch   grants.Raises
}

// raise gives those nodes what room there is.
func (e *enclave) raise(now clock.Time) {
	r := &e.raises
	for _, n := range e.awake {
		if n.short == 0 && n.belowShare() {
			n.short, r.waiting = now, append(r.waiting, n)
		}
	}
	for _, l := range e.limits {
		l.starves = false
	}
	for _, n := range r.waiting {
		if !n.belowShare() {
			continue
		}
		if n.starves(now) {
			for _, l := range n.limits {
				l.starves = l.starves || l.Held() >= l.Offer()
			}
		} else if n.mustSettle() {
			continue
		}
		r.batch.Add(&n.Lease, n.target(), n.urgency(now))
	}
	r.batch.Make()
	r.waiting = slices.DeleteFunc(r.waiting, func(n *member) bool {
		if n.Offer() != n.sent.Headroom {
			n.list()
		}
		if !n.belowShare() {
			n.short = 0
		}
		return n.short == 0
	})
}

// urgency returns how many times its size the node's raise counts. It grows with the wait, or one of 300 W would stay behind newer and larger ones for good.
func (n *member) urgency(now clock.Time) float64 {
	waits := 1 + 2*float64(now.Sub(n.short))/float64(n.settling()+TurnGap)
	urgency := min(waits*waits, 1e6)
	if share, span := n.share(), n.Range.Span(); share-n.Offer() < span/8 && n.Floor+share == n.want() {
		return max(urgency, completingRank*float64(span)/float64(share-n.Offer()))
	}
	return urgency
}

// starves reports whether the node has been below its share for twice as long as a cut may take.
func (n *member) starves(now clock.Time) bool { return now.Sub(n.short) > 2*(n.settling()+overdue) }

// mustSettle reports whether a starving node waits for the node's last cut. A raise back into watts that are still held
// needs no room, so nodes that dip and rise faster than their cuts settle could keep their peaks for good.
func (n *member) mustSettle() bool {
	return n.Held() > n.Offer() && slices.ContainsFunc(n.limits, func(l *limit) bool { return l.starves })
}

func (n *member) belowShare() bool { return n.Offer() < n.share() }
