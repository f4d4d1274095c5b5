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

// Parts is a minute or a quarter hour. A slow meter's reading may reach into the time before or after it, and then says nothing of a limit that began or ended there.
type Parts struct {
	_    struct{} `cbor:",toarray"`
	Body Span     // of the other readings. Its From is that of the whole
	Rims Rims
}

// Rims has the readings that may reach past the start of a minute or a quarter hour, and those that may reach past its end.
type Rims struct {
	Head Span `cbor:"1,keyasint"` // as an array it would be stored even while it is zero
	Tail Span `cbor:"2,keyasint"`
}

// Whole sums all the readings.
func (p Parts) Whole() Span {
	p.Body.Add(p.Rims.Head)
	p.Body.Add(p.Rims.Tail)
	return p.Body
}

// inside leaves out the readings that may reach out of some time.
func (p Parts) inside(length, from, until int64) Span {
	if p.Body.From <= from {
		p.Rims.Head = Span{}
	}
	if p.Body.From+length >= until {
		p.Rims.Tail = Span{}
	}
	return p.Whole()
}

// Log is the record. Its lists are only appended to, cut at the front or replaced, so a copy may be read while the log goes on.
type Log struct {
	Minutes, Quarters Series `cbor:",omitzero"`
	Until             int64  `cbor:",omitempty"` // of the last reading
}

// Series is the Parts of one length. Format 6 had no rims, so those are stored apart.
type Series struct {
	Closed   []Span `cbor:",omitempty"`
	Open     Span   `cbor:",omitzero"`
	Rims     []Rims `cbor:",omitempty"` // of the last of Closed
	OpenRims Rims   `cbor:",omitzero"`
}

// Reading is a meter's, and stands for the time since the one before.
type Reading struct {
	Ended       int64
	Stands      int64 // for at most so many milliseconds
	Misdated    int64 // by up to so many. With 0, as in format 6, it goes into no rim
	Watts, Peak power.Watts
}

// Add takes a reading.
func (l *Log) Add(r Reading) {
	from := max(l.Until, r.Ended-r.Stands)
	if r.Ended < l.Until-Minute { // the clocks were set back
		from = r.Ended - r.Stands
	}
	var reach [2]int64
	if r.Misdated != 0 {
		reach = [2]int64{from - r.Misdated, r.Ended + r.Misdated}
	}
	for from < r.Ended {
		until := min(r.Ended, (from/Minute+1)*Minute)
		part := Span{From: from, Millis: until - from, Joules: (int64(r.Watts)*(until-from) + 500) / 1000, Peak: max(r.Watts, r.Peak)}
		l.Minutes.add(part, reach, Minute, keptMinutes)
		l.Quarters.add(part, reach, Quarter, keptQuarters)
		from, l.Until = until, until
	}
}

// add takes a part of a reading, and the widest time that the reading may cover, or zeros.
func (s *Series) add(part Span, reach [2]int64, length int64, kept int) {
	from := part.From / length * length
	s.turnTo(from, kept)
	switch before, after := from-reach[0], reach[1]-from-length; {
	case reach == [2]int64{} || max(before, after) <= 0:
		s.Open.Add(part)
	case before > after:
		s.OpenRims.Head.Add(part)
	default:
		s.OpenRims.Tail.Add(part)
	}
}

func (s *Series) turnTo(from int64, kept int) {
	if from != s.Open.From {
		s.close(kept)
		s.Open, s.OpenRims = Span{From: from}, Rims{}
	}
}

func (s *Series) open() Parts { return Parts{Body: s.Open, Rims: s.OpenRims} }

func (s *Series) close(kept int) {
	if s.open().Whole().Millis == 0 {
		return
	}
	s.Closed = append(s.Closed[max(len(s.Closed)+1-kept, 0):], s.Open)
	if len(s.Rims) > 0 || s.OpenRims != (Rims{}) {
		s.Rims = append(s.Rims[max(len(s.Rims)+1-kept, 0):], s.OpenRims)
	}
}

func (s *Series) closed(i int) Parts {
	if rim := i - (len(s.Closed) - len(s.Rims)); rim >= 0 {
		return Parts{Body: s.Closed[i], Rims: s.Rims[rim]}
	}
	return Parts{Body: s.Closed[i]}
}

func (s *Series) all(yield func(Parts) bool) {
	for i := range s.Closed {
		if !yield(s.closed(i)) {
			return
		}
	}
	if s.open().Whole().Millis > 0 {
		yield(s.open())
	}
}

// finest yields each with its length: minutes where the log still has them all, and quarters before that.
func (l *Log) finest() iter.Seq2[Parts, int64] {
	minutesSince, _ := l.KeptSince()
	minutesSince = (minutesSince + Quarter - 1) / Quarter * Quarter
	return func(yield func(Parts, int64) bool) {
		for p := range l.Quarters.all {
			if p.Body.From < minutesSince && !yield(p, Quarter) {
				return
			}
		}
		for p := range l.Minutes.all {
			if p.Body.From >= minutesSince && !yield(p, Minute) {
				return
			}
		}
	}
}

// Sum returns a span for the time between each two edges. It leaves out what it cannot divide at an edge.
func (l *Log) Sum(edges ...int64) []Span {
	sums := make([]Span, len(edges)-1)
	for p, length := range l.finest() {
		if next, _ := slices.BinarySearch(edges, p.Body.From+1); 0 < next && next < len(edges) && min(p.Body.From+length, l.Until) <= edges[next] {
			sums[next-1].Add(p.Whole())
		}
	}
	return sums
}

// Inside sums the readings that lie wholly within some time, as a limit's proof needs.
func (l *Log) Inside(from, until int64) (sum Span) {
	for p, length := range l.finest() {
		if from <= p.Body.From && p.Body.From < until && min(p.Body.From+length, l.Until) <= until {
			sum.Add(p.inside(length, from, until))
		}
	}
	return sum
}

// Highest returns the quarter hour with the highest mean among those that touch some time. The present one
// counts only if there is no other, since a few minutes of it may be far above its mean. It returns a zero span for none.
func (l *Log) Highest(from, until int64) Span { return l.highest(from, until, Parts.Whole) }

// HighestInside is Highest, but counts only the readings that Inside does.
func (l *Log) HighestInside(from, until int64) Span {
	return l.highest(from, until, func(p Parts) Span { return p.inside(Quarter, from, until) })
}

func (l *Log) highest(from, until int64, sum func(Parts) Span) (highest Span) {
	for p := range l.Quarters.all {
		span := sum(p)
		running := p == l.Quarters.open() && highest.Millis > 0 && l.Until < span.From+Quarter
		if from < span.From+Quarter && span.From < until && !running && span.Mean() > highest.Mean() {
			highest = span
		}
	}
	return highest
}
