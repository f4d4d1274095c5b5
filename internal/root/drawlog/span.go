// Package drawlog keeps what the machine has drawn in each minute, and how the draw stood to each named limit. It does no I/O.
//
// The leader's Recorder sums the seconds that agents have measured into an Entry of the log. The Log, which is part of the replicated state, adds
// entries up, and the state tells it the ceiling. Each hour it closes a Page, which is numbered and kept like a job's record; see package joblog.
//
// Times are dates in Unix milliseconds.
package drawlog

import (
	"cmp"

	"wattlease/internal/base/power"
)

// Minute is the finest step, in milliseconds.
const Minute = 60_000

// Span sums the seconds of some time. Spans add up in any order.
type Span struct {
	_ struct{} `cbor:",toarray"`

	// Millis is the time that was measured. A second counts by the share of its watts that sensors have read.
	Millis int64
	Joules int64
	Peak   power.Watts // the highest mean of one second

	LowestCeiling, HighestCeiling power.Watts // 0 if unknown
}

// Add takes in another span.
func (s *Span) Add(other Span) {
	s.Millis, s.Joules, s.Peak = s.Millis+other.Millis, s.Joules+other.Joules, max(s.Peak, other.Peak)
	s.LowestCeiling = min(cmp.Or(s.LowestCeiling, other.LowestCeiling), cmp.Or(other.LowestCeiling, s.LowestCeiling))
	s.HighestCeiling = max(s.HighestCeiling, other.HighestCeiling)
}

// Mean returns the draw while it was measured, or 0. A node that was silent while others answered counts at its setting.
func (s *Span) Mean() power.Watts {
	if s.Millis == 0 {
		return 0
	}
	return power.Watts(float64(s.Joules)*1000/float64(s.Millis) + 0.5)
}

// Tally sums the seconds of one period of a named limit.
type Tally struct {
	Name  string
	From  int64 // the period's start
	Until int64 // where its seconds end. A limit that is removed ends at a whole second, up to two before this
	Span  Span

	Before power.Watts `cbor:",omitempty"` // the mean draw just before the limit began to bear; 0 if that is not known
	Over   int64       `cbor:",omitempty"` // milliseconds in which the draw was above the limit

	Met          int64       `cbor:",omitempty"` // when the draw was first seen within the limit, or 0
	PeakSinceMet power.Watts `cbor:",omitempty"`
}

// Add takes in the tally of the time that follows.
func (t *Tally) Add(later Tally) {
	if t.Met == 0 {
		t.Met, t.PeakSinceMet = later.Met, later.PeakSinceMet
	} else {
		t.PeakSinceMet = max(t.PeakSinceMet, later.Span.Peak)
	}
	if t.Span.Millis == 0 {
		t.Before = cmp.Or(later.Before, t.Before)
	}
	t.Span.Add(later.Span)
	t.Over, t.Until = t.Over+later.Over, later.Until
}
