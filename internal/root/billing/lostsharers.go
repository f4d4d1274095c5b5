package billing

import "iter"

// A run keeps its stakes for as long as it may have run, so no neighbour pays for it. If it had ended, they owe more.
// So a neighbour pays what it surely owes, and its gap also has as much time as the rest may be worth: Measurement.Doubted.
//
// That is a part of each count, and lasts until a date has the time counted again. Only the doubt about jobs that still run after a
// recovery is left out of the counts, and added to each record. The first list ends that one, and most often changes no fraction.

// holdsFor divides all time by what the run's stakes are to a run that is being counted.
func (r *Run) holdsFor(counted *Run) iter.Seq2[holder, Period] {
	return func(yield func(holder, Period) bool) {
		if r == counted {
			yield(itself, Period{0, Forever})
			return
		}
		sure := Period{0, Forever}
		if r.EndGuessed {
			sure.Until = min(r.Until, r.paidUntil())
		}
		undated := r.Undated.within(sure)
		_ = yield(neighbour, Period{0, undated.From}) && yield(doubtedNeighbour, undated) &&
			yield(neighbour, Period{undated.Until, sure.Until}) && yield(doubtedNeighbour, Period{sure.Until, Forever})
	}
}

// IsUnconfirmed reports whether a run is taken to go on only because a backup had it.
func (b *Book) IsUnconfirmed(r *Run) bool {
	return r.Ended == 0 && r.Revival != nil && (r.InDoubt() || b.InDoubt && !r.Revival.Confirmed)
}

// doubtShares takes a run's record of a period, and adds the doubt about its unconfirmed neighbours.
func (b *Book) doubtShares(r *Run, p Period, record *Record) {
	if !b.Format7 || record.Shared == 0 || !b.InDoubt {
		return
	}
	var doubted regions
	var theirs Stake
	near, _ := b.index.near(Region{r.allNodes(), Period{p.Until - 1, p.Until}})
	for _, other := range near {
		if other.ID != r.ID && r.mayShareWith(other) && b.IsUnconfirmed(other) {
			gone := Region{other.lastNodes(), Period{max(other.Revival.Lost.From, other.From), Forever}}
			_, most := other.stakeRange()
			doubted, theirs = doubted.without(gone).with(gone), theirs.plus(most)
		}
	}
	var nodeMillis int64
	for _, s := range r.places() {
		for _, gone := range doubted {
			both := s.common(gone)
			nodeMillis += int64(both.Nodes.Size()) * both.Period.common(p).Length()
		}
	}
	own, _ := r.stakeRange()
	record.doubt(times(min(nodeMillis, record.Shared), 1-own.fractionOf(own.plus(theirs))))
}

// stakeRange returns the least and the most that the run has held of any node.
func (r *Run) stakeRange() (least, most Stake) {
	first := true
	for _, staking := range r.Stakings {
		for _, s := range staking.Stakes {
			if first {
				least, first = s, false
			}
			least, most = Stake{GPUs: min(least.GPUs, s.GPUs), CPUs: min(least.CPUs, s.CPUs)}, Stake{GPUs: max(most.GPUs, s.GPUs), CPUs: max(most.CPUs, s.CPUs)}
		}
	}
	return least, most
}

func (s Stake) plus(other Stake) Stake {
	return Stake{GPUs: s.GPUs + other.GPUs, CPUs: s.CPUs + other.CPUs}
}

// recordWithDoubts returns an ended run's record as it is to be saved, but for its numbers.
func (b *Book) recordWithDoubts(r *Run) Record {
	record := r.record(r.Period)
	if stake, even := r.evenStake(); even && b.Format7 {
		record.Held = [2]int64{stake.GPUs, stake.CPUs}
	}
	record.Afterwards, record.Unfinished = r.afterwards(), r.Unfinished
	b.doubtShares(r, r.Period, &record)
	for part := record.Afterwards; part != nil; part = part.Afterwards {
		part.LateStart = b.Format7
		b.doubtShares(r, Period{r.Until - part.Lasted, r.Until}, part)
	}
	return record
}

// Review follows a scheduler's list, or its dates.
func (b *Book) Review() {
	b.reviewKeptSums()
	b.reviewShares()
}

// reviewShares has the records saved again whose doubts about their neighbours have ended.
func (b *Book) reviewShares() {
	if !b.Format7 || b.LastLost.Until == 0 {
		return
	}
	for _, r := range b.ended {
		if saved := r.Saved; saved != nil && saved.Doubted > 0 && r.Stale == 0 && saved.Number>>32 == b.LastRecord>>32 && saved.Doubted > b.recordWithDoubts(r).Doubted {
			b.note(r)
		}
	}
}
