package joblog

import (
	"encoding/binary"
	"math/rand/v2"
	"slices"

	"wattlease/internal/protocol/lease"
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

	// These say how the archive and its root stood. Format 1 had none of them.
	Lacks   lack        `cbor:",omitzero"`
	At      int64       `cbor:",omitempty"` // when the batch was read
	Fence   lease.Fence `cbor:",omitzero"`  // Lacks is true as of this entry of the log
	Damaged bool        `cbor:",omitempty"` // a file that was set aside is still there
	Problem string      `cbor:",omitempty"` // why the root cannot write its records
	Ending  []Record    `cbor:",omitempty"` // of the jobs up to Fence that are not in the feed yet, since they await their last tallies

	anew bool // it begins at the start of the feed, whatever the cursor was
}

type sealedTotals struct {
	Key    totalsKey
	Totals Totals
}

// publish puts something at the end of the feed.
func (c *change) publish(kind byte, key []byte) (place uint64, err error) {
	c.Place++
	return c.Place, c.feed.put(placeKey(c.Place), append([]byte{kind}, key...))
}

func (a *archive) head() (h head, _ error) {
	err := a.view(func(c *contents) error {
		h = c.head
		return nil
	})
	return h, err
}

// maxEarlier is how many former IDs a file keeps. A root that has not read it through that many starts reads it all again.
const maxEarlier = 32

// branch gives the file a new ID, at its first write after each opening. It may be an old copy that has been
// put back, and then gives out the same places again: a reader that went on from its cursor would skip those.
func (h *head) branch() {
	h.Earlier = append(h.Earlier[max(len(h.Earlier)+1-maxEarlier, 0):], Cursor{h.ID, h.Place})
	h.ID = rand.Uint64()
}

// has reports whether a cursor is a place in this file's own past.
func (h *head) has(c Cursor) bool {
	covers := func(end Cursor) bool { return c.Archive == end.Archive && c.Place <= end.Place }
	return covers(Cursor{h.ID, h.Place}) || slices.ContainsFunc(h.Earlier, covers)
}

// read returns what follows a cursor. One from another file, or from this one before it was rolled back, is the start.
func (a *archive) read(after Cursor) (b batch, _ error) {
	err := a.view(func(c *contents) error {
		b.Next, b.Lacks = Cursor{c.ID, after.Place}, c.Lacks
		if !c.has(after) && (!a.plain || after.Archive != c.ID) { // the head of format 1 has no place
			b.Next.Place, b.anew = 0, true
		}
		cursor, size := c.feed.bucket.Cursor(), 0
		for place, value := cursor.Seek(placeKey(b.Next.Place + 1)); place != nil; place, value = cursor.Next() {
			if size >= batchBytes {
				b.More = true
				break
			}
			item, _, err := c.feed.unwrap(place, value)
			if err != nil {
				return err
			}
			b.Next.Place = binary.BigEndian.Uint64(place)
			added, err := b.add(c, item)
			if err != nil {
				return err
			}
			size += added
		}
		return nil
	})
	return b, err
}

// add takes the item at the place b.Next. What it names must name that place in turn, which is all that guards a file of format 1.
func (b *batch) add(c *contents, item []byte) (size int, err error) {
	var place uint64
	switch kind, key := item[0], item[1:]; kind {
	case 'j':
		var stored storedRecord
		size, err = c.jobs.get(key, &stored)
		b.Records, place = append(b.Records, stored.Record), stored.Place
	case 't':
		var stored storedTotals
		size, err = c.totals.get(key, &stored)
		b.Totals, place = append(b.Totals, sealedTotals{parseTotalsKey(key), stored.Totals}), stored.Place
	}
	if err == nil && place != b.Next.Place {
		err = damaged("place %d of the feed names nothing", b.Next.Place)
	}
	return size, err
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
