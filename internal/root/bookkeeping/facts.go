// Package bookkeeping turns what the log's entries do to jobs into the runs of a billing.Book.
//
// Package state describes each entry as Facts, which share nothing that a later entry changes. Fault.Take then applies those to the
// book, at a Desk beside the loop that hands out leases. The same facts give the same book, however far behind the desk is.
//
// A scheduler's dates are the exception, if they bear on a job that runs: they may end it or move its start. A Dater
// reads those within the entry, which first waits for the desk, and leaves its corrections of the book to that.
// Start with facts.go, and for dates with timeline.go.
//
// All dates here are Unix milliseconds.
package bookkeeping

import (
	"maps"
	"slices"

	"wattlease/internal/base/power"
	"wattlease/internal/base/ranges"
	"wattlease/internal/protocol/cause"
	"wattlease/internal/root/billing"
)

// Rules says by which of the log's formats an entry is applied.
type Rules struct{ Format5, Format6, Format7 bool }

// Facts is all that the book learns from one entry.
type Facts struct {
	Rules
	Clock    billing.Clock
	At       int64  // the request's date, or 0
	Created  int64  // the cluster's, if this entry creates it and has no clock
	LastNode uint32 // the highest number that a node has

	Ceilings []Ceiling // since the last entry

	Jobs []JobChange // by id and date

	List        *List    // if its dates bear on no job that runs
	Corrections []func() // of a Dater

	Confirmed *billing.Key // a start notice has named this run
	Notice    *EndNotice
	Listed    *Listed

	Counts *billing.Entry
	Causes []cause.Cause // that now hold jobs back, and may last
	Limit  string        // the named one that now sets the ceiling
}

// Ceiling is the machine's from one date to another, both included.
type Ceiling struct {
	First, Last int64
	Watts       power.Watts
}

// JobChange is a job that an entry has started, changed or ended.
type JobChange struct {
	billing.Placement // only its Key, if it has ended

	Ended    bool
	Evidence billing.Evidence // of its end
	Final    bool             // that end is its scheduler's own word

	Crowded bool       // it has lost nodes only for want of room; see billing.Run.Crowded
	Within  ranges.Set // if Listed is set: the nodes that its line in a list names
	Listed  bool
	Renamed bool // the entry has named its nodes anew
}

// EndNotice says that a job is over.
type EndNotice struct {
	ID    string
	Taken bool // it was not refused, and is no retry
}

// Listed is what a scheduler's whole list says of jobs for which no node had room.
type Listed struct {
	Running    []string
	Ended, Ran map[string]int64
}

// Begin moves the book to the entry's time. With FollowJobs and Finish it does what Fault.Take does, for a caller that has work between them.
func Begin(book *billing.Book, f *Facts) {
	if f.List != nil {
		dater := Dater{Rules: f.Rules, Book: book, Cluster: noneRuns{}, At: f.At}
		dater.DateList(f.List)
		f.Corrections = dater.Corrections
	}
	for _, c := range f.Ceilings {
		book.Draw.NoteCeiling(c.First, c.Last, c.Watts)
	}
	f.advance(book)
}

func (f *Facts) advance(book *billing.Book) {
	book.Format5, book.Format6, book.Format7, book.LastNode = f.Format5, f.Format6, f.Format7, f.LastNode
	if book.Advance(f.Clock, f.At); f.Created != 0 {
		book.Advance(f.Clock, f.Created)
	}
}

// FollowJobs begins, changes and ends runs.
func FollowJobs(book *billing.Book, f *Facts) {
	for i := range f.Jobs {
		f.Jobs[i].Unannounced = f.Listed != nil && f.Jobs[i].Started == f.At
		f.Jobs[i].Follow(book, f.At)
	}
	for _, correct := range f.Corrections {
		correct()
	}
	if f.Confirmed != nil {
		book.Confirm(book.Find(*f.Confirmed))
	}
	if n := f.Notice; n != nil && book.InDoubt && (n.Taken || !f.Format5) {
		book.Clear(book.RunsOf(n.ID), billing.Noticed)
	}
	if n := f.Notice; n != nil && n.Taken {
		book.EndCrowdedOut(n.ID, f.At)
	}
	if f.Listed != nil {
		f.Listed.followCrowdedOut(book, f.At)
		book.ConfirmAll()
	}
}

// Finish takes in the leader's counts, and saves and forgets the runs that are due.
func Finish(book *billing.Book, f *Facts) {
	if f.Counts != nil {
		book.Apply(f.Counts)
	}
	if f.Format6 {
		book.FollowBounds(f.Causes)
	}
	book.Finish(f.Limit)
}

// Follow applies the change at a date. A job that changes is replaced by another with the same key.
func (j *JobChange) Follow(book *billing.Book, date int64) {
	switch run := book.Find(j.Key); {
	case !j.Ended:
		p, crowded := j.Placement, j.crowdedOff(run)
		if len(crowded) > 0 {
			p.Nodes = p.Nodes.Union(crowded)
		}
		book.Place(p, date).Crowded = crowded
	case run == nil || run.Ended != 0:
	case j.Crowded:
		book.CrowdOut(run, date)
	default:
		book.End(run, date, j.Evidence)
		run.Final = j.Final && !run.EndGuessed
	}
}

// crowdedOff returns the nodes that a job's run has beside those that keep the job. The run may be nil.
func (j *JobChange) crowdedOff(run *billing.Run) ranges.Set {
	switch {
	case run == nil:
		return nil
	case j.Crowded && j.Listed:
		return run.Stays[len(run.Stays)-1].Nodes.Without(j.Nodes).Common(j.Within)
	case j.Crowded:
		return run.Stays[len(run.Stays)-1].Nodes.Without(j.Nodes)
	case j.Renamed:
		return nil
	default:
		return run.Crowded
	}
}

func (l *Listed) followCrowdedOut(book *billing.Book, date int64) {
	for _, id := range slices.Sorted(maps.Keys(l.Ended)) {
		if l.Ran[id] == 0 { // or it may have been suspended, and its total decides
			book.EndCrowdedOut(id, l.Ended[id])
		}
	}
	for _, id := range l.Running {
		if l.Ran[id] == 0 {
			book.ProlongCrowdedOut(id, date)
		}
	}
}
