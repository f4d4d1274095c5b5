package manager

import (
	"slices"
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/policy/allocate"
)

// On a slow device a moved watt idles for seconds, and a slight write delays the one that follows it. So a node that has
// been written lately stays where it is, while its share is near. Its enclave asks for the difference; see asks.go.

const (
	// nearShare is that distance, as a part of the node's range. Half as much gains less, and three times as much loses work on small machines.
	nearShare = 0.02
	// stayFor bounds the stay, so a level that stands still gives every node exactly its share.
	stayFor = 5 * time.Second
	// stayWhileShort bounds a stay above the share, while other nodes' raises find no watts. None at all takes a quarter more writes than no bound.
	stayWhileShort = 3 * time.Second
)

// findSlow leaves out an enclave with nodes that keep their settings. After an outage it must have its whole share at once, or those would be cut.
func (e *enclave) findSlow() {
	exact := func(n *member) bool { return !allocate.WideMargins(n.Timing.Settle) || n.Keep }
	e.slow = len(e.members) > 0 && !slices.ContainsFunc(e.members, exact)
}

// mayStay reports whether the enclave's nodes may.
func (e *enclave) mayStay() bool {
	return e.slow && e.loose && !e.ramped() && e.grants.Fitted() && e.whole().unshared() == 0
}

// decideToStay is called whenever the node's share has changed.
func (n *member) decideToStay(now clock.Time) {
	e, share, offer := n.enclave, n.share(), n.lease.Offer()
	near := max(n.aboveShare(), -n.aboveShare()) < nearShare && share != offer && min(share, offer) > 0
	if n.stays = e.letsStay && near && !n.isBudgeted() && n.JobRange.Min == 0 && now.Sub(n.written) < n.longestStay(); n.stays {
		e.staying.add(n.rosterPlace)
	} else {
		e.staying.remove(n.rosterPlace)
	}
}

// longestStay keeps the band from swallowing margins and probes, which are about as wide as it is.
func (n *member) longestStay() time.Duration {
	switch rises := n.share() > n.lease.Offer(); {
	case rises && n.Floor+n.share() >= n.want(): // until it has its margin, it cannot show that it wants more
		return 0
	case !rises && slices.ContainsFunc(n.limits, func(l *limit) bool { return l.short }):
		return stayWhileShort
	}
	return stayFor
}

// reviewStays has this pass look at the nodes that stay.
func (e *enclave) reviewStays() {
	for place := range e.staying.all {
		e.reshared.add(place)
	}
}
