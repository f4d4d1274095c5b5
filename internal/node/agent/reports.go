package agent

import (
	"sync"
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/power"
	"wattlease/internal/protocol/lease"
	"wattlease/internal/protocol/wire"
)

// A report goes for one of three reasons: to renew the lease, to tell of a reading that its manager does not expect (news), or to acknowledge a cut.

const (
	// Renewals that get no answer back off from firstGap. Less doubles a manager's work just when it is late with
	// a large job's swing. Where grants have lately been lost, that is the likelier cause, and firstLossyGap holds.
	firstGap, firstLossyGap = 100 * time.Millisecond, 25 * time.Millisecond
	// For the last lastTries in which a write could still save the lease, they are only lastTryGap apart.
	lastTries, lastTryGap = 290 * time.Millisecond, 40 * time.Millisecond
	// A slow device is renewed sooner by its write time, up to maxHeadStart. After a takeover its lease
	// has to last until cuts have landed.
	maxHeadStart = 100 * time.Millisecond
	// A round trip above unqueuedTrip shows a queue on the way.
	unqueuedTrip = 30 * time.Millisecond
	// News is sent once and needs no answer, since the next renewal repeats it. If the grant
	// is older than renewWithNewsAfter, it asks for that renewal too.
	renewWithNewsAfter = lease.NodeRenewal * 7 / 10
	// For lossMemory after a grant has gone missing, news is repeated until it is answered.
	lossMemory = 10 * time.Second
	// Under a pace, a draw that has moved by one in largeNewsPart of the range waits only one in largeNewsHaste of it.
	// More of either strands fewer watts, and gives an overloaded manager less relief.
	largeNewsPart, largeNewsHaste = 8, 4
	// leeway is how early or late a report may go, to share a wake-up with a sample.
	leeway = 25 * time.Millisecond
)

// statement is what an agent keeps of a wire.Report.
type statement struct {
	Clock              clock.Time
	Acked              uint64
	Landed, Draw       power.Watts
	Obeying, Overdrawn bool
}

// reports lends the memory in which one is put together, so that it is in the processor's cache.
var reports = sync.Pool{New: func() any { return new(wire.Report) }}

// reportIfDue returns when it must be called next.
func (a *Agent) reportIfDue(now clock.Time) clock.Time {
	renew := now >= a.nextRenewal(now).Add(-leeway)
	mayTell := a.unanswered == 0 && now.Sub(a.report.Clock) >= a.newsGap() // or news would undo the back-off
	overdrew := a.meter.conduct.overdrawn && !a.report.Overdrawn
	_, news := a.meter.gauge.News()
	tell := overdrew || mayTell && (news || a.fellUnderRamp(now))
	canAck := a.ackOwed && a.writes.acked.seq != a.report.Acked
	switch {
	case renew || tell:
		a.send(now, renew || now.Sub(a.grant.Anchor) > renewWithNewsAfter)
	case canAck, mayTell && a.landingAwaited(now):
		a.send(now, false)
	}
	next := a.nextRenewal(now).Add(leeway)
	if a.ackOwed {
		next = min(next, a.writes.nextSettled(now))
	}
	if begin := a.lastTriesBegin(); begin >= now {
		next = min(next, begin.Add(leeway))
	}
	return next
}

// newsGap returns how long after the last report news may be told.
func (a *Agent) newsGap() time.Duration {
	if change, _ := a.meter.gauge.News(); change >= a.hardware.Span()/largeNewsPart {
		return a.pace / largeNewsHaste
	}
	return a.pace
}

// landingAwaited reports whether the manager has yet to hear of a cut that has landed, and may be
// waiting for that before it gives a full term. A successor does.
func (a *Agent) landingAwaited(now clock.Time) bool {
	w := &a.writes
	short := a.grant.Until < a.grant.Anchor.Add(lease.NodeTerm)
	untold := !a.report.Obeying || w.landed.Cap-w.landed.Floor < a.report.Landed
	return short && untold && w.obeying(now)
}

// fellUnderRamp reports a fall of the draw since the last report that a ramp must hear of, even if the want stays up.
func (a *Agent) fellUnderRamp(now clock.Time) bool {
	if !a.grant.Ramped {
		return false
	}
	fall, noise := a.report.Draw-a.meter.present(now), 2*a.hardware.Error*float64(a.report.Draw)
	return wire.Fell(fall, a.hardware.Span()) && float64(fall) > noise
}

// lastTriesBegin returns when the lease in the device is about to end.
func (a *Agent) lastTriesBegin() clock.Time {
	return a.writes.landed.Until.Add(-lastTries - a.hardware.Write)
}

// nextRenewal returns when the next report that asks for a grant is due.
func (a *Agent) nextRenewal(now clock.Time) clock.Time {
	gap := firstGap
	if now < a.lossy {
		gap = firstLossyGap
	}
	gap = max(min(gap<<min(a.unanswered, 8), lease.NodeRenewal), a.pace)
	if a.lastTriesBegin() <= now && now < a.writes.landed.Until {
		gap = lastTryGap + a.pace/4
	}
	if _, news := a.meter.gauge.News(); now < a.lossy && (news || a.grant.Anchor < a.told) {
		return a.reported.Add(gap)
	}
	return max(a.reported.Add(gap), a.grant.Anchor.Add(lease.NodeRenewal-min(a.hardware.Write, maxHeadStart)))
}

func (a *Agent) send(now clock.Time, renew bool) {
	w, c := &a.writes, &a.meter.conduct
	if _, news := a.meter.gauge.News(); news {
		a.told = now
	}
	r := reports.Get().(*wire.Report)
	defer reports.Put(r)
	*r = wire.Report{
		Node: a.config.Node, Serial: a.config.Serial, Run: a.config.Run, Hardware: a.hardwareKey, Fence: a.fence, Clock: now,
		Acked: w.acked.seq, FloorVersion: w.acked.floorVersion, Holding: w.holding(now), Landed: w.landed.At(now) - w.landed.Floor, Floor: w.landed.Floor, Until: w.landed.Until,
		Draw: a.meter.present(now), Want: a.hardware.Max, Sensed: a.meter.gauge.Tell(now), Departing: w.failing(now) || c.high || c.overdrawn, Renew: renew,
		Obeying: w.obeying(now), Unsure: now < w.sure, Fell: a.fellUnderRamp(now),
		Overdrawn: c.overdrawn, Within: c.within, Untried: !c.overdrawn && !c.within,
	}
	if a.hardware.Shadow {
		r.Measured = a.meter.measured
	}
	if a.unanswered == 0 { // or they would be spent on a manager that may be dead
		r.Tallies = a.tallies.report(now)
	}
	a.report = statement{Clock: now, Acked: r.Acked, Landed: r.Landed, Draw: r.Draw, Obeying: r.Obeying, Overdrawn: r.Overdrawn}
	a.ackOwed = a.ackOwed && r.Acked != a.grant.Seq
	if renew {
		a.reported = now
		a.unanswered++
	}
	a.out.Send(a.manager, r)
}
