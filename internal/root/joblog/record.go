// Package joblog keeps a record of what each job got, beside the roots' log and not in it.
//
// Every root keeps its own. Its Book follows the jobs in the state and the tallies that
// managers send, and its Archive holds the jobs that have ended. Roots copy each other's
// archives, and of two records of one job the more complete is kept.
package joblog

import (
	"cmp"
	"time"

	"wattlease/internal/base/power"
	"wattlease/internal/root/state"
)

// Key names one run of a job. A job that is suspended or requeued has several.
type Key struct {
	ID      string `cbor:"1,keyasint"`
	Started int64  `cbor:"2,keyasint"` // Unix milliseconds, as are all times
}

// Record is what one run of a job got.
type Record struct {
	Key
	Title    string         `cbor:"3,keyasint,omitempty"`
	Owner    state.Owner    `cbor:"4,keyasint,omitzero"`
	Priority power.Priority `cbor:"5,keyasint,omitempty"` // the last that it had
	Members  string         `cbor:"6,keyasint"`           // shortened to maxMembers
	Nodes    int            `cbor:"7,keyasint"`           // the most that it had

	Ended      int64 `cbor:"8,keyasint,omitempty"` // 0 while it runs
	EndGuessed bool  `cbor:"9,keyasint,omitempty"` // this root missed the end, and Ended is when it last knew of the job

	Peak     power.Watts `cbor:"10,keyasint,omitempty"`
	Measured int64       `cbor:"11,keyasint,omitempty"` // node-milliseconds that Joules covers
	Holds    []Hold      `cbor:"12,keyasint,omitempty"` // the longest first
	Sums     Sums        `cbor:"13,keyasint"`

	// Doubt is for how long this root did not follow the job as it happened, in steps of 200 ms: it was down, paused
	// or cut off, or its clock was wrong. Such a root may misplace tallies, miss a change of size, or blame the wrong limit.
	Doubt int64 `cbor:"14,keyasint,omitempty"`

	Lasted int64 `cbor:"15,keyasint,omitempty"` // milliseconds that Sums.Had covers; 0 in format 1

	// Booked is the day that it counts for, if wrong clocks have dated its end on a day that is sealed.
	Booked Day `cbor:"16,keyasint,omitempty"`

	// Afterwards is the part that follows a recovery; see outlives.
	Afterwards *Record `cbor:"17,keyasint,omitempty"`

	// Corrected is 0 unless a list has shortened the run after its end notice; see correctEnds. It is then a little more
	// than the time that was measured before that, so that the record wins over a longer one only if its root had about as many tallies.
	Corrected int64 `cbor:"21,keyasint,omitempty"`

	// SawStep says that the clocks were stepped forwards during the run, and that its tallies bear that out. A root that missed the step takes it for time.
	SawStep bool `cbor:"19,keyasint,omitempty"`

	// Excess is the node-milliseconds that were measured, and left out since the nodes counted for other jobs.
	Excess int64 `cbor:"20,keyasint,omitempty"`

	prompt bool // this root has just made it, of an end that it saw at about its date
}

// Hold is how long one thing throttled a job.
type Hold struct {
	_          struct{} `cbor:",toarray"`
	Code       string   // as in the API
	Name       string   // of the limit or the circuit
	NodeMillis int64
}

// Sums add up over jobs.
type Sums struct {
	_                struct{} `cbor:",toarray"`
	Jobs             int64
	Joules, Withheld int64

	// These are node-milliseconds: all that the jobs had, those that nobody measured, and those throttled.
	Had, Gap, Throttled int64
}

// add takes a sign of 1 or -1.
func (s *Sums) add(other Sums, sign int64) {
	s.Jobs += sign * other.Jobs
	s.Joules += sign * other.Joules
	s.Withheld += sign * other.Withheld
	s.Had += sign * other.Had
	s.Gap += sign * other.Gap
	s.Throttled += sign * other.Throttled
}

// MeanNodes returns how many nodes the job had on average.
func (r *Record) MeanNodes() float64 {
	if r.Lasted <= 0 || r.Sums.Had <= 0 {
		return float64(max(r.Nodes, 1))
	}
	return float64(r.Sums.Had) / float64(r.Lasted)
}

// Mean returns the job's mean draw while it was measured, or 0.
func (r *Record) Mean() power.Watts {
	if r.Measured == 0 {
		return 0
	}
	return power.Watts(float64(r.Sums.Joules) * 1000 * r.MeanNodes() / float64(r.Measured))
}

// better reports whether r should replace another record of the same run. All roots agree on that.
func (r *Record) better(other *Record) bool {
	if r.EndGuessed != other.EndGuessed {
		return other.EndGuessed
	}
	if r.SawStep != other.SawStep {
		return r.SawStep
	}
	return cmp.Or(
		cmp.Compare(r.worth(), other.worth()), cmp.Compare(r.Corrected, other.Corrected),
		cmp.Compare(other.Doubt, r.Doubt), cmp.Compare(r.Peak, other.Peak),
		cmp.Compare(r.Sums.Joules, other.Sums.Joules), cmp.Compare(other.Ended, r.Ended), cmp.Compare(other.Booked, r.Booked),
	) > 0
}

// worth is the time measured, less up to 2% for doubt. So a root that missed part of a job wins only with tallies
// that the others lack. The gap cannot decide, since a root that never learned of some nodes sees none.
// The excess counts, since one that never learned of another job on its nodes leaves none out.
func (r *Record) worth() int64 {
	return max(r.Measured+r.Excess, r.Corrected) - min(r.Doubt*together*int64(r.Nodes), r.Measured)/50
}

// Day counts days in UTC from 1970.
type Day uint32

const dayMillis = 24 * 60 * 60 * 1000

// DayOf returns the day that has a time.
func DayOf(t time.Time) Day { return Day(max(t.UnixMilli(), 0) / dayMillis) }

// Time returns the day's start.
func (d Day) Time() time.Time { return time.UnixMilli(int64(d) * dayMillis).UTC() }

func (r *Record) day() Day { return cmp.Or(r.Booked, DayOf(time.UnixMilli(r.Ended))) }
