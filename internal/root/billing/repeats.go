package billing

import "slices"

// markRepeats leaves one run that counts as the job, for each job whose runs the entry has changed. Dates may
// put a run before the first, or leave the first with no time. An archive marks the runs whose earlier ones the book has forgotten.
func (b *Book) markRepeats() {
	ids := b.redated
	if b.redated = nil; !b.Format5 {
		return
	}
	slices.Sort(ids)
	for _, id := range slices.Compact(ids) {
		for rest := b.RunsOf(id); len(rest) > 0; {
			owner := rest[0].Owner
			b.markRepeatsOf(slices.DeleteFunc(slices.Clone(rest), func(r *Run) bool { return !r.Owner.MayBe(owner) }))
			rest = slices.DeleteFunc(rest, func(r *Run) bool { return r.Owner.MayBe(owner) })
		}
	}
}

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
