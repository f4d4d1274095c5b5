package billing

import (
	"reflect"
	"slices"

	"wattlease/internal/base/ranges"
)

// Dates may shorten a record that a recovery kept, or cut it into several runs. Its nodes are then asked again, but may have forgotten.
// This file gives each of those runs a share of the record to fall back on.

// keptSum is a kept record as it was before any date.
type keptSum struct {
	Sum Slice
	On  ranges.Set

	Lacks int64 `cbor:",omitempty" format:"7"` // the node-milliseconds of its gap, unless it is plain
}

// share is one run's part of a keptSum.
type share struct {
	Sum   Slice
	Doubt int64      // its part of the node-milliseconds that dates took from the record
	Alone ranges.Set // the nodes for which no other job paid in that time
}

// isPlain reports whether a kept record has a known end, known nodes that it did not share, and no gap. One with a gap may have had a guest.
func (i *Inheritance) isPlain() bool {
	return !i.EndGuessed && i.Afterwards == nil && i.Measured > 0 && i.Shared == 0 && i.Sums.Gap <= int64(i.Nodes)*DateSlack && len(i.On) > 0
}

// keepSum comes when a run begins to correct a kept record.
func (b *Book) keepSum(r *Run, kept *Inheritance) {
	if !b.Format5 || r.Kept != nil || !kept.isPlain() && (!b.Format7 || kept.Measured == 0 || len(kept.On) == 0) {
		return
	}
	from := b.timeOf(kept.Started)
	if r.Kept = (&keptSum{Sum: Slice{Period{from, from + kept.Lasted}, kept.measurement()}, On: kept.On}); !kept.isPlain() {
		r.Kept.Lacks = kept.Sums.Had - kept.Measured
	}
	b.redated = append(b.redated, r.ID)
}

// shareKeptSums takes all of a job's runs.
func (b *Book) shareKeptSums(runs []*Run) {
	for _, whole := range runs {
		if whole.Kept != nil {
			b.shareOut(whole.Kept, runs)
		}
	}
}

func (b *Book) shareOut(kept *keptSum, runs []*Run) {
	var left int64
	for _, r := range runs {
		left += kept.nodeMillisOf(r)
	}
	if len(runs) == 1 && runs[0].Inherited.Millis == kept.Sum.Millis && runs[0].Period == kept.Sum.Period { // no date has touched it
		return
	}
	doubt := float64(max(kept.Sum.Millis+kept.Lacks-left, 0)) / float64(max(left, 1))
	sure := kept.Sum.surelyWithin(left-kept.Lacks, float64(kept.Sum.Millis)/float64(kept.Sum.Length()))
	for _, r := range runs {
		had := kept.nodeMillisOf(r)
		if had == 0 {
			continue
		}
		s := share{Sum: Slice{r.common(kept.Sum.Period), sure.AtMost(int64(float64(had) * (float64(sure.Millis) / float64(left))))}, Doubt: int64(doubt * float64(had))}
		if b.Format7 && kept.Sum.Shared > 0 && had < left { // its fraction of the nodes may have differed between the runs
			s.Sum.Measurement = kept.Sum.surelyWithin(had-kept.Lacks, float64(kept.Sum.Millis)/float64(kept.Sum.Length()))
		}
		if kept.Sum.Shared == 0 && kept.Sum.Millis >= int64(kept.On.Size())*(kept.Sum.Length()-DateSlack) { // or it did not always have them all
			s.Alone = kept.On
		}
		if reflect.DeepEqual(&s, r.Share) {
			continue
		}
		if r.Share == nil && r.UnknownBefore > r.From { // it was counted as a gap
			r.recount(s.Sum.Period)
			r.Edits++
		}
		r.Share = &s
		b.note(r)
	}
}

// nodeMillisOf returns how much of the record's node time a run has.
func (k *keptSum) nodeMillisOf(r *Run) (sum int64) {
	for _, s := range r.Stays {
		s.Nodes = s.Nodes.Common(k.On)
		sum += s.nodeMillis(k.Sum.Period)
	}
	return sum
}

// withShare is like withCopy. The share must make up for more time than is in doubt.
func (r *Run) withShare(counted Measurement, paidUntil, had int64) Measurement {
	if r.Share != nil {
		if sum := r.withCopy(r.Share.Sum, counted, paidUntil, had); sum.Millis-counted.Millis > r.Share.Doubt {
			return sum
		}
	}
	return counted
}

// unknownOn returns where, by Run.UnknownBefore, a run that the book lacks may have paid for some nodes.
func (r *Run) unknownOn(nodes ranges.Set) regions {
	unknown := regions{{nodes, Period{0, r.UnknownBefore}}}
	if r.Share == nil {
		return unknown
	}
	return unknown.without(Region{r.Share.Alone, r.Share.Sum.Period})
}

// keptByOthers returns where other jobs' reopened records and copies have paid near a region of a run that was added since the recovery. Runs that need witnesses have Revival.Taken.
func (c *Collector) keptByOthers(r *Run, region Region) (paid regions) {
	if r.Revival != nil && r.Tag != 0 || region.From >= c.book.LastLost.Until {
		return nil
	}
	if c.book.IsAddedToLostTime(r) {
		paid = slices.Clone(c.book.PaidElsewhere)
	}
	near, _ := c.book.index.near(region) // if they are not known, the run is not charged
	for _, other := range near {
		switch first := other.Stays[0]; {
		case other.ID == r.ID || first.Folded == 0 || c.book.Format7 && r.mayShareWith(other):
		case other.Kept != nil:
			paid = append(paid, Region{other.Kept.On, first.Period})
		case other.CopiedAt != 0 && len(other.Stays) > 1:
			paid = append(paid, Region{other.Stays[1].Nodes, first.Period})
		}
	}
	return paid
}
