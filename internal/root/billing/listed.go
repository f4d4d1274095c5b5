package billing

import "cmp"

// If the first list after a recovery lacks a job, its end notice may have been lost at any time since the last list that had it.
// The recovery may have lost that list too. So each copy in a root's file says when it was made, and what the run had drawn by then.

// untilLastList returns Inheritance.Listed.
func (b *Book) untilLastList(r *Run) Slice {
	if b.Listed == 0 || r.InDoubt() {
		return r.Listed
	}
	p := Period{r.From, b.Listed}
	return Slice{p, r.measured(Period{r.From, b.Now}, p.Until)}
}

// gainsListBy reports whether a copy from before the last recovery knows of a later list than its run does.
func (b *Book) gainsListBy(i *Inheritance) bool {
	r := b.Find(i.Key)
	return b.Format5 && r != nil && r.Revival != nil && !r.Outdated.Recorded && i.Epoch != b.LastRecord>>32 && i.Listed.Until > r.Listed.Until
}

func (b *Book) takeList(i *Inheritance) {
	r := b.Find(i.Key)
	if r.Listed = i.Listed; r.Listed.Until > r.Revival.Lost.From {
		r.splitSliceAt(r.Listed.Until)
	}
	b.note(r)
}

// paidUntil returns the time after which the run pays for nothing. The later sums are kept, since a date may yet come.
func (r *Run) paidUntil() int64 {
	if !r.EndGuessed || !r.Revival.Unlisted {
		return Forever
	}
	return cmp.Or(max(r.Revival.LastList, r.Listed.Until), Forever)
}
