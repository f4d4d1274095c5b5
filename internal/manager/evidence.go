package manager

import (
	"slices"
	"time"

	"wattlease/internal/base/cache"
	"wattlease/internal/base/clock"
	"wattlease/internal/base/power"
	"wattlease/internal/protocol/lease"
	"wattlease/internal/protocol/wire"
)

// A cut frees its watts once it has settled, on the device's word. But a lowering is called enforced only once the
// sensors agree, since a device that ignores its grants cannot be told from a sound one until it is cut.

// sensor is what a node's reports say of its draw.
type sensor struct {
	draw                       power.Watts
	withheld                   power.Watts // as in wire.Reading
	sensorFailed               bool        // as in wire.Reading
	departing, excused, within bool        // as in wire.Reading
	onTrial                    bool        // as in wire.Report
	passed, partly, peaking    bool        // as in wire.Reading
	mayPass                    bool        // its agent has dropped the result of any earlier test
	answersTests               bool        // an agent of 0.5.0 never says that it has passed one
	evidence                   evidence
}

// evidence is what a node's sensor has yet to show. Under a falling ceiling it is always behind the
// newest cut, so each reading is compared with the bound that each cut left.
type evidence struct {
	above power.Watts // as in wire.Report
	cuts  []cut       // that it has yet to show, oldest and highest first
	asked clock.Time  // when its agent was called, so that it reports as soon as the sensor has shown them; 0 for not yet
	heard clock.Time  // when this manager last had a report; 0 for never
	room  [3]cut      // for cuts
}

type cut struct {
	renewal uint64      // the first after it
	bound   power.Watts // a reading within this confirms it
}

// maxCuts bounds a node's list. Beyond it, the last one stands for the later cuts too.
const maxCuts = 16

// since returns the first renewal after the oldest cut that the sensor has yet to show, or 0.
func (ev *evidence) since() uint64 {
	if len(ev.cuts) == 0 {
		return 0
	}
	return ev.cuts[0].renewal
}

// askAgain spaces the calls for one doubt. An agent answers each once, and that report may be lost or overtaken.
const askAgain = 2 * time.Second

func (ev *evidence) mayAsk(now clock.Time) bool { return ev.asked == 0 || now.Sub(ev.asked) > askAgain }

// raiseTo follows a node that has been raised since some of its cuts. Its sensor will never show those, and under
// a ceiling that keeps falling it is never within its newest bound either.
func (ev *evidence) raiseTo(bound power.Watts) {
	for i := range ev.cuts {
		ev.cuts[i].bound = max(ev.cuts[i].bound, bound)
	}
}

// hear takes in a report, and the node's bound by it.
func (ev *evidence) hear(now clock.Time, r *wire.Report, newest cut) {
	ev.above, ev.heard = r.Above, now
	if r.Above == 0 {
		ev.cuts, ev.asked = ev.cuts[:0], 0
		return
	}
	ev.cuts = slices.DeleteFunc(ev.cuts, func(c cut) bool { return r.Above <= c.bound && !r.Departing })
	switch last := len(ev.cuts) - 1; {
	case last >= 0 && newest.bound >= ev.cuts[last].bound:
	case len(ev.cuts) == maxCuts:
		ev.cuts[last].bound = newest.bound
	default:
		ev.cuts = cache.Append(ev.room[:], ev.cuts, newest)
	}
}

// hearEvidence takes in a report.
func (n *member) hearEvidence(now clock.Time, r *wire.Report) {
	e, doubted := n.enclave, n.evidence.above > 0
	newest := cut{renewal: e.manager.renewals.Next(), bound: n.Floor + r.Holding}
	if !n.FloorPending { // or Holding may count from another floor
		n.evidence.raiseTo(newest.bound)
	}
	if n.evidence.heard == 0 && n.lease.Inherited() { // the cut is a predecessor's, of any age
		newest.renewal = 1
	}
	if n.evidence.hear(now, r, newest); r.Above > 0 {
		e.doubtful.add(n.rosterPlace)
	}
	if !doubted && e.unproven == 0 { // the summary that frees its cut must say so, and may have no new totals
		e.unproven = n.evidence.since()
	}
	if doubted && r.Above == 0 {
		e.doubted--
		e.doubtful.remove(n.rosterPlace)
		e.urgent = e.urgent || e.proving && e.doubted == 0
		if n.inProgress() {
			n.wake()
		}
	}
}

// unproven reports whether the roots should wait for the node's sensor.
func (n *member) unproven(now clock.Time) bool {
	return n.evidence.above > 0 && n.awaitedSensor(now) && !n.isOnRecord()
}

// isOnRecord reports whether the roots know the node as overdrawn, which leaves it no range. A sound node may have none either.
func (n *member) isOnRecord() bool { return n.departing && n.lease.Most() == 0 }

// awaitedSensor reports whether the node's doubt still counts. It outlasts any silence that costs no lease.
func (n *member) awaitedSensor(now clock.Time) bool {
	return now.Sub(n.evidence.heard) < lease.NodeTerm
}

// mayHaveBeenDoubted reports whether a predecessor may have been waiting for the node's sensor. That wait goes on for as long as any other.
func (n *member) mayHaveBeenDoubted(now clock.Time) bool {
	return n.lease.Inherited() && n.Addr.IsValid() && n.evidence.heard == 0 && now.Sub(n.enclave.began) < lease.NodeTerm
}

// aboveRange reports whether its sensor has yet to show the node under a maximum that was lowered.
func (n *member) aboveRange(now clock.Time) bool {
	highest := n.Range.Max
	if n.JobRange.Max != 0 {
		highest = min(highest, max(n.JobRange.Max, n.Floor))
	}
	return n.awaitedSensor(now) && n.evidence.above > highest
}

// gatherEvidence brings the enclave's unproven up to date. While the root or a move waits for
// that, it also asks the nodes not to wait for their renewals.
func (e *enclave) gatherEvidence(now clock.Time) {
	e.unproven, e.doubted = 0, 0
	for n := range e.among(e.doubtful) {
		since := n.evidence.since()
		switch {
		case n.awaitsFreshReading(now) && n.awaitedSensor(now), n.mayHaveBeenDoubted(now):
			since = 1
		case n.evidence.above == 0:
			e.doubtful.remove(n.rosterPlace)
			continue
		case !n.unproven(now):
			continue
		case (e.proving || n.Leaving != 0) && n.evidence.mayAsk(now) && e.pace() == 0:
			n.evidence.asked = now
			n.call(now)
		}
		e.doubted++
		if e.unproven == 0 || since < e.unproven {
			e.unproven = since
		}
	}
}
