package drawlog

import (
	"math"

	"wattlease/internal/base/power"
)

const (
	// longestStand is for how long a sample stands if the next is late. The rest of that time is unmeasured.
	longestStand = 1500

	// The draw before a limit is the mean over one to two times this.
	beforeWindow = 30_000
)

// Draw is what the machine or a circuit draws at one moment.
type Draw struct {
	Measured   power.Watts
	Unmeasured power.Watts // the most that its silent nodes can draw

	// Bound is the sum of its settings, and of what devices are known to draw above theirs. Any more in Measured is the sensors' error.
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
	last    Sample
	entry   Entry
	bearing map[string]bool // the limits that bore on the last sample

	// These have the recent draw of each circuit, and under "" the machine's. The newer began at turned.
	newer, older map[string]Span
	turned       int64
}

// Add lets the last sample stand until this one. limitsSince returns the first period of each limit that had not ended by a date.
func (r *Recorder) Add(next Sample, limitsSince func(date int64) []Limit) {
	s := r.last
	r.last = next
	until := min(next.At, s.At+longestStand)
	if s.At == 0 || until <= s.At {
		return
	}
	for from := s.At; from < until; from = (from/Minute + 1) * Minute {
		r.addMinute(&s, from, min(until, (from/Minute+1)*Minute))
	}
	bearing := map[string]bool{}
	for _, l := range limitsSince(s.At) {
		from, until := max(s.At, l.From), min(until, l.Until)
		if from >= until && !l.Approaches {
			continue
		}
		tally := l.tally(s.subject(l.Circuit), from, until)
		if bearing[l.Name] = true; !r.bearing[l.Name] {
			recent := r.older[l.Circuit]
			recent.Add(r.newer[l.Circuit])
			tally.Before = recent.Mean()
		}
		r.entry.Tallies = withTally(r.entry.Tallies, tally)
	}
	r.bearing, r.entry.Until = bearing, until
	r.remember(&s, until-s.At)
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

func (l *Limit) tally(d Draw, from, until int64) Tally {
	t := Tally{Name: l.Name, From: l.From}
	if from >= until || d.Measured <= 0 {
		return t
	}
	switch t.Span = d.over(until - from); {
	case min(d.Measured, d.Bound) > l.Watts:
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
