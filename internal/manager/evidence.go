package manager

import (
	"cmp"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/power"
	"wattlease/internal/protocol/lease"
	"wattlease/internal/protocol/wire"
)

// A cut frees its watts once it has settled, on the device's word. But a lowering is called enforced only once the
// sensors agree, since a device that ignores its grants cannot be told from a sound one until it is cut.

// evidence is what a node's sensor has yet to show. Under a falling ceiling it is always behind the
// newest cut, so each reading is also compared with the bound that the older cuts left.
type evidence struct {
	above power.Watts // as in wire.Report
	since uint64      // the first renewal after the oldest cut that it has yet to show
	bound power.Watts // a reading within this confirms the cuts before next
	next  uint64      // the first renewal after a cut under bound; 0 if there has been none
	heard clock.Time  // when this manager last had a report; 0 for never
}

// hearEvidence takes in a report.
func (n *member) hearEvidence(now clock.Time, r *wire.Report) {
	e, was := n.enclave, n.evidence
	renewal, bound := e.manager.renewals+1, n.Floor+r.Holding
	switch {
	case r.Above == 0:
		n.evidence = evidence{}
	case was.heard == 0 && n.inherited: // the cut is a predecessor's, of any age
		n.evidence = evidence{since: 1, bound: bound}
	case was.above == 0:
		n.evidence = evidence{since: renewal, bound: bound}
	case r.Above <= was.bound && !r.Departing:
		n.evidence = evidence{since: cmp.Or(was.next, renewal), bound: bound}
	case bound < was.bound:
		n.evidence.next = cmp.Or(was.next, renewal)
	}
	n.evidence.above, n.evidence.heard = r.Above, now
	if was.above == 0 && e.unproven == 0 { // the summary that frees its cut must say so, and may have no new totals
		e.unproven = n.evidence.since
	}
	if was.above > 0 && r.Above == 0 && n.inProgress() {
		n.wake()
	}
}

// unproven reports whether the roots should wait for the node's sensor. They
// do not once they have it on record as overdrawn, which leaves it no range. A sound node may have none either.
func (n *member) unproven(now clock.Time) bool {
	onRecord := n.departing && n.most() == 0
	return n.evidence.above > 0 && n.awaitedSensor(now) && !onRecord
}

// awaitedSensor reports whether the node's doubt still counts. It outlasts any silence that costs no lease.
func (n *member) awaitedSensor(now clock.Time) bool {
	return now.Sub(n.evidence.heard) < lease.NodeTerm
}

// mayHaveBeenDoubted reports whether a predecessor may have been waiting for the node's sensor. That wait goes on for as long as any other.
func (n *member) mayHaveBeenDoubted(now clock.Time) bool {
	return n.inherited && n.Addr.IsValid() && n.evidence.heard == 0 && now.Sub(n.enclave.began) < lease.NodeTerm
}

// aboveRange reports whether its sensor has yet to show the node under a maximum that was lowered.
func (n *member) aboveRange(now clock.Time) bool {
	return n.awaitedSensor(now) && n.evidence.above > n.Range.Max
}

// gatherEvidence brings the enclave's unproven up to date. While the root or a move waits for
// that, it also asks the nodes whose sensors are quicker than their renewals.
func (e *enclave) gatherEvidence(now clock.Time) {
	e.unproven = 0
	for _, n := range e.members {
		since := n.evidence.since
		switch {
		case n.mayHaveBeenDoubted(now):
			since = 1
		case !n.unproven(now):
			continue
		case (e.proving || n.Leaving != 0) && n.Timing.Sample < lease.NodeRenewal && now.Sub(n.heard) >= n.Timing.Sample+e.pace():
			n.call(now)
		}
		if e.unproven == 0 || since < e.unproven {
			e.unproven = since
		}
	}
}
