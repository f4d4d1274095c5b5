package manager

import (
	"wattlease/internal/base/clock"
	"wattlease/internal/base/power"
	"wattlease/internal/protocol/lease"
	"wattlease/internal/protocol/wire"
)

// ramp is the manager's part in bounding how fast the machine's draw rises.
type ramp struct {
	ramped bool        // see wire.Offer
	woke   clock.Time  // from a pause in which its nodes may have fallen to their floors
	fallen power.Watts // see wire.Summary
}

// hasFallen reports whether, under a ramp, the node's last grant has run out in silence.
func (n *member) hasFallen(now clock.Time) bool {
	if !n.enclave.ramped || n.sent.seq == 0 || n.heardLately(now) {
		return false
	}
	return n.anchors.Newest().Add(now.Sub(n.heard)) >= n.sent.until
}

// giveUp has the root take a fallen node's watts off the ramp. They stay held for a while yet, and
// would otherwise be drawn again in one jump: by the node if it came back, or else by others.
func (n *member) giveUp() {
	n.account.Lower(0)
	n.enclave.fallen, n.sent.headroom = n.enclave.fallen+n.sent.headroom, 0
}

// overslept reports whether, under a ramp, a pass must come before any grant.
func (e *enclave) overslept(now clock.Time) bool {
	return e.ramped && now.Sub(max(e.passed, e.began)) > lease.MayFall
}

// forgoStaleOffer gives up, after such a pause, every offer until the root has answered since. One from before
// a pause of 3.3 s is good for another second, and would take the nodes from their floors back up in one jump.
func (e *enclave) forgoStaleOffer(now clock.Time) {
	if e.overslept(now) {
		e.woke = now
	}
	if e.woke != 0 && e.confirmed.Sent < e.woke {
		e.accept(wire.PartOffer{Part: wire.Whole, Held: e.whole().counted, Shared: true})
	}
}
