package joblog

import (
	"encoding/binary"
	"fmt"
	"time"

	"go.etcd.io/bbolt"
)

// An archive's feed lists its records and sealed totals in the order in which they last changed.
// Another root reads on from where it stopped, so one that was down or is new catches up in the same way.

// batchBytes is about the most that one read of a feed returns.
const batchBytes = 512 << 10

// Cursor is a place in one archive's feed.
type Cursor struct {
	Archive, Place uint64
}

type batch struct {
	Next    Cursor
	More    bool
	Records []Record
	Totals  []sealedTotals
}

type sealedTotals struct {
	Key    totalsKey
	Totals Totals
}

// publish puts something at the end of the feed.
func (c *change) publish(kind byte, key []byte) (place uint64, err error) {
	place, err = c.feed.NextSequence()
	if err != nil {
		return 0, err
	}
	return place, c.feed.Put(placeKey(place), append([]byte{kind}, key...))
}

func readHead(tx *bbolt.Tx) (h head, _ error) {
	err := decode(tx.Bucket(metaBucket).Get(headKey), &h)
	return h, err
}

// cursor returns how far another root's feed has been copied.
func (a *archive) cursor(root int) (cursor Cursor, _ error) {
	err := a.db.View(func(tx *bbolt.Tx) error {
		h, err := readHead(tx)
		cursor = h.Cursors[root]
		return err
	})
	return cursor, err
}

// read returns what follows a cursor. One from another file, or from this one before it was rolled back, is the start.
func (a *archive) read(after Cursor) (b batch, _ error) {
	err := a.db.View(func(tx *bbolt.Tx) error {
		h, err := readHead(tx)
		feed := tx.Bucket(feedBucket)
		b.Next = after
		if after.Archive != h.ID || after.Place > feed.Sequence() {
			b.Next = Cursor{Archive: h.ID}
		}
		cursor, size := feed.Cursor(), 0
		for place, item := cursor.Seek(placeKey(b.Next.Place + 1)); place != nil && err == nil; place, item = cursor.Next() {
			if size >= batchBytes {
				b.More = true
				break
			}
			var added int
			added, err = b.add(tx, item[0], item[1:])
			b.Next.Place, size = binary.BigEndian.Uint64(place), size+added
		}
		return err
	})
	return b, err
}

func (b *batch) add(tx *bbolt.Tx, kind byte, key []byte) (size int, _ error) {
	if kind == 'j' {
		var stored storedRecord
		value := tx.Bucket(jobsBucket).Get(key)
		err := decode(value, &stored)
		b.Records = append(b.Records, stored.Record)
		return len(value), err
	}
	var stored storedTotals
	value := tx.Bucket(totalsBucket).Get(key)
	err := decode(value, &stored)
	b.Totals = append(b.Totals, sealedTotals{parseTotalsKey(key), stored.Totals})
	return len(value), err
}

func (a *archive) copy(root int, b batch) error {
	return a.update(func(c *change) error {
		c.Cursors[root] = b.Next
		return b.putInto(c)
	})
}

func (b *batch) putInto(c *change) error {
	for _, r := range b.Records {
		if err := c.put(r); err != nil {
			return err
		}
	}
	for _, t := range b.Totals {
		if err := c.putTotals(t.Key, t.Totals); err != nil {
			return err
		}
	}
	return nil
}

// Feed returns what another root lacks, for its Copy.
func (k *Keeper) Feed(after Cursor) ([]byte, error) {
	data, _, err := k.Export(&after)
	return data, err
}

// Copy takes in all that is new in another root's archive. fetch gets the result of that one's Feed.
func (k *Keeper) Copy(root int, fetch func(Cursor) ([]byte, error)) error {
	for {
		began := time.Now()
		var after Cursor
		err := k.file.use(func(a *archive) (err error) {
			after, err = a.cursor(root)
			return err
		})
		if err != nil {
			return err
		}
		data, err := fetch(after)
		if err != nil {
			k.copied.CompareAndDelete(root, false) // it may never be back
			return err
		}
		var b batch
		if err := decoder.Unmarshal(data, &b); err != nil {
			return fmt.Errorf("root %d's records: %w", root, err)
		}
		if b.Next != after {
			err = k.file.use(func(a *archive) error { return a.copy(root, b) })
		}
		if err != nil {
			return err
		}
		k.copied.Store(root, !b.More)
		if !b.More {
			return nil
		}
		time.Sleep(min(time.Since(began), time.Second)) // which leaves the disk and a core to the log
	}
}

// Copying reports whether this root may lack records that others have: it is in the middle of
// one's feed, or has yet to read enough to make a majority with its own.
func (k *Keeper) Copying(roots int) bool {
	read := 0
	for _, reachedEnd := range k.copied.Range {
		if !reachedEnd.(bool) {
			return true
		}
		read++
	}
	return read < roots/2
}
