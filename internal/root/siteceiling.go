package root

import (
	"cmp"
	"net/netip"
	"slices"

	"wattlease/internal/base/clock"
	"wattlease/internal/protocol/wire"
	"wattlease/internal/root/state"
)

// A site tells each hall what sets its ceiling, so that the hall can say why its jobs are throttled, and when they will be.

// siteCeiling describes a site for its halls.
func siteCeiling(m *state.Machine) wire.SiteCeiling {
	sc := &m.Schedule
	told := wire.SiteCeiling{Cap: m.Cap, Feed: m.Feed, Loads: sc.Loaded}
	for i := range sc.Limits {
		l := &sc.Limits[i]
		period, found := l.Next(sc.Window.From)
		if l.Name == m.BindingLimit() {
			told.Binding = wire.SiteLimit{Name: l.Name, Watts: m.Gross(), From: period.From, Until: period.Until}
		}
		if found && period.From <= sc.Now.Until { // it has begun, and may repeat
			period, found = l.Next(period.Until)
		}
		if found && l.Watts < m.Cap {
			told.Coming = append(told.Coming, wire.SiteLimit{Name: l.Name, Watts: l.Watts, From: period.From, Until: period.Until})
		}
	}
	slices.SortFunc(told.Coming, func(a, b wire.SiteLimit) int {
		return cmp.Or(cmp.Compare(a.From, b.From), cmp.Compare(a.Watts, b.Watts))
	})
	told.Coming = fewestComing(told.Coming)
	return told
}

// nextFall returns the value for wire.SiteWord.
func nextFall(m *state.Machine) (first int64) {
	sc := &m.Schedule
	for i := range sc.Limits {
		l := &sc.Limits[i]
		period, found := l.Next(sc.Window.From)
		if found && period.From <= sc.Now.Until { // it is in full effect, and may repeat
			period, found = l.Next(period.Until)
		}
		if !found || l.Watts >= m.Cap {
			continue
		}
		falls := period.From
		if l.Ramp != 0 {
			falls -= l.Ramp.Seconds(m.Cap - l.Watts)
		}
		falls = max(falls, 1)
		first = min(cmp.Or(first, falls), falls)
	}
	return first
}

// fewestComing shortens a list that no message would take. It first drops the limits that follow a lower one.
// If that is too few, the lowest is told with an earlier start, so that no job is promised too much.
func fewestComing(all []wire.SiteLimit) (lows []wire.SiteLimit) {
	if len(all) <= wire.MaxComing {
		return all
	}
	for _, l := range all {
		switch last := len(lows) - 1; {
		case last >= 0 && lows[last].Watts <= l.Watts:
		case len(lows) < wire.MaxComing:
			lows = append(lows, l)
		default:
			l.From = lows[last].From
			lows[last] = l
		}
	}
	return lows
}

// receiveCeiling believes only the root whose offers the hall takes, and so no deposed leader and no rehearsal.
func (b *borrower) receiveCeiling(now clock.Time, from netip.AddrPort, m *wire.CeilingForHall) {
	if b == nil {
		return
	}
	if b.seen = now; from == b.from {
		told := m.SiteCeiling
		told.Coming, b.site = slices.Clone(told.Coming), &told
		b.word, b.siteMade = new(m.SiteWord), m.RoomMade
		if b.credit.Version.Less(m.Credit.Version) {
			b.credit = m.Credit
		}
		b.leader.news = b.leader.news || b.newWord() != nil || b.newCredit().IsKept() || b.leader.state.AwaitsRoomAtSite()
	}
}

// newWord returns the site's word if the log lacks it. The log keeps it for the next leader, which may never hear the site.
func (b *borrower) newWord() *wire.SiteWord {
	s := b.leader.state
	if b.word == nil {
		return nil
	}
	word, saved := *b.word, cmp.Or(s.Tie.Told, &wire.SiteWord{})
	if moved := max(word.Most-saved.Most, saved.Most-word.Most); moved < word.Most/200 || s.Format() < state.Format7 { // every reading at the site moves it
		word.Most = saved.Most
	}
	if s.Format() < state.Format7 {
		word.Lowering = 0
	}
	if s.Tie.Told != nil && word == *saved {
		return nil
	}
	return new(word)
}

// followWord tells the loan what the site's last word means for a hall that loses it.
func (b *borrower) followWord() {
	const slack = 5 // seconds, for the clocks and the log
	s := b.leader.state
	word := cmp.Or(b.word, s.Tie.Told)
	now, known := b.leader.root.Now()
	soon := now.Until + slack + int64(s.LoweringTime(s.LongestWrite()).Seconds())
	b.loan.Expect(word != nil && word.Falls != 0 && (!known || word.Falls <= soon))
}
