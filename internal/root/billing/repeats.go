package billing

import "slices"

// followDates works out again what depends on the order of a job's runs, for each job whose runs the entry has changed.
func (b *Book) followDates() {
	ids := b.redated
	if b.redated = nil; !b.Format5 {
		return
	}
	slices.Sort(ids)
	for _, id := range slices.Compact(ids) {
		rest := b.RunsOf(id)
		b.passListings(rest)
		b.shareKeptSums(rest)
		b.returnAsideSums(rest)
		b.endGapsAtMonthsEnd(rest)
		for b.endGapsAtNextRun(rest); len(rest) > 0; {
			owner := rest[0].Owner
			b.markRepeatsOf(slices.DeleteFunc(slices.Clone(rest), func(r *Run) bool { return !r.Owner.MayBe(owner) }))
			rest = slices.DeleteFunc(rest, func(r *Run) bool { return r.Owner.MayBe(owner) })
		}
	}
	b.firstAdded = 0
}

// markRepeatsOf leaves one run that counts as the job. Dates may put a run before the first, or leave the first with no time.
// An archive marks the runs whose earlier ones the book has forgotten.
func (b *Book) markRepeatsOf(runs []*Run) {
	if runs[0].Saved != nil && !slices.ContainsFunc(runs, func(r *Run) bool { return !r.Repeat }) { // its first has been forgotten
		return
	}
	first := max(slices.IndexFunc(runs, func(r *Run) bool { return r.Length() > 0 }), 0)
	for i, r := range runs {
		if r.Repeat != (i != first) {
			r.Repeat = i != first
			b.note(r)
		}
	}
}
