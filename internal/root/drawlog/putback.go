package drawlog

import (
	"cmp"
	"slices"
)

// PutBack takes in a tally that a recovery has lost, unless the log has one as full.
func (l *Log) PutBack(t Tally) {
	if i := slices.IndexFunc(l.Tallies, func(old Tally) bool { return old.From == t.From && old.Name == t.Name }); i >= 0 {
		if l.Tallies[i].Span.Millis >= t.Span.Millis {
			return
		}
		l.Tallies = slices.Delete(l.Tallies, i, i+1)
	}
	place := len(l.Tallies)
	for place > 0 && l.Tallies[place-1].Until > t.Until {
		place--
	}
	l.Tallies, l.KnownSince = slices.Insert(l.Tallies, place, t), min(cmp.Or(l.KnownSince, t.From), t.From)
}
