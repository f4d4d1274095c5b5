// Package joblog keeps a record of what each job got, beside the roots' log and not in it.
//
// Every root keeps its own. Its Book follows the jobs in the state and the tallies that
// managers send, and its Archive holds the jobs that have ended. Roots copy each other's
// archives, and of two records of one job the more complete is kept.
package joblog

import (
	"cmp"
	"time"

	"github.com/fxamacker/cbor/v2"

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
	Priority power.Priority `cbor:"5,keyasint,omitempty"`  // the last that it had
	Members  string         `cbor:"6,keyasint"`            // shortened to maxMembers
	Nodes    int            `cbor:"7,keyasint"`            // the most that it had
	Number   uint32         `cbor:"16,keyasint,omitempty"` // as in state.Job

	Ended      int64 `cbor:"8,keyasint,omitempty"` // 0 while it runs
	EndGuessed bool  `cbor:"9,keyasint,omitempty"` // this root missed the end, and Ended is when it last knew of the job

	Peak     power.Watts `cbor:"10,keyasint,omitempty"`
	Measured int64       `cbor:"11,keyasint,omitempty"` // node-milliseconds that Joules covers
	Holds    []Hold      `cbor:"12,keyasint,omitempty"` // the longest first
	Sums     Sums        `cbor:"13,keyasint"`

	Seqs int64 `cbor:"15,keyasint,omitempty"` // the sum of its tallies' Seq

	Withheld Range `cbor:"17,keyasint,omitzero"` // that Sums.Withheld lies in
}

// Range is the least and the most joules.
type Range struct {
	_           struct{} `cbor:",toarray"`
	Least, Most int64
	Known       bool // older agents and roots give none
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
	Jobs             int64
	Joules, Withheld int64
	WouldWithhold    int64 // the part of Joules that nodes in shadow drew above their bounds

	// These are node-milliseconds: all that the jobs had, those that nobody measured, and those throttled.
	Had, Gap, Throttled int64
}

// MarshalCBOR writes an array. An older root reads only one of six numbers, and no node is in shadow while there is such a root.
func (s Sums) MarshalCBOR() ([]byte, error) {
	numbers := []int64{s.Jobs, s.Joules, s.Withheld, s.Had, s.Gap, s.Throttled}
	if s.WouldWithhold != 0 {
		numbers = append(numbers, s.WouldWithhold)
	}
	return cbor.Marshal(numbers)
}

// UnmarshalCBOR takes a number that is missing for 0.
func (s *Sums) UnmarshalCBOR(data []byte) error {
	var n [7]int64
	err := cbor.Unmarshal(data, &n)
	*s = Sums{Jobs: n[0], Joules: n[1], Withheld: n[2], Had: n[3], Gap: n[4], Throttled: n[5], WouldWithhold: n[6]}
	return err
}

// add takes a sign of 1 or -1.
func (s *Sums) add(other Sums, sign int64) {
	s.Jobs += sign * other.Jobs
	s.Joules += sign * other.Joules
	s.Withheld += sign * other.Withheld
	s.WouldWithhold += sign * other.WouldWithhold
	s.Had += sign * other.Had
	s.Gap += sign * other.Gap
	s.Throttled += sign * other.Throttled
}

// Mean returns the job's mean draw while it was measured, or 0.
func (r *Record) Mean() power.Watts {
	if r.Measured == 0 {
		return 0
	}
	return power.Watts(float64(r.Sums.Joules) * 1000 * float64(r.Nodes) / float64(r.Measured))
}

// better reports whether r should replace another record of the same run. All roots agree on that. A later end is that of a job
// which a restore brought back. Two that cover the same time differ only if a node has counted again, on learning who else had it.
func (r *Record) better(other *Record) bool {
	if r.EndGuessed != other.EndGuessed {
		return other.EndGuessed
	}
	ended := cmp.Compare(other.Ended, r.Ended)
	if r.EndGuessed { // a guess is never too late
		ended = -ended
	}
	return cmp.Or(
		ended, cmp.Compare(r.Measured, other.Measured), cmp.Compare(r.Sums.Had, other.Sums.Had), cmp.Compare(r.Seqs, other.Seqs),
		cmp.Compare(other.Sums.Joules, r.Sums.Joules), cmp.Compare(r.Peak, other.Peak), cmp.Compare(r.Withheld.Most, other.Withheld.Most),
	) > 0
}

// Best returns the one of two records of a run that all roots come to keep.
func Best(a, b Record) Record {
	if b.better(&a) {
		return b
	}
	return a
}

// Day counts days in UTC from 1970.
type Day uint32

const dayMillis = 24 * 60 * 60 * 1000

// DayOf returns the day that has a time.
func DayOf(t time.Time) Day { return Day(max(t.UnixMilli(), 0) / dayMillis) }

// Time returns the day's start.
func (d Day) Time() time.Time { return time.UnixMilli(int64(d) * dayMillis).UTC() }

func (r *Record) day() Day { return DayOf(time.UnixMilli(r.Ended)) }
