package billing

// A recovery loses the counts since its backup, and agents remember only minutes, or nothing if they have restarted.
// The roots' files still have each running job's sum. This file puts that in the place of the lost counts.

// DateSlack is by how many milliseconds two dates of one event may differ. A scheduler counts whole seconds, and a notice takes a moment.
const DateSlack = 1500

// gainsCopy reports whether a file's copy reaches into the time that a recovery lost, and has more than any before.
func (b *Book) gainsCopy(r *Run, i *Inheritance) bool {
	return b.Format5 && r.Revival != nil && !r.Outdated.Recorded && r.From+i.Lasted > r.Revival.Lost.From && i.Measured > r.Copy.Millis
}

// AwaitsCopy reports whether a file's copy from before the last recovery has counts that the book has yet to take.
func (b *Book) AwaitsCopy(r *Run, i *Inheritance) bool {
	return i.Epoch != b.LastRecord>>32 && b.Inheriting() && b.gainsCopy(r, i)
}

// Outdates reports whether a copy was made before the run's last recount had ended. It may then have the wrong shares.
func (r *Run) Outdates(copied *Inheritance) bool {
	return r.From+copied.Lasted < r.Recounted+Patience.Milliseconds()
}

func (b *Book) takeCopy(r *Run, i *Inheritance) {
	if r.Copy = (Slice{Period{r.From, r.From + i.Lasted}, i.measurement()}); b.Format7 {
		r.Witnessed, r.Copy.Until = max(r.Witnessed, r.Copy.Until), r.Copy.Until-i.Uncounted // the nodes are asked for the rest
	}
	r.Revival.Earlier = max(r.Revival.Earlier, i.Unwitnessed.Within)
	r.splitSliceAt(r.Copy.Until)
	b.note(r)
}

func (r *Run) splitSliceAt(at int64) {
	for _, s := range r.Slices {
		if s.From < at && at < s.Until {
			r.recount(s.Period) // in two parts
			break
		}
	}
	r.Edits++
}

// withCopy takes the sum of a run's counts up to paidUntil. It returns the copy and the counts after it instead, if
// those have more. had is the run's node time. Nobody can divide a copy, so the run must pay for all of its time.
func (r *Run) withCopy(kept Slice, counted Measurement, paidUntil, had int64) Measurement {
	if kept.Millis == 0 || kept.Until-DateSlack > r.Until || kept.Until > paidUntil {
		return counted
	}
	if undated := r.stayed(r.Undated).nodeMillis(kept.Period); undated > 0 && kept.Millis > r.stayed(kept.Period).nodeMillis(kept.Period)-undated {
		return counted // it has time that has since been put in doubt
	}
	sum := r.amend(kept)
	if kept.Until > r.Until {
		within := had
		if r.Outranked { // its gap may then be anywhere, and not only in its last moments
			within = min(had, sum.Millis-(kept.Until-r.Until)*int64(r.MostNodes))
		}
		sum = sum.surelyWithin(within, float64(r.MostNodes))
	}
	for _, s := range r.Slices {
		if s.From >= kept.Until && s.Until <= paidUntil && !r.isUnproven(s) {
			sum.add(s.Measurement)
		}
	}
	if sum = sum.AtMost(had); sum.Millis-sum.Doubted > counted.Millis {
		return sum
	}
	return counted
}
