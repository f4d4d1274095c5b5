package joblog

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"iter"
	"maps"
	"math"
	"slices"

	"go.etcd.io/bbolt"
	"golang.org/x/sync/errgroup"

	"wattlease/internal/root/billing"
	"wattlease/internal/root/boltfile"
)

// hasFormat1 reports whether the head reads as that of format 1. One of a later format does not, as it ends with a checksum.
func (a *archive) hasFormat1() bool {
	return (&archive{db: a.db, plain: true}).view(func(*contents) {}) == nil
}

// upgrade replaces a file of format 1 with a copy that has checksums. Until the copy is whole, the old file stays as it is.
func (f *file) upgrade() error {
	old := f.archive
	err := boltfile.Guard(func() error { return createArchive(f.path, head{}, 4*maxBytes, old.copyTo) })
	switch {
	case errors.Is(err, boltfile.ErrDamaged):
		return errors.Join(err, f.replace(err)) // if it stays, the next use tries again
	case err != nil:
		return err
	}
	f.log.Info("the jobs' records have been copied into a file with checksums")
	f.abandon()
	return f.open()
}

// copyTo keeps the file's ID and its places, so that no root has to read another's records again. It sums the
// records anew, and the old totals then stand in for the checksums that the records lacked. Each pass has a core of its own.
func (a *archive) copyTo(fresh *archive) error {
	var passes errgroup.Group
	pass := func(look func(*contents)) {
		passes.Go(func() error { return boltfile.Guard(func() error { return a.view(look) }) })
	}
	var sums recount
	pass((*contents).checkFeed)
	pass(func(old *contents) {
		sums = old.recount()
		old.fail(fresh.load("ended", sums.ended))
	})
	pass(func(old *contents) {
		old.fail(fresh.load("jobs", entriesOf(old.jobs)))
		old.fail(fresh.load("feed", entriesOf(old.feed)))
		old.fail(fresh.load("book", entriesOf(old.book)))
	})
	if err := passes.Wait(); err != nil {
		return err
	}
	fresh.branched = true
	return a.view(func(old *contents) { old.fail(fresh.update(func(c *change) { c.finishCopy(old, sums) })) })
}

func (c *contents) checkFeed() {
	var b rawBatch
	for place, value := range c.feed.from(nil) {
		b.Records = b.Records[:0]
		c.addItem(&b, place, value)
	}
}

type entry struct{ key, data []byte }

func entriesOf(t table) iter.Seq[entry] {
	return func(yield func(entry) bool) {
		if t.Bucket == nil {
			return
		}
		for key, data := range t.from(nil) {
			if !yield(entry{key, data}) {
				return
			}
		}
	}
}

// load fills an empty table with entries in their order. Bbolt splits a page only as it commits, so small transactions are quicker than one.
func (a *archive) load(name string, entries iter.Seq[entry]) error {
	const atOnce = 5000
	var some []entry
	add := func(tx *bbolt.Tx) (err error) {
		t := boltfile.Table{Bucket: tx.Bucket([]byte(name))}
		t.Bucket.FillPercent = 1
		for _, e := range some {
			err = cmp.Or(err, t.Add(e.key, e.data))
		}
		some = some[:0]
		return err
	}
	for e := range entries {
		if some = append(some, e); len(some) == atOnce {
			if err := a.db.Update(add); err != nil {
				return err
			}
		}
	}
	return a.db.Update(add)
}

// recount is what follows from the records of a file.
type recount struct {
	ended  iter.Seq[entry]
	totals map[totalsKey]*storedTotals
	bytes  int
}

func (c *contents) recount() recount {
	sums := recount{totals: map[totalsKey]*storedTotals{}}
	totalsOf := func(key totalsKey) *storedTotals {
		if sums.totals[key] == nil {
			sums.totals[key] = &storedTotals{Totals: Totals{Names: map[string]billing.Sums{}}}
		}
		return sums.totals[key]
	}
	var ended []entry
	var stored storedRecord
	for key, value := range c.jobs.from(nil) {
		stored = storedRecord{}
		sums.bytes += c.jobs.read(key, value, &stored)
		if !bytes.Equal(key, jobKey(stored.Record.Key)) || dayOf(&stored.Record) <= c.Sealed {
			c.fail(boltfile.Damaged("the record under the key %.40q is not that job's, or is of a sealed day", key))
		}
		ended = append(ended, entry{key: endedKey(&stored.Record)})
		count(&stored.Record, 1, totalsOf)
	}
	slices.SortFunc(ended, func(a, b entry) int { return bytes.Compare(a.key, b.key) })
	sums.ended = slices.Values(ended)
	return sums
}

// finishCopy writes the head and the totals.
func (c *change) finishCopy(old *contents, sums recount) {
	c.ID, c.Sealed, c.Bytes, c.edited = old.ID, old.Sealed, sums.bytes, sums.totals
	maps.Copy(c.Cursors, old.Cursors)
	if last, _ := old.feed.Bucket.Cursor().Last(); last != nil {
		c.Place = max(binary.BigEndian.Uint64(last), old.feed.Bucket.Sequence())
	}
	for key, value := range old.totals.from(nil) {
		if parseTotalsKey(key).Day <= old.Sealed {
			c.totals.put(key, value)
		}
	}
	c.writeTotals()
	for _, by := range groupings {
		if before, after := old.usage(by, 0, math.MaxInt32), c.usage(by, 0, math.MaxInt32); !before.agrees(&after.Totals) {
			c.fail(boltfile.Damaged("the records do not add up to their totals"))
		}
	}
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
