package joblog

import (
	"encoding/binary"
	"math"
	"math/rand/v2"
	"slices"

	"github.com/fxamacker/cbor/v2"

	"wattlease/internal/protocol/lease"
	"wattlease/internal/root/billing"
	"wattlease/internal/root/boltfile"
	"wattlease/internal/root/drawlog"
	"wattlease/internal/root/feedlog"
	"wattlease/internal/root/state"
)

// An archive's feed lists all that another root or a backup may need. First come the totals of sealed days and the records
// of format 3, at places that only this file gives them. Then come the other records, each at its number.

// batchBytes is about the most that one read of a feed returns.
const batchBytes = 512 << 10

// Cursor is a place in one archive's feed. With no archive it is a record's number, which is the same in all.
type Cursor struct {
	Archive, Place uint64
}

// These cursors ask for no records.
var standingOnly, runningOnly = Cursor{math.MaxUint64, 0}, Cursor{math.MaxUint64, 1}

// batchOf is one read of a feed.
type batchOf[Record, Totals, Page any] struct {
	Next     Cursor
	More     bool
	Records  []Record
	Totals   []sealed[Totals]
	Pages    []Page                `cbor:",omitempty"`
	Running  []billing.Inheritance `cbor:",omitempty"`
	Proofs   []state.LimitProof    `cbor:",omitempty"` // they come with Running
	Readings feedlog.Copy          `cbor:",omitzero"`  // and so do these
	Unlisted []Period              `cbor:",omitempty"` // as in Extent
	standing

	anew bool // it begins at the start of the feed, whatever the cursor was
}

// A batch is sent as it is stored, since decoding and encoding it took most of a backup's time.
type (
	batch    = batchOf[billing.Record, Totals, drawlog.Page]
	rawBatch = batchOf[cbor.RawMessage, cbor.RawMessage, cbor.RawMessage]
)

// standing says how an archive and its root stood. Format 1 had none of it.
type standing struct {
	Lacks   lack        `cbor:",omitzero"`
	Last    uint64      `cbor:",omitempty"` // as in position
	Dropped uint64      `cbor:",omitempty"` // as in head
	At      int64       `cbor:",omitempty"` // when the batch was read
	Fence   lease.Fence `cbor:",omitzero"`  // Lacks is true as of this entry of the log
	Damaged bool        `cbor:",omitempty"` // a file that was set aside is still there
	Problem string      `cbor:",omitempty"` // why the root cannot write its records
}

type sealed[Totals any] struct {
	Key    totalsKey
	Totals Totals
}

// publish puts something into the feed: at its number, or if that is 0 at the next place.
func (c *change) publish(kind byte, key []byte, number uint64) (place uint64) {
	if place = number; number == 0 {
		c.Place++
		place = c.Place
	}
	c.feed.put(placeKey(place), append([]byte{kind}, key...))
	return place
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
	covers := func(end Cursor) bool {
		return c.Archive == end.Archive && (c.Place <= end.Place || c.Place >= firstNumber)
	}
	return covers(Cursor{h.ID, h.Place}) || slices.ContainsFunc(h.Earlier, covers)
}

func (h *head) emptyBatch(after Cursor) rawBatch {
	return rawBatch{Next: Cursor{h.ID, after.Place}, standing: standing{Lacks: h.Lacks, Last: h.Last, Dropped: h.Dropped}}
}

// batchAfter returns what follows a cursor. One from another file, or from this one before it was rolled back, is the start.
func (c *contents) batchAfter(after Cursor) (b rawBatch) {
	b = c.emptyBatch(after)
	// If records of the range have been dropped, the reader needs the totals that stand for them.
	if isRange := after.Archive == 0 && after.Place >= max(firstNumber, c.Dropped); !isRange && !c.has(after) {
		b.Next.Place, b.anew = 0, true
	}
	size := 0
	b.Unlisted = c.unlisted()
	for place, value := range c.feed.from(placeKey(b.Next.Place + 1)) {
		if b.More = size >= batchBytes; b.More {
			break
		}
		size += c.addItem(&b, place, value)
	}
	return b
}

// addItem takes an entry of the feed. What it names must name that place in turn, which is all that guards a file of format 1.
func (c *contents) addItem(b *rawBatch, at, value []byte) (size int) {
	var place uint64
	item := c.feed.data(at, value)
	if c.err != nil {
		return 0
	}
	b.Next.Place = binary.BigEndian.Uint64(at)
	switch kind, key := item[0], item[1:]; kind {
	case 'j':
		stored := c.jobs.data(key, c.jobs.Bucket.Get(key))
		var record []byte
		place, record = splitStored(stored)
		b.Records, size = append(b.Records, slices.Clone(record)), len(stored)
	case 'p':
		var page cbor.RawMessage
		if size = c.meta.get(key, &page); size > 0 {
			b.Pages, place = append(b.Pages, page), b.Next.Place
		}
	case 't':
		var raw cbor.RawMessage
		var stored struct{ Place uint64 }
		size = c.totals.get(key, &raw)
		c.totals.get(key, &stored)
		b.Totals, place = append(b.Totals, sealed[cbor.RawMessage]{parseTotalsKey(key), raw}), stored.Place
	}
	if place != b.Next.Place {
		c.fail(boltfile.Damaged("place %d of the feed names nothing", b.Next.Place))
	}
	return size
}

func (c *change) putAll(b *batch) {
	for _, r := range b.Records {
		c.put(r)
	}
	c.copyUnlisted(b.Unlisted)
	for _, p := range b.Pages {
		c.putPage(p)
	}
	for _, t := range b.Totals {
		c.putTotals(t.Key, t.Totals)
		c.Dropped = max(c.Dropped, b.Dropped)
	}
}
