package state

import (
	"reflect"

	"wattlease/internal/base/calendar"
)

// A spell is a stretch of time in which a named limit had the same watts and the same hours. The ended
// ones are kept, so that a site can show afterwards what it was asked for.

const (
	// MaxSpells is how many ended spells are kept.
	MaxSpells = 10_000
	// spellLife is for how many seconds: 13 months.
	spellLife = 397 * 24 * 60 * 60
)

// Spells returns every spell of the limits that have had a name, oldest first. The last may be in effect, or still to come.
func (sc *Schedule) Spells(name string) (spells []NamedLimit) {
	for _, l := range sc.Ended {
		if l.Name == name {
			spells = append(spells, l)
		}
	}
	if l, found := sc.Limit(name); found && l.hasSpell() {
		spells = append(spells, l.spell())
	}
	return spells
}

// hasSpell is false for the cap's ramp, and for a limit of which only its ramp's rise is left.
func (l *NamedLimit) hasSpell() bool { return l.From != 0 && l.Name != CapRamp }

func (l NamedLimit) spell() NamedLimit {
	l.From, l.Changed = max(l.From, l.Changed), 0
	return l
}

// endSpell keeps the part of a limit's spell that has passed, if any has.
func (s *State) endSpell(l NamedLimit) {
	sc, spell := &s.Schedule, l.spell()
	spell.Until, spell.Left, spell.Rise = min(l.Until, sc.Now.From), 0, Rise{}
	if s.Format() < Format4 || !l.hasSpell() || spell.From >= spell.Until || len(spell.Periods(spell.From)) == 0 {
		return
	}
	spell.Offsets = l.Offsets.During(calendar.Period{From: spell.From, Until: spell.Until})
	for len(sc.Ended) >= MaxSpells || len(sc.Ended) > 0 && sc.Ended[0].Until < sc.Now.From-spellLife {
		sc.Ended = sc.Ended[1:]
	}
	sc.Ended = append(sc.Ended, spell)
}

// splitSpell begins a new spell if a change of a limit that has started would otherwise rewrite its past.
func (s *State) splitSpell(old NamedLimit, changed *NamedLimit) {
	now := s.Schedule.Now.From
	switch {
	case sameSpell(&old, changed):
	case old.From < now:
		s.endSpell(old)
		changed.Changed = now
	default:
		s.beginSpell(changed)
	}
}

// beginSpell gives a limit whose start has passed no spell before the present.
func (s *State) beginSpell(l *NamedLimit) {
	if now := s.Schedule.Now.From; l.From < now && s.Format() >= Format5 {
		l.Changed = now
	}
}

func sameSpell(a, b *NamedLimit) bool {
	return a.Watts == b.Watts && a.From == b.From && reflect.DeepEqual(a.Daily, b.Daily) && reflect.DeepEqual(a.Offsets, b.Offsets)
}
