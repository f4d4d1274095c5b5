package billing

import (
	"cmp"
	"slices"
	"strings"
)

// A scheduler dates runs after a recovery that only the roots' files had. This file lets the book follow those dates.

// copied returns the nodes and the time that the copy of a revived run stands for, unless the run has had other nodes.
func (r *Run) copied() (_ Region, known bool) {
	if len(r.Stays) < 2 || len(r.Stays[0].Nodes) > 0 && len(r.Stays) > 2 {
		return Region{r.lastNodes(), r.Stays[0].Period}, false
	}
	copied := Region{r.Stays[1].Nodes, r.Stays[0].Period}
	return copied, r.Stays[0].Folded == int64(copied.Nodes.Size())*copied.Length()
}

// unfold comes before a run that only a file had is ended within its copy. Nobody can divide that sum, so the nodes are asked for the time instead.
func (b *Book) unfold(r *Run) {
	if _, known := r.copied(); known && (b.Format7 || len(r.Stays) == 2) {
		r.openCopy()
	}
}

// Unfold comes before dates say which nodes a run had at each time. If it had several sets, a file does not say that.
func (b *Book) Unfold(r *Run) {
	if _, known := r.copied(); known || r.CopiedAt == 0 || len(r.Stays) < 2 || len(r.Stays[0].Nodes) > 0 {
		return
	}
	b.unlist(r)
	r.openCopy()
	r.Closed = b.Now
	b.list(r)
	b.note(r)
}

// openCopy makes the time of a copy owed, on all the nodes that its file named.
func (r *Run) openCopy() {
	copied, _ := r.copied()
	r.Stays = r.Stays[1:]
	r.Stays[0].From, r.Revival.Lost.From = r.From, r.From
	r.Owed, r.Inherited = r.Owed.with(copied), Measurement{}
	r.disturb(copied)
}

// mayReopen reports whether a date could still correct a kept record that the book lacks.
func (b *Book) mayReopen(kept *Inheritance) bool {
	ended := b.timeOf(kept.Started) + kept.Lasted
	if b.Format7 {
		isRecent := ended > max(b.earliestKnown(), b.LastLost.Until-Memory.Milliseconds()) && ended <= b.LastLost.Until
		return isRecent && len(kept.On) > 0 && b.hasRoomToReopen()
	}
	isRecent := ended > max(b.LastLost.From, b.ForgottenUntil, b.LastLost.Until-Memory.Milliseconds()) && ended < b.LastLost.Until
	return b.Format5 && isRecent && kept.isPlain() && b.weight < usualWeight
}

// earliestKnown returns what KnownSince becomes once the book has all that the files have kept.
func (b *Book) earliestKnown() int64 {
	if b.Format7 {
		return max(b.KnownBefore, b.ForgottenUntil, b.Converted)
	}
	return max(b.LastLost.From, b.ForgottenUntil, b.Converted)
}

// NoteDated says that a scheduler has told of all of a job's runs between two dates.
func (b *Book) NoteDated(id string, from, until int64) {
	p := Period{b.timeOf(max(from, 1)), b.timeOf(until)}
	for _, r := range b.byID[id] {
		if old := r.Outdated.Dated; p.From <= old.Until+DateSlack && old.From <= p.Until+DateSlack {
			r.Outdated.Dated = old.covering(p)
		} else if old.Length() == 0 || p.From < old.From {
			r.Outdated.Dated = p
		}
	}
}

// overrules reports whether a scheduler's dates have given a run another end than a record that the book lacks.
// The job's other runs have followed those dates too, so some time would otherwise be in two records, or in none.
func (b *Book) overrules(r *Run, kept *Record) bool {
	own, dated := r.Saved, r.Outdated.Dated
	if own == nil || r.Stale != 0 || own.EndGuessed || own.First() <= kept.First() && (own.First() != kept.First() || own.Number >= kept.Number) {
		return false
	}
	earlier := min(r.Until, r.From+kept.Lasted)
	isDated := dated.From <= max(earlier, b.LastLost.From)+DateSlack && earlier <= dated.Until
	overlaps := func(other *Run) bool { return other != r && other.Overlaps(r.Period) } // a file has brought it since
	slack := int64(kept.Nodes) * DateSlack
	differs := b.endsElsewhere(r, kept) || own.Measured > kept.Measured+slack || r.Resized > b.LastLost.Until && (own.Sums.Had != kept.Sums.Had || own.AllNodes() != kept.AllNodes())
	return differs && isDated && !slices.ContainsFunc(b.byID[r.ID], overlaps)
}

// endsElsewhere reports whether a run's end is another than its kept record's. Two dates of one end may differ, so a record with no gap stands, unless the job's next run begins between them.
func (b *Book) endsElsewhere(r *Run, kept *Record) bool {
	recorded := r.From + kept.Lasted
	between := Period{min(r.Until, recorded), max(r.Until, recorded)}
	beginsThere := func(next *Run) bool {
		return next != r && next.Length() > 0 && between.From <= next.From && next.From <= between.Until
	}
	return between.Length() > DateSlack || between.Length() > 0 && (between.From == r.From || kept.Sums.Gap > 0 || kept.EndGuessed || slices.ContainsFunc(b.byID[r.ID], beginsThere))
}

// doubleOf returns a run that dates have added, all as a gap, mostly where a kept record of its job already is. The book lacks that record.
func (b *Book) doubleOf(kept *Inheritance) *Run {
	from := b.timeOf(kept.Started)
	for _, r := range b.RunsOf(kept.ID) {
		isAllGap := r.Ended != 0 && r.Revival == nil && r.Share == nil && r.UnknownBefore >= r.Until-DateSlack
		if b.Format5 && isAllGap && 2*r.common(Period{from, from + kept.Lasted}).Length() > r.Length() {
			return r
		}
	}
	return nil
}

// reopen puts a kept record's run back into the book, as it was saved.
func (b *Book) reopen(r *Run, kept *Inheritance) {
	b.revive(r, kept)
	b.weigh(r, -r.weight()) // by its date
	r.Ended, r.EndGuessed, r.Owed, r.Saved, r.Stale = kept.Ended, kept.EndGuessed, nil, new(kept.Record), 0
	if b.weigh(r, r.weight()); kept.EndGuessed {
		after := kept.Sums.Gap - kept.Doubted - (kept.Sums.Had - kept.Measured)
		r.Revival.Cleared, r.Revival.Unlisted = r.Until+after/int64(kept.On.Size()), false
	} else {
		r.Revival.Fate, r.Listed, r.Unfinished = RanOn, Slice{}, kept.Unfinished
	}
	b.keepSum(r, kept)
}

// endGapsAtNextRun takes a job's runs in order. One whose end is guessed cannot have gone on into the next.
func (b *Book) endGapsAtNextRun(runs []*Run) {
	next := int64(Forever)
	for _, r := range slices.Backward(runs) {
		if r.EndGuessed && next < cmp.Or(r.Revival.Cleared, r.Revival.Lost.Until) {
			r.Revival.Cleared = next
			b.note(r)
		}
		if r.Length() > 0 {
			next = r.From
		}
	}
}

// knownSince returns what KnownSince becomes if no file has a record from a date until the last recovery. A run that is added there is in no other record.
func (b *Book) knownSince(unrecorded int64) int64 {
	if !b.Format5 || unrecorded == 0 || b.KnownSince > b.LastLost.Until {
		return b.KnownSince
	}
	return min(b.KnownSince, max(b.timeOf(unrecorded), b.earliestKnown()))
}

// Unrecorded takes two dates between which no root's file has any record.
func (c *Collector) Unrecorded(from, until int64) {
	if b := c.book; b.timeOf(until) >= b.LastLost.Until-ClockSlack && b.knownSince(max(from, 1)) != b.KnownSince {
		c.unrecorded = min(max(from, 1), cmp.Or(c.unrecorded, Forever))
	}
}

// UnrecordedAfter takes all that the roots' files have from before the last recovery. No job has paid for the time
// since, even if roots ran then: they may have refused its scheduler. The book itself answers for what it has taken in.
func (c *Collector) UnrecordedAfter(kept []Record) {
	b, newest := c.book, c.book.earliestKnown()
	for i := range kept {
		if r := b.Find(kept[i].Key); kept[i].Sums.Had > 0 && (r == nil || !b.answersFor(r, &kept[i])) {
			newest = max(newest, b.timeOf(kept[i].Started)+kept[i].Lasted)
			c.offeredNews = c.offeredNews || b.uncutFor(&Inheritance{Record: kept[i]}) != nil
		}
	}
	c.filesRead, c.offeredNews = b.AwaitsFiles && !c.offeredNews, false
	c.Unrecorded(b.DateOf(newest), b.DateOf(b.LastLost.Until))
}

// IsTooSoonFor reports whether dates for a period may add more time later, once the book knows that no kept record has that.
func (b *Book) IsTooSoonFor(from, until int64) bool {
	return b.AwaitsFiles && b.Inheriting() && from < b.DateOf(b.KnownSince) && until > b.DateOf(b.LastLost.Until-Memory.Milliseconds())
}

// answersFor reports whether the book knows where a record or a copy of one of its runs has paid; see keptByOthers.
func (b *Book) answersFor(r *Run, kept *Record) bool {
	if b.Format7 {
		isOwn := r.Saved != nil && r.Saved.First() == kept.First() && r.CopiedAt == 0
		return isOwn || r.isFiled() && !strings.HasSuffix(kept.AllNodes(), Cut)
	}
	_, known := r.copied()
	return r.Kept != nil || kept.Ended == 0 && (r.CopiedAt <= r.From || known && b.Format6)
}
