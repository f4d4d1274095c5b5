package billing

import (
	"cmp"
	"slices"
	"time"
)

// latestCut is how many milliseconds of a run may have been counted past a date at which it is cut. They are asked for again.
const latestCut = 60_000

// LastMonthsEnd returns the last millisecond of the month before a date's, in UTC.
func LastMonthsEnd(date int64) int64 {
	year, month, _ := time.UnixMilli(date).UTC().Date()
	return time.Date(year, month, 1, 0, 0, 0, 0, time.UTC).UnixMilli() - 1
}

// IsMonthsEnd reports whether a run that begins at a date may have been cut from the one before for that reason.
func IsMonthsEnd(date int64) bool { return (date+1)%dayMillis == 0 && date == LastMonthsEnd(date+1) }

const dayMillis = 24 * 3_600_000

// mostCut is the longest run that is cut at each month's end. A longer one is cut only at the last: after a clock that
// was years off, a record for each of those months would push the true days out of the archive.
const mostCut = 366 * dayMillis

// monthsEndsBetween returns the dates at which a run from one date to another is to be cut, the latest first.
func monthsEndsBetween(from, until int64) (dates []int64) {
	for date := LastMonthsEnd(until); date > from && (dates == nil || until-from <= mostCut); date = LastMonthsEnd(date) {
		dates = append(dates, date)
	}
	return dates
}

// monthsEndsIn is monthsEndsBetween in the book's time, by the present clocks.
func (b *Book) monthsEndsIn(p Period) []int64 {
	ends := monthsEndsBetween(b.DateOf(p.From), b.DateOf(p.Until))
	for i := range ends {
		ends[i] -= b.Stepped
	}
	return ends
}

// timeIn returns the book's time at a date, by the clocks that dated the run's end if it has one.
func (b *Book) timeIn(r *Run, date int64) int64 {
	if r.Ended != 0 && b.Format7 {
		return r.Until - (r.Ended - date)
	}
	return date - b.Stepped
}

// Spans reports whether a run began before a date, and goes on after it.
func (b *Book) Spans(r *Run, date int64) bool {
	at := b.timeIn(r, date)
	return r.From < at && at < r.Until
}

// MayCut reports whether a run spans a date, and can be cut there now with no loss.
//
// One that a recovery has left in doubt must wait until it is known to have run until then, or ends. If the job has another
// run from that date, a file has brought it, and the records that were kept stand. A sum spans a month's end only after an upgrade or a step of the clocks.
func (b *Book) MayCut(r *Run, date int64) bool {
	if !b.Format7 {
		return b.mayCutInFormat6(r, date)
	}
	if !b.Spans(r, date) {
		return false
	}
	at, next := b.timeIn(r, date), b.Find(Key{r.ID, date})
	spans := func(s Slice) bool { return s.Millis > 0 && s.From < at && s.Until > at+latestCut }
	return (r.Ended != 0 || !r.InDoubt() || r.Revival.Vouched >= at) && b.Converted <= at && !slices.ContainsFunc(r.Slices, spans) &&
		(next == nil || next.Length() == 0 && (!next.EndGuessed || r.Ended != 0 && !r.EndGuessed))
}

// uncutFor returns the run from which the lost log had cut an inheritance's at a month's end, if that has yet to be cut again. The inheritance waits for that.
func (b *Book) uncutFor(i *Inheritance) *Run {
	for _, r := range b.byID[i.ID] {
		if b.Format7 && r.Ended == 0 && r.Revival != nil && IsMonthsEnd(i.Started) && b.Spans(r, i.Started) && b.mayGoOnAs(r, i) {
			return r
		}
	}
	return nil
}

// mayGoOnAs reports whether nothing shows that a run had ended before an inheritance's began.
func (b *Book) mayGoOnAs(r *Run, i *Inheritance) bool {
	at := b.timeOf(i.Started)
	return (i.Tag == 0 || i.Tag == r.Tag) && b.beforeNextRun(r, at) == at && (!r.Outdated.Recorded || r.Filed.Until >= at)
}

// cutEnded cuts each ended run that the entry has changed, at the months' ends that it spans.
func (b *Book) cutEnded() {
	if !b.Format7 {
		return
	}
	for _, r := range slices.Clone(b.changed) {
		if r.Stale == 0 || r.Length() > mostCut && IsMonthsEnd(r.Ended) { // it has had its one cut
			continue
		}
		for _, date := range monthsEndsBetween(r.Ended-r.Length(), r.Ended) {
			if b.MayCut(r, date) {
				b.GoOn(r, date)
			}
		}
	}
}

// GoOn ends a run at a date, and begins another there that has all the rest of it. Nothing changes for its neighbours, and its sums stay.
func (b *Book) GoOn(r *Run, date int64) {
	if !b.Format7 {
		b.goOnInFormat6(r, date)
		return
	}
	at := b.timeIn(r, date)
	b.unlist(r)
	if at < r.CopiedAt { // the copy shows that it ran past the cut
		b.unfold(r)
	}
	r.splitSliceAt(at)
	next := r.rest(at)
	next.Started = date
	r.keepOnly(Period{r.From, at})
	if r.Ended == 0 {
		r.LastListed, r.HeldUntil = b.Listed, b.Now
	}
	r.Ended, r.Closed, r.Final, r.Crowded, r.EndGuessed = date, b.Now, false, nil, r.EndGuessed && r.CopiedAt <= at
	r.Unfinished = false
	b.list(r)
	b.note(r)
	b.addPiece(next)
}

// rest returns a new run with all that r has from some time on.
func (r *Run) rest(at int64) *Run {
	next := &Run{
		Label: r.Label, Tag: r.Tag, Resumed: true, Order: r.Order, Began: r.began(), Period: r.Period,
		Ended: r.Ended, EndGuessed: r.EndGuessed, Final: r.Final, Unfinished: r.Unfinished, LastListed: r.LastListed, Crowded: r.Crowded,
		Stays: r.Stays, Highest: r.Highest, Undated: r.Undated, Owed: r.Owed, Slices: r.Slices, Formers: r.Formers, Stakings: r.Stakings, Blurred: r.Blurred, Unsure: r.Unsure, Folds: r.Folds,
		Unsurveyed: r.Unsurveyed, Resized: r.Resized, Disturbed: r.Disturbed, UnknownBefore: r.UnknownBefore, HeldUntil: r.HeldUntil, Outranked: r.Outranked,
	}
	next.Outdated.Dated = r.Outdated.Dated
	next.keepOnly(Period{at, Forever})
	next.Repeat, next.LateStart, next.MostNodes = true, false, cmp.Or(next.mostNodes(), r.MostNodes)
	if r.Revival != nil && (r.EndGuessed || r.Revival.OnTrust || r.Revival.Lost.Until > at) {
		next.Revival = new(*r.Revival)
		next.Revival.Earlier = 0
		next.Outlasted = slices.DeleteFunc(slices.Clone(r.Outlasted), func(v recovery) bool { return v.At <= at })
	}
	return next
}

func (r *Run) mostNodes() (most int) {
	for _, s := range r.Stays {
		most = max(most, s.Nodes.Size())
	}
	return most
}

// keepOnly takes from a run all that lies outside a period, whose ends no slice spans. It changes no list in place.
func (r *Run) keepOnly(p Period) {
	var stays []Stay
	for _, s := range r.Stays {
		if s.Overlaps(p) || s.Length() == 0 && p.From <= s.From && s.From < p.Until {
			if s.Folded != 0 {
				s.Folded = max(s.nodeMillis(p), 1)
			}
			s.Period = s.Period.common(p)
			stays = append(stays, s)
		}
	}
	r.Period, r.Stays, r.Owed, r.Unsure = r.common(p), stays, r.Owed.during(p), r.Unsure.during(p)
	r.Slices, r.Folds = slices.DeleteFunc(slices.Clone(r.Slices), func(s Slice) bool { return !s.Overlaps(p) }), r.Folds.during(p)
	r.dropFormers(func(f former) bool { return f.Sum.common(p) != f.Sum.Period })
	r.Undated, r.Unsurveyed = r.Undated.within(p), r.Unsurveyed.within(p)
}

// addPiece adds the rest of a run. It takes the place of one with its key that a date has left with no time, and corrects that one's record.
func (b *Book) addPiece(next *Run) {
	if empty := b.Find(next.Key); empty != nil {
		b.unlist(empty)
		next.Serial, next.Edits, next.Saved, next.Stale = empty.Serial, empty.Edits+1, empty.Saved, 0
		next.Disturbed = Region{next.Disturbed.Nodes.Union(empty.Disturbed.Nodes), next.Disturbed.covering(empty.Disturbed.Period)}
		next.Kept = empty.Kept
		*empty = *next
		next = empty
	} else {
		b.LastRun++
		next.Serial = b.LastRun
		b.enter(next)
	}
	if next.Ended != 0 {
		next.Closed = b.Now
	}
	b.list(next)
	b.redated = append(b.redated, next.ID)
	b.note(next)
}

// earlierPiece returns the run from which a month's end has cut r, or nil.
func (b *Book) earlierPiece(r *Run) (earlier *Run) {
	if r.Began == 0 || !b.Format7 {
		return nil
	}
	for _, other := range b.byID[r.ID] {
		if other.began() == r.Began && other.From < r.From && other.Ended != 0 && (earlier == nil || other.From > earlier.From) {
			earlier = other
		}
	}
	return earlier
}

// laterPiece returns the run that a month's end before some time has cut from r, or nil.
func (b *Book) laterPiece(r *Run, before int64) *Run {
	if r.Ended == 0 || before <= r.Until {
		return nil
	}
	for _, other := range b.byID[r.ID] {
		if other.Began != 0 && other.From < before && b.earlierPiece(other) == r {
			return other
		}
	}
	return nil
}

// endEarlierPiece comes before End. A late end may lie before a month's end that has cut the run. So may one that a recovery has lost.
func (b *Book) endEarlierPiece(r *Run, date int64, by Evidence) {
	earlier := b.earlierPiece(r)
	if earlier == nil {
		return
	}
	switch at, guessed := b.timeOf(date), b.mustGuessEnd(r, by); {
	case at < earlier.Until:
		b.End(earlier, date, by)
	case guessed && r.Revival.Lost.From < earlier.Until && b.mustGuessEnd(earlier, by) && !earlier.EndGuessed:
		b.End(earlier, earlier.Ended, by)
	case !guessed && earlier.EndGuessed && at > r.From:
		b.End(earlier, b.DateOf(r.From), Dated)
	}
}

// placeEarlierPiece comes before Place changes a run from some time on, which may likewise lie before the cut.
func (b *Book) placeEarlierPiece(r *Run, p Placement, at int64) {
	if earlier := b.earlierPiece(r); earlier != nil && at < earlier.Until {
		if !slices.Equal(p.Nodes, r.lastNodes()) {
			b.Resize([]*Run{earlier}, b.DateOf(at), b.DateOf(earlier.Until), p.Nodes, p.Hostlist())
		}
		if !sameStakes(p.Stakes, r.Stakes()) {
			b.restake(earlier, p.Stakes, at)
		}
	}
}

// endGapsAtMonthsEnd takes a job's runs. If a recovery has lost the cut, the job goes on as the run from before that.
// The later run is then only a file's, and cannot have outlasted the recovery.
func (b *Book) endGapsAtMonthsEnd(runs []*Run) {
	for _, r := range runs {
		goesOn := func(whole *Run) bool {
			return whole.Tag == r.Tag && whole.From < r.From && whole.Until > r.Revival.Lost.Until
		}
		if b.Format6 && r.EndGuessed && IsMonthsEnd(r.Started) && r.Revival.Cleared > r.Revival.Lost.Until && slices.ContainsFunc(runs, goesOn) {
			r.Revival.Cleared = r.Revival.Lost.Until
			b.note(r)
		}
	}
}

// began returns the time by which a run ranks on a shared node. A month's end does not make its job the newest.
func (r *Run) began() int64 {
	if r.Began != 0 {
		return r.Began
	}
	return r.From
}
