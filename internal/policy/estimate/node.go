// Package estimate works out what nodes want from what their sensors show. A mistake here wastes watts but cannot break the cap.
//
// A reading is a mean of the lower of demand and bound. One at its bound says only that the demand was at least that. One under
// it may be the demand, or the mean of a swing whose peaks are cut off, or a wait for the job's other nodes. So no rule turns a
// reading into a want. Each agent's Gauge tells its manager of readings, which go into the node's history and its job's. A small
// Network, trained on closed loops by package train, turns that Evidence into a Decision. The limits in limits.go, which depend on
// no network, then keep any mistake from lasting.
package estimate

import (
	"cmp"
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/datasheet"
	"wattlease/internal/base/power"
	"wattlease/internal/protocol/wire"
)

// Node is what a manager has worked out about one node's demand.
type Node struct {
	Want, Peak power.Watts // with the floor. The peak is what it may want soon
	// Extra is the fraction by which its share should be above an equal one, or if negative under it. The extras of a job sum to about 0.
	Extra float32

	job    *job
	place  int // in the enclave
	rank   int // in the job
	timing datasheet.Timing
	span   datasheet.Range
	supply Supply

	history history
	rounds  rounds
	sensed  bool       // its last report had a reading
	taken   clock.Time // its newest reading, on the device's clock; 0 before the first
	listed  bool       // it is in Enclave.heard
	fresh   bool       // that has come since the last decision

	decided, due   clock.Time // the last decision, and the next
	aim, cushion   float32    // as decided
	lockstep, need float32    // means of recent decisions
	counted        states     // its part in its job's sums
	limits         limits
}

// Supply is what the sharing can tell of the watts that a node competes for.
type Supply struct {
	Scarce bool          // a few throttled nodes pay for all that the others leave unused
	Tight  bool          // and the cap is hardly above the floors
	Ahead  time.Duration // the root leader's clock, less the manager's
}

// Hear takes in a report, and returns whether the node's want may change. If so, Enclave.Update is due.
func (n *Node) Hear(now clock.Time, report *wire.Report, supply Supply) bool {
	if n.sensed = report.Sensed != (wire.Sensed{}); !n.sensed {
		before := n.Want
		n.Want, n.Peak = report.Want, report.Want
		return n.Want != before
	}
	e := n.job.enclave
	n.supply, e.cycle.ahead = supply, supply.Ahead
	if n.read(now, report) {
		if !n.listed {
			n.listed, e.heard = true, append(e.heard, n)
		}
		return true
	}
	return n.publish(now)
}

// read takes in a report's readings, and returns whether they are worth a decision.
func (n *Node) read(now clock.Time, report *wire.Report) bool {
	h, next, taken := &n.history, newReading(now, &report.Sensed, n.span), report.Clock.Add(-report.Sensed.Age)
	if taken == n.taken {
		return false
	}
	first := n.taken == 0
	if next.count == 0 || first { // the report that first had it was lost, or went to another manager
		next.count, next.meanDraw, next.meanBound, next.atBound = 1, next.draw, next.bound, is(next.pinned)
	}
	if first {
		h.last, h.freed, h.usual, n.aim, n.decided = next, now, 1, next.bound, now
		h.began = cmp.Or(h.began, next.at.Add(-n.timing.Window)) // a successor does not know when the job did
		h.level.guess(now, 0)
		n.Want = report.Want
	}
	h.add(next, n.job, n.timing)
	n.job.add(now, n)
	n.followRounds(now)
	n.taken, n.fresh = taken, true
	// A node that is held well under its want only draws what it is given, which says little that is new.
	held := h.before.pinned && next.pinned && max(h.before.bound, next.bound) < n.aim-step
	steady := h.level.measured && !next.pinned && !h.before.pinned && abs(next.draw-h.before.draw) < 2*next.error+leastNews && n.decided.Sub(h.level.since) > memory
	return !held && !steady || now.Sub(n.decided) >= quietGap
}

// beginJob says that the node has moved to another job, or to none.
func (n *Node) beginJob(now clock.Time) {
	n.history.restart(now, n.job.key != 0)
	n.due, n.lockstep, n.need, n.limits, n.rounds = now, 0, 0, limits{}, rounds{}
}

// follow takes in a decision.
func (n *Node) follow(now clock.Time, d Decision) {
	aim, cushion := clamp(d.Aim, 0, 1), d.Cushion*n.margin()
	if abs(aim+cushion-n.aim-n.cushion) > d.Deadband {
		n.job.stir += is(n.fresh) * (aim - n.aim)
		n.aim, n.cushion = aim, cushion
	}
	since := now.Sub(n.decided)
	if n.job.lockstep { // the right shares end the waits that showed it, so it is doubted only slowly
		n.lockstep += ratio(since, longMemory) * (d.Lockstep - n.lockstep)
		n.need += d.Haste * ratio(since, time.Second/4) * (clamp(d.Need, -mostExtra, mostExtra) - n.need)
	} else {
		n.lockstep, n.need = n.lockstep+ratio(since, time.Second)*(d.Lockstep-n.lockstep), 0
	}
	n.job.count(n)
	n.fresh, n.decided, n.due = false, now, clock.Never
	y := &n.history.rhythm
	if _, _, until := y.foretell(now.Add(Horizon(n.timing))); until > 0 && y.period.mean > max(2*n.timing.Sample, shortestPeriod) {
		n.due = now.Add(until + time.Microsecond)
	}
}

// publish works out the exported fields, and reports whether any has changed.
func (n *Node) publish(now clock.Time) bool {
	if !n.sensed {
		return false
	}
	h, j := &n.history, n.job
	want, peak, extra := n.watts(n.limit(now, n.aim+n.cushion)), n.watts(h.top+2*n.margin()), float32(0)
	if h.hasJob && !h.level.measured {
		peak = n.span.Max
	}
	if max(peak-n.Peak, n.Peak-peak) < n.span.Span()/peakSteps { // each change of it may cost a write
		peak = n.Peak
	}
	if j.lockstep {
		if extra = n.need - j.mean(stateNeed); abs(extra-n.Extra) < extraStep {
			extra = n.Extra
		}
	}
	changed := want != n.Want || peak != n.Peak || extra != n.Extra
	n.Want, n.Peak, n.Extra = want, peak, extra
	return changed
}

// Guessed reports whether the node's want rests on no reading.
func (n *Node) Guessed() bool {
	h := &n.history
	return n.Want >= n.span.Max || n.sensed && n.Want > n.watts(max(h.level.least, is(h.rhythm.dip.count > 0)*h.high)+step)
}

// Shown returns the node's want without the part that only tries whether its demand has risen.
func (n *Node) Shown() power.Watts {
	if h := &n.history; n.sensed && h.seenFree && (h.level.measured || h.last.at.Sub(h.level.outgrown) < 2*roundTrip(n.timing)) {
		return min(n.Want, n.watts(max(h.level.least, h.high)))
	}
	return n.Want
}

// Idle returns what the node draws with no job.
func (n *Node) Idle() power.Watts { return n.watts(n.history.idle) }

func (n *Node) watts(part float32) power.Watts {
	return n.span.Min + power.Watts(clamp(part, 0, 1)*float32(n.span.Span())+0.5)
}
