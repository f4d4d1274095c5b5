package state

import (
	"cmp"
	"slices"

	"wattlease/internal/root/billing"
)

// A run is billed on the day of its end, so a service that never ends would never be billed. From format 6 on, each
// job's run therefore ends in the last millisecond of a month in UTC, and another goes on from there.

// cutsPerEntry bounds the nodes whose jobs one entry cuts, with lineNodes more for each job. The next entries cut the rest.
const cutsPerEntry = stepNodes

// cutRetry is after how many milliseconds a run is looked at again that a recovery has left in doubt.
const cutRetry = 5000

// monthEndsBy reports whether runs are to be cut once the book has a clock. From format 7 on, that is also so for a job whose start is dated late.
func (s *State) monthEndsBy(c billing.Clock) bool {
	date := billing.LastMonthsEnd(c.DateOf(c.Now))
	if s.Format() < Format7 || s.head.monthCut != date {
		return s.Format() >= Format6 && s.head.monthCut != date
	}
	spans := func(j *Job) bool { return j.At < date && s.jobs[j.Name] == j }
	return s.head.cutAgain != 0 && s.head.cutAgain <= c.Now || slices.ContainsFunc(s.jobChanges.Jobs, spans)
}

// cutRunsAtMonthsEnd comes after the book has followed the entry's jobs. The book itself cuts the runs that have ended.
func (s *State) cutRunsAtMonthsEnd() {
	book := s.book
	date, room := billing.LastMonthsEnd(book.DateOf(book.Now)), cutsPerEntry
	if !s.monthEndsBy(book.Clock) {
		return
	}
	book.CutEndedInFormat6(date)
	due, inDoubt := s.jobsToCut(date)
	for _, old := range due {
		if room -= old.Size() + lineNodes; room < 0 && room+old.Size()+lineNodes < cutsPerEntry {
			s.cutAgainAt(book.Now)
			return
		}
		run, j := book.Find(old.Label().Key), old.Anew()
		j.At, j.Tag, j.RanBefore = date, old.Key(), old.RanBefore+date-book.DateOf(run.From) // with the same tag, its nodes see no new job
		s.editJobs().Amend(old, j)
		book.GoOn(run, date)
	}
	if book.MonthCut, book.CutAgain = date, 0; inDoubt {
		s.cutAgainAt(book.Now + cutRetry)
	}
}

// jobsToCut returns those that may be cut at a date, by name, and whether others must wait.
func (s *State) jobsToCut(date int64) (due []*Job, inDoubt bool) {
	for j := range s.Jobs() {
		switch run := s.book.Find(j.Label().Key); {
		case run == nil:
		case s.book.MayCut(run, date):
			due = append(due, j)
		case run.InDoubt() && s.book.Spans(run, date):
			inDoubt = true
		}
	}
	slices.SortFunc(due, func(a, b *Job) int { return cmp.Compare(a.Name, b.Name) })
	return due, inDoubt
}

func (s *State) cutAgainAt(at int64) {
	if s.Format() >= Format7 {
		s.book.CutAgain = at
	}
}
