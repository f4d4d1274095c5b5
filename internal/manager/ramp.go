package manager

import (
	"wattlease/internal/base/clock"
	"wattlease/internal/protocol/lease"
	"wattlease/internal/protocol/wire"
)

// ramp is the manager's part in bounding how fast the machine's draw rises.
type ramp struct {
	ramped bool       // see wire.Offer
	woke   clock.Time // from a pause in which its nodes may have fallen to their floors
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
