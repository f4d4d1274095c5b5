package joblog

import (
	"cmp"
	"context"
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
	Lost    Lost          // what the whole feed lacks
	Behind  bool          `cbor:",omitempty"` // its root is out of touch with the log, so it must be read again
	Tallies []handedTally `cbor:",omitempty"`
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
	b.Lost, _ = a.state() // first, so that all which has shortened it is in the feed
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

func (b *batch) add(tx *bbolt.Tx, kind byte, key []byte) (size int, err error) {
	var value []byte
	if kind == 'j' {
		var stored storedRecord
		value = tx.Bucket(jobsBucket).Get(key)
		err = decodeValue(key, value, &stored)
		b.Records = append(b.Records, stored.Record)
	} else {
		var stored storedTotals
		value = tx.Bucket(totalsBucket).Get(key)
		err = decodeValue(key, value, &stored)
		b.Totals = append(b.Totals, sealedTotals{parseTotalsKey(key), stored.Totals})
	}
	if value == nil {
		err = fmt.Errorf("%w: its feed lists what it does not have", errDamaged)
	}
	return len(value), err
}

func (a *archive) copy(root int, b batch) error {
	return a.update(func(c *change) error {
		c.Cursors[root] = b.Next
		return b.putInto(c)
	})
}

func (b *batch) putInto(c *change) error {
	if err := c.putAll(b.Records); err != nil {
		return err
	}
	for _, t := range b.Totals {
		if err := c.putTotals(t.Key, t.Totals); err != nil {
			return err
		}
	}
	return nil
}

// Feed returns what another root lacks, for its Copy. With fresh, that includes the jobs that have only just ended.
func (k *Keeper) Feed(after Cursor, fresh bool) ([]byte, error) {
	b, err := use(&k.file, func(a *archive) (batch, error) {
		until, behind := k.following.tell(&a.coverage, k.file.now())
		b, err := a.read(after)
		if err == nil && fresh && !b.More {
			k.Flush(context.Background())
			b, err = a.read(after)
			k.withBook(func(book *Book, now int64) { b.Tallies = book.unrepeated(now) })
		}
		if behind {
			b.Lost, b.Behind = b.Lost.with(until, never), true
		}
		if _, written := a.state(); k.failing.Load() {
			b.Lost = b.Lost.with(written, never)
		}
		return b, err
	})
	return encode(b), err
}

// Copy takes in all that is new in another root's archive. fetch gets the result of that one's Feed.
func (k *Keeper) Copy(root int, fetch func(after Cursor, fresh bool) ([]byte, error)) error {
	for {
		began := time.Now()
		more, err := use(&k.file, func(a *archive) (bool, error) {
			defer func() { k.copying.Store(a.awaitsOthers(k.Others)) }()
			return k.copyBatch(a, root, fetch)
		})
		if err != nil || !more {
			return err
		}
		time.Sleep(min(time.Since(began), time.Second)) // which leaves the disk and a core to the log
	}
}

func (k *Keeper) copyBatch(a *archive, root int, fetch func(Cursor, bool) ([]byte, error)) (more bool, _ error) {
	after, err := a.cursor(root)
	if err != nil {
		return false, err
	}
	_, behind := k.following.tell(&a.coverage, k.file.now()) // the book may then lack the jobs that it is handed tallies of
	var b batch
	data, err := fetch(after, !a.hasRead(root))
	if err := cmp.Or(err, decoder.Unmarshal(data, &b)); err != nil {
		a.note(root, unreachable)
		return false, fmt.Errorf("root %d's records: %w", root, err)
	}
	if len(b.Tallies) > 0 {
		k.withBook(func(book *Book, now int64) { book.takeHanded(now, b.Tallies) })
	}
	if b.Next != after {
		a.note(root, partRead)
		if err := a.copy(root, b); err != nil || b.More {
			return true, err
		}
	}
	a.fill(b.Lost)
	if b.Behind || behind {
		a.note(root, unreachable)
	} else {
		a.note(root, wholeRead)
	}
	return false, nil
}
