package state

import (
	"wattlease/internal/base/calendar"
	"wattlease/internal/root/billing"
	"wattlease/internal/root/bookkeeping"
)

// Between two entries only time moves the ceiling. So each entry works out what the ceiling has been since the
// last one, and the record is the same whether or not a root led meanwhile.

// maxLooks bounds how often one entry looks at a limit, since leases wait for it. That is enough for days of a ramp.
// The rest of such an outage has no ceiling on record.
const maxLooks = 500_000

// logCeilings takes the machine from before this entry. It comes before the book's time advances.
func (s *State) logCeilings(was *Machine, c billing.Clock) {
	if c.Now == 0 || s.Format() < Format4 {
		return
	}
	now := max(c.Now, s.head.Now) + c.Stepped
	if s.head.opened && !s.recoversNow() { // a recovery may have lost changes since the last entry
		s.recordCeilings(was, s.head.Now+c.Stepped, now-1)
	}
	s.recordCeilings(&s.Machine, now, now)
}

// recordCeilings takes the cap, the limits and the loads that stood from one date to another, both included.
func (s *State) recordCeilings(m *Machine, first, last int64) {
	for looks := 0; m.Cap != 0 && first <= last && looks < maxLooks; looks += len(m.Schedule.Limits) {
		then, second := *m, first/1000
		then.Schedule.runOnTo(second)
		next := 1000 * (second + then.steadyFor(last/1000+1-second))
		s.facts.Ceilings = append(s.facts.Ceilings, bookkeeping.Ceiling{First: first, Last: min(next-1, last), Watts: max(then.Ceiling(), 1)}) // 0 would mean unknown
		first = next
	}
}

// runOnTo moves the window as entries would have until that second.
func (sc *Schedule) runOnTo(second int64) {
	if passed := second + 1 - sc.Now.Until; passed > 0 {
		sc.Window = calendar.Period{From: sc.Window.From + passed, Until: sc.Window.Until + passed}
		sc.sum()
	}
}

// steadyFor returns for how many seconds, from 1 to most, time alone is sure to leave the ceiling as it is.
func (m *Machine) steadyFor(most int64) int64 {
	window := m.Schedule.Window
	changesIn := func(seconds int64) { most = max(min(most, seconds), 1) }
	for _, l := range m.Schedule.Loads {
		if l.TTL != 0 && !l.Silent(window) {
			changesIn(l.Due - window.Until)
		}
	}
	for i := 0; i < len(m.Schedule.Limits) && most > 1; i++ {
		l := &m.Schedule.Limits[i]
		switch p, found := l.Next(window.From); {
		case l.Circuit != "" || l.Watts >= m.Cap && l.Lowest(window) >= m.Cap:
		case found && p.Gap(window) == 0 && l.Lowest(window) == l.Watts:
			changesIn(p.Until - window.From)
		case l.Lowest(window) < m.Cap: // it is on a ramp
			changesIn(1)
		case found && l.Ramp != 0:
			changesIn(p.Gap(window) - l.Ramp.Seconds(m.Cap-l.Watts))
		case found:
			changesIn(p.Gap(window))
		}
	}
	return most
}

// recoversNow reports whether the entry being applied is a recovery's.
func (s *State) recoversNow() bool {
	return len(s.Gaps) > 0 && s.Gaps[len(s.Gaps)-1].Recovery == s.Revision
}
