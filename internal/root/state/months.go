package state

import (
	"time"
)

// A run is billed on the day of its end, so a service that never ends would never be billed. From format 6 on, each
// job's run therefore ends in the last millisecond of a month in UTC, and another goes on from there.

// cutsPerEntry bounds the nodes whose jobs one entry cuts, with lineNodes more for each job. The next entries cut the rest.
const cutsPerEntry = stepNodes

// lastOfMonthBefore returns the last millisecond of the month before a date's.
func lastOfMonthBefore(date int64) int64 {
	year, month, _ := time.UnixMilli(date).UTC().Date()
	return time.Date(year, month, 1, 0, 0, 0, 0, time.UTC).UnixMilli() - 1
}

// cutRunsAtMonthsEnd comes after the book has followed the entry's jobs.
func (s *State) cutRunsAtMonthsEnd() {
	book := &s.Bills
	date, room := lastOfMonthBefore(book.DateOf(book.Now)), cutsPerEntry
	if !book.Format6 || book.MonthCut == date {
		return
	}
	for _, old := range s.jobsByName() {
		run := book.Find(old.Label().Key)
		if run == nil || !book.MayCut(run, date) {
			continue
		}
		if room -= old.has + lineNodes; room < 0 && room+old.has+lineNodes < cutsPerEntry {
			return
		}
		j := old.anew()
		j.At, j.Tag, j.RanBefore = date, old.Key(), old.RanBefore+date-book.DateOf(run.From) // with the same tag, its nodes see no new job
		s.amendJob(old, j)
		book.GoOn(run, date)
	}
	book.MonthCut = date
}

// isMonthsEnd reports whether a run that begins at a date may have been cut from the one before for that reason.
func (s *State) isMonthsEnd(date int64) bool {
	return s.Format() >= Format6 && date == lastOfMonthBefore(date+1)
}
