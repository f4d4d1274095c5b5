package billing

// A revived run keeps its stakes for as long as it may have run, so its neighbours pay only their shares. If it had ended, they owe more.
// Dates put that right, but another recovery may come first, and keep a neighbour's record or copy as it is. So those show the rest as a gap.

// mayHaveBeenGone returns where a revived run keeps its stakes, although nothing shows that it still ran. It is empty for any other.
func (b *Book) mayHaveBeenGone(r *Run) Region {
	switch v := r.Revival; {
	case v == nil:
	case r.EndGuessed:
		unseen := b.unseenTime(r)
		return Region{r.lastNodes(), Period{max(v.Lost.From, r.From), unseen[len(unseen)-1].Until}}
	case r.Ended == 0 && (r.InDoubt() || b.InDoubt && !v.Confirmed):
		return Region{r.lastNodes(), Period{max(v.Lost.From, r.From), Forever}}
	}
	return Region{}
}

// doubtShares takes a run's record of a period. It moves as much measured time into the gap as such neighbours' shares may be worth.
func (b *Book) doubtShares(r *Run, p Period, record *Record) {
	if !b.Format7 || record.Shared == 0 || b.LastLost.Until == 0 {
		return
	}
	var doubted regions
	var theirs Stake
	others := b.index.revivedOn(r.allNodes(), func(other *Run) bool { // hundreds may share a node
		return other.Revival.Lost.From < p.Until && (other.Ended == 0 || other.unseenUntil() > p.From)
	})
	if b.InDoubt { // those that still run
		near, _ := b.index.near(Region{r.allNodes(), Period{p.Until - 1, p.Until}})
		others = sortedOnce(append(others, near...))
	}
	for _, other := range others {
		if gone := b.mayHaveBeenGone(other); other.ID != r.ID && r.mayShareWith(other) && gone.Overlaps(p) {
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
	gap := times(min(nodeMillis, record.Shared), 1-own.fractionOf(own.plus(theirs)))
	record.Measured, record.Shared, record.Sums.Gap = record.Measured-gap, record.Shared-gap, record.Sums.Gap+gap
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
	record.Afterwards = r.afterwards()
	b.doubtShares(r, r.Period, &record)
	for part := record.Afterwards; part != nil; part = part.Afterwards {
		b.doubtShares(r, Period{r.Until - part.Lasted, r.Until}, part)
	}
	return record
}

// reviewShares follows a list. It has the records saved again whose doubts about their neighbours have ended.
func (b *Book) reviewShares() {
	if !b.Format7 || b.LastLost.Until == 0 {
		return
	}
	for _, r := range b.ended {
		if saved := r.Saved; saved != nil && saved.Sums.Gap > 0 && len(r.Stakings) > 0 && r.Stale == 0 && saved.Number>>32 == b.LastRecord>>32 {
			if saved.Measured < r.record(r.Period).Measured && saved.Measured < b.recordWithDoubts(r).Measured {
				b.note(r)
			}
		}
	}
}
