package drawlog

import (
	"math"

	"wattlease/internal/base/power"
)

const (
	// longestStand is for how long a sample stands if the next is late. The rest of that time is unmeasured.
	longestStand = 1500

	// So many samples are kept. A limit that is added "now" starts at a whole second, and up to two before it was asked for.
	keptSamples = 8

	// leastDoubt is the error of a sum of exact sensors, which are read at different instants while watts move between nodes.
	leastDoubt = 0.02

	// The draw before a limit is the mean over one to two times this.
	beforeWindow = 30_000
)

// Draw is what the machine or a circuit draws at one moment.
type Draw struct {
	Measured   power.Watts
	Unmeasured power.Watts // the most that its silent nodes can draw

	// Bound is the sum of its settings, and of what devices are known to draw above theirs.
	Bound power.Watts
}

func (d Draw) over(millis int64) Span {
	if d.Measured <= 0 {
		return Span{}
	}
	share := float64(d.Measured) / float64(d.Measured+d.Unmeasured)
	return Span{Millis: int64(math.Round(share * float64(millis))), Joules: (int64(d.Measured)*millis + 500) / 1000, Peak: d.Measured}
}

// Sample is what the leader knows at one moment.
type Sample struct {
	At       int64
	Machine  Draw
	Circuits map[string]Draw
	Ceiling  power.Watts
	Loads    power.Watts // the other loads on the feed, which count against a limit on the machine
	Doubt    float64     // the fraction by which sensors may read too high
}

// subject returns what a limit on a circuit is held against, or with "" one on the machine.
func (s *Sample) subject(circuit string) Draw {
	if circuit != "" {
		return s.Circuits[circuit]
	}
	d := s.Machine
	if d.Measured > 0 {
		d.Measured, d.Bound = d.Measured+s.Loads, d.Bound+s.Loads
	}
	return d
}

// Limit is one period of a named limit.
type Limit struct {
	Name, Circuit string
	Watts         power.Watts
	From, Until   int64
	Approaches    bool // it already holds the draw down, ahead of its start
}

// Recorder sums one leader's samples. Its zero value is ready for a new term.
type Recorder struct {
	recent  []Sample // the newest last
	entry   Entry
	bearing map[string]int64 // the limits that bore on the last sample, each with the start of that period

	// These have the recent draw of each circuit, and under "" the machine's. The newer began at turned.
	newer, older map[string]Span
	turned       int64
}

// Add lets the last sample stand until this one. limitsSince returns the first period of each limit that had not ended by a date.
func (r *Recorder) Add(next Sample, limitsSince func(date int64) []Limit) {
	r.recent = append(r.recent[max(len(r.recent)+1-keptSamples, 0):], next)
	last := len(r.recent) - 2
	if last < 0 || next.At <= r.recent[last].At { // the clocks may have been set back
		r.recent = []Sample{next}
		return
	}
	s, until := r.recent[last], r.standsUntil(last)
	for from := s.At; from < until; from = (from/Minute + 1) * Minute {
		r.addMinute(&s, from, min(until, (from/Minute+1)*Minute))
	}
	bearing := map[string]int64{}
	for _, l := range limitsSince(s.At) {
		if l.From < until || l.Approaches {
			r.addTally(l)
			bearing[l.Name] = l.From
		}
	}
	r.bearing, r.entry.Until = bearing, until
	r.remember(&s, until-s.At)
}

func (r *Recorder) standsUntil(i int) int64 {
	return min(r.recent[i+1].At, r.recent[i].At+longestStand)
}

// addTally counts the last whole sample for a limit, or all the recent ones for a period that is new.
func (r *Recorder) addTally(l Limit) {
	tally, first := Tally{Name: l.Name, From: l.From}, 0
	switch from, bore := r.bearing[l.Name]; {
	case !bore:
		before := r.older[l.Circuit]
		before.Add(r.newer[l.Circuit])
		tally.Before = before.Mean()
	case from == l.From:
		first = len(r.recent) - 2
	}
	for i := first; i < len(r.recent)-1; i++ {
		tally.Add(l.tally(&r.recent[i], max(r.recent[i].At, l.From), min(r.standsUntil(i), l.Until)))
	}
	r.entry.Tallies = withTally(r.entry.Tallies, tally)
}

func (r *Recorder) addMinute(s *Sample, from, until int64) {
	span := s.Machine.over(until - from)
	span.LowestCeiling, span.HighestCeiling = s.Ceiling, s.Ceiling
	if last := len(r.entry.Minutes) - 1; last >= 0 && r.entry.Minutes[last].From/Minute == from/Minute {
		r.entry.Minutes[last].Span.Add(span)
	} else {
		r.entry.Minutes = append(r.entry.Minutes, Dated{From: from, Span: span})
	}
}

// tally excuses a reading above the limit only if the settings are within it, and the sensors' error can explain the rest.
func (l *Limit) tally(s *Sample, from, until int64) Tally {
	t, d := Tally{Until: until}, s.subject(l.Circuit)
	if from >= until || d.Measured <= 0 {
		return t
	}
	switch t.Span = d.over(until - from); {
	case min(d.Measured, d.Bound) > l.Watts || float64(d.Measured) > float64(l.Watts)*(1+max(s.Doubt, leastDoubt)):
		t.Over = until - from
	case min(d.Measured+d.Unmeasured, d.Bound) <= l.Watts:
		t.Met, t.PeakSinceMet = from, d.Measured
	}
	return t
}

func (r *Recorder) remember(s *Sample, millis int64) {
	if age := s.At - r.turned; age < 0 || age >= beforeWindow {
		r.older, r.newer, r.turned = r.newer, make(map[string]Span, len(s.Circuits)+1), s.At
	}
	add := func(circuit string, d Draw) {
		sum := r.newer[circuit]
		sum.Add(d.over(millis))
		r.newer[circuit] = sum
	}
	add("", s.subject(""))
	for circuit, d := range s.Circuits {
		add(circuit, d)
	}
}

// Take returns an entry if one is due, or nil. What has not been taken is lost with its leader, so one is due sooner while a limit bears.
func (r *Recorder) Take(hurried bool) *Entry {
	const usualGap, gapUnderLimit = 5000, 900
	e := r.entry
	if len(e.Minutes) == 0 {
		return nil
	}
	if age := e.Until - e.Minutes[0].From; !hurried && 0 < age && age < usualGap && (len(e.Tallies) == 0 || age < gapUnderLimit) {
		return nil
	}
	r.entry = Entry{}
	return &e
}
