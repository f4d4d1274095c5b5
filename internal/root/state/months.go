package state

import "wattlease/internal/root/billing"

// A run is billed on the day of its end, so a service that never ends would never be billed. From format 6 on, each
// job's run therefore ends in the last millisecond of a month in UTC, and another goes on from there.

// cutsPerEntry bounds the nodes whose jobs one entry cuts, with lineNodes more for each job. The next entries cut the rest.
const cutsPerEntry = stepNodes

// monthEndsBy reports whether runs are to be cut once the book has a clock.
func (s *State) monthEndsBy(c billing.Clock) bool {
	return s.Format() >= Format6 && s.head.monthCut != billing.LastMonthsEnd(c.DateOf(c.Now))
}

// cutRunsAtMonthsEnd comes after the book has followed the entry's jobs.
func (s *State) cutRunsAtMonthsEnd() {
	book := s.book
	date, room := billing.LastMonthsEnd(book.DateOf(book.Now)), cutsPerEntry
	if !s.monthEndsBy(book.Clock) {
		return
	}
	book.CutEnded(date)
	for _, old := range s.jobsByName() {
		run := book.Find(old.Label().Key)
		if run == nil || !book.MayCut(run, date) {
			continue
		}
		if room -= old.Size() + lineNodes; room < 0 && room+old.Size()+lineNodes < cutsPerEntry {
			return
		}
		j := old.Anew()
		j.At, j.Tag, j.RanBefore = date, old.Key(), old.RanBefore+date-book.DateOf(run.From) // with the same tag, its nodes see no new job
		s.editJobs().Amend(old, j)
		book.GoOn(run, date)
	}
	book.MonthCut = date
}
