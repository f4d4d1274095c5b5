// Package feedlog keeps what the meter of the whole feed has read: by the minute for two days, and by the quarter hour, which
// is what a utility bills, for 13 months. It is part of the replicated state, and does no I/O. Times are Unix milliseconds.
package feedlog

import (
	"iter"
	"slices"

	"wattlease/internal/base/power"
)

// The lengths of spans.
const (
	Minute  = 60_000
	Quarter = 15 * Minute
)

// So many spans are kept. They are dropped by count and not by age, so that a wrong clock cannot empty the log.
const (
	keptMinutes  = 2 * 24 * 60
	keptQuarters = 400 * 24 * 4
)

// Span sums the readings of a minute or a quarter hour.
type Span struct {
	_      struct{} `cbor:",toarray"`
	From   int64
	Millis int64 // that readings stand for
	Joules int64
	Peak   power.Watts // the highest reading
}

// Add takes in another span's readings.
func (s *Span) Add(o Span) {
	s.Millis, s.Joules, s.Peak = s.Millis+o.Millis, s.Joules+o.Joules, max(s.Peak, o.Peak)
}

// Mean returns the power while it was read, or 0.
func (s Span) Mean() power.Watts {
	return power.Watts(float64(s.Joules)*1000/float64(max(s.Millis, 1)) + 0.5)
}

// Log is the record. Its lists are only appended to or cut at the front, so a copy may be read while the log goes on.
type Log struct {
	Minutes, Quarters Series `cbor:",omitzero"`
	Until             int64  `cbor:",omitempty"` // of the last reading
}

// Series is the spans of one length.
type Series struct {
	Closed []Span `cbor:",omitempty"`
	Open   Span   `cbor:",omitzero"`
}

// Add takes a reading that ended at a date. It stands for the time since the one before, up to some milliseconds.
func (l *Log) Add(date, stands int64, watts, peak power.Watts) {
	from := max(l.Until, date-stands)
	if date < l.Until-Minute { // the clocks were set back
		from = date - stands
	}
	for from < date {
		until := min(date, (from/Minute+1)*Minute)
		part := Span{From: from, Millis: until - from, Joules: (int64(watts)*(until-from) + 500) / 1000, Peak: max(watts, peak)}
		l.Minutes.add(part, Minute, keptMinutes)
		l.Quarters.add(part, Quarter, keptQuarters)
		from, l.Until = until, until
	}
}

func (s *Series) add(part Span, length int64, kept int) {
	if from := part.From / length * length; from != s.Open.From {
		if s.Open.Millis > 0 {
			s.Closed = append(s.Closed[max(len(s.Closed)+1-kept, 0):], s.Open)
		}
		s.Open = Span{From: from}
	}
	s.Open.Add(part)
}

func (s *Series) all(yield func(Span) bool) {
	for _, span := range s.Closed {
		if !yield(span) {
			return
		}
	}
	if s.Open.Millis > 0 {
		yield(s.Open)
	}
}

// finest yields each span with its end: minutes where the log still has them all, and quarters before that.
func (l *Log) finest() iter.Seq2[Span, int64] {
	var minutesSince int64
	if len(l.Minutes.Closed) >= keptMinutes {
		minutesSince = (l.Minutes.Closed[0].From + Quarter - 1) / Quarter * Quarter
	}
	return func(yield func(Span, int64) bool) {
		for span := range l.Quarters.all {
			if span.From < minutesSince && !yield(span, span.From+Quarter) {
				return
			}
		}
		for span := range l.Minutes.all {
			if span.From >= minutesSince && !yield(span, span.From+Minute) {
				return
			}
		}
	}
}

// Sum returns a span for the time between each two edges. It leaves out what it cannot divide at an edge.
func (l *Log) Sum(edges ...int64) []Span {
	sums := make([]Span, len(edges)-1)
	for span, until := range l.finest() {
		if next, _ := slices.BinarySearch(edges, span.From+1); 0 < next && next < len(edges) && min(until, l.Until) <= edges[next] {
			sums[next-1].Add(span)
		}
	}
	return sums
}

// Highest returns the quarter hour with the highest mean among those that touch some time. The present one
// counts only if there is no other, since a few minutes of it may be far above its mean. It returns a zero span for none.
func (l *Log) Highest(from, until int64) (highest Span) {
	for span := range l.Quarters.all {
		running := span == l.Quarters.Open && highest.Millis > 0 && l.Until < span.From+Quarter
		if from < span.From+Quarter && span.From < until && !running && span.Mean() > highest.Mean() {
			highest = span
		}
	}
	return highest
}
