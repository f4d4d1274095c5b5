package drawlog

import (
	"cmp"
	"slices"
)

const (
	// PageLength is the most time that a page covers. None reaches over a full hour.
	PageLength = 60 * Minute

	// maxTallies is how many periods of limits are kept.
	maxTallies = 10_000
)

// Entry is what a leader has measured since its last one.
type Entry struct {
	Minutes []Dated `cbor:",omitempty"`
	Tallies []Tally `cbor:",omitempty"`
	Until   int64   // where its time ends

	First, Next int64 `cbor:",omitempty"` // the numbers of its first second, and of the one after its last
}

// Dated is a span that lies within one minute.
type Dated struct {
	_    struct{} `cbor:",toarray"`
	From int64
	Span Span
}

// Page has the minutes of one hour, from that of its first sample on. Once it is closed it never changes.
type Page struct {
	_       struct{} `cbor:",toarray"`
	Number  uint64   // as that of a billing.Record; 0 while it is open
	From    int64    // the date of its first sample, which names it
	Minutes []Span
}

// Start returns the beginning of the page's first minute.
func (p *Page) Start() int64 { return p.From / Minute * Minute }

// Sum adds up the page's minutes.
func (p *Page) Sum() (sum Span) {
	for _, minute := range p.Minutes {
		sum.Add(minute)
	}
	return sum
}

// Log is the part of the draw's past that the replicated state holds.
type Log struct {
	Open   Page   `cbor:",omitzero"`
	Closed []Page `cbor:",omitempty"` // the last few, for a root that stopped before it had written them
	Until  int64  `cbor:",omitempty"` // of the last entry
	Next   int64  `cbor:",omitempty"` // of the last entry

	Ceilings []Stretch `cbor:",omitempty"` // those that no page has: of the last seconds, and of minutes with no leader

	Tallies    []Tally `cbor:",omitempty"` // the one that changed last is last
	KnownSince int64   `cbor:",omitempty"` // a period that ended before this has no tally
}

// Apply takes in an entry. It calls turn before any minute that does not fit the open page, and turn must call Close.
func (l *Log) Apply(e *Entry, turn func()) {
	if e.First < l.Next { // another leader has recorded some of its seconds
		return
	}
	for _, m := range e.Minutes {
		if m.From < l.Open.Start() || m.From/PageLength != l.Open.From/PageLength {
			turn()
			l.Open.From = m.From
		}
		place := int((m.From - l.Open.Start()) / Minute)
		l.Open.Minutes = append(l.Open.Minutes, make([]Span, max(place+1-len(l.Open.Minutes), 0))...)
		l.Open.Minutes[place].Add(m.Span)
		l.moveCeilings(m.From/Minute*Minute, &l.Open.Minutes[place])
		l.KnownSince = cmp.Or(l.KnownSince, m.From)
	}
	for _, t := range e.Tallies {
		l.Tallies = withTally(l.Tallies, t)
	}
	if extra := len(l.Tallies) - maxTallies; extra > 0 {
		l.Tallies = slices.Delete(l.Tallies, 0, extra)
		l.KnownSince = max(l.KnownSince, l.Tallies[0].From)
	}
	l.Until, l.Next = e.Until, e.Next
}

func withTally(tallies []Tally, t Tally) []Tally {
	for i, sum := range slices.Backward(tallies) {
		if sum.From == t.From && sum.Name == t.Name {
			sum.Add(t)
			return append(slices.Delete(tallies, i, i+1), sum)
		}
	}
	return append(tallies, t)
}

// Close gives the open page a number. It returns the number of the page that the log has dropped to make room, or 0.
func (l *Log) Close(number uint64) (dropped uint64) {
	const kept = 2
	l.Open.Number = number
	l.Closed, l.Open = append(l.Closed, l.Open), Page{}
	if len(l.Closed) > kept {
		dropped, l.Closed = l.Closed[0].Number, l.Closed[1:]
	}
	return dropped
}

// Pages returns copies of the log's pages. An archive may lack them, or have older forms of them.
func (l *Log) Pages() []Page {
	open := l.Open
	open.Minutes = slices.Clone(open.Minutes)
	return append(slices.Clone(l.Closed), open)
}

// Steps sums pages into steps.
type Steps struct {
	Edges []int64 // whole minutes, in order
	Spans []Span  // one for the time between each two edges
}

// NewSteps returns steps with nothing in them yet. It takes at least one edge.
func NewSteps(edges ...int64) *Steps { return &Steps{edges, make([]Span, len(edges)-1)} }

// Add takes in those of a page's minutes that lie within the steps.
func (s *Steps) Add(p *Page) {
	next, _ := slices.BinarySearch(s.Edges, p.Start())
	for i, minute := range p.Minutes {
		for next < len(s.Edges) && s.Edges[next] <= p.Start()+int64(i)*Minute {
			next++
		}
		if 0 < next && next < len(s.Edges) {
			s.Spans[next-1].Add(minute)
		}
	}
}
