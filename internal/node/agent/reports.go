package agent

import (
	"cmp"
	"sync"
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/power"
	"wattlease/internal/protocol/lease"
	"wattlease/internal/protocol/wire"
)

// A report goes for one of three reasons: to renew the lease, to tell of an unexpected reading (news), or to acknowledge a cut.

const (
	// Renewals that get no answer back off from firstGap, so as not to add to an overload.
	firstGap = 25 * time.Millisecond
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
	// The grants that answer news prolong the lease too, so a busy node need never ask for one. But only a renewal
	// carries the node's energy and has its clock dated, so any report is one if there has been none for longestUnrenewed.
	longestUnrenewed = lease.NodeRenewal * 3 / 2
	// For lossMemory after a grant has gone missing, news is repeated until it is answered.
	lossMemory = 10 * time.Second
	// Under a pace, a draw that has moved by one in largeNewsPart of the range waits only one in largeNewsHaste of it.
	// More of either strands fewer watts, and gives an overloaded manager less relief.
	largeNewsPart, largeNewsHaste = 8, 4
	// A draw that a cut has lowered by one in shownCutPart of the range is worth a report. More keeps the
	// sum of the readings nearer to the machine's draw, and costs more reports.
	shownCutPart = 32
	// leeway is how early or late a report may go, to share a wake-up with a sample.
	leeway = 25 * time.Millisecond
)

// said is what an agent goes on using of a wire.Report.
type said struct {
	Clock                       clock.Time
	Acked                       uint64
	Landed, Draw, Above         power.Watts
	Obeying, Departing, Excused bool
}

// drafts are storage for a report while it is sent. A process's agents share one, which so stays in the processor's cache.
var drafts = sync.Pool{New: func() any { return new(wire.Report) }}

// reportIfDue returns when it must be called next.
func (a *Agent) reportIfDue(now clock.Time) clock.Time {
	renew := now >= a.nextRenewal(now).Add(-leeway)
	mayTell := a.mayTell(now)
	tell := mayTell && (a.hasNews() || a.fellUnderRamp() || a.overdrawIsNews())
	overdue := a.unanswered == 0 && now.Sub(a.reported) > max(longestUnrenewed, a.pace)
	switch {
	case renew || tell:
		a.send(now, renew || overdue || now.Sub(a.grant.Anchor) > renewWithNewsAfter)
	case a.ackFrees(now), (mayTell || a.ackOwed) && a.landingAwaited(now), mayTell && a.cutShows(now):
		a.send(now, overdue)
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

// mayTell reports whether news need not wait. While a renewal is unanswered, it would undo the back-off.
func (a *Agent) mayTell(now clock.Time) bool {
	return a.unanswered == 0 && now.Sub(a.report.Clock) >= a.newsGap()
}

// ackFrees reports whether an acknowledgement is owed, and one sent now would let the manager count less for the node.
// While a cut settles, one would only name the grant before it.
func (a *Agent) ackFrees(now clock.Time) bool {
	acked := a.writes.acked.seq
	return a.ackOwed && acked != a.report.Acked && (acked == a.grant.Seq || a.writes.holding(now) < a.counted)
}

// newsGap returns how long after the last report news may be told.
func (a *Agent) newsGap() time.Duration {
	if change, _ := a.meter.gauge.News(); change >= a.meter.sheet.Span()/largeNewsPart {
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

// cutShows reports whether the sensor now shows a cut that the last report's reading did not, and that cannot wait for a renewal.
func (a *Agent) cutShows(now clock.Time) bool {
	w := &a.writes
	if a.report.Above == 0 {
		return false
	}
	if a.sensorAwaited && a.meter.above(now, w.highestFloor()+w.holding(now)) == 0 {
		return true
	}
	// If watts move faster than the sensor reads, the old reading is summed with those of the nodes that got them.
	sheet := &a.meter.sheet
	outrun := sheet.Write+sheet.Settle < sheet.Sample
	return outrun && a.report.Draw-max(a.meter.draw, w.landed.Cap) >= sheet.Span()/shownCutPart
}

// hasNews reports whether the manager should be told of the newest reading.
func (a *Agent) hasNews() bool {
	_, due := a.meter.gauge.News()
	return due
}

// overdrawIsNews reports whether the manager has yet to be told that the device ignores its grants.
func (a *Agent) overdrawIsNews() bool {
	return a.meter.conduct.overdrawn() && (!a.report.Departing || a.report.Excused)
}

// fellUnderRamp reports a fall of the draw since the last report that a ramp must hear of, even if the want stays up.
// A reading that is no lower than a setting in its window may show only a cut that has since been undone, as in a move.
func (a *Agent) fellUnderRamp() bool {
	if !a.grant.Ramped {
		return false
	}
	m := &a.meter
	lowest, _ := m.settings.between(m.sampled.Add(-lease.Settling(m.sheet.Window)), m.sampled)
	fall, noise := min(a.report.Draw, lowest)-m.draw, 2*a.hardware.Error*float64(a.report.Draw)
	return wire.Fell(fall, a.hardware.Span()) && float64(fall) > noise
}

// lastTriesBegin returns when the lease in the device is about to end.
func (a *Agent) lastTriesBegin() clock.Time {
	return a.writes.landed.Until.Add(-lastTries - a.writes.timing.Write)
}

// nextRenewal returns when the next report that asks for a grant is due.
func (a *Agent) nextRenewal(now clock.Time) clock.Time {
	gap := max(min(firstGap<<min(a.unanswered, 8), lease.NodeRenewal), a.pace)
	if a.crossed && a.unanswered == 0 { // its acknowledgement may have overtaken the renewal, which is then dropped as old
		gap = min(gap, 2*firstGap)
	}
	if a.lastTriesBegin() <= now && now < a.writes.landed.Until {
		gap = lastTryGap + a.pace/4
	}
	if now < a.lossy && (a.hasNews() || a.grant.Anchor < a.told) {
		return a.reported.Add(gap)
	}
	return max(a.reported.Add(gap), a.leaseBegan(now).Add(lease.NodeRenewal-min(a.writes.timing.Write, maxHeadStart)))
}

// leaseBegan returns the time from which the next renewal is counted. A slow raise lands with the deadline that it set out with,
// up to a second earlier. If a cut has come meanwhile, only a reprieve can extend it, and the manager must hear of the raise first.
func (a *Agent) leaseBegan(now clock.Time) clock.Time {
	if landed := &a.writes.landed; landed.At(now)-landed.Floor > a.renewedAt {
		return min(a.grant.Anchor, landed.Until.Add(-lease.NodeTerm))
	}
	return a.grant.Anchor
}

func (a *Agent) send(now clock.Time, renew bool) {
	w := &a.writes
	departing := w.failing(now) || a.meter.conduct.departs() || a.meter.guardHangs(now)
	if a.fellUnderRamp() {
		a.fell, a.dip = now, dip{now, a.meter.draw}
	}
	if a.hasNews() {
		a.told = now
	}
	a.sensorAwaited = a.sensorAwaited && a.report.Above > 0
	fallUnheard := a.fell == now || a.grant.Anchor < a.fell // a grant names the newest report that has arrived
	holding := w.holding(now)
	r := drafts.Get().(*wire.Report)
	defer drafts.Put(r)
	*r = wire.Report{
		Rules: wire.NewestRules,
		Node:  a.config.Node, Serial: a.config.Serial, Handle: a.grant.Handle, Run: a.config.Run, Hardware: a.hardwareKey, Untold: a.hardware.Untold, Fence: a.fence, Clock: now,
		Acked: w.acked.seq, FloorVersion: a.provenFloorVersion(now, holding), Holding: holding, Landed: w.landed.At(now) - w.landed.Floor, Until: w.landed.Until,
		Draw: a.meter.told(), Want: a.hardware.Max, Sensed: a.meter.gauge.Tell(now), Renew: renew,
		Obeying: w.obeying(now), Unsure: now < w.sure(), Fell: fallUnheard,
		Departing: departing, Excused: departing && !a.meter.conduct.overdrawn(), Within: a.meter.conduct.within, OnTrial: a.OnTrial(),
		Passed: a.meter.conduct.proven && a.meter.conduct.testedAt != 0, Partly: a.meter.conduct.proven && a.meter.conduct.partly,
		Peaking: a.meter.conduct.keepsPeaking(), Averaging: a.meter.conduct.isTested() && a.meter.conduct.trial.averaging,
		Awaits: a.grant.Seq + 1, Missed: a.missed, Above: a.meter.above(now, w.highestFloor()+holding),
		Tallies: r.Tallies[:0], Counters: r.Counters[:0], Lapses: a.lapses.report(now, r.Lapses[:0]), Withheld: a.meter.withheld, SensorFailed: a.meter.sensorFailed(),
	}
	r.Unreplaced, r.Keeps, r.KeptFrom = w.unreplaced(r.Holding), w.kept() > 0, w.keptFrom()
	if a.remote != nil && r.SensorFailed && a.meter.covers == 0 { // Its draw is all a guess, so it is told as unmeasured.
		r.Draw = 0
	}
	unproven := a.unproven(now, holding)
	r.Unreplaced = max(r.Unreplaced, unproven)
	if !r.Obeying && a.grant.Writes != (wire.Writes{}) { // the grant may be a renewal younger than its anchor
		r.Writes, r.Granted = a.grant.Writes.After(now.Sub(a.grant.Anchor)-lease.NodeRenewal), a.grant.Headroom
	}
	if !r.Obeying {
		r.Floor, r.FormerFloor, r.Want = a.grant.Floor, a.formerFloor, cmp.Or(a.grant.Want, r.Want)
	}
	a.tallies.fill(r)
	a.ackOwed, a.counted = a.ackOwed && r.Acked != a.grant.Seq, max(holding, unproven)
	if renew {
		a.reported, a.renewedAt = now, r.Landed
		r.Seconds = a.tallies.lastSeconds(a.meter.rest)
		a.unanswered++
	}
	a.report = said{Clock: now, Acked: r.Acked, Landed: r.Landed, Draw: r.Draw, Above: r.Above, Obeying: r.Obeying, Departing: r.Departing, Excused: r.Excused}
	a.out.Send(a.manager, r)
}
