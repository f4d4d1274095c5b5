package bookkeeping

import (
	"slices"

	"github.com/fxamacker/cbor/v2"

	"wattlease/internal/base/power"
	"wattlease/internal/base/ranges"
	"wattlease/internal/root/billing"
)

// Line is one line of a scheduler's list of running jobs.
type Line struct {
	_        struct{} `cbor:",toarray"`
	Name     string
	Title    string // empty keeps the title that the job has
	Nodes    string // a hostlist
	Priority power.Priority
	Owner    billing.Owner // empty keeps the owner that the job has
}

// Names are stored as given, so the decoder takes any bytes as text. These options are valid.
var lineDecoder, _ = cbor.DecOptions{UTF8: cbor.UTF8DecodeInvalid}.DecMode()

// UnmarshalCBOR also reads a line of format 1, which ends before the owner.
func (j *Line) UnmarshalCBOR(data []byte) error {
	const arrayOfFour, arrayOfFive, null = 0x84, 0x85, 0xf6
	if data[0] == arrayOfFour {
		data = slices.Concat([]byte{arrayOfFive}, data[1:], []byte{null})
	}
	type plain Line
	return lineDecoder.Unmarshal(data, (*plain)(j))
}

// Job is what dates need to know of a job that runs, or that has just ended.
type Job struct {
	billing.Key
	Owner     billing.Owner
	RanBefore int64 // for how many milliseconds it had run when this run began
}

// Cluster is the jobs and nodes of the entry that is being applied.
type Cluster interface {
	// Job returns the running job of an id, or nil.
	Job(id string) *Job
	// EndJob ends that job, if there is one.
	EndJob(id string)
	// MoveStart has that job begin another run at a date.
	MoveStart(id string, at, ranBefore int64)

	// NumbersOf returns those of a hostlist's registered nodes that have one. Number also gives one to the rest.
	NumbersOf(list string) ranges.Set
	Number(list string) ranges.Set
	// Registered reports whether the cluster has a node, on or off.
	Registered(name string) bool
	// HasAll reports whether a hostlist names some nodes, and all are registered.
	HasAll(list string) bool
}

// noneRuns is the Cluster for dates that name no node, and no job that runs.
type noneRuns struct{}

func (noneRuns) Job(string) *Job                { return nil }
func (noneRuns) EndJob(string)                  {}
func (noneRuns) MoveStart(string, int64, int64) {}
func (noneRuns) NumbersOf(string) ranges.Set    { return nil }
func (noneRuns) Number(string) ranges.Set       { return nil }
func (noneRuns) Registered(string) bool         { return false }
func (noneRuns) HasAll(string) bool             { return false }

// Dater applies a scheduler's dates. It reads the book as that was before the entry, and changes the jobs at once.
type Dater struct {
	Rules
	Book    *billing.Book
	Cluster Cluster
	At      int64 // the entry's date

	Corrections []func() // are for the book, once it has followed the entry's jobs. From format 7 on they do not use the Cluster, so a Desk can make them
}

// KnownRun is a run that the book still has, and that can therefore be corrected.
type KnownRun struct {
	Started, Ended            int64 // Ended is 0 while it runs
	UndatedFrom, UndatedUntil int64 // as given to setUndated
	Stepped                   int64 // by how much the clocks have been stepped since Started was read; the other dates are by the present clocks
	CarriedFrom               int64 // when it began, if a backup has brought it back or a month's end has cut it off; 1 if it may go on from such a run; or 0
	Owner                     billing.Owner
	Resumed                   bool  // it was said to go on from a suspension
	Late, Kept, Unfinished    bool  // as in stretch
	LateStart, LateEnd        bool  // likewise
	Copied                    bool  // only a root's file had it
	Recorded                  int64 // the end in a record with no gap that a file has kept of it, or 0
	EndGuessed, Final         bool
}

// RunsOf returns a job's runs, the oldest first.
func RunsOf(book *billing.Book, id string) (runs []KnownRun) {
	for _, r := range book.RunsOf(id) {
		known := KnownRun{Started: r.Started, Stepped: book.DateOf(r.From) - r.Started, Owner: r.Owner, Resumed: r.Resumed, EndGuessed: r.EndGuessed, Final: r.Final, Unfinished: r.Unfinished}
		known.Kept, known.CarriedFrom = r.CopiedAt != 0 && r.Copy.Millis > 0, carriedFrom(book, r)
		if known.Late = book.IsAddedToLostTime(r); r.Ended != 0 {
			known.Ended = book.DateOf(r.Until)
		}
		known.Copied, known.LateStart, known.LateEnd = r.CopiedAt != 0, r.LateStart, r.CopiedAt != 0 && r.Outdated.Gap > 0
		if r.Outdated.Recorded && r.Filed.Length() > 1 && r.Outdated.Gap == 0 {
			known.Recorded = book.DateOf(r.Filed.Until)
		}
		if r.Undated.Length() > 0 {
			known.UndatedFrom, known.UndatedUntil = book.DateOf(r.Undated.From), book.DateOf(r.Undated.Until)
		}
		runs = append(runs, known)
	}
	return runs
}

// knownSince returns a date after which no run has ended that the book lacks.
func (d *Dater) knownSince() int64 { return d.Book.DateOf(d.Book.KnownSince) }

func (d *Dater) correct(change func()) { d.Corrections = append(d.Corrections, change) }

// forCorrection asks the Cluster something for a correction: at once from format 7 on, and otherwise when that is made.
func forCorrection[T any](d *Dater, ask func() T) func() T {
	if !d.Format7 {
		return ask
	}
	answer := ask()
	return func() T { return answer }
}

// correctRun has a run changed at the end of the entry, if the book has it then.
func (d *Dater) correctRun(id string, started int64, change func(*billing.Run)) {
	d.correct(func() {
		if run := d.Book.Find(billing.Key{ID: id, Started: started}); run != nil {
			change(run)
		}
	})
}

// redateEnd says when a run really ended. It is for one that has ended, in this entry or before.
func (d *Dater) redateEnd(id string, started, ended int64) {
	d.correctRun(id, started, func(run *billing.Run) {
		if run.Ended != 0 {
			d.Book.End(run, ended, billing.Dated)
		}
	})
}

// setUndated names the part of a run in which nobody knows when its job really ran. That is a gap, and never a charge.
func (d *Dater) setUndated(id string, started, from, until int64) {
	d.correctRun(id, started, func(run *billing.Run) { d.Book.SetUndated(run, from, until) })
}
