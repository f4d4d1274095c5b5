package bookkeeping

import (
	"runtime/debug"
	"slices"

	"wattlease/internal/root/billing"
)

// Fault is told of a panic in the keeping of bills or of the ceiling's past. No lease depends on those, but every root
// applies the same entry, and again at each start. So the panic would stop them all for good, with the nodes at their floors.
//
// A nil Fault lets the panic pass, as tests and the simulator need.
type Fault func(cause any, stack []byte)

// Survives calls f, and reports whether it returned.
func (fault Fault) Survives(f func()) (returned bool) {
	if fault != nil {
		defer func() {
			if cause := recover(); cause != nil {
				fault(cause, debug.Stack())
			}
		}()
	}
	f()
	return true
}

// Restart replaces a book that a panic has left half changed. Runs that are over get their records, as far as
// those can be made. The running jobs start afresh, and their time so far is a gap.
func (fault Fault) Restart(book *billing.Book, running []JobChange, date int64) {
	runs := map[billing.Key]bool{}
	for _, j := range running {
		runs[j.Key] = true
	}
	for _, run := range book.AllRuns() {
		fault.Survives(func() {
			if run.Ended == 0 && !runs[run.Key] {
				book.End(run, date, billing.Missing)
			}
			book.Apply(&billing.Entry{Save: []uint64{run.Serial}})
		})
	}
	book.Restart()
	for _, j := range running {
		fault.Survives(func() { j.Follow(book, date) })
	}
}

// Take applies an entry's facts. After a bug, the running jobs are those that the book and the facts show.
func (fault Fault) Take(book *billing.Book, f *Facts) {
	if !fault.Survives(func() { Begin(book, f) }) {
		f.advance(book)
	} else if fault.Survives(func() { FollowJobs(book, f); Finish(book, f) }) {
		return
	}
	changed := map[billing.Key]bool{}
	for _, j := range f.Jobs {
		changed[j.Key] = true
	}
	running := slices.DeleteFunc(slices.Clone(f.Jobs), func(j JobChange) bool { return j.Ended })
	for _, run := range book.AllRuns() {
		if run.Ended == 0 && !changed[run.Key] && len(run.Stays) > 0 {
			running = append(running, JobChange{Placement: run.Placement()})
		}
	}
	fault.Restart(book, running, f.At)
	book.InDoubt = book.InDoubt && f.Listed == nil
}
