package joblog

import (
	"bytes"
	"iter"

	"go.etcd.io/bbolt"

	"wattlease/internal/root/billing"
)

// A job counts once under each name that it has had, in its first run there. The book marks the others as repeats, but forgets a run after an hour or a recovery.
// This file marks the rest, with the same result in whatever order records and their corrections arrive.

// asSaved returns the record without this file's marks, which serve only the totals. A saved record never changes for its readers.
func (s *storedRecord) asSaved() billing.Record {
	r := s.Record
	r.Repeat, r.MarkedLater, r.NewNames = r.Repeat && !r.MarkedLater, false, 0
	return r
}

// markRepeat reports whether it has changed the record.
func (c *contents) markRepeat(r *billing.Record) bool {
	if r.Number == 0 || r.Repeat && !r.MarkedLater || r.MarkedLater == c.followsEarlierRun(r) {
		return false
	}
	if r.MarkedLater && c.isOldestOfItsJob(r.Key) { // the earlier run has gone with its day, or has yet to be copied
		return false
	}
	r.Repeat, r.MarkedLater = !r.MarkedLater, !r.MarkedLater
	return true
}

func (c *contents) isOldestOfItsJob(run billing.Key) bool {
	oldest, _ := c.jobs.Bucket.Cursor().Seek(idPrefix(run.ID))
	return oldest == nil || bytes.Compare(oldest, jobKey(run)) >= 0
}

// markNextRun follows a change of the record with that key.
func (c *change) markNextRun(changed billing.Key) {
	if next, size := c.runBeside(changed, (*bbolt.Cursor).Next); next != nil {
		if marked := next.Record; c.markRepeat(&marked) {
			c.replace(next, size, marked)
		}
	}
}

// newNames returns Record.NewNames. That is 0 if the earlier runs have gone with their days, or have yet to be copied.
func (c *contents) newNames(r *billing.Record) (unseen uint8) {
	if !r.Repeat {
		return 0
	}
	var seen uint8
	for earlier := range c.runsBeside(r.Key, (*bbolt.Cursor).Prev) {
		if !earlier.Record.Owner.MayBe(r.Owner) {
			continue
		}
		seen |= commonNames(r, &earlier.Record)
		if unseen = allNames &^ seen; unseen == 0 {
			break
		}
	}
	return unseen
}

const allNames = 0b111

// commonNames has a bit for each grouping in which two records have the same name.
func commonNames(a, b *billing.Record) (common uint8) {
	for i, name := range namesOf(a) {
		if name == namesOf(b)[i] {
			common |= 1 << i
		}
	}
	return common
}

// markNewNames follows a change of the record with that key. Replacing one later run marks those after it.
func (c *change) markNewNames(changed billing.Key) {
	for later, size := range c.runsBeside(changed, (*bbolt.Cursor).Next) {
		if c.newNames(&later.Record) != later.Record.NewNames {
			c.replace(later, size, later.Record)
			return
		}
	}
}

// followsEarlierRun reports whether the archive has a run of the same job that had ended by a record's start.
func (c *contents) followsEarlierRun(r *billing.Record) bool {
	earlier, _ := c.runBeside(r.Key, (*bbolt.Cursor).Prev)
	if earlier != nil && earlier.Record.IsUnplaced() && earlier.Record.Ended == r.Started { // a month's end has cut them from one run
		return false
	}
	return earlier != nil && earlier.Record.Ended <= r.Started && earlier.Record.Owner.MayBe(r.Owner)
}

// runBeside returns the nearest run of the same id in one direction, or nil.
func (c *contents) runBeside(from billing.Key, step func(*bbolt.Cursor) (key, value []byte)) (_ *storedRecord, size int) {
	for stored, size := range c.runsBeside(from, step) {
		return stored, size
	}
	return nil, 0
}

// runsBeside yields the runs of the same id in one direction, with their sizes. It passes over those that turned out never to have been.
func (c *contents) runsBeside(from billing.Key, step func(*bbolt.Cursor) (key, value []byte)) iter.Seq2[*storedRecord, int] {
	return func(yield func(*storedRecord, int) bool) {
		cursor, prefix := c.jobs.Bucket.Cursor(), idPrefix(from.ID)
		cursor.Seek(jobKey(from))
		for key, value := step(cursor); bytes.HasPrefix(key, prefix); key, value = step(cursor) {
			stored := new(storedRecord)
			if size := c.jobs.read(key, value, stored); stored.Record.Sums.Runs > 0 && !yield(stored, size) {
				return
			}
		}
	}
}
