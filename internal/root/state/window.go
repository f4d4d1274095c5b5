package state

import (
	"slices"
	"time"

	"wattlease/internal/base/calendar"
)

// The state reads no clock. Entries bring it the time, and it applies every limit that is in effect
// anywhere in a window from just before that time until the leases that are out have ended.

// These are in seconds, as all of a Schedule's times are.
const (
	// loweringTime is how long a lease may outlast the renewal that the root last confirmed.
	loweringTime = 5
	// clockError is how far a clock that counts as right may be from the true time.
	clockError = 1
	// commitTime is how far the log's time may lag behind the clocks before leases are held up.
	commitTime = 1
	// waver is by how much the bounds of clocks that count as right can differ.
	waver = 2
)

// quickWrite is the longest write that fits in loweringTime behind another.
const quickWrite = 2 * time.Second

// NeedsTime reports whether the request must carry Now.
func (r *Request) NeedsTime() bool {
	return (r.Kind.has(needsTime) || r.Ramp != 0) && r.Denied == ""
}

// leadTime returns how long before its start a limit is applied. A lease that is renewed 4 s before
// would otherwise still be drawn after the start, if the roots or its manager died in between.
func (s *State) leadTime() int64 {
	lowering := s.LoweringTime(s.LongestWrite())
	return int64((lowering+time.Second-1)/time.Second) + clockError + commitTime
}

// LongestWrite returns at least the longest that a write takes on any device, in halls too. It may leave out quick ones, and is 0 before format 7.
func (s *State) LongestWrite() (write time.Duration) {
	for _, e := range s.Enclaves {
		if write = max(write, e.LongestWrite); e.Hall != nil && s.Format() >= Format7 {
			write = max(write, e.Hall.Census.Slowest.Write)
		}
	}
	return write
}

// noteWrite takes a member of the enclave.
func (s *State) noteWrite(e *Enclave, n *Node) {
	if write := n.Timing().Write; write > quickWrite && s.Format() >= Format7 {
		e.LongestWrite = max(e.LongestWrite, write)
	}
}

// findLongestWrites gives LongestWrite its first values.
func (s *State) findLongestWrites() {
	for _, e := range s.Enclaves {
		for _, n := range e.Members {
			s.noteWrite(e, n)
		}
	}
}

// WindowAt returns the times whose limits and fallbacks apply now.
func (s *State) WindowAt(now calendar.Period) calendar.Period {
	return calendar.Period{From: now.From - clockError, Until: now.Until + s.leadTime()}
}

// CoveredUntil returns the last second until which Covers will hold, or 0. Under a schedule it looks only some seconds ahead.
func (s *State) CoveredUntil(now calendar.Period, seconds int64) (until int64) {
	if !s.Schedule.Active() {
		return calendar.Forever
	}
	for ahead := now; now.Until != calendar.Forever && ahead.Until <= now.Until+seconds && s.Covers(ahead); ahead.Until++ {
		until = ahead.Until
	}
	return until
}

// Covers reports whether a lease that is renewed now, under the present ceiling, breaks no coming limit or fallback.
func (s *State) Covers(now calendar.Period) bool {
	sc := &s.Schedule
	if now.Until <= sc.Now.Until+commitTime {
		return true
	}
	// Each counts by itself: one that a lower limit hides would show as soon as that was removed.
	ahead := calendar.Period{From: sc.Window.From, Until: s.WindowAt(now).Until}
	falls := func(l NamedLimit) bool { return l.Lowest(ahead) < min(l.Lowest(sc.Window), s.Feed) }
	rises := func(l Load) bool {
		return l.Most(ahead) > l.Most(sc.Window) || len(l.Table) > 0 && l.Silent(ahead) && !l.Silent(sc.Window)
	}
	return !slices.ContainsFunc(sc.Limits, falls) && !slices.ContainsFunc(sc.Loads, rises)
}

// After returns what Now would be after an entry with that time. Bounds that only waver do not take it
// back, or limits would flicker. Those that contradict it do, as when wrong clocks have been put right.
func (sc *Schedule) After(now calendar.Period) calendar.Period {
	if sc.Now.From <= now.Until+waver {
		now.From = max(now.From, sc.Now.From)
	}
	if sc.Now.Until <= now.Until+waver {
		now.Until = max(now.Until, sc.Now.Until)
	}
	return now
}

// advanceTime comes before the rest of its entry. A zero time says nothing.
func (s *State) advanceTime(now calendar.Period) {
	if now.Until == 0 {
		return
	}
	sc := &s.Schedule
	sc.Now = sc.After(now)
	if window := s.WindowAt(sc.Now); window != sc.Window {
		sc.carryRamps(window)
		s.countDown(window)
		before := sc.Window
		sc.Window = window
		s.applySchedule()
		s.promiseStarted(before)
		s.markMissed()
	}
}

// carryRamps keeps the ramps that an operator began "now" where they have got to, when an end of the window
// jumps because a wrong clock has been outvoted or put right. A fall is timed from the window's later end, and a rise
// from its earlier one. With a clock an hour fast, a fall would otherwise go back to the top, and wait there for an hour.
func (sc *Schedule) carryRamps(next calendar.Period) {
	early, late := next.From-sc.Window.From, next.Until-sc.Window.Until
	passed := min(max(early, 0), max(late, 0)+waver) // the time that both ends agree on
	if late >= 0 && early == passed {
		return
	}
	sc.Limits = slices.Clone(sc.Limits)
	for i := range sc.Limits {
		switch l := &sc.Limits[i]; {
		case l.Name == CapRamp && l.fallsToCap():
			l.From += min(late, 0)
		case l.From == 0: // all that is left of it is its rise
			l.Until += early - passed
		case l.Rise.Watts != 0:
			l.Rise.Since += early - passed
		}
	}
}

// disagree reports whether a time's bounds are further apart than right clocks and rounding explain.
func disagree(now calendar.Period) bool { return now.Until-now.From > waver+2 }

// countDown ends the limits whose lengths have passed, although nobody knows the time. It counts only the window's small
// steps, since a larger one may be a clock that was set. Once the clocks agree, what is left gives the limit its true end.
func (s *State) countDown(next calendar.Period) {
	sc := &s.Schedule
	if !slices.ContainsFunc(sc.Limits, func(l NamedLimit) bool { return l.Left != 0 }) {
		return
	}
	passed := next.Until - sc.Window.Until
	if passed < 0 || passed > waver {
		passed = 0
	}
	sc.Limits = slices.Clone(sc.Limits)
	for i := range sc.Limits {
		switch l := &sc.Limits[i]; {
		case l.Left == 0:
		case l.Left <= passed: // as after a removal, only its ramp is left
			s.endSpell(*l)
			l.Left, l.Times = 0, Times{Until: next.From - 1, Zone: l.Zone}
		case disagree(sc.Now):
			l.Left -= passed
		default:
			l.Left, l.Until = 0, min(l.Until, sc.Now.Until+l.Left-passed)
		}
	}
}
