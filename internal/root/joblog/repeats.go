package joblog

import (
	"bytes"

	"go.etcd.io/bbolt"

	"wattlease/internal/root/billing"
)

// A job counts once, in its first run. The book marks the others as repeats, but forgets a run after an hour or a recovery.
// This file marks the rest, with the same result in whatever order records and their corrections arrive.

// asSaved returns the record without this file's mark, which serves only the totals. A saved record never changes for its readers.
func (s *storedRecord) asSaved() billing.Record {
	r := s.Record
	r.Repeat, r.MarkedLater = r.Repeat && !r.MarkedLater, false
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

// followsEarlierRun reports whether the archive has a run of the same job that had ended by a record's start.
func (c *contents) followsEarlierRun(r *billing.Record) bool {
	earlier, _ := c.runBeside(r.Key, (*bbolt.Cursor).Prev)
	return earlier != nil && earlier.Record.Ended <= r.Started && earlier.Record.Owner.MayBe(r.Owner)
}

// runBeside returns the nearest run of the same id in one direction, or nil. It passes over those that turned out never to have been.
func (c *contents) runBeside(from billing.Key, step func(*bbolt.Cursor) (key, value []byte)) (_ *storedRecord, size int) {
	cursor, prefix := c.jobs.Bucket.Cursor(), idPrefix(from.ID)
	cursor.Seek(jobKey(from))
	for key, value := step(cursor); bytes.HasPrefix(key, prefix); key, value = step(cursor) {
		stored := new(storedRecord)
		if size = c.jobs.read(key, value, stored); stored.Record.Sums.Runs > 0 {
			return stored, size
		}
	}
	return nil, 0
}
