package billing

import (
	"slices"

	"wattlease/internal/base/ranges"
)

// A file that outlasts a recovery has records from the lost part of the log. Those stand, so a revived run must not pay for
// their time. Its nodes' grants do not show all of that: they follow a notice late, and never follow a date that was put right.

// maxTaken bounds Revival.Taken. Past it one region stands for all, which makes more of the run a gap.
const maxTaken = 64

// LostSince returns the earliest date at which a run may have ended whose record the last recovery has lost, or 0 if there was none.
func (b *Book) LostSince() int64 {
	if b.LastLost.Until == 0 {
		return 0
	}
	return max(b.DateOf(b.LastLost.From)-Memory.Milliseconds(), 1)
}

// Yield has the revived runs give way to a record from before the last recovery, wherever its run outranked them or has no gap.
// It also has that record corrected, if the book has measured more of its run.
func (c *Collector) Yield(kept *Record, nodes ranges.Set) {
	b := c.book
	whole := &Inheritance{Record: *kept, On: nodes, Stakes: kept.stakes()}
	if kept.Number != 0 {
		c.offerKept(whole)
	}
	if kept.Measured == 0 || kept.Ended != 0 && kept.Number <= b.Forgotten { // the log that was kept had that one
		return
	}
	from := b.timeOf(kept.Started)
	rival, region := &Run{Period: Period{From: from}}, Region{nodes, Period{from, min(from+kept.Lasted, b.LastLost.Until)}}
	known := b.Find(kept.Key)
	if known != nil && known.CopiedAt == 0 && known.From <= from {
		rival, region.From = known, max(from, min(known.Until, b.LastLost.From))
		if kept.Ended == 0 && !known.EndGuessed { // the file had yet to learn of the end, and nobody is billed by its copy
			region.Until = min(region.Until, known.Until)
		}
	}
	neighbours, _ := c.neighbours(known, region)
	paidForAll := kept.Ended != 0 && (kept.Measured >= int64(nodes.Size())*kept.Lasted || kept.Shared > 0) // or for its share
	for _, r := range neighbours {
		if len(r.Stakings) > 0 && b.knowsShareOf(whole) { // each pays its share
			continue
		}
		if r.Revival != nil && (rival.outranks(kept.Priority, r, r.Priority) || paidForAll && rival != known && r.ID != kept.ID) && !r.taken().covers(region) {
			c.yielding = append(c.yielding, Recount{Run: r.Serial, Period: region.Period, Taken: nodes})
		}
	}
}

// knowsShareOf reports whether the book has the run of a kept record with its stakes, or is about to.
func (b *Book) knowsShareOf(kept *Inheritance) bool {
	if r := b.Find(kept.Key); r != nil {
		return b.Format7 && len(r.Stakings) > 0
	}
	return len(kept.Stakes) > 0 && b.mayReopen(kept)
}

// offerKept has the next entry carry a kept record, if that is news. It is looked at again whenever its run changes, so no reader sees it after the date that corrects it.
func (c *Collector) offerKept(kept *Inheritance) {
	if delete(c.kept, kept.Key); c.book.lacks(kept) {
		c.inherited, c.offeredNews = append(c.inherited, *kept), true
	}
	if r := c.book.Find(kept.Key); r != nil && (r.Saved == nil || r.Saved.First() > kept.First()) {
		c.kept[kept.Key] = kept
	}
}

func (r *Run) taken() regions {
	if r.Revival == nil {
		return nil
	}
	return r.Revival.Taken
}

func (v *Revival) take(region Region) {
	if v.Taken = v.Taken.without(region).with(region); len(v.Taken) <= maxTaken {
		return
	}
	v.Taken = regions{v.Taken.hull()}
}

// owes reports whether the run has yet to be charged for all of a region.
func (r *Run) owes(region Region) bool {
	return r.Owed.covers(region) && !slices.ContainsFunc(r.taken(), region.meets) && !slices.ContainsFunc(r.Unsure, region.meets)
}
