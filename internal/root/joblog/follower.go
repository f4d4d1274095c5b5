package joblog

import (
	"maps"
	"slices"

	"wattlease/internal/protocol/lease"
	"wattlease/internal/root/billing"
	"wattlease/internal/root/drawlog"
	"wattlease/internal/root/feedlog"
	"wattlease/internal/root/state"
)

// maxUnwritten bounds the records that wait for a disk that has stalled. Any more are fetched afterwards.
const maxUnwritten = 200_000

// position says how far a root has followed the log.
type position struct {
	Last uint64 `cbor:",omitempty"` // the book's LastRecord; 0 until the log has format 4
	Seen int64  `cbor:",omitempty"` // the date of the last entry that had one

	Clock billing.Clock `cbor:",omitzero"` // the book's at that entry
}

// LastClock returns the book's clock at the last entry that was followed. A backup lacks the steps that were made after it.
func (k *Keeper) LastClock() (last billing.Clock) {
	k.withFollower(func(f *follower) { last = f.Clock })
	return last
}

// follower takes the new records out of each state that a root applies, and notices when it has missed some.
type follower struct {
	news
	book  *billing.Book // the desk changes it under no lock
	fence lease.Fence   // of the last entry
	drawn int64         // where the copy of the open page ends

	running    runningCopies // that this root keeps in its file
	heard      runningCopies // from other roots, and from a book of format 3
	inheriting bool          // as the book last said
	listed     int64         // the last list for which they were all renewed
	copiesDue  bool          // they know of a list or a run that must reach the file soon

	copiesAdded bool  // a run has had its first since copied
	copied      int64 // when new runs last made them due

	heardProofs   proofs               // from other roots
	heardReadings map[int]feedlog.Copy // by root
	jumps         int                  // how often it has skipped entries, and so perhaps proofs

	shortfall billing.Shortfall // the book's

	former      formerBook
	formerSpent bool // the switch to format 4 was over a day ago
}

func newFollower() follower {
	return follower{former: newFormerBook(), running: runningCopies{}, heard: runningCopies{}, heardReadings: map[int]feedlog.Copy{}}
}

// news is what the archive has yet to be told.
type news struct {
	position
	records  []billing.Record
	pages    []drawlog.Page
	openPage drawlog.Page
	proofs   proofs
	readings feedlog.Log
	missed   lack
	newEpoch bool
	resumed  int64                 // as State.Resumed
	converts bool                  // the log had format 3
	copies   []billing.Inheritance // of the running jobs; nil if those are not to be written
	book     [][]byte              // of format 3, if that is to be written
}

func epochOf(number uint64) uint64 { return number >> 32 }

// follow may read s only until the entry that opens the book.
func (f *follower) follow(s *state.State, b *state.Booked, now func() int64) {
	book, jumped := b.Book, f.moveTo(b)
	f.shortfall = book.Shortfall
	f.formerSpent = book.Converted != 0 && book.Now-book.Converted > dayMillis
	if f.Last == 0 && (book.LastRecord == 0 || !jumped) {
		f.followFormer(s, jumped, now)
		f.converts = true
		f.Last, f.newEpoch = epochOf(book.LastRecord)<<32, book.LastRecord != 0
	}
	// A root that restarts applies old entries again. But a new entry of a lower epoch shows that the file is from another log.
	if epochOf(book.LastRecord) < epochOf(f.Last) && book.LastRecord != 0 && book.DateOf(book.Now) > f.Seen {
		f.Last = 0
	}
	if book.LastRecord == 0 || book.LastRecord < f.Last {
		return
	}
	saved := book.Saved()
	if jumped {
		saved = book.AllSaved()
	}
	newEpoch, first := epochOf(book.LastRecord) != epochOf(f.Last), f.position == position{} && b.Began
	full := len(f.records) >= maxUnwritten && len(saved) > 0
	if newEpoch && !first || jumped && book.Forgotten > f.Last || full {
		f.miss(max(now(), book.DateOf(book.Now)))
	}
	for _, r := range saved {
		if r.Number > f.Last && !full {
			f.records = append(f.records, r)
		}
	}
	f.followDraw(b)
	f.followRunning(book, jumped && !newEpoch)
	f.position, f.newEpoch = position{book.LastRecord, book.DateOf(book.Now), book.Clock}, f.newEpoch || newEpoch
}

func (f *follower) followDraw(b *state.Booked) {
	log := &b.Draw
	f.resumed, f.readings = b.Resumed, b.FeedLog
	for _, p := range log.Closed {
		if p.Number > f.Last {
			f.pages = append(f.pages, p)
		}
	}
	if log.Until != f.drawn || log.Open.From != f.openPage.From {
		f.drawn, f.openPage = log.Until, drawlog.Page{From: log.Open.From, Minutes: slices.Clone(log.Open.Minutes)}
		f.proofs.add(b.RecentProofs()...)
	}
}

// followRunning keeps the copies of the running jobs up to date. skipped says that entries of this epoch have gone unseen.
func (f *follower) followRunning(book *billing.Book, skipped bool) {
	if skipped || f.inheriting && !book.Inheriting() {
		f.running.prune(book)
	}
	f.inheriting = book.Inheriting()
	f.copiesAdded = f.running.follow(book, book.Changed(), copyAge) || f.copiesAdded
	if f.copiesAdded && book.Now-f.copied >= copyRest*int64(len(f.running)) {
		f.copiesDue, f.copiesAdded, f.copied = true, false, book.Now
	}
	if book.Listed-f.listed > copyAge { // after a restore, a job may pay only up to the last list that a file knows
		f.running.follow(book, book.Image().Runs, 0)
		f.copiesDue, f.listed = true, book.Listed
	}
}

// moveTo reports whether the state has jumped there, from a snapshot or to a recovery.
func (f *follower) moveTo(b *state.Booked) (jumped bool) {
	if jumped = b.Book != f.book || b.Fence.Epoch != f.fence.Epoch; jumped {
		f.jumps++
	}
	f.book, f.fence = b.Book, b.Fence
	return jumped
}

// miss notes that the archive may lack the records since the last entry that was followed. The present may seem earlier, by a clock that is behind.
func (f *follower) miss(now int64) { f.missed.add(f.Last, Period{f.Seen, max(now, f.Seen+1)}) }

// take returns what is to be written. Call settle afterwards.
func (f *follower) take(withBook bool) news {
	taken := f.news
	if (withBook || f.copiesDue) && f.Last != 0 {
		taken.copies = slices.AppendSeq([]billing.Inheritance{}, maps.Values(f.running))
	}
	if f.Last == 0 && f.book != nil && (withBook || f.missed.Sought) { // or a restart would miss the same entries again
		taken.book = f.former.pieces()
	}
	if withBook && len(f.former.runs) > 0 && f.formerSpent {
		f.former, taken.book = newFormerBook(), [][]byte{}
	}
	f.missed, f.newEpoch, f.copiesDue = lack{}, false, false
	if withBook || !taken.canWait() { // proofs go with every write, since a restart skips the entries before that
		f.proofs = nil
	}
	return taken
}

// canWait reports whether nothing here calls for a write of its own.
func (n *news) canWait() bool {
	return len(n.records)+len(n.pages)+len(n.missed.Periods)+len(n.copies) == 0 && !n.newEpoch
}

func (f *follower) settle(taken news, written bool) {
	if written {
		f.records, f.pages = slices.Clone(f.records[len(taken.records):]), f.pages[len(taken.pages):]
	} else {
		f.missed.add(taken.missed.After, taken.missed.Periods...)
		f.newEpoch = f.newEpoch || taken.newEpoch
		taken.proofs.add(slices.Collect(maps.Values(f.proofs))...)
		f.proofs = taken.proofs
	}
}
