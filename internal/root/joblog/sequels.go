package joblog

import (
	"bytes"
	"errors"
)

// A job that is suspended or requeued has several runs, and only the first counts in Sums.Jobs.
// Roots learn of runs in any order, so a run that is stored may change how the next one counts.

// Continues reports whether r is a later run of the job that had the run before it under its id.
// A scheduler uses ids again, so one of another user or account is another job.
func (r *Record) Continues(before *Record) bool {
	differ := func(a, b string) bool { return a != b && a != "" && b != "" }
	return r.ID == before.ID && !differ(r.Owner.User, before.Owner.User) && !differ(r.Owner.Account, before.Owner.Account)
}

// countJob sets how many jobs a run counts for, before it is stored under a key, and mends the count of the next.
func (c *change) countJob(key []byte, r *Record) error {
	before, after, err := c.neighbours(key, idPrefix(r.ID))
	r.Sums.Jobs = jobsIn(r, before)
	if err != nil || after == nil {
		return err
	}
	next := &after.Record
	jobs := jobsIn(next, &storedRecord{Record: *r})
	if jobs == next.Sums.Jobs {
		return nil
	}
	err = c.count(next, -1)
	next.Sums.Jobs = jobs
	return errors.Join(err, c.count(next, 1), c.store(after))
}

// jobsIn takes nil if there is no run before.
func jobsIn(r *Record, before *storedRecord) int64 {
	if before != nil && r.Continues(&before.Record) {
		return 0
	}
	return 1
}

// neighbours returns the runs of one id on either side of a key. Either may be nil.
func (c *change) neighbours(key, prefix []byte) (before, after *storedRecord, err error) {
	cursor := c.jobs.Cursor()
	if next, value := cursor.Seek(append(bytes.Clone(key), 0)); bytes.HasPrefix(next, prefix) {
		err = decodeValue(next, value, &after)
	}
	cursor.Seek(key)
	if previous, value := cursor.Prev(); bytes.HasPrefix(previous, prefix) {
		err = errors.Join(err, decodeValue(previous, value, &before))
	}
	return before, after, err
}
