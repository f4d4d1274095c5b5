package billing

import (
	"slices"
	"time"
)

// latestCut is how many milliseconds of a run may have been counted past a date at which it is cut. They are asked for again.
const latestCut = 60_000

// LastMonthsEnd returns the last millisecond of the month before a date's, in UTC.
func LastMonthsEnd(date int64) int64 {
	year, month, _ := time.UnixMilli(date).UTC().Date()
	return time.Date(year, month, 1, 0, 0, 0, 0, time.UTC).UnixMilli() - 1
}

// IsMonthsEnd reports whether a run that begins at a date may have been cut from the one before for that reason.
func IsMonthsEnd(date int64) bool { return date == LastMonthsEnd(date+1) }

// MayCut reports whether a run spans a date, has no record yet, and can be cut there with no loss.
func (b *Book) MayCut(r *Run, date int64) bool {
	at := date - b.Stepped
	countedPast := func(s Slice) bool { return s.Millis > 0 && s.Until > at+latestCut }
	return r.From < at && at < r.Until && (r.Ended == 0 || r.Saved == nil) && !r.EndGuessed && !r.InDoubt() && !slices.ContainsFunc(r.Slices, countedPast) &&
		max(r.CopiedAt, r.Copy.Until, b.Converted) <= at && b.Find(Key{r.ID, date}) == nil
}

// GoOn ends a run at a date, and begins another there that has all the rest of it.
func (b *Book) GoOn(r *Run, date int64) {
	at := date - b.Stepped
	b.LastRun++
	next := &Run{Label: r.Label, Serial: b.LastRun, Tag: r.Tag, Resumed: true, Period: Period{at, Forever}, Crowded: r.Crowded, Stakings: r.Stakings}
	next.Started, next.Repeat, next.Undated = date, true, r.Undated.common(next.Period)
	if next.Undated.Length() == 0 {
		next.Undated = Period{}
	}
	next.Order, next.Began = r.Order, r.began()
	for _, s := range r.Stays {
		if s.Until > at {
			next.stay(max(s.From, at), s.Nodes, s.Priority)
		}
	}
	until, ended, final := r.Until, r.Ended, r.Final
	r.Crowded = nil
	r.ranOn()
	b.moveEnd(r, at, date, false)
	b.insert(next)
	if b.note(next); ended != 0 {
		b.moveEnd(next, until, ended, false)
		next.Final = final
	}
}

// CutEnded cuts the runs that this entry has ended after a date.
func (b *Book) CutEnded(date int64) {
	for _, r := range slices.Clone(b.changed) {
		if r.Ended != 0 && b.MayCut(r, date) {
			b.GoOn(r, date)
		}
	}
}

// endGapsAtMonthsEnd takes a job's runs. If a recovery has lost the cut, the job goes on as the run from before that.
// The later run is then only a file's, and cannot have outlasted the recovery.
func (b *Book) endGapsAtMonthsEnd(runs []*Run) {
	for _, r := range runs {
		goesOn := func(whole *Run) bool {
			return whole.Tag == r.Tag && whole.From < r.From && whole.Until > r.Revival.Lost.Until
		}
		if b.Format6 && r.EndGuessed && IsMonthsEnd(r.Started) && r.Revival.Cleared > r.Revival.Lost.Until && slices.ContainsFunc(runs, goesOn) {
			r.Revival.Cleared = r.Revival.Lost.Until
			b.note(r)
		}
	}
}

// began returns the time by which a run ranks on a shared node. A month's end does not make its job the newest.
func (r *Run) began() int64 {
	if r.Began != 0 {
		return r.Began
	}
	return r.From
}
