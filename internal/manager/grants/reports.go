package grants

import (
	"wattlease/internal/base/clock"
	"wattlease/internal/base/power"
	"wattlease/internal/protocol/lease"
	"wattlease/internal/protocol/wire"
)

// Kind says what a report is to its node's lease.
type Kind uint8

// Only the last three kinds change the lease.
const (
	Ignored Kind = iota // it is older than one that was heard, or its node has been released
	Unsure              // it would be the claim, but its agent cannot tell yet what the node holds
	Claim               // it is the node's first in this tenure
	Restart             // it is the first of a later run of the agent
	Routine
)

// Hearing says what a report has changed.
type Hearing struct {
	Kind       Kind
	Claimed    power.Watts // for a Claim, the headroom that is in the device
	Freed      bool        // the node holds less than before
	FloorTaken bool        // it acknowledges a newer floor, while the root waits for one
	CutLanded  bool        // a takeover may have come to fit
}

// Accepts reports whether a report comes from the node as this manager serves it. A second
// machine under the same name must not be heard: its word that it holds nothing would free
// the watts that the first is still drawing. A report under a revoked key is refused for the same reason.
func (n *Lease) Accepts(r *wire.Report) bool {
	listed := r.Hardware == n.terms.Hardware && r.Serial == n.terms.Serial && !(r.Untold && n.terms.Told) //nolint:staticcheck // it names the one case that is refused
	return listed && r.Fence == n.fence && r.Run != 0
}

// Hear takes in a report that the lease Accepts.
func (n *Lease) Hear(now clock.Time, r *wire.Report) Hearing {
	lease.Assert(n.Accepts(r), "only the listed machine is heard")
	h := Hearing{Kind: n.kindOf(r)}
	switch h.Kind {
	case Ignored, Unsure:
		return h
	case Claim:
		h.Claimed = n.takeClaim(now, r)
		n.stage, n.run = served, r.Run
	case Restart:
		n.run, n.anchors = r.Run, lease.Anchors[clock.Time]{}
	case Routine:
	}
	n.heard = now
	n.endForeignSetting(r)
	n.hearLanded(r)
	n.anchors.Hear(r.Clock, n.tenure.renewals.Next(), n.tenure.confirmed.Number)
	// A report that acknowledges no grant frees nothing: it may come from an agent
	// that restarted and forgot that this manager has a successor.
	if r.Acked != 0 {
		held := n.account.Held()
		n.account.Ack(r.Acked, max(r.Holding, n.unreplaced(r)))
		h.Freed = n.account.Held() < held
		if r.Keeps || !n.terms.Keep { // otherwise it would still fall at its deadline
			h.FloorTaken = n.terms.FloorPending && r.FloorVersion > n.floorAcked
			n.floorAcked = max(n.floorAcked, r.FloorVersion)
		}
	}
	if !allFitted(n.limits) {
		h.CutLanded = n.followClaim(r)
	}
	return h
}

func (n *Lease) kindOf(r *wire.Report) Kind {
	switch {
	case n.stage == released:
		return Ignored
	case n.stage != served && r.Unsure:
		// The claim must wait: an agent that restarted just after a cut from 3 kW to 2 kW would claim 2 kW,
		// and the difference would be given away while its node still draws it.
		return Unsure
	case n.stage != served:
		return Claim
	case r.Run != n.run:
		return Restart
	case r.Clock < n.anchors.Newest():
		return Ignored
	}
	return Routine
}
