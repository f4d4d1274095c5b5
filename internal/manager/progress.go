package manager

import (
	"cmp"
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/power"
	"wattlease/internal/protocol/lease"
	"wattlease/internal/protocol/wire"
)

const (
	// progressGap spaces reports of progress. More delays moves and floors, and less sends more messages for the same steps.
	progressGap = 5 * time.Millisecond
	// Steps are repeated after repeatPerStep for each of them. When all of a large machine gets a new
	// floor, quicker repeats would bury the leader, and the renewals with it.
	repeatPerStep = time.Millisecond
)

// progress follows a node's move or change of floor, for which the root waits.
type progress struct {
	step        wire.Step
	stepSent    bool
	formerFloor power.Watts // the highest that its lease may have been granted above, until it has acknowledged the present one
	capping     capping
}

// capping follows a node that was only watched. Nothing cuts it when that ends, and its earlier readings only pretended that it obeys.
type capping struct {
	began   clock.Time // when the manager learned of that
	renewal uint64     // the first after a reading that was taken wholly since; 0 until one has come
}

// awaitsFreshReading reports whether the node was only watched, and has sent no reading that was taken wholly since.
func (n *member) awaitsFreshReading(now clock.Time) bool {
	c := &n.capping
	if !n.WasWatched {
		*c = capping{}
		return false
	}
	c.began = cmp.Or(c.began, now)
	if c.renewal == 0 && n.evidence.heard.Sub(c.began) > n.ackWait()+lease.Stretch(n.Timing.Window+n.Timing.Sample) {
		c.renewal = n.enclave.manager.renewals.Next()
	}
	return c.renewal == 0
}

// mayBeUncapped reports whether the node was only watched, and its sensor has yet to show whether it obeys.
func (n *member) mayBeUncapped(now clock.Time) bool {
	return n.awaitsFreshReading(now) || n.WasWatched && n.evidence.above > 0 && n.evidence.since() <= n.capping.renewal && !n.isOnRecord()
}

// release reports whether a leaving node may go. It waits for the node's sensor, as no other manager would know to.
func (n *member) release(now clock.Time) bool {
	if !n.unproven(now) && !n.floorIsOwedUnderRamp(now) {
		n.lease.Release()
	}
	return n.lease.Released()
}

// inProgress reports whether the root waits for a step of the node's.
func (n *member) inProgress() bool { return n.Leaving != 0 || n.FloorPending }

func (e *enclave) reportProgress(now clock.Time) {
	var all, unsent []*member
	for n := range e.among(e.moving) {
		step := wire.Step{Node: n.Node}
		if n.release(now) {
			step.Released, step.Answering = n.Leaving, n.heardLately(now)
		}
		sensed := n.FloorPending && !n.mayBeUncapped(now) && !n.aboveRange(now)
		if sensed && !n.lease.OwesFloor() {
			step.Floor = n.FloorVersion
		}
		if step.Released != 0 || step.Floor != 0 {
			all = append(all, n)
			if step != n.step {
				n.step, n.stepSent = step, false
			}
			if !n.stepSent {
				unsent = append(unsent, n)
			}
		}
	}
	if now.Sub(e.repeated) >= time.Duration(len(all))*repeatPerStep {
		unsent = all
	}
	if len(unsent) == 0 {
		return
	}
	if next := e.progressed.Add(progressGap); now < next {
		e.upkeepDue = min(e.upkeepDue, next)
		return
	}
	e.progressed = now
	if len(unsent) == len(all) {
		e.repeated = now
	}
	steps := make([]wire.Step, len(unsent))
	for i, n := range unsent {
		steps[i], n.stepSent = n.step, true
	}
	for _, page := range wire.Pages(steps) {
		e.manager.out.Send(e.manager.root, &wire.Progress{Tenure: e.tenure, Steps: page})
	}
}
