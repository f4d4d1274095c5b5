package billing

import (
	"slices"

	"wattlease/internal/base/ranges"
)

// A sum that a file has kept was counted beside the neighbours that the lost log knew of. Dates may show that one of those
// had ended, that there was another, or that the two had shares. Nobody can divide the sum, so it gets a gap for that time, and the nodes are asked again.

// outdated says where a run's kept sums were counted beside the wrong neighbours.
type outdated struct {
	Short regions `cbor:",omitempty"` // one had ended, so the run may owe more
	Over  regions `cbor:",omitempty"` // there was one more, or one with a share, so it may owe less

	Recorded bool `cbor:",omitempty"` // a file has its record with a known end, so any copy is older

	On     ranges.Set `cbor:",omitempty"` // the nodes that the last file named, if it had all of them throughout
	Within ranges.Set `cbor:",omitempty"` // or else, if that was a record, all that it ever had

	Dated Period `cbor:",omitzero"` // the time for which a scheduler has dated its job since the last recovery

	Held     []Stake `cbor:",omitempty"` // its record's, if that has one for all its time
	Restaked Period  `cbor:",omitzero"`  // the time for which those dates have changed a share that it had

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

// gainsFiledBy reports whether an inheritance is news for Run.Filed. A record knows better than a copy, and an older file may bring another.
func (b *Book) gainsFiledBy(i *Inheritance) bool {
	r, epoch := b.Find(i.Key), max(i.Epoch, i.Number>>32)
	if !b.Format7 || r == nil || epoch == 0 || epoch == b.LastRecord>>32 || r.Saved != nil && r.Saved.Number == i.Number && r.Revival == nil {
		return false
	}
	return r.Filed == Period{} || i.Number != 0 && (r.Filed != b.filed(i) || r.Outdated.Shared != i.Shared)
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
	if r.Outdated.On, r.Outdated.Within = nil, nil; i.Visited == "" && i.Sums.Had == int64(i.On.Size())*i.Lasted {
		r.Outdated.On = i.On
	} else if i.Number != 0 {
		r.Outdated.Within = i.On
	}
	r.Outdated.Held = i.stakes()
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
		b.outdateMoved(r)
		b.outdateRestaked(r)
		b.outdateUndivided(r)
		b.outdateDivided(r)
		b.doubtCut(r)
	}
	for _, r := range runs {
		if _, known := r.copied(); known && r.CopiedAt != 0 && r.mayBeCountedAgain() && (r.doubts(r.Copy) || b.mayFillGap(r)) {
			b.unlist(r)
			b.unfold(r)
			r.Closed = b.Now
			b.list(r)
			b.note(r)
		}
	}
}

func (r *Run) isFiled() bool { return r.Filed != Period{} }

// mayBeCountedAgain reports whether the book knows as much of a reopened run as its file did: its scheduler has dated it, or its record has its share.
func (r *Run) mayBeCountedAgain() bool {
	return !r.EndGuessed && (!r.Revival.Doubted || r.Outdated.Recorded && len(r.Stakings) > 0 && r.Outdated.Gap == 0)
}

// doubts reports whether one of the run's kept sums is worth counting again.
func (r *Run) doubts(kept Slice) bool {
	return kept.Doubted > 0 || r.Outdated.Short.nodeMillis(kept.Period)+r.Outdated.Over.nodeMillis(kept.Period) > 0
}

// mayFillGap reports whether a kept sum has a gap that may have been only for want of dates, and the book has every run that can have paid for it.
func (b *Book) mayFillGap(r *Run) bool {
	return r.Outdated.Gap > int64(r.MostNodes)*DateSlack && b.knowsAllBeside(r)
}

// knowsAllBeside reports whether a scheduler has dated a run from its start, and the book lacks no other of that time.
func (b *Book) knowsAllBeside(r *Run) bool {
	dated := r.Outdated.Dated
	return dated.Length() > 0 && dated.From <= max(r.From, b.LastLost.From)+DateSlack && b.KnownSince <= r.From && !b.AwaitsFiles
}

// filedPlace returns where the lost log took a run to be.
func (b *Book) filedPlace(r *Run) Region {
	place := Region{r.Outdated.On, r.Filed.common(Period{0, b.LastLost.Until})}
	if len(place.Nodes) == 0 {
		place.Nodes = r.allNodes()
	}
	if len(r.Outdated.Within) > 0 {
		place.Nodes = r.Outdated.Within
	}
	return place
}

// vacated returns where the lost log had a run, and the book has none of its job.
func (b *Book) vacated(r *Run) regions {
	filed := b.filedPlace(r)
	if len(r.Outdated.On) == 0 { // nobody knows when it had which
		filed.Nodes, filed.From = r.lastNodes(), r.Until
	}
	gone := regions(nil).with(filed)
	for _, other := range b.byID[r.ID] {
		for _, place := range append(other.stayed(other.Period), b.unseenTime(other)...) {
			gone = gone.without(place)
		}
	}
	return gone
}

// goneEarlier returns where the lost log had a run with a share after its true end, or after it had moved.
func (b *Book) goneEarlier(r *Run) regions {
	if !r.isFiled() || len(r.Stakings) == 0 || (r.Ended == 0 || r.EndGuessed) && r.Resized < b.LastLost.Until {
		return nil
	}
	return b.vacated(r)
}

// IsAddedToLostTime reports whether a run began before the last recovery, and has only been told of since.
func (b *Book) IsAddedToLostTime(r *Run) bool {
	return r.Revival == nil && r.From <= b.LastLost.Until && r.Serial > b.LastKeptRun
}

// unheardOf returns where dates have added a run, lengthened one or moved it, and the lost log had none of its job.
func (b *Book) unheardOf(r *Run) regions {
	if !b.IsAddedToLostTime(r) && (!r.isFiled() || (r.CopiedAt == 0 || r.Revival.Doubted) && r.Resized < b.LastLost.Until) {
		return nil
	}
	unheard := r.stayed(Period{r.UnknownBefore, b.LastLost.Until})
	for _, other := range b.byID[r.ID] {
		if other.isFiled() {
			unheard = unheard.without(b.filedPlace(other))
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

// outdateMoved is for a run that had paid for nodes which dates have since taken from it.
func (b *Book) outdateMoved(r *Run) {
	if r.Resized < b.LastLost.Until {
		return
	}
	for _, had := range r.stayed(r.Filed) {
		wrong := r.Outdated.On.Without(had.Nodes)
		if len(r.Outdated.Within) > 0 { // it paid for some others in the place of these
			wrong = had.Nodes.Without(r.Outdated.Within)
		}
		b.mark(r, &r.Outdated.Over, Region{wrong, had.Period})
	}
}

// outdateRestaked is for a run that dates have given another share than its file had. It and its neighbours may owe more, or less.
func (b *Book) outdateRestaked(r *Run) {
	restaked := r.Outdated.Restaked
	if len(r.Outdated.Held) > 0 { // the lost log may have had those dates too
		restaked = r.heldOtherThan(r.Outdated.Held, r.Filed)
	}
	for _, changed := range b.datedPlaces(r).during(restaked) {
		near, _ := b.index.near(changed)
		for _, other := range near {
			for _, both := range b.datedPlaces(other) {
				if both = both.common(changed); other.ID != r.ID && r.mayShareWith(other) {
					b.mark(r, &r.Outdated.Over, both)
					b.mark(other, &other.Outdated.Over, both)
				}
			}
		}
	}
}

// outdateDivided is for a run that had shared its nodes for longer than any neighbours can have been there.
func (b *Book) outdateDivided(r *Run) {
	if r.Outdated.Shared == 0 || !b.knowsAllBeside(r) {
		return
	}
	filed := Region{r.allNodes(), r.Filed.common(Period{0, b.LastLost.Until})}
	if shared, known := b.timeBeside(r, filed); known && r.Outdated.Shared > shared+r.tolerance(filed.Period) {
		b.mark(r, &r.Outdated.Short, filed)
	}
}

// timeBeside returns the node-milliseconds of a region that other jobs than a run's may have had.
func (b *Book) timeBeside(r *Run, region Region) (_ int64, known bool) {
	var shared regions
	near, known := b.index.near(region)
	for _, other := range append(near, b.index.revivedOn(region.Nodes, func(other *Run) bool { return other.unseenUntil() > region.From })...) {
		for _, place := range append(other.stayed(region.Period), b.unseenTime(other)...) {
			if place = place.common(region); other.ID != r.ID {
				shared = shared.without(place).with(place)
			}
		}
	}
	return shared.nodeMillis(region.Period), known
}

// tolerance returns by how many node-milliseconds two counts of a period may differ for no reason.
func (r *Run) tolerance(p Period) int64 {
	return r.nodeMillis(p)/slackPart + int64(r.MostNodes)*leastSlack
}

// outdateUndivided is for a run that had paid for whole nodes. The shares may have come later, or a crash may have lost the correction for a neighbour.
func (b *Book) outdateUndivided(r *Run) {
	if r.Outdated.Alone == 0 {
		return
	}
	own, _ := r.stakeRange()
	var due regions // where it should have yielded
	var others []*Run
	yielded, anyAbove := r.Outdated.Shared, false
	for _, place := range b.datedPlaces(r).during(r.Filed.common(Period{0, b.LastLost.Until})) {
		near, _ := b.index.near(place)
		for _, other := range near {
			_, theirs := other.stakeRange()
			above, divides := other.everOutranks(r), r.mayShareWith(other) && own.fractionOf(own.plus(theirs)) < 1
			var slack int64
			if !divides { // jobs that follow each other may seem to overlap
				slack = min(DateSlack, r.Length()/2, other.Length()/2)
			}
			for _, both := range b.datedPlaces(other) {
				if both = both.common(place); other.ID != r.ID && (divides || above) && len(both.Nodes) > 0 && both.Length() > slack {
					due, others, anyAbove = due.without(both).with(both), append(others, other), anyAbove || above && !r.mayShareWith(other)
				}
			}
		}
	}
	if anyAbove {
		yielded += r.Outdated.Gap
	}
	if due.nodeMillis(r.Period) <= yielded+r.tolerance(due.hull().Period) {
		return
	}
	for _, both := range due {
		b.mark(r, &r.Outdated.Over, both)
		for _, other := range others {
			b.mark(other, &other.Outdated.Short, both)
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
			b.mark(piece, &piece.Outdated.Over, Region{piece.lastNodes(), Period{max(r.Revival.LastList, r.Listed.Until), piece.Until}})
			b.note(piece)
		}
	}
}

// mark adds a region to one of a run's lists, as far as any file had that.
func (b *Book) mark(r *Run, list *regions, region Region) {
	if region = region.common(Region{r.allNodes().Union(r.Outdated.On), r.Filed}); region.empty() || list.covers(region) {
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
