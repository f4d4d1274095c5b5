package state

import (
	"runtime/debug"

	"wattlease/internal/root/billing"
)

// BookFault is told of a panic in the keeping of bills or of the ceiling's past. No lease depends on those, but every root
// applies the same entry, and again at each start. So the panic would stop them all for good, with the nodes at their floors.
//
// A nil BookFault lets the panic pass, as tests and the simulator need.
type BookFault func(cause any, stack []byte)

// survives calls f, and reports whether it returned.
func (fault BookFault) survives(f func()) (returned bool) {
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

// restartBook replaces a book that a panic has left half changed. Runs that are over get their records, as far as
// those can be made. The running jobs start afresh, and their time so far is a gap.
func (s *State) restartBook(fault BookFault) {
	book := &s.Bills
	for _, run := range book.AllRuns() {
		fault.survives(func() {
			if j := s.jobs[run.ID]; run.Ended == 0 && (j == nil || j.At != run.Started) {
				book.End(run, s.jobChanges.At, billing.Missing)
			}
			book.Apply(&billing.Entry{Save: []uint64{run.Serial}})
		})
	}
	book.Restart()
	for _, j := range s.jobsByName() {
		fault.survives(func() { s.placeRun(j) })
	}
}
