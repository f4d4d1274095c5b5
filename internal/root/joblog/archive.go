package joblog

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"slices"
	"time"

	"github.com/fxamacker/cbor/v2"
	"go.etcd.io/bbolt"
)

// An archive goes by the days that it has, and not by a clock, so a wrong one deletes nothing.
const (
	// JobDays is for how many days each job is kept.
	JobDays   = 35
	totalDays = 410

	// maxBytes bounds the records. Past it the oldest days go early, and a day that has it all takes no more.
	maxBytes = 256 << 20

	format = 1

	// minPages is how many bbolt gives a new file. It would take an emptied file for a new one.
	minPages = 4
)

// The buckets. Numbers in keys are big-endian.
var (
	jobsBucket   = []byte("jobs")   // jobKey to storedRecord
	endedBucket  = []byte("ended")  // the day, then jobKey, to a task's Number or to nothing
	totalsBucket = []byte("totals") // totalsKey to storedTotals
	feedBucket   = []byte("feed")   // a sequence number to 'j' and a jobKey, or 't' and a totalsKey
	bookBucket   = []byte("book")   // a sequence number to one of Book.pieces
	metaBucket   = []byte("meta")

	headKey = []byte("head")
)

// errDamaged means that a file holds what no archive wrote.
var errDamaged = errors.New("the file is damaged")

type head struct {
	Format int
	ID     uint64 // random, so that others can tell a new file from the one that they were copying
	Sealed Day    // the days up to this one have only their totals
	Bytes  int    // of the records

	Cursors map[int]Cursor `cbor:",omitempty"` // how far each other root's feed has been copied

	// These are as in coverage.
	Lost    Lost
	Written int64
}

type storedRecord struct {
	_      struct{} `cbor:",toarray"`
	Place  uint64   // in the feed
	Record Record
}

// archive holds the records of ended jobs, and their totals by day, in one bbolt file.
type archive struct {
	db       *bbolt.DB
	maxBytes int
	coverage

	abandoned chan struct{} // is closed when the file is set aside
}

// Names are stored as given, so the decoder takes any bytes as text.
var decoder, _ = cbor.DecOptions{MaxArrayElements: math.MaxInt32, MaxMapPairs: math.MaxInt32, UTF8: cbor.UTF8DecodeInvalid}.DecMode()

func encode(v any) []byte {
	data, _ := cbor.Marshal(v) // this package's types always encode
	return data
}

// openArchive makes the file if there is none.
func openArchive(path string, now func() int64) (*archive, error) {
	if info, err := os.Stat(path); err == nil && info.Mode().IsRegular() && info.Size() < int64(minPages*os.Getpagesize()) {
		return nil, fmt.Errorf("%w: it has only %d bytes", errDamaged, info.Size())
	}
	db, err := bbolt.Open(path, 0o600, &bbolt.Options{Timeout: time.Second, FreelistType: bbolt.FreelistMapType})
	if err != nil {
		return nil, err
	}
	a := &archive{db: db, maxBytes: maxBytes, coverage: coverage{roots: map[int]progress{}}, abandoned: make(chan struct{})}
	if err := a.load(now()); err != nil {
		return nil, errors.Join(err, db.Close())
	}
	a.resume(now(), shortStop)
	return a, nil
}

// load writes only to a new file, so that an archive on a full disk can still be read.
func (a *archive) load(now int64) error {
	h := head{Format: format, ID: rand.Uint64(), Lost: Lost{{From: unexplained, Until: now}}, Written: now}
	isNew := false
	err := a.db.View(func(tx *bbolt.Tx) (err error) {
		firstBucket, _ := tx.Cursor().First()
		if isNew = firstBucket == nil; !isNew {
			h, err = readHead(tx)
		}
		return err
	})
	a.lost, a.written, a.followed = h.Lost, h.Written, h.Written
	if !isNew {
		return err
	}
	return a.db.Update(func(tx *bbolt.Tx) error {
		for _, name := range [][]byte{jobsBucket, endedBucket, totalsBucket, feedBucket, metaBucket} {
			if _, err := tx.CreateBucket(name); err != nil {
				return err
			}
		}
		return put(tx.Bucket(metaBucket), headKey, h)
	})
}

func readHead(tx *bbolt.Tx) (head, error) {
	h := head{Cursors: map[int]Cursor{}}
	err := get(tx.Bucket(metaBucket), headKey, &h)
	switch {
	case err == nil && h.Format == 0:
		err = fmt.Errorf("%w: it has no head", errDamaged)
	case err == nil && h.Format != format:
		err = fmt.Errorf("the file has format %d, and this version reads format %d", h.Format, format)
	}
	return h, err
}

// change is one transaction that writes.
type change struct {
	head
	jobs, ended, totals, feed, meta *bbolt.Bucket

	maxBytes int
	edited   map[totalsKey]*storedTotals // are written at the end
	refused  []int64                     // the ends of the records that there was no room for
}

func (a *archive) update(edit func(*change) error) error {
	return a.db.Update(func(tx *bbolt.Tx) error {
		c, err := a.begin(tx)
		if err != nil {
			return err
		}
		if err := edit(c); err != nil {
			return err
		}
		if err := errors.Join(c.writeTotals(), c.prune(), c.writeTotals()); err != nil {
			return err
		}
		if len(c.refused) > 0 {
			a.locked(func() { a.lost = a.lost.with(slices.Min(c.refused), slices.Max(c.refused)+1) })
		}
		c.Lost, _ = a.state()
		return put(c.meta, headKey, c.head)
	})
}

// viewWith reads the archive as if it had some more records. Nothing is written, so a full disk does not matter.
func (a *archive) viewWith(records []Record, read func(*bbolt.Tx) error) error {
	if len(records) == 0 {
		return a.db.View(read)
	}
	tx, err := a.db.Begin(true)
	if err != nil {
		return err
	}
	defer tx.Rollback() //nolint:errcheck // it fails only once a transaction is closed
	c, err := a.begin(tx)
	if err != nil {
		return err
	}
	return errors.Join(c.putAll(records), c.writeTotals(), read(tx))
}

func (a *archive) begin(tx *bbolt.Tx) (*change, error) {
	h, err := readHead(tx)
	c := &change{head: h, maxBytes: a.maxBytes, edited: map[totalsKey]*storedTotals{}}
	c.jobs, c.ended, c.totals, c.feed, c.meta = tx.Bucket(jobsBucket), tx.Bucket(endedBucket), tx.Bucket(totalsBucket), tx.Bucket(feedBucket), tx.Bucket(metaBucket)
	c.feed.FillPercent = 1 // it only grows at its end
	return c, err
}

func idPrefix(id string) []byte { return append(binary.AppendUvarint(nil, uint64(len(id))), id...) }

func jobKey(k Key) []byte { return binary.BigEndian.AppendUint64(idPrefix(k.ID), uint64(k.Started)) }

func endedKey(r *Record) []byte {
	return append(binary.BigEndian.AppendUint32(nil, uint32(r.day())), jobKey(r.Key)...)
}

func endedValue(r *Record) []byte {
	if r.Number == 0 {
		return []byte{}
	}
	return binary.AppendUvarint(nil, uint64(r.Number))
}

func placeKey(place uint64) []byte { return binary.BigEndian.AppendUint64(nil, place) }

func (c *change) putAll(records []Record) error {
	for _, r := range records {
		if err := c.put(r); err != nil {
			return err
		}
	}
	return nil
}

// put keeps a record, unless it has one as good. The totals of a sealed day may have it already.
func (c *change) put(r Record) error {
	key := jobKey(r.Key)
	var old *storedRecord
	if err := get(c.jobs, key, &old); err != nil {
		return err
	}
	if r.day() <= c.Sealed || old != nil && !r.better(&old.Record) {
		return nil
	}
	if old == nil && c.Bytes > c.maxBytes && r.day() == c.oldestDay() {
		c.refused = append(c.refused, r.Ended)
		return nil
	}
	if err := c.countJob(key, &r); err != nil { // before the removal, since a cursor cannot go back over an emptied page
		return err
	}
	if old != nil {
		if err := errors.Join(c.count(&old.Record, -1), c.remove(old)); err != nil {
			return err
		}
	}
	place, err := c.publish('j', key)
	return errors.Join(err, c.store(&storedRecord{Place: place, Record: r}), c.ended.Put(endedKey(&r), endedValue(&r)), c.count(&r, 1))
}

// store leaves the totals as they are.
func (c *change) store(stored *storedRecord) error {
	key := jobKey(stored.Record.Key)
	value := withChecksum(key, encode(stored))
	c.Bytes += len(value) - len(c.jobs.Get(key))
	return c.jobs.Put(key, value)
}

// remove leaves the totals as they are.
func (c *change) remove(stored *storedRecord) error {
	key := jobKey(stored.Record.Key)
	c.Bytes -= len(c.jobs.Get(key))
	return errors.Join(c.jobs.Delete(key), c.ended.Delete(endedKey(&stored.Record)), c.feed.Delete(placeKey(stored.Place)))
}

// oldestDay returns that of the records, or 0.
func (c *change) oldestDay() Day {
	key, _ := c.ended.Cursor().First()
	if key == nil {
		return 0
	}
	return Day(binary.BigEndian.Uint32(key))
}

func (c *change) prune() error {
	days := c.days()
	if len(days) > JobDays {
		if err := c.seal(days[len(days)-JobDays-1]); err != nil {
			return err
		}
	}
	for _, day := range days[:max(len(days)-1, 0)] {
		if c.Bytes <= c.maxBytes {
			break
		}
		if err := c.seal(day); err != nil {
			return err
		}
	}
	return c.dropTotals(days[:max(len(days)-totalDays, 0)])
}

// seal drops the records up to a day. From then on others copy those days' totals in their place.
func (c *change) seal(last Day) error {
	if last <= c.Sealed {
		return nil
	}
	for _, day := range c.days() {
		if c.Sealed < day && day <= last {
			if err := c.publishTotals(day); err != nil {
				return err
			}
		}
	}
	c.Sealed = last
	// Seeking from the start each time would pass all the pages that have been emptied.
	var keys [][]byte
	cursor := c.ended.Cursor()
	for key, _ := cursor.First(); key != nil && Day(binary.BigEndian.Uint32(key)) <= last; key, _ = cursor.Next() {
		keys = append(keys, bytes.Clone(key[4:]))
	}
	for _, key := range keys {
		var stored storedRecord
		if err := errors.Join(get(c.jobs, key, &stored), c.remove(&stored)); err != nil {
			return err
		}
	}
	return nil
}

// records returns a job's last runs, the newest first.
func (a *archive) records(id string, most int) (records []Record, _ error) {
	err := a.db.View(func(tx *bbolt.Tx) error {
		cursor, prefix := tx.Bucket(jobsBucket).Cursor(), idPrefix(id)
		cursor.Seek(jobKey(Key{id, -1})) // past them all
		for key, value := cursor.Prev(); bytes.HasPrefix(key, prefix) && len(records) < most; key, value = cursor.Prev() {
			var stored storedRecord
			if err := decodeValue(key, value, &stored); err != nil {
				return err
			}
			records = append(records, stored.Record)
		}
		return nil
	})
	return records, err
}

// save takes all the ended jobs that the archive lacks, and nil for no book. It returns how many there was no room for.
func (a *archive) save(records []Record, book [][]byte) (refused int, _ error) {
	var followed int64
	a.locked(func() { followed = a.followed })
	err := a.update(func(c *change) error {
		err := c.putAll(records)
		c.Written, refused = followed, len(c.refused)
		if err != nil || book == nil {
			return err
		}
		return putBook(c.meta.Tx(), book)
	})
	if err == nil {
		a.locked(func() { a.written = followed })
	}
	return refused, err
}

func putBook(tx *bbolt.Tx, pieces [][]byte) error {
	_ = tx.DeleteBucket(bookBucket) // there may be none
	bucket, err := tx.CreateBucket(bookBucket)
	if err != nil {
		return err
	}
	bucket.FillPercent = 1
	for i, piece := range pieces {
		key := placeKey(uint64(i))
		if err := bucket.Put(key, withChecksum(key, piece)); err != nil {
			return err
		}
	}
	return nil
}

// book returns the one that was last saved, or an empty one.
func (a *archive) book() (*Book, error) {
	book := new(Book)
	err := a.db.View(func(tx *bbolt.Tx) error {
		bucket := tx.Bucket(bookBucket)
		if bucket == nil {
			return nil
		}
		return bucket.ForEach(func(place, piece []byte) error {
			if bytes.Equal(place, placeKey(0)) {
				return decodeValue(place, piece, book)
			}
			r := new(run)
			book.Runs = append(book.Runs, r)
			return decodeValue(place, piece, r)
		})
	})
	return book.index(), err
}
