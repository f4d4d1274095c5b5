package billing

import "slices"

// A sum that a file has kept was counted beside the neighbours that the lost log knew of. Dates may show that one of those
// had ended, that there was another, or that the two had shares. Nobody can divide the sum, so it gets a gap for that time, and the nodes are asked again.

// outdated says where a run's kept sums were counted beside the wrong neighbours.
type outdated struct {
	Short regions `cbor:",omitempty"` // one had ended, so the run may owe more
	Over  regions `cbor:",omitempty"` // there was one more, or one with a share, so it may owe less

	Recorded bool `cbor:",omitempty"` // a file has its record with a known end, so any copy is older

	Dated Period `cbor:",omitzero"` // the time for which a scheduler has dated its job since the last recovery

	// These are node-milliseconds, as in the last file that was read: those that the run had to itself, shared, and left as a gap.
	Alone, Shared, Gap int64 `cbor:",omitempty"`
}

// filed returns the time for which the lost log took the run to last.
func (b *Book) filed(i *Inheritance) Period {
	from := b.timeOf(i.Started)
	if i.Number == 0 {
		return Period{from, Forever}
	}
	return Period{from, from + max(i.Lasted, 1)}
}

// gainsFiledBy reports whether an inheritance is news for Run.Filed. A record knows better than a copy.
func (b *Book) gainsFiledBy(i *Inheritance) bool {
	r, epoch := b.Find(i.Key), max(i.Epoch, i.Number>>32)
	if !b.Format7 || r == nil || epoch == 0 || epoch == b.LastRecord>>32 || r.Saved != nil && r.Saved.Number == i.Number && r.Revival == nil {
		return false
	}
	return r.Filed == Period{} || i.Number != 0 && r.Filed != b.filed(i)
}

func (b *Book) takeFiled(i *Inheritance) {
	if !b.gainsFiledBy(i) {
		return
	}
	r := b.Find(i.Key)
	if r.Outdated.Recorded = i.Number != 0 && !i.EndGuessed; r.Outdated.Recorded && r.CopiedAt == 0 {
		r.Copy, r.Listed = Slice{}, Slice{}
	}
	if grown := (Region{i.On.Without(r.allNodes()), b.filed(i).common(Period{0, b.LastLost.Until})}); !grown.empty() {
		if b.PaidElsewhere = b.PaidElsewhere.without(grown).with(grown); len(b.PaidElsewhere) > maxTaken {
			b.PaidElsewhere = regions{b.PaidElsewhere.hull()}
		}
	}
	r.Filed, r.Outdated.Alone, r.Outdated.Shared, r.Outdated.Gap = b.filed(i), i.Measured-i.Shared, i.Shared, i.Sums.Had-i.Measured
}

// reviewKeptSums follows a scheduler's list or its dates.
func (b *Book) reviewKeptSums() {
	if !b.Format7 || !b.Inheriting() {
		return
	}
	runs := b.runs()
	if !slices.ContainsFunc(runs, (*Run).isFiled) {
		return
	}
	for _, r := range runs {
		b.outdate(r, b.goneEarlier(r), func(o *outdated) *regions { return &o.Short })
		b.outdate(r, b.unheardOf(r), func(o *outdated) *regions { return &o.Over })
		b.outdateUndivided(r)
		b.doubtCut(r)
	}
	for _, r := range runs {
		if _, known := r.copied(); known && r.CopiedAt != 0 && !r.EndGuessed && !r.Revival.Doubted && r.doubts(r.Copy) { // and its scheduler has dated it
			b.unlist(r)
			r.unfold()
			r.Closed = b.Now
			b.list(r)
			b.note(r)
		}
	}
}

func (r *Run) isFiled() bool { return r.Filed != Period{} }

// doubts reports whether one of the run's kept sums is worth counting again.
func (r *Run) doubts(kept Slice) bool {
	return kept.Doubted > 0 || r.Outdated.Short.nodeMillis(kept.Period)+r.Outdated.Over.nodeMillis(kept.Period) > 0
}

// goneEarlier returns where the lost log had a run with a share after its true end.
func (b *Book) goneEarlier(r *Run) regions {
	if !r.isFiled() || r.Ended == 0 || r.EndGuessed || len(r.Stakings) == 0 {
		return nil
	}
	gone := regions(nil).with(Region{r.lastNodes(), Period{r.Until, min(r.Filed.Until, b.LastLost.Until)}})
	for _, other := range b.byID[r.ID] {
		gone = gone.without(Region{r.lastNodes(), other.Period})
	}
	return gone
}

// IsAddedToLostTime reports whether a run began before the last recovery, and has only been told of since.
func (b *Book) IsAddedToLostTime(r *Run) bool {
	return r.Revival == nil && r.From <= b.LastLost.Until && r.Serial > b.LastKeptRun
}

// unheardOf returns where dates have added a run, or lengthened one, in time in which the lost log had none of its job.
func (b *Book) unheardOf(r *Run) regions {
	if !b.IsAddedToLostTime(r) && (!r.isFiled() || r.CopiedAt == 0 || r.Revival.Doubted) {
		return nil
	}
	unheard := r.stayed(Period{r.UnknownBefore, b.LastLost.Until})
	for _, other := range b.byID[r.ID] {
		if other.isFiled() {
			unheard = unheard.without(Region{r.allNodes(), other.Filed})
		} else if other.Revival != nil {
			unheard = unheard.without(Region{r.allNodes(), Period{other.From, Forever}})
		}
	}
	return unheard
}

// outdate adds some of a run's regions to one list of each neighbour for whose kept sum they matter.
func (b *Book) outdate(r *Run, changed regions, listOf func(*outdated) *regions) {
	for _, region := range changed {
		near, _ := b.index.near(region) // if they are not known, the run is not charged
		for _, other := range near {
			if other.ID != r.ID && (r.mayShareWith(other) || r.everOutranks(other)) {
				b.mark(other, listOf(&other.Outdated), region)
			}
		}
	}
}

// outdateUndivided is for a run that had paid for whole nodes. The shares may have come later, or a crash may have lost the correction for a neighbour.
func (b *Book) outdateUndivided(r *Run) {
	if r.Outdated.Alone == 0 {
		return
	}
	own, _ := r.stakeRange()
	for _, place := range b.datedPlaces(r).during(r.Filed.common(Period{0, b.LastLost.Until})) {
		near, _ := b.index.near(place)
		for _, other := range near {
			_, theirs := other.stakeRange()
			above, divides := other.everOutranks(r), r.mayShareWith(other) && own.fractionOf(own.plus(theirs)) < 1
			yielded, slack := r.Outdated.Shared, min(DateSlack, r.Length()/2, other.Length()/2) // jobs that follow each other may seem to overlap
			if above {
				yielded += r.Outdated.Gap
			}
			for _, both := range b.datedPlaces(other) {
				both = both.common(place)
				if other.ID != r.ID && (divides || above) && int64(both.Nodes.Size())*(both.Length()-slack) > yielded {
					b.mark(r, &r.Outdated.Over, both)
					b.mark(other, &other.Outdated.Short, both)
				}
			}
		}
	}
}

// datedPlaces returns where a run was, unless a recovery has left that in doubt.
func (b *Book) datedPlaces(r *Run) regions {
	if r.Revival != nil && r.Revival.Doubted {
		return nil
	}
	places := r.stayed(r.Period)
	if copied, known := r.copied(); known && r.CopiedAt != 0 {
		places = append(places, copied)
	}
	return places
}

// doubtCut is for a run from a month's end that a list has lacked. Its job may have ended at any time since the list before, and so within the kept record of the earlier piece.
func (b *Book) doubtCut(r *Run) {
	if !r.EndGuessed || !r.Revival.Unlisted || !IsMonthsEnd(r.Started) || r.From <= r.paidUntil() && r.paidUntil() != Forever {
		return
	}
	for _, piece := range b.byID[r.ID] {
		if piece.CopiedAt != 0 && piece.Ended == r.Started && piece.From < r.From && !piece.EndGuessed && piece.Revival.Doubted {
			piece.EndGuessed, piece.Revival.Cleared, piece.Revival.Unlisted = true, piece.Until, false
			b.mark(piece, &piece.Outdated.Over, Region{piece.lastNodes(), Period{r.paidUntil(), piece.Until}})
			b.note(piece)
		}
	}
}

// mark adds a region to one of a run's lists, as far as any file had that.
func (b *Book) mark(r *Run, list *regions, region Region) {
	if region = region.common(Region{r.allNodes(), r.Filed}); region.empty() || list.covers(region) {
		return
	}
	if *list = list.without(region).with(region); len(*list) > maxTaken {
		*list = regions{list.hull()}
	}
	b.note(r)
}

// amend returns what is still sure of one of the run's kept sums.
func (r *Run) amend(kept Slice) Measurement {
	sum := kept.Measurement
	if over := r.Outdated.Over.nodeMillis(kept.Period); over > 0 {
		sum = sum.surelyWithin(sum.Millis-over, float64(r.MostNodes))
	}
	sum.Doubted = min(sum.Doubted+min(r.Outdated.Short.nodeMillis(kept.Period), sum.Shared), sum.Millis)
	return sum
}

// outdates reports whether a run has ended as its kept record says, and that record is doubtful. So is any that a month's end has cut off, since its job may have ended unnoticed.
func (b *Book) outdates(r *Run, kept *Inheritance) bool {
	again := r.Saved
	if !b.Format7 || again == nil || r.Stale != 0 || again.EndGuessed || again.First() <= kept.First() {
		return false
	}
	sum, differs := Slice{b.filed(kept), kept.measurement()}, kept.Sums.Had-again.Sums.Had
	return max(differs, -differs) <= int64(kept.Nodes)*DateSlack && (r.doubts(sum) || IsMonthsEnd(kept.Ended))
}
