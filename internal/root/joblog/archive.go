package joblog

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"time"

	"go.etcd.io/bbolt"
	"golang.org/x/sync/errgroup"

	"wattlease/internal/root/billing"
	"wattlease/internal/root/boltfile"
)

// An archive goes by the days that it has, and not by a clock, so a wrong one deletes nothing.
const (
	// JobDays is for how many days each job is kept.
	JobDays   = 35
	totalDays = 410

	// maxBytes bounds the records. Past it the oldest days go early, and a day that has it all takes only totals; see full.go.
	maxBytes = 256 << 20

	// A file has the first of these formats until its log has format 4, so that the last release can read it. Format 1 had no checksums; see upgrade.
	formerFormat, format = 2, 3
)

var headKey = []byte("head")

type head struct {
	Format int
	ID     uint64 // random, so that others can tell a new file from the one that they were copying; see branch
	Sealed Day    // the days up to this one have only their totals
	Bytes  int    // of the records
	Pages  int    `cbor:",omitempty"` // of the draw
	Proofs int    `cbor:",omitempty"` // of limits
	Place  uint64 // the last that the feed has given out to anything but a numbered record

	position
	Dropped uint64 `cbor:",omitempty"` // the highest number of any record that has gone with its day
	Lacks   lack
	Full    fullDay `cbor:",omitzero"`

	// These are for the records of format 3; see format3.go.
	Cursors  map[int]Cursor // how far each other root's have been copied
	Merged   []int          `cbor:",omitempty"` // the roots whose records have all been
	Compared []int          `cbor:",omitempty"` // those whose records have since been read again from the start
	Native   bool           `cbor:",omitempty"` // it began with all of them, if there were any
	Earlier  []Cursor       `cbor:",omitempty"` // its former IDs, each with the last place that was given out under it
}

type storedRecord struct {
	_      struct{} `cbor:",toarray"`
	Place  uint64   // in the feed
	Record billing.Record
}

// splitStored takes an encoded storedRecord apart, without reading its record.
func splitStored(data []byte) (place uint64, record []byte) {
	record, _ = decoder.UnmarshalFirst(data[min(len(data), 1):], &place) // past the array's head; no place is 0
	return place, record
}

// archive holds the records of ended jobs, and their totals by day, in one bbolt file.
type archive struct {
	db       *bbolt.DB
	file     *os.File // the one that db has open
	plain    bool     // it has format 1
	branched bool     // it has been written since it was opened
	maxBytes int
	watch
}

// contents is an archive as one transaction sees it. Numbers in keys are big-endian.
type contents struct {
	head
	failure
	jobs   table // jobKey to storedRecord
	ended  table // the day, then jobKey, to an indexValue
	totals table // totalsKey to storedTotals
	feed   table // a place to 'j' and a jobKey, 't' and a totalsKey, or 'p' and a pageKey
	book   table // a sequence number to one of formerBook.pieces
	meta   table // headKey to the head, runningKey to the running jobs, a movedKey to nothing, the keys of proofs and of the meter's readings to those, and openPageKey or a pageKey to a drawlog.Page
}

func (c *contents) tables() map[string]*table {
	return map[string]*table{"jobs": &c.jobs, "ended": &c.ended, "totals": &c.totals, "feed": &c.feed, "book": &c.book, "meta": &c.meta}
}

func (c *contents) open(tx *bbolt.Tx, plain bool) error {
	for name, t := range c.tables() {
		*t = table{boltfile.Table{Bucket: tx.Bucket([]byte(name)), Plain: plain}, &c.failure}
		if t.Bucket == nil && (!plain || t != &c.book) { // in format 1, the first save made the book's
			return boltfile.Damaged("the bucket %q is missing", name)
		}
	}
	switch size := c.meta.get(headKey, &c.head); {
	case c.err != nil:
		return c.err
	case size == 0 || plain && c.Format != 1:
		return boltfile.Damaged("the head is missing")
	case c.Format > format:
		return fmt.Errorf("the file has format %d, and this version reads formats 1 to %d", c.Format, format)
	}
	return nil
}

// openBolt maps that many bytes at once. Each time that bbolt maps more, it copies all that the transaction has changed.
func openBolt(path string, mapped int) (*archive, error) {
	a := &archive{maxBytes: maxBytes}
	open := func(name string, flag int, mode os.FileMode) (_ *os.File, err error) {
		a.file, err = os.OpenFile(name, flag, mode)
		return a.file, err
	}
	var err error
	a.db, err = bbolt.Open(path, 0o600, &bbolt.Options{Timeout: time.Second, FreelistType: bbolt.FreelistMapType, OpenFile: open, InitialMmapSize: mapped})
	return a, err
}

// createArchive gives the file its name only once fill has succeeded, so that a file with that name has all its parts.
func createArchive(path string, h head, mapped int, fill func(*archive) error) error {
	draft := path + ".new"
	defer os.Remove(draft)
	_ = os.RemoveAll(draft) // one that stays has its buckets already, which fails below
	a, err := openBolt(draft, mapped)
	if err != nil {
		return err
	}
	defer a.db.Close()
	a.db.NoSync = true
	err = a.db.Update(func(tx *bbolt.Tx) (err error) {
		var c contents
		for name, t := range c.tables() {
			if t.Bucket, err = tx.CreateBucket([]byte(name)); err != nil {
				return err
			}
		}
		h.Format, h.ID, h.Cursors = formerFormat, rand.Uint64(), map[int]Cursor{}
		return c.meta.Put(headKey, encode(h))
	})
	if err != nil {
		return err
	}
	if err := errors.Join(fill(a), a.db.Sync()); err != nil {
		return err
	}
	return os.Rename(draft, path)
}

func (a *archive) view(look func(*contents)) error {
	return a.db.View(func(tx *bbolt.Tx) error {
		var c contents
		if err := c.open(tx, a.plain); err != nil {
			return err
		}
		look(&c)
		return c.err
	})
}

func (c *contents) verify() {
	var checks errgroup.Group
	for _, t := range c.tables() {
		if t.Bucket != nil {
			checks.Go(func() error { return boltfile.Guard(t.Verify) })
		}
	}
	c.fail(checks.Wait())
}

// change is one transaction that writes.
type change struct {
	contents
	maxBytes int
	edited   map[totalsKey]*storedTotals // are written at the end
	refused  []billing.Record            // there was no room for these
}

func (a *archive) update(edit func(*change)) error {
	err := a.db.Update(func(tx *bbolt.Tx) error {
		c := &change{maxBytes: a.maxBytes, edited: map[totalsKey]*storedTotals{}}
		if err := c.open(tx, false); err != nil {
			return err
		}
		c.feed.Bucket.FillPercent = 1 // it only grows at its end
		if !a.branched {
			c.branch()
			tx.OnCommit(func() { a.branched = true })
		}
		edit(c)
		c.writeTotals()
		c.prune()
		c.writeTotals()
		return cmp.Or(c.err, c.meta.Put(headKey, encode(c.head)))
	})
	return cmp.Or(a.followWrite(), err)
}

func idPrefix(id string) []byte { return append(binary.AppendUvarint(nil, uint64(len(id))), id...) }

func jobKey(k billing.Key) []byte {
	return binary.BigEndian.AppendUint64(idPrefix(k.ID), uint64(k.Started))
}

func endedKey(r *billing.Record) []byte {
	return append(binary.BigEndian.AppendUint32(nil, uint32(dayOf(r))), jobKey(r.Key)...)
}

func placeKey(place uint64) []byte { return binary.BigEndian.AppendUint64(nil, place) }

// put keeps a record, unless it has a later one of the same run. The totals of a sealed day may have it already.
func (c *change) put(r billing.Record) {
	if r.IsUnplaced() && c.followsEarlierRun(&r) { // so its requeue may be that of a job which had finished, and which the book has forgotten
		r.Sums, r.Lasted = billing.Sums{}, 0
	}
	var old *storedRecord
	switch oldSize := c.jobs.get(jobKey(r.Key), &old); {
	case dayOf(&r) <= c.Sealed:
		c.Dropped = max(c.Dropped, r.Number)
	case old == nil && c.isFull(dayOf(&r)):
		c.refuse(r)
	case old == nil:
		c.insert(r)
	case !replaces(&r, &old.Record):
		c.putAfterwards(&r, &old.Record)
	default:
		c.replace(old, oldSize, r)
		c.putAfterwards(&old.Record, &r)
	}
}

// replaces compares two records of one run. A correction replaces what came before it. Otherwise a
// recovery has lost the first record and the run has been recorded again, and then the first one stands.
func replaces(r, old *billing.Record) bool {
	switch {
	case r.Number == 0 && old.Number == 0:
		return fuller(r, old)
	case r.First() == old.First():
		return r.Number > old.Number
	}
	return r.First() < old.First()
}

// putAfterwards keeps the part of a dropped record that follows a recovery, if the run had ended before that.
func (c *change) putAfterwards(dropped, kept *billing.Record) {
	again := dropped.First() != kept.First() || dropped.Number == 0 && kept.Afterwards == nil
	if part := dropped.PartSince(kept.Ended); part != nil && again {
		c.put(*part)
	}
}

func (c *change) replace(old *storedRecord, oldSize int, r billing.Record) {
	count(&old.Record, -1, c.editTotals)
	c.remove(old, oldSize)
	c.insert(r)
}

func (c *change) insert(r billing.Record) {
	key := jobKey(r.Key)
	c.markRepeat(&r)
	r.NewNames = c.newNames(&r)
	value := encode(storedRecord{Place: c.publish('j', key, r.Number), Record: r})
	c.Bytes += len(value)
	c.jobs.put(key, value)
	c.ended.put(endedKey(&r), indexValue(&r))
	if hasMoved(&r) {
		c.meta.put(movedKey(r.Key), nil)
	}
	count(&r, 1, c.editTotals)
	c.markNextRun(r.Key)
	c.markNewNames(r.Key)
}

// remove leaves the totals as they are.
func (c *change) remove(stored *storedRecord, size int) {
	c.Bytes -= size
	c.jobs.delete(jobKey(stored.Record.Key))
	c.ended.delete(endedKey(&stored.Record))
	c.feed.delete(placeKey(stored.Place))
	if hasMoved(&stored.Record) {
		c.meta.delete(movedKey(stored.Record.Key))
	}
}

// endedOn returns copies of the jobKeys of a day's records.
func (c *contents) endedOn(day Day) (keys [][]byte) {
	prefix := binary.BigEndian.AppendUint32(nil, uint32(day))
	for key := range c.ended.from(prefix) {
		if !bytes.HasPrefix(key, prefix) {
			break
		}
		keys = append(keys, bytes.Clone(key[len(prefix):]))
	}
	return keys
}

// oldestDay returns that of the records, or 0.
func (c *change) oldestDay() Day {
	for key := range c.ended.from(nil) {
		return Day(binary.BigEndian.Uint32(key))
	}
	return 0
}

func (c *change) prune() {
	days := c.days()
	for i, day := range days {
		if later := len(days) - 1 - i; day > c.Sealed && (later >= JobDays || later > 0 && c.Bytes > c.maxBytes) {
			c.seal(day)
		}
	}
	c.dropTotals(days[:max(len(days)-totalDays, 0)])
}

// seal drops the records up to a day. From then on others copy those days' totals in their place.
func (c *change) seal(last Day) {
	for _, day := range c.days() {
		if day <= c.Sealed || day > last {
			continue
		}
		for _, by := range groupings {
			c.publishTotals(totalsKey{by, day})
		}
		for _, key := range c.endedOn(day) {
			var stored storedRecord
			c.remove(&stored, c.jobs.get(key, &stored))
			c.Dropped = max(c.Dropped, stored.Record.Number)
		}
	}
	c.Sealed = max(c.Sealed, last)
}

// save returns how many records there was no room for.
func (a *archive) save(n news, now int64) (refused int, _ error) {
	err := a.update(func(c *change) {
		c.Lacks.add(n.missed.After, n.missed.Periods...)
		for _, r := range n.records {
			if justEnded := max(now-r.Ended, r.Ended-now) < dayMillis; justEnded && dayOf(&r) <= c.Sealed {
				r.Booked = uint32(c.dayInPlaceOf(dayOf(&r)))
			}
			c.put(r)
		}
		c.countRefused()
		c.putAll(&batch{Pages: n.pages})
		if refused, c.position = len(c.refused), n.position; c.Last != 0 {
			c.Format = format
		}
		c.copyOpenPage(n.openPage, n.newEpoch)
		c.copyReadings(&n.readings)
		if c.putProofs(n.proofs); n.newEpoch {
			c.noteRecovery(n.resumed)
		}
		if n.copies != nil {
			c.meta.put(runningKey, encode(n.copies))
		}
		if c.Native = c.Native && !n.converts; n.book != nil {
			c.fail(c.putBook(n.book))
		}
	})
	return refused, err
}

// dayInPlaceOf returns the day on which to count a job that has just ended, by the roots' clocks on a sealed day. Those
// are wrong if the archive has much later days, and its newest is then the best guess. Otherwise the totals may have the job, and it returns 0.
func (c *change) dayInPlaceOf(sealed Day) Day {
	days := c.days()
	if len(days) == 0 || days[len(days)-1] <= sealed+1 {
		return 0
	}
	return max(days[len(days)-1], c.Sealed+1)
}
