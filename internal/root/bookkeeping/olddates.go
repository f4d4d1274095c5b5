package bookkeeping

import "slices"

// byPresentClocks moves those of a run's dates that were read before a step of the clocks, and the start of their period.
// A scheduler whose clock was stepped with the roots' keeps its old dates. That shows in a start that has the date at which it was announced.
func (t *timeline) byPresentClocks(run DatedRun, period Interval) (DatedRun, Interval) {
	near := func(a, b int64) bool { return max(a-b, b-a) <= dateSlack }
	i := slices.IndexFunc(t.booked, func(old stretch) bool { return near(old.key, run.Started) })
	if i < 0 || slices.ContainsFunc(t.booked, func(old stretch) bool { return near(old.From, run.Started) }) {
		return run, period
	}
	book := t.Book
	step, stepped := t.booked[i].From-t.booked[i].key, book.DateOf(book.LastStep.Until)
	last := run.Started + step
	move := func(date int64) int64 {
		// After a step back, a date may be from either side of it. The dates keep their order, and an end that a notice confirms stays.
		confirmed := slices.ContainsFunc(t.booked, func(old stretch) bool { return old.Until > stepped && near(old.Until, date) })
		if moved := date + step; last <= moved && moved <= stepped && !confirmed {
			date = moved
		}
		last = max(last, date)
		return last
	}
	moved := DatedRun{Started: last}
	period.From = move(max(period.From, run.Started))
	for _, p := range run.Suspended {
		moved.Suspended = append(moved.Suspended, between(move(p.From), move(p.Until)))
	}
	if run.Ended != 0 {
		moved.Ended = move(run.Ended)
	}
	return moved, period
}
