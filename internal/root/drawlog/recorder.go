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

	// A sum of readings counts watts that have moved twice, for less than this long.
	longestEcho = 2000

	// The draw before a limit is the mean over one to two times this.
	beforeWindow = 30_000
)

// Draw is what the machine or a circuit draws at one moment.
type Draw struct {
	Measured   power.Watts
	Unmeasured power.Watts // the most that its silent nodes can draw

	// Bound is the sum of its settings, and of what devices are known to draw above theirs.
	Bound power.Watts

	Allowed power.Watts // what the ledger lets a circuit's settings add up to

	// Rough says that the figures are unfit for the record, so that the time is unmeasured.
	Rough bool
}

func (d Draw) known() bool { return d.Measured > 0 && !d.Rough }

func (d Draw) over(millis int64) Span {
	if !d.known() {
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

	Overdrawn bool // some device is known to draw above its setting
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
		r.addMinute(last, from, min(until, (from/Minute+1)*Minute))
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
		tally.Add(r.tally(&l, i, max(r.recent[i].At, l.From), min(r.standsUntil(i), l.Until)))
	}
	r.entry.Tallies = withTally(r.entry.Tallies, tally)
}

// exceeds reports whether a reading is above some watts by more than the sensors' error.
func (s *Sample) exceeds(d Draw, watts power.Watts) bool {
	return float64(d.Measured) > float64(watts)*(1+max(s.Doubt, leastDoubt))
}

// isEcho reports whether a sample is above a limit only since its readings are of different ages. Watts that have just moved are then in those
// of both nodes. A true draw above the settings has its device blamed by the next sample, or else goes on for longer.
func (r *Recorder) isEcho(i int, circuit string, limit power.Watts) bool {
	s := &r.recent[i]
	if d := s.subject(circuit); s.Overdrawn || r.recent[i+1].Overdrawn || !s.exceeds(d, max(d.Bound, limit)) {
		return false
	}
	for i > 0 && s.exceeds(r.recent[i-1].subject(circuit), limit) {
		i--
	}
	return s.At-r.recent[i].At < longestEcho
}

func (r *Recorder) addMinute(i int, from, until int64) {
	s := &r.recent[i]
	span := s.Machine.over(until - from)
	if r.isEcho(i, "", s.Ceiling+s.Loads) {
		span.Peak = 0
	}
	span.LowestCeiling, span.HighestCeiling = s.Ceiling, s.Ceiling
	if last := len(r.entry.Minutes) - 1; last >= 0 && r.entry.Minutes[last].From/Minute == from/Minute {
		r.entry.Minutes[last].Span.Add(span)
	} else {
		r.entry.Minutes = append(r.entry.Minutes, Dated{From: from, Span: span})
	}
}

// tally excuses a reading above the limit only if the settings are within it, and the sensors' error or an echo can explain the rest.
func (r *Recorder) tally(l *Limit, i int, from, until int64) Tally {
	s := &r.recent[i]
	t, d := Tally{Until: until}, s.subject(l.Circuit)
	if from >= until || !d.known() {
		return t
	}
	echo := r.isEcho(i, l.Circuit, l.Watts)
	if t.Span = d.over(until - from); echo {
		t.Span.Peak = 0
	}
	switch {
	case min(d.Measured, d.Bound) > l.Watts || s.exceeds(d, l.Watts) && !echo:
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
