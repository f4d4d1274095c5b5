package billing

import (
	"cmp"
	"slices"
	"time"
)

// A flood of notices must not fill memory, so the book forgets. This file says when. Whatever a bound leaves unknown is a gap, and goes through giveUp.

const (
	// Ended runs may weigh usualWeight, which is about 10,000 small ones. Past it the oldest are forgotten early, though not within
	// leastMemory. Past mostWeight, which has room for all the jobs that a cluster takes, even those go that wait for their counts.
	usualWeight, mostWeight = 120_000, 720_000

	// leastMemory is for the counts and dates of jobs that end together, as at a month's end. A run's neighbours need it for theirs too.
	leastMemory = 5 * time.Minute

	// cutMemory is for how long after a month's end its pieces wait for a scheduler's next list, which may end their jobs before it.
	cutMemory = 24 * time.Hour
)

// room replaces usualWeight and mostWeight, unless it is zero.
type room struct{ usual, most int }

// IsFlooded reports whether the book holds more ended runs than usual, since many have just ended. A month's end ends no job, so its pieces do not count.
func (b *Book) IsFlooded() bool {
	if !b.Format7 {
		return b.IsLarge()
	}
	return b.weight-b.cutWeight > cmp.Or(b.room.usual, usualWeight)
}

// IsLarge is IsFlooded with those pieces.
func (b *Book) IsLarge() bool { return b.weight > cmp.Or(b.room.usual, usualWeight) }

// weigh adds to the weight of an ended run.
func (b *Book) weigh(r *Run, weight int) {
	if b.weight += weight; IsMonthsEnd(r.Ended) {
		b.cutWeight += weight
	}
}

func (b *Book) isFull() bool { return b.weight > cmp.Or(b.room.most, mostWeight) }

func (b *Book) hasRoomToReopen() bool { return b.weight < cmp.Or(b.room.most, mostWeight)/2 }

// Bound is one that can cost a bill some of its measurements.
type Bound uint8

// The bounds. Their values are stored on disk.
const (
	TooManyEnds    Bound = iota + 1 // runs were forgotten before they were counted, or there were too many to look through
	TooManyChanges                  // a run's oldest nodes or stakes were forgotten before all that time was counted
	TooManyMisses                   // a run's nodes have left too many questions open
	TooLate                         // a scheduler has dated a job back into time whose runs were forgotten
	TooManyKept                     // the roots' files have more records from before a recovery than there is room to correct
	TooManySpells                   // throttled time was counted after its causes may have been forgotten
)

// Shortfall says that a bound has left some bill incomplete.
type Shortfall struct {
	Bound Bound
	Date  int64
}

func (b *Book) giveUp(bound Bound) {
	if b.Format7 {
		b.Shortfall = Shortfall{bound, b.DateOf(b.Now)}
	}
}

// forgetOldest takes out the ended runs whose time is up, or for which there is no room.
func (b *Book) forgetOldest() {
	for len(b.ended) > 0 && !b.mustKeep(b.ended[0]) {
		if r := b.ended[0]; !b.IsFlooded() && !b.isFull() && (b.mayRunOn(r) || b.awaitsList(r)) {
			b.keepLonger(r)
		} else {
			b.forget(r)
		}
	}
}

func (b *Book) mustKeep(r *Run) bool {
	age := time.Duration(b.Now-r.Closed) * time.Millisecond
	needed := b.Format7 && (age < leastMemory || b.mayBeRevivedAgain(r))
	return age < Memory && !b.isFull() && (!b.IsFlooded() || r.Stale != 0 || needed)
}

// awaitsList reports whether a month's end has cut a run while its scheduler was silent, as that still is.
func (b *Book) awaitsList(r *Run) bool {
	return b.Format7 && b.Listed != 0 && b.Listed < r.Until && b.Now-r.Until < cutMemory.Milliseconds() && IsMonthsEnd(r.Ended)
}

// mayBeRevivedAgain reports whether the roots' files still offer the copy from which a run was made.
func (b *Book) mayBeRevivedAgain(r *Run) bool { return r.CopiedAt != 0 && b.Inheriting() }

func (b *Book) forget(r *Run) {
	if b.Format7 && b.isFull() && (len(r.Owed) > 0 || !r.Disturbed.empty() || r.Outranked || b.mayRunOn(r)) {
		b.giveUp(TooManyEnds)
		b.Unsettled = max(b.Unsettled, r.Until)
	}
	b.ForgotRevived = b.ForgotRevived || b.Format7 && b.mayBeRevivedAgain(r)
	b.save(r)
	b.remove(r)
	b.forgotten = append(b.forgotten, r)
	b.ForgottenUntil = max(b.ForgottenUntil, r.Until)
	b.KnownSince, b.Forgotten = max(b.KnownSince, r.Until), max(b.Forgotten, r.Saved.Number, cmp.Or(r.Withdrawn, r.Saved).Number)
}

// NoteLateStart follows the Place of a run that a list has dated back before KnownSince. That time is a gap; see Run.UnknownBefore.
func (b *Book) NoteLateStart(r *Run) {
	if r.UnknownBefore > r.From {
		b.giveUp(TooLate)
	}
}

// DoubtEarlierPiece takes a run from a month's end, and the date at which its job had ended before that. The record
// of that time can no longer be corrected, so this one gets as much of a gap.
func (b *Book) DoubtEarlierPiece(r *Run, date int64) {
	if over := (Period{max(b.timeOf(date), r.began()), r.From}); over.Length() > DateSlack && b.earlierPiece(r) == nil && r.From <= b.ForgottenUntil {
		r.Overpaid = max(r.Overpaid, int64(r.MostNodes)*over.Length())
		b.giveUp(TooLate)
		b.note(r)
	}
}

// isSpare reports whether a run may lose the oldest of that many stays or stakings, which lasted until some time. Dates can still change recent ones.
func (b *Book) isSpare(count int, until int64) bool {
	return count > maxDatedStays || count > maxStays && (!b.Format7 || until < b.Now-lateStakes)
}

// boundStays follows a new stay.
func (b *Book) boundStays(r *Run) {
	for len(r.Stays) > 1 && b.isSpare(len(r.Stays), r.Stays[1].Until) {
		if b.fold(r); !b.Format7 {
			return
		}
	}
}

// fold joins a run's oldest two stays. It notes when the run had each node, so that jobs which had one only before or afterwards are no neighbours.
func (b *Book) fold(r *Run) {
	for i, s := range r.Stays[:2] {
		if b.Format7 && (i > 0 || len(r.Folds) == 0) {
			r.Folds = r.Folds.stretchedTo(s.Region)
		}
	}
	if extra := len(r.Folds) - maxDatedStays; extra > 0 {
		slices.SortStableFunc(r.Folds, func(a, b Region) int { return cmp.Compare(a.Until, b.Until) })
		r.Folds = r.Folds[extra+1:].with(r.Folds[:extra+1].hull())
	}
	r.foldOldest()
}

// stretchedTo takes a later region. It returns a list in which each of those nodes lasts until the end of that.
func (list regions) stretchedTo(later Region) regions {
	var kept, stretched regions
	for _, r := range list {
		if !r.Nodes.Meets(later.Nodes) {
			kept = append(kept, r)
			continue
		}
		stretched = append(stretched, Region{r.Nodes.Without(later.Nodes), r.Period}, Region{r.Nodes.Common(later.Nodes), Period{r.From, later.Until}})
		later.Nodes = later.Nodes.Without(r.Nodes)
	}
	return kept.with(append(stretched, later)...)
}

// blurred returns where two runs with stakes may have shared nodes, in a way that the book has forgotten. Neither is charged there again.
func blurred(r, other *Run) (parts []Count) {
	if !r.mayShareWith(other) {
		return nil
	}
	until := max(r.Blurred, other.Blurred)
	for _, s := range other.places() {
		if s.Folded == 0 {
			s.Until = min(s.Until, until)
		}
		if !s.empty() {
			parts = append(parts, Count{Region: s.Region, GivenUp: TooManyChanges})
		}
	}
	return parts
}
