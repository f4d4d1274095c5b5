package billing

import (
	"cmp"

	"wattlease/internal/base/power"
	"wattlease/internal/protocol/cause"
)

// Key names one run of a job. A job that is suspended or requeued has several.
type Key struct {
	ID      string `cbor:"1,keyasint"`
	Started int64  `cbor:"2,keyasint"` // a date, in Unix milliseconds
}

// Owner says whose a job is, as its scheduler does. Any of it may be empty.
type Owner struct {
	_                             struct{} `cbor:",toarray"`
	User, Account, QOS, Partition string
}

// Label is what a scheduler says of a run, apart from its times.
type Label struct {
	Key
	Title    string         `cbor:"3,keyasint,omitempty"`
	Owner    Owner          `cbor:"4,keyasint,omitzero"`
	Priority power.Priority `cbor:"5,keyasint,omitempty"`  // the last that it had
	Members  string         `cbor:"6,keyasint"`            // a hostlist of the most nodes that it had, shortened to maxMembers
	Repeat   bool           `cbor:"22,keyasint,omitempty"` // its job has had an earlier run
	Range    power.JobRange `cbor:"25,keyasint,omitzero"`  // the last that it had

	Visited string `cbor:"36,keyasint,omitempty" format:"7"` // as Members, of all the nodes that it has had; empty if those are no others

	// LateStart says that no notice and no date gave Started. The job may have begun earlier.
	LateStart bool `cbor:"39,keyasint,omitempty" format:"7"`
}

// Record is what one run of a job got. Once it is saved it never changes: later knowledge makes another, which names it.
// The keys 14, 19 and 20 are taken, by fields that only format 3 has.
type Record struct {
	Label
	Nodes int `cbor:"7,keyasint"` // the most that it had

	Ended      int64 `cbor:"8,keyasint,omitempty"`  // a date; 0 while it runs
	EndGuessed bool  `cbor:"9,keyasint,omitempty"`  // its end was lost, and Ended is when it was last known to run
	Lasted     int64 `cbor:"15,keyasint,omitempty"` // milliseconds that Sums.Had covers; 0 in format 1

	Peak     power.Watts `cbor:"10,keyasint,omitempty"`
	Measured int64       `cbor:"11,keyasint,omitempty"` // node-milliseconds that Joules covers
	Holds    []Hold      `cbor:"12,keyasint,omitempty"` // the longest first
	Sums     Sums        `cbor:"13,keyasint"`

	Unwitnessed Unwitnessed `cbor:"27,keyasint,omitzero" format:"6"`

	// Shared is the part of Measured in which it divided its nodes' energy with other jobs.
	Shared int64 `cbor:"35,keyasint,omitzero" format:"6"`

	Unfinished bool `cbor:"31,keyasint,omitzero" format:"7"` // as in Run

	// Held is the GPUs and the CPUs of its stake, if that was the same throughout. A recovery needs it.
	Held [2]int64 `cbor:"30,keyasint,omitzero" format:"7"`

	// Doubted is time that both Measured and the gap have; see Measurement.Doubted and Revival.OnTrust.
	Doubted int64 `cbor:"38,keyasint,omitzero" format:"7"`

	// FirstEnded is the end in the run's first record, if a correction has moved it.
	FirstEnded int64 `cbor:"28,keyasint,omitzero" format:"6"`

	// Succeeds is the place of the run whose start a date has moved to make this one; see Listing.
	Succeeds Listing `cbor:"37,keyasint,omitzero" format:"7"`

	// NewNames has a bit for each of the owner's names that a repeat has, and none of its job's earlier runs. An archive sets it.
	NewNames uint8 `cbor:"29,keyasint,omitzero" format:"6"`

	// Number rises with each record that is saved, and its upper half is the epoch. It is 0 before format 4.
	Number uint64 `cbor:"23,keyasint,omitempty"`

	// Corrects is the Number of the run's first record, if this one takes its place.
	Corrects uint64 `cbor:"24,keyasint,omitempty"`

	// Booked is the day that it counts for, if wrong clocks have dated its end on a day that has only totals left. An archive sets it.
	Booked uint32 `cbor:"16,keyasint,omitempty"`

	// MarkedLater says that an archive has set Repeat, for an earlier run that the book lacked.
	MarkedLater bool `cbor:"26,keyasint,omitzero" format:"5"`

	// Shortened is only in a record of format 3 whose run a list had shortened. It is a little more than what Measured was before.
	Shortened int64 `cbor:"21,keyasint,omitempty"`

	// Afterwards is the part that follows a recovery. The run may have ended in the changes that were lost, and its job may
	// have started again. An archive that was kept then has the run's true record, and takes only this part, as another run.
	// After several recoveries, it follows the first, and has the part that follows the next.
	Afterwards *Record `cbor:"17,keyasint,omitempty"`
}

// First returns the Number of the run's first record.
func (r *Record) First() uint64 { return cmp.Or(r.Corrects, r.Number) }

// FirstEnd returns the date by which searches order the run. No correction moves it.
func (r *Record) FirstEnd() int64 { return cmp.Or(r.Succeeds.Ended, r.FirstEnded, r.Ended) }

// keepFirstEnd is for a record that takes the place of another.
func (r *Record) keepFirstEnd(old *Record) {
	if r.Ended != old.FirstEnd() && r.Succeeds.Ended == 0 {
		r.FirstEnded = old.FirstEnd()
	}
}

func (r *Record) stakes() []Stake {
	if r.Held == [2]int64{} {
		return nil
	}
	return []Stake{{GPUs: r.Held[0], CPUs: r.Held[1]}}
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

// Charge fills in what was measured, once Sums.Had and Lasted are set. The rest of the run's time is its gap.
func (r *Record) Charge(m Measurement) {
	r.Measured, r.Holds, r.Shared = min(m.Millis, r.Sums.Had), m.Holds, min(m.Shared, r.Sums.Had)
	r.Sums = Sums{Runs: 1, Joules: m.Joules, Withheld: m.Withheld, Had: r.Sums.Had, Gap: r.Sums.Had - r.Measured}
	for _, h := range m.Holds {
		if h.Code != cause.JobMax {
			r.Sums.Throttled += h.NodeMillis
		}
	}
	if r.Repeat && r.Sums.Had == 0 { // it was taken to have resumed, and had not
		r.Sums.Runs = 0
	}
	r.Peak = max(m.Peak, r.Mean())
}

// doubt adds some of the measured time to the gap.
func (r *Record) doubt(nodeMillis int64) {
	nodeMillis = max(min(nodeMillis, r.Measured-r.Doubted), 0)
	r.Doubted, r.Sums.Gap = r.Doubted+nodeMillis, r.Sums.Gap+nodeMillis
}

// Sums add up over runs.
type Sums struct {
	_                struct{} `cbor:",toarray"`
	Runs             int64
	Joules, Withheld int64

	// These are node-milliseconds: all that the jobs had, those that nobody measured, and those throttled.
	// Gap also has those by which a job may have outlasted a guessed end, and Had does not. And it has Record.Doubted and Run.Overpaid.
	Had, Gap, Throttled int64
}

// Add takes a sign of 1 or -1.
func (s *Sums) Add(other Sums, sign int64) {
	s.Runs += sign * other.Runs
	s.Joules += sign * other.Joules
	s.Withheld += sign * other.Withheld
	s.Had += sign * other.Had
	s.Gap += sign * other.Gap
	s.Throttled += sign * other.Throttled
}
