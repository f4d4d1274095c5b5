package bookkeeping

import (
	"cmp"
	"slices"

	"wattlease/internal/root/billing"
)

// A recovery brings back a backup's runs as if nothing had happened since. A job may have ended, moved or run again meanwhile,
// and the roots' files bring back those later runs too. This file lets a scheduler's dates sort them out.

// followsRecovery reports whether any of that can be so.
func (d *Dater) followsRecovery() bool { return d.Format7 && d.Book.LastLost.Until != 0 }

// untangle has each run give way to any that began later, as far as dates for a period can say what became of the rest.
// If nobody knows the end of the later one, that is the run which went on.
func (t *timeline) untangle(period Interval) {
	tangled := t.runs
	t.runs = nil
	for _, run := range tangled {
		if run.Until >= period.From {
			for _, earlier := range t.runs {
				if run.guessed && earlier.From < run.Until && run.Until < earlier.Until {
					run.Until, run.guessed, run.final = earlier.Until, earlier.guessed, earlier.final
				}
			}
			t.cut(run.Interval)
		}
		t.runs = append(t.runs, run)
	}
	slices.SortStableFunc(t.runs, func(a, b stretch) int { return cmp.Compare(a.From, b.From) })
}

// giveWayToFiles takes the date at which a list says that a job was requeued. If files have its runs since then, none of that time is the backup's run's.
func (t *timeline) giveWayToFiles(requeued int64) {
	isLater := func(run KnownRun) bool { return run.Copied && run.Started+run.Stepped >= requeued }
	if !slices.ContainsFunc(t.known, isLater) {
		return
	}
	t.untangle(between(requeued, t.At))
	t.runs = slices.DeleteFunc(t.runs, func(run stretch) bool { return t.isLeftOver(run) && !run.isOpen() })
}

// isLeftOver reports whether a run has been cut from a booked one.
func (t *timeline) isLeftOver(run stretch) bool { return run.key != 0 && !t.isBooked(run) }

// endBackupsRun takes the date at which a list says that a job ended, or was requeued. What the backup's run has after that must not lengthen the later runs that files have brought.
func (t *timeline) endBackupsRun(date int64) {
	for i, run := range t.runs {
		isLater := func(other KnownRun) bool { return other.Copied && other.Started+other.Stepped >= date }
		if run.carriedFrom != 0 && run.From < date && date < run.Until && slices.ContainsFunc(t.known, isLater) {
			t.runs[i].Until, t.runs[i].undated = date, run.undated.within(between(run.From, date))
		}
	}
}

// followFiles comes before a list's total for a job that was last suspended or resumed at a date. The records that files have kept
// know more of the earlier suspensions, so the backup's run has none of the time between them, and the total is only for the rest.
func (t *timeline) followFiles(switched int64) {
	for _, r := range t.Book.RunsOf(t.line.Name) {
		ended := t.Book.DateOf(r.Filed.Until)
		if !r.Outdated.Recorded || r.Filed.Length() <= 1 || t.isCut(ended) {
			continue
		}
		t.filedUntil = max(t.filedUntil, ended)
		if i := slices.IndexFunc(t.runs, func(run stretch) bool { return run.key == r.Started }); i >= 0 && r.CopiedAt == 0 && t.runs[i].From < ended && ended < t.runs[i].Until {
			rest := t.runs[i]
			t.runs[i].Until, t.runs[i].guessed, t.runs[i].undated = ended, false, rest.undated.within(between(rest.From, ended))
			rest.From, rest.resumed, rest.undated = ended, true, rest.undated.within(between(ended, rest.Until))
			t.runs = slices.Insert(t.runs, i+1, rest)
		}
	}
	t.untangle(between(0, t.At))
	t.runs = slices.DeleteFunc(t.runs, func(run stretch) bool { return t.isLeftOver(run) && !run.isOpen() })
	if last := len(t.runs) - 1; last >= 0 && t.isLeftOver(t.runs[last]) {
		t.runs[last].From = max(t.runs[last].From, min(switched, t.At))
	}
}

// dropEmptyGuesses comes after the dates for a period. A run that has no time, and that those have given none, has then had none.
func (t *timeline) dropEmptyGuesses(period Interval) {
	for _, old := range t.booked {
		if old.guessed && old.length() == 0 && period.From <= old.From && startingAt(t.runs, old.From) < 0 && t.runsAt(old.From) {
			t.redateEnd(t.line.Name, old.key, old.From)
		}
	}
}

// isHidden reports whether a backup or a month's end has carried an earlier run on into a later one, which may have had other nodes.
func (t *timeline) isHidden(later Interval) bool {
	return slices.ContainsFunc(t.booked, func(run stretch) bool {
		return run.carriedFrom != 0 && run.carriedFrom+dateSlack < later.From && run.within(later).length() > 0
	})
}

// outdatesBackup reports whether a job still ran at a date since the recovery, and only a backup says on which nodes it runs now.
func (t *timeline) outdatesBackup(dated DatedRun, date int64) bool {
	j := t.Cluster.Job(t.line.Name)
	if !t.followsRecovery() || j == nil || dated.Ended != 0 || date < t.Book.DateOf(t.Book.LastLost.Until) {
		return false
	}
	run := t.Book.Find(j.Key)
	return run != nil && t.Book.IsUnconfirmed(run)
}

// partIfMoved is for such a job that has kept none of those nodes, so the next list will end its run. That must not be one that a file has brought, whose end would be guessed again.
func (t *timeline) partIfMoved(dated DatedRun, date int64) {
	if t.line.Nodes == "" || !t.outdatesBackup(dated, date) || !t.runsNow() || !t.isBooked(t.runs[len(t.runs)-1]) {
		return
	}
	j := t.Cluster.Job(t.line.Name)
	if t.runs[len(t.runs)-1].From != t.startOf(j) && len(t.Book.Find(j.Key).Placement().Nodes.Common(t.numbersOf(t.line.Nodes))) == 0 {
		t.cut(between(date, stillRuns))
		t.runs = append(t.runs, stretch{Interval: between(date, stillRuns), resumed: true})
	}
}

// noteDated lets the job's runs overrule the records that files have kept of them.
func (t *timeline) noteDated(period Interval) {
	book, id := t.Book, t.line.Name
	t.correct(func() { book.NoteDated(id, period.From, period.Until) })
}

func carriedFrom(book *billing.Book, r *billing.Run) int64 {
	if lost := book.LastLost.Until; lost != 0 && r.Tag != 0 && r.Revival == nil && (r.Resized > lost || book.IsAddedToLostTime(r)) { // dates may have begun it for the backup's job, and so on that one's nodes
		return 1
	}
	if r.Began == 0 && (r.Revival == nil || r.CopiedAt != 0) {
		return 0
	}
	return book.DateOf(cmp.Or(r.Began, r.From))
}
