package billing

import "slices"

// Entries of format 6 cut runs only once in a month, and count the rest of each anew. Roots replay them by these rules.

func (b *Book) mayCutInFormat6(r *Run, date int64) bool {
	at := date - b.Stepped
	countedPast := func(s Slice) bool { return s.Millis > 0 && s.Until > at+latestCut }
	return r.From < at && at < r.Until && (r.Ended == 0 || r.Saved == nil) && !r.EndGuessed && !r.InDoubt() && !slices.ContainsFunc(r.Slices, countedPast) &&
		max(r.CopiedAt, r.Copy.Until, b.Converted) <= at && b.Find(Key{r.ID, date}) == nil
}

func (b *Book) goOnInFormat6(r *Run, date int64) {
	at := date - b.Stepped
	b.LastRun++
	next := &Run{Label: r.Label, Serial: b.LastRun, Tag: r.Tag, Resumed: true, Period: Period{at, Forever}, Crowded: r.Crowded, Stakings: r.Stakings}
	next.Started, next.Repeat, next.Undated = date, true, r.Undated.common(next.Period)
	if next.Undated.Length() == 0 {
		next.Undated = Period{}
	}
	next.Order, next.Began = r.Order, r.began()
	for _, s := range r.Stays {
		if s.Until > at && next.stay(max(s.From, at), s.Nodes, s.Priority) {
			b.boundStays(next)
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

// CutEndedInFormat6 cuts the runs that this entry has ended after a date.
func (b *Book) CutEndedInFormat6(date int64) {
	for _, r := range slices.Clone(b.changed) {
		if !b.Format7 && r.Ended != 0 && b.MayCut(r, date) {
			b.GoOn(r, date)
		}
	}
}
