package joblog

import (
	"bytes"
	"encoding/binary"
	"errors"
	"maps"
	"math"
	"slices"

	"wattlease/internal/root/billing"
	"wattlease/internal/root/boltfile"
)

// hasFormat1 reports whether the head reads as that of format 1. One of a later format does not, as it ends with a checksum.
func (a *archive) hasFormat1() bool {
	_, err := (&archive{db: a.db, plain: true}).head()
	return err == nil
}

// upgrade replaces a file of format 1 with a copy that has checksums. Until the copy is whole, the old file stays as it is.
func (f *file) upgrade() error {
	old := f.archive
	err := guard(func() error { return createArchive(f.path, head{}, 4*maxBytes, old.copyTo) })
	switch {
	case errors.Is(err, boltfile.ErrDamaged):
		_ = f.setAside(err) // if it stays, the next use tries again
		return errors.Join(err, f.open())
	case err != nil:
		return err
	}
	f.log.Info("the jobs' records have been copied into a file with checksums")
	f.abandon()
	return f.open()
}

// copyTo keeps the file's ID and its places, so that no root has to read another's records again. It sums
// the records anew. The old totals then stand in for the checksums that the records lacked.
func (a *archive) copyTo(fresh *archive) error {
	for b := (rawBatch{More: true}); b.More; { // which checks the feed
		var err error
		if b, err = a.read(b.Next); err != nil {
			return err
		}
	}
	fresh.branched = true
	err := a.view(func(old *contents) error { return fresh.update(func(c *change) error { return c.copyFormat1(old) }) })
	if err != nil {
		return err
	}
	for _, by := range groupings {
		before, err := a.usage(by, 0, math.MaxInt32)
		after, otherErr := fresh.usage(by, 0, math.MaxInt32)
		if err := errors.Join(err, otherErr); err != nil {
			return err
		}
		if !before.agrees(&after.Totals) {
			return boltfile.Damaged("the records do not add up to their totals")
		}
	}
	return nil
}

// copyFormat1 puts keys in their order, since that is many times quicker.
func (c *change) copyFormat1(old *contents) error {
	c.ID, c.Sealed = old.ID, old.Sealed
	maps.Copy(c.Cursors, old.Cursors)
	var ended [][]byte
	err := old.jobs.Bucket.ForEach(func(key, value []byte) error {
		var stored storedRecord
		if err := decode(value, &stored); err != nil || !bytes.Equal(key, jobKey(stored.Record.Key)) {
			return boltfile.Damaged("the record under the key %.40q is not that job's", key)
		}
		ended, c.Bytes = append(ended, endedKey(&stored.Record)), c.Bytes+len(value)
		return errors.Join(c.jobs.Put(key, value), c.count(&stored.Record, 1))
	})
	slices.SortFunc(ended, bytes.Compare)
	for _, key := range ended {
		err = errors.Join(err, c.ended.Put(key, nil))
	}
	err = errors.Join(err, old.totals.Bucket.ForEach(func(key, value []byte) error {
		if parseTotalsKey(key).Day > old.Sealed {
			return nil
		}
		return c.totals.Put(key, value)
	}))
	err = errors.Join(err, old.feed.Bucket.ForEach(func(place, item []byte) error {
		c.Place = max(binary.BigEndian.Uint64(place), old.feed.Bucket.Sequence())
		return c.feed.Put(place, item)
	}))
	if old.book.Bucket != nil {
		err = errors.Join(err, old.book.Bucket.ForEach(c.book.Put))
	}
	if c.oldestDay() != 0 && c.oldestDay() <= c.Sealed {
		return boltfile.Damaged("it has records of a sealed day")
	}
	return err
}

// agrees compares the names too, unless the order of the jobs has decided which of them there was room for.
func (t *Totals) agrees(other *Totals) bool {
	if t.Others != (billing.Sums{}) || other.Others != (billing.Sums{}) {
		return t.sum() == other.sum()
	}
	for name, sums := range t.Names {
		if sums != other.Names[name] {
			return false
		}
	}
	return t.sum() == other.sum()
}
