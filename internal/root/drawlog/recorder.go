package drawlog

import (
	"cmp"
	"math"
	"slices"

	"wattlease/internal/base/power"
	"wattlease/internal/protocol/wire"
)

const (
	// So many seconds are kept. A limit that is added "now" starts at a whole second, and up to two before it was asked for.
	keptSeconds = 4

	// Terms are kept for this long, which is more than a second waits for its sums.
	termsLife = 12_000

	// leastDoubt is the error of a sum of exact sensors, since each agent knows the leader's clock only to some milliseconds.
	leastDoubt = 0.005

	// The draw before a limit is the mean over one to two times this.
	beforeWindow = 30_000
)

// Second is what was drawn in one second of the leader's clock for bills.
type Second struct {
	Number int64
	From   int64
	Sums   map[string]wire.Sum // of each circuit, and under "" the machine's

	Unbounded bool // some enclave has not told of it, and this root does not know what that held then
}

// Terms are what the draw was held against at one moment.
type Terms struct {
	At          int64
	Loads       power.Watts // the other loads on the feed, which count against a limit on the machine
	UnreadLoads power.Watts // those of them whose meters are silent
	LoadsRead   int64       // when the newest of their readings came
	Doubt       float64     // the fraction by which sensors may read too high

	// CircuitLoads are the other loads of the circuits that have meters. Those whose meters are silent are unmeasured.
	CircuitLoads map[string]wire.Sum

	// LoadUnknown says that some load reads what the feed cannot deliver. Loads leaves it out, and the second is unmeasured for a limit on the machine.
	LoadUnknown bool

	// Rough says that silent nodes are taken to be at their highest settings, so that a second which has any is unmeasured.
	Rough bool

	// Bounds are sums of the settings, and of what devices are known to draw above theirs. Each has its other loads too.
	// They are named as Sums are, and are 0 where unknown.
	Bounds map[string]power.Watts
}

// sample is a second with the terms at its beginning.
type sample struct {
	Second
	Terms
}

// averageLoads turns the loads at the second's start into their mean over it, as the machine's draw is.
func (s *sample) averageLoads(terms []Terms) {
	for i := 1; i < len(terms); i++ {
		if a, b := terms[i-1], terms[i]; b.At > s.At {
			since := min(max(b.LoadsRead, a.At), b.At)
			millis := power.Watts(min(max(s.From+1000-since, 0), 1000))
			s.LoadUnknown = s.LoadUnknown || b.LoadUnknown && millis > 0
			s.Loads += (b.Loads - a.Loads) * millis / 1000
			s.UnreadLoads += (b.UnreadLoads - a.UnreadLoads) * millis / 1000
		}
	}
}

// subject returns what a limit on a circuit is held against, or with "" one on the machine.
func (s *sample) subject(circuit string) wire.Sum {
	sum := s.Sums[circuit]
	if sum.Measured > 0 {
		sum.Add(s.loadsOn(circuit))
	}
	return sum
}

func (s *sample) loadsOn(circuit string) wire.Sum {
	if circuit == "" {
		return wire.Sum{Measured: s.Loads - s.UnreadLoads, Unmeasured: s.UnreadLoads}
	}
	return s.CircuitLoads[circuit]
}

func (s *sample) lacksLoad(circuit string) bool { return circuit == "" && s.LoadUnknown }

func spanOf(sum wire.Sum, millis int64) Span {
	if sum.Measured == 0 {
		return Span{}
	}
	share := float64(sum.Measured) / float64(sum.Measured+sum.Unmeasured)
	return Span{Millis: int64(math.Round(share * float64(millis))), Joules: (int64(sum.Measured)*millis + 500) / 1000, Peak: sum.Measured}
}

// Limit is one period of a named limit.
type Limit struct {
	Name, Circuit string
	Watts         power.Watts
	From, Until   int64
	Approaches    bool // it already holds the draw down, ahead of its start
}

// Recorder sums one leader's seconds. Its zero value is ready for a new term.
type Recorder struct {
	terms   []Terms  // the newest last
	recent  []sample // the newest last
	entry   Entry
	bearing map[string][]int64 // the limits that bore on the last second, each with the starts of those periods

	// These have the recent draw of each circuit, and under "" the machine's. The newer began at turned.
	newer, older map[string]Span
	turned       int64
}

// Note takes in the present terms. It must come before the first Add.
func (r *Recorder) Note(t Terms) {
	r.terms = append(slices.DeleteFunc(r.terms, func(old Terms) bool { return old.At > t.At || old.At < t.At-termsLife }), t)
}

// termsAt has no bounds for a time before this leader's.
func (r *Recorder) termsAt(date int64) Terms {
	for _, t := range slices.Backward(r.terms) {
		if t.At <= date {
			return t
		}
	}
	t := r.terms[0]
	t.Bounds = nil
	return t
}

// Add takes in the next second, and returns the machine's sum. limitsSince returns the first period of each limit that had not ended by a date.
func (r *Recorder) Add(next Second, limitsSince func(date int64) []Limit) wire.Sum {
	s, until := sample{next, r.termsAt(next.From)}, next.From+1000
	s.averageLoads(r.terms)
	for name, sum := range s.Sums {
		if s.Rough && sum.Unmeasured > 0 {
			s.Sums[name] = wire.Sum{Unmeasured: sum.Measured + sum.Unmeasured}
		}
	}
	r.recent = append(r.recent[max(len(r.recent)+1-keptSeconds, 0):], s)
	for from := s.From; from < until; from = (from/Minute + 1) * Minute {
		r.addMinute(&s, from, min(until, (from/Minute+1)*Minute))
	}
	bearing := map[string][]int64{}
	for _, l := range limitsSince(s.From) {
		if l.From < until || l.Approaches {
			r.addTally(l)
			bearing[l.Name] = append(bearing[l.Name], l.From)
		}
	}
	r.bearing, r.entry.Until, r.entry.First, r.entry.Next = bearing, until, cmp.Or(r.entry.First, s.Number), s.Number+1
	r.remember(&s)
	return s.Sums[""]
}

// addTally counts the last second for a limit, or all the recent ones for a period that is new.
func (r *Recorder) addTally(l Limit) {
	tally, first := Tally{Name: l.Name, From: l.From}, 0
	switch starts, bore := r.bearing[l.Name]; {
	case !bore:
		before := r.older[l.Circuit]
		before.Add(r.newer[l.Circuit])
		tally.Before = before.Mean()
	case slices.Contains(starts, l.From):
		first = len(r.recent) - 1
	}
	for _, s := range r.recent[first:] {
		tally.Add(s.tally(&l))
	}
	r.entry.Tallies = withTally(r.entry.Tallies, tally)
}

func (r *Recorder) addMinute(s *sample, from, until int64) {
	span := spanOf(s.Sums[""], until-from)
	if last := len(r.entry.Minutes) - 1; last >= 0 && r.entry.Minutes[last].From/Minute == from/Minute {
		r.entry.Minutes[last].Span.Add(span)
	} else {
		r.entry.Minutes = append(r.entry.Minutes, Dated{From: from, Span: span})
	}
}

// Tolerance returns the fraction by which readings may pass a limit that the settings fit, given the sensors' doubt.
func Tolerance(doubt float64) float64 { return max(doubt, leastDoubt) }

// tally excuses a draw above the limit only if the sensors' error can explain it, and the settings were not seen above the limit.
func (s *sample) tally(l *Limit) Tally {
	from, until := max(s.From, l.From), min(s.From+1000, l.Until)
	sum, bound := s.subject(l.Circuit), s.Bounds[l.Circuit]
	t := Tally{Until: until}
	if from >= until || sum.Measured == 0 {
		return t
	}
	t.Span = spanOf(sum, until-from)
	unread := s.loadsOn(l.Circuit).Unmeasured // A fallback is not measured, but the limit must leave room for it.
	sum.Add(wire.Sum{Measured: unread, Unmeasured: -unread})
	isExplained := func(draw power.Watts) bool { return float64(draw) <= float64(l.Watts)*(1+Tolerance(s.Doubt)) }
	most := sum.Measured + sum.Unmeasured
	switch t.Span.Peak = sum.Measured; {
	case min(sum.Measured, bound) > l.Watts || !isExplained(sum.Measured):
		t.Over = until - from
	case s.Unbounded:
	case most <= l.Watts || 0 < bound && bound <= l.Watts && isExplained(most): // those settings may not have landed, so they excuse no more
		t.Met, t.PeakSinceMet = from, sum.Measured
	}
	if s.lacksLoad(l.Circuit) { // The rest of the draw can still show that the limit was passed.
		return Tally{Until: until, Over: t.Over}
	}
	return t
}

func (r *Recorder) remember(s *sample) {
	if age := s.From - r.turned; r.newer == nil || age < 0 || age >= beforeWindow {
		r.older, r.newer, r.turned = r.newer, make(map[string]Span, len(s.Sums)), s.From
	}
	for circuit := range s.Sums {
		if s.lacksLoad(circuit) {
			continue
		}
		span := r.newer[circuit]
		span.Add(spanOf(s.subject(circuit), 1000))
		r.newer[circuit] = span
	}
}

// Take returns an entry with the seconds since the last one, or nil if there are none.
func (r *Recorder) Take() *Entry {
	e := r.entry
	if len(e.Minutes) == 0 {
		return nil
	}
	r.entry = Entry{}
	return &e
}
