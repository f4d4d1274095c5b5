package agent

import (
	"wattlease/internal/base/clock"
	"wattlease/internal/base/power"
	"wattlease/internal/protocol/lease"
)

// lull is a time in which only a sample can give an agent something to do. Most samples come in one, and bring no news.
type lull struct {
	until   clock.Time  // 0 for none
	next    clock.Time  // what Step returns meanwhile
	ceiling power.Watts // as in meter.read
}

// Glance is a Step that only takes in the sensor's sample. If that is not enough, Step must follow.
// A process of many nodes calls it first, since it needs far less of the agent from memory.
func (a *Agent) Glance() (next clock.Time, enough bool) {
	landed, serial := a.meter.device.Read()
	now := a.meter.device.Now()
	if now < a.lull.until && serial == a.writes.serial && landed == a.writes.landed {
		a.looked, a.stepped = now, now
		if a.sense(now); !a.readingCallsForStep(now) {
			return a.lull.next, true
		}
	}
	a.lull.until = 0
	return 0, false
}

// readingCallsForStep reports whether the newest reading may have changed what is due.
func (a *Agent) readingCallsForStep(now clock.Time) bool {
	news := a.hasNews()
	return a.meter.conduct.overdrawn() || news && now < a.lossy || (news || a.fellUnderRamp() || a.cutShows(now)) && a.mayTell(now)
}

// lullEnds returns when time alone may next change what a step does, given that one has just been taken. Too early a time costs only CPU.
func (a *Agent) lullEnds(now clock.Time) clock.Time {
	watched := a.sensorAwaited && a.report.Above > 0 || a.meter.conduct.overdrawn() || now < a.lossy && a.hasNews()
	if watched || a.landingAwaited(now) {
		return 0
	}
	end := min(a.writes.steadyUntil(now), a.nextRenewal(now).Add(-leeway), a.lastTriesBegin(), now.Add(lease.NodeRenewal))
	if now < a.lossy {
		end = min(end, a.lossy)
	}
	return min(end, a.lull.next, a.announcer.announced.Add(a.nextRefreshGap()))
}

// Lull is asked after a step, and returns until when Glance is worth trying. Before asleepUntil, a sample that repeats the last
// needs no call at all, if TakeRepeats comes before any other. That is 0 unless the sensor is exact.
func (a *Agent) Lull() (until, asleepUntil clock.Time) {
	if a.lull.until <= a.stepped || !a.meter.steady() {
		return a.lull.until, 0
	}
	if a.hasNews() || a.fellUnderRamp() || a.cutShows(a.stepped) {
		return a.lull.until, min(a.lull.until, a.report.Clock.Add(a.newsGap()))
	}
	return a.lull.until, a.lull.until
}

// TakeRepeats takes in samples that each repeated the last, as if the agent had been stepped for each.
func (a *Agent) TakeRepeats(count int) {
	for range count {
		at := a.meter.repeat(&a.writes.landed, a.short())
		a.countReading(at)
		a.looked, a.stepped = max(a.looked, at), max(a.stepped, at)
	}
}
