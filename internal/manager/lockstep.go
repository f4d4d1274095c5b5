package manager

import (
	"cmp"
	"math"
	"slices"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/datasheet"
	"wattlease/internal/base/power"
	"wattlease/internal/protocol/water"
	"wattlease/internal/protocol/wire"
)

// A job in lockstep runs at the pace of its most throttled nodes. If a circuit holds those back, more watts would only make its other
// nodes wait longer. So each manager tells the root of such paces, and the root tells every manager that has nodes of those jobs.

// paces is an enclave's part in that.
type paces struct {
	kept  wire.Paces // as the root last told them
	heard clock.Time
	found bool // the last report to the root listed some
}

// reportPaces tells the root of the paces here while there are any, and once more when none is left.
func (e *enclave) reportPaces() {
	found := e.findPaces()
	if len(found) > 0 || e.paces.found {
		e.manager.out.Send(e.manager.root, &wire.PacesFound{Tenure: e.tenure, Paces: found.Lowest().Fitting()})
	}
	e.paces.found = len(found) > 0
}

// findPaces returns the paces to which the enclave's circuits hold jobs in lockstep.
func (e *enclave) findPaces() (paces wire.Paces) {
	for _, l := range e.limits[1:] {
		level := l.level // a shared circuit's part is often short for a moment, until the root has heard what it wants
		if !l.pool.Shared() {
			level = l.pool.Binds()
		}
		if level >= water.TierPeak || !l.Offered() {
			continue
		}
		part := l.Part()
		if part > wire.MaxPacingPart {
			part = wire.Whole
		}
		for _, n := range l.members {
			if !n.JobRange.Lockstep {
				continue
			}
			least, _ := n.JobRange.Above(n.Floor, n.lease.Most())
			share := max(level.Within(int(water.TierOf(n.Priority)))*float64(n.Range.Span()), float64(least))
			if share < float64(n.want()-n.Floor) {
				depth := (share + float64(n.raisedFloor())) / float64(max(n.wholeRange().Span(), 1))
				paces = append(paces, wire.Pace{Job: n.jobTag(), Depth: uint8(math.Ceil(min(depth, 1) * wire.FullDepth)), Part: part})
			}
		}
	}
	return paces
}

// followPaces takes in the paces that the root knows of.
func (e *enclave) followPaces(now clock.Time, paces wire.Paces) {
	e.paces.heard = now
	if slices.Equal(paces, e.paces.kept) {
		return
	}
	e.paces.kept, e.dirty = slices.Clone(paces), true
	for _, n := range e.members {
		if n.JobRange.Lockstep {
			n.list()
		}
	}
}

// forgetStalePaces is called as an offer comes. A leader that still knew of the paces would have repeated them.
func (e *enclave) forgetStalePaces(now clock.Time) {
	if now.Sub(e.paces.heard) > wire.PaceLife {
		e.followPaces(now, nil)
	}
}

// usableAtPace returns how much of some headroom the node can use at its job's pace.
func (n *member) usableAtPace(headroom power.Watts) power.Watts {
	pace := n.enclave.paces.kept.Of(n.jobTag())
	if pace.Depth >= wire.FullDepth {
		return headroom
	}
	part := (float32(pace.Depth) + wire.PaceLead) / wire.FullDepth * (1 + n.estimate.Extra)
	usable := power.Watts(part*float32(n.wholeRange().Span())) - n.raisedFloor()
	return min(headroom, max(usable, n.JobRange.Min-n.Floor, 0))
}

// raisedFloor returns how far up its range the node's floor is. A pace counts from the lowest setting, since floors may differ.
func (n *member) raisedFloor() power.Watts { return max(n.Floor-n.wholeRange().Min, 0) }

// wholeRange returns the range of which a pace is a fraction. That is the hardware's, since a narrower one makes a node no faster at any setting.
func (n *member) wholeRange() datasheet.Range { return cmp.Or(n.Whole, n.Range) }

// isPaced reports whether its job's pace holds the node under its want and under the machine's level.
func (n *member) isPaced() bool {
	if !n.JobRange.Lockstep {
		return false
	}
	atLevel := power.Watts(n.enclave.level.Within(int(water.TierOf(n.Priority))) * float64(n.Range.Span()))
	unpaced := min(n.want()-n.Floor, atLevel)
	return n.usableAtPace(unpaced) < unpaced
}
