package manager

import (
	"wattlease/internal/base/clock"
	"wattlease/internal/base/power"
	"wattlease/internal/policy/allocate"
)

// demand is a node's part in the sharing, which ends in a target for its lease.
type demand struct {
	returned bool // it has come back to the sharing with watts, and the level may still be one that was found without it
	outlook
	thrifty
	trough     trough
	limits     []*limit // the enclave's own first, and the innermost last
	limitsRoom [3]*limit
	seat       allocate.Seat

	stays     bool        // see band.go
	sharing   bool        // its watts can be moved, as of the last pass that looked at it
	corrected bool        // its need is not its want, as under a ramp
	stuck     power.Watts // what its limits count for it outside the sharing
	kept      power.Watts // the part of stuck that it may be granted; see underFormerFloor
	lapsed    power.Watts // what it had when its lease ran out, as far as a ramp still counts that
	offRamp   power.Watts // its part of wire.Summary.OffRamp
	uncovered power.Watts // what its last change of floor added to a ramp
	caught    clock.Time  // when a review first found it in quarantine; 0 if it is not
}

// review decides whether the node shares in the offer, or its watts are stuck.
func (n *member) review(now clock.Time) {
	n.giveUpIfFallen(now)
	n.followReturn(now)
	least, most := n.JobRange.Above(n.Floor, n.lease.Most())
	if n.Leaving != 0 || n.lost(now) && !n.Keep { // one that keeps must not be cut just as it returns
		most = 0
	}
	if n.testing() { // only a maximum, so an idle node's test takes nothing from others
		most = min(most, n.testHeadroom())
	}
	n.lease.Lower(most)

	var stuck power.Watts
	var need allocate.Need
	n.returned = n.returned || !n.sharing && n.lease.Offer() > 0
	n.sharing = n.answering(now) && n.Leaving == 0
	switch {
	case n.sharing:
		need = n.throughStep(now, n.underRamp(now, n.need(most)))
	case !n.answering(now) && (!n.hasFallen(now) || n.Hold != 0):
		stuck = n.lease.Held()
	}
	stillHeld := n.heldSinceFall(now)
	n.giveUpUnheld(now, stuck)
	stuck = max(stuck, stillHeld)
	n.keepOffRamp(now, stuck)
	n.offRamp = max(n.offRamp, stillHeld) // an agent that hung first reports its old draw
	n.corrected = n.sharing && n.Floor+need.Want != n.want()
	if n.kept = min(n.underFormerFloor(), max(need.Want, 0), need.Most); n.kept > 0 {
		need.Want, need.Peak, need.Most, stuck = need.Want-n.kept, need.Peak-n.kept, need.Most-n.kept, n.kept
	} else if !n.hasFallen(now) {
		stuck = max(stuck, n.underFormerFloor())
	}
	need.Least = least - n.kept
	if n.lease.Distrust(n.quarantined()); n.quarantined() { // it may yet draw its whole range, so no other node gets those watts
		stuck, n.enclave.hadTrial = max(stuck, n.lease.Most()), true
	}
	if n.dateQuarantine(now); n.quarantined() && n.sharing {
		need.Want, need.Peak, need.Most, need.Least = 0, 0, 0, 0
		n.kept = n.testHeadroom()
	}
	if stuck < n.stuck {
		n.enclave.loosenUnderRamp(now)
	}
	n.seat.Set(need)
	n.setStuck(stuck)
}

// most returns the headroom that takes the node to its highest setting, or to its job's maximum.
func (n *member) most() power.Watts {
	_, most := n.JobRange.Above(n.Floor, n.lease.Most())
	return most
}

// setStuck changes what the node's limits count for it outside the sharing.
func (n *member) setStuck(stuck power.Watts) {
	if stuck == n.stuck {
		return
	}
	for _, l := range n.limits {
		l.stuck += stuck - n.stuck
	}
	n.stuck = stuck
}

// share returns the headroom that the node is to have.
func (n *member) share() power.Watts { return n.seat.Share() + n.kept }

func (n *member) belowShare() bool { return n.lease.Offer() < n.target() }
