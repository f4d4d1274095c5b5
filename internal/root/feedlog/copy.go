package feedlog

import (
	"cmp"
	"slices"
)

// A recovery loses the readings since the backup. So each root keeps a copy in its file of records, and the next leader puts back what the log lacks.

// Copy has some minutes and quarter hours, the oldest first.
type Copy struct {
	Minutes, Quarters []Parts `cbor:",omitempty"`
}

// IsEmpty reports whether it has none.
func (c Copy) IsEmpty() bool { return len(c.Minutes)+len(c.Quarters) == 0 }

// Fuller returns the one of two copies that has read more, with the peaks of both. They differ if a restore fell into their time.
func Fuller(a, b Parts) Parts {
	if b.Whole().Millis > a.Whole().Millis {
		a, b = b, a
	}
	a.Body.Peak = max(a.Body.Peak, b.Body.Peak)
	a.Rims.Head.Peak, a.Rims.Tail.Peak = max(a.Rims.Head.Peak, b.Rims.Head.Peak), max(a.Rims.Tail.Peak, b.Rims.Tail.Peak)
	return a
}

// Backward yields the newest first.
func (s *Series) Backward(yield func(Parts) bool) {
	if s.open().Whole().Millis > 0 && !yield(s.open()) {
		return
	}
	for i := len(s.Closed) - 1; i >= 0 && yield(s.closed(i)); {
		i--
	}
}

// KeptSince returns the dates before which minutes, and quarter hours, have been dropped, or 0 for none.
func (l *Log) KeptSince() (minutes, quarters int64) {
	if len(l.Minutes.Closed) >= keptMinutes {
		minutes = l.Minutes.Closed[0].From
	}
	if len(l.Quarters.Closed) >= keptQuarters {
		quarters = l.Quarters.Closed[0].From
	}
	return minutes, quarters
}

// Lacks returns the part of a copy that would change the log.
func (l *Log) Lacks(c Copy) Copy {
	minutes, quarters := l.KeptSince()
	return Copy{l.Minutes.lacks(c.Minutes, minutes), l.Quarters.lacks(c.Quarters, quarters)}
}

func (s *Series) lacks(copies []Parts, since int64) (lacked []Parts) {
	own := map[int64]Parts{}
	for p := range s.all {
		own[p.Body.From] = p
	}
	for _, p := range copies {
		if has := own[p.Body.From]; p.Body.From >= since && Fuller(has, p) != has {
			lacked = append(lacked, p)
		}
	}
	return lacked
}

// PutBack changes nothing for what it has taken before.
func (l *Log) PutBack(c Copy) {
	l.Minutes.putBack(c.Minutes, keptMinutes)
	// The quarter hour of a restore has minutes from before it and after it, and neither copy of it has both.
	var sums Series
	for p := range l.Minutes.all {
		sums.addMinute(p)
	}
	l.Quarters.putBack(slices.AppendSeq(slices.Clone(c.Quarters), sums.all), keptQuarters)
	l.Until = max(l.Until, l.Minutes.Open.From+l.Minutes.open().Whole().Millis)
}

// addMinute adds to a series of quarter hours.
func (s *Series) addMinute(p Parts) {
	from := p.Body.From / Quarter * Quarter
	s.turnTo(from, keptQuarters)
	s.Open.Add(p.inside(Minute, from, from+Quarter))
	if p.Body.From == from {
		s.OpenRims.Head.Add(p.Rims.Head)
	}
	if p.Body.From+Minute == from+Quarter {
		s.OpenRims.Tail.Add(p.Rims.Tail)
	}
}

func (s *Series) putBack(copies []Parts, kept int) {
	all, places := slices.Collect(s.all), map[int64]int{}
	for i, p := range all {
		places[p.Body.From] = i
	}
	for _, p := range copies {
		if i, found := places[p.Body.From]; found {
			all[i] = Fuller(all[i], p)
		} else {
			places[p.Body.From], all = len(all), append(all, p)
		}
	}
	slices.SortStableFunc(all, func(a, b Parts) int { return cmp.Compare(a.Body.From, b.Body.From) })
	*s = Series{}
	for _, p := range all {
		s.close(kept)
		s.Open, s.OpenRims = p.Body, p.Rims
	}
}
