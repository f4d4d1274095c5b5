package drawlog

import (
	"slices"

	"wattlease/internal/base/power"
)

// maxStretches is how many are kept. An outage leaves one for each change of the ceiling, and one for each minute of a ramp.
const maxStretches = 10_000

// Stretch is some whole minutes, each of which had the same lowest and highest ceiling.
type Stretch struct {
	_               struct{} `cbor:",toarray"`
	From, Until     int64
	Lowest, Highest power.Watts
}

func (s Stretch) span() Span { return Span{LowestCeiling: s.Lowest, HighestCeiling: s.Highest} }

// NoteCeiling says that a ceiling held from one date to another, both included.
func (l *Log) NoteCeiling(first, last int64, ceiling power.Watts) {
	from, until := first/Minute*Minute, last/Minute*Minute+Minute
	l.dropCeilingsAfter(from + Minute)
	for _, end := range [...]int64{from + Minute, until - Minute, until} { // the first and the last minute may have other ceilings too
		if end > from {
			l.addStretch(Stretch{From: from, Until: end, Lowest: ceiling, Highest: ceiling})
			from = end
		}
	}
}

// dropCeilingsAfter is for clocks that have been set back. Roots that started with them a year fast have taken that year for an outage.
func (l *Log) dropCeilingsAfter(date int64) {
	for i := len(l.Ceilings) - 1; i >= 0 && l.Ceilings[i].Until > date; i-- {
		if l.Ceilings[i].Until = date; l.Ceilings[i].From >= date {
			l.Ceilings = l.Ceilings[:i]
		}
	}
}

func (l *Log) addStretch(s Stretch) {
	if n := len(l.Ceilings); n > 0 && l.Ceilings[n-1].From == s.From && l.Ceilings[n-1].Until == s.Until {
		last := &l.Ceilings[n-1]
		last.Lowest, last.Highest = min(last.Lowest, s.Lowest), max(last.Highest, s.Highest)
		return
	}
	l.Ceilings = append(l.Ceilings[max(len(l.Ceilings)+1-maxStretches, 0):], s)
}

// moveCeilings gives a page's minute, which begins at a date, the stretches that cover just that minute.
func (l *Log) moveCeilings(from int64, minute *Span) {
	l.Ceilings = slices.DeleteFunc(l.Ceilings, func(s Stretch) bool {
		own := s.From == from && s.Until == from+Minute
		if own {
			minute.Add(s.span())
		}
		return own
	})
}

// AddCeilings gives each step those of the stretches that overlap it.
func (s *Steps) AddCeilings(stretches []Stretch) {
	for _, stretch := range stretches {
		i, _ := slices.BinarySearch(s.Edges[1:], stretch.From+1)
		for ; i < len(s.Spans) && s.Edges[i] < stretch.Until; i++ {
			s.Spans[i].Add(stretch.span())
		}
	}
}
