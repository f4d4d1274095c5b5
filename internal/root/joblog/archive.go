package joblog

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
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
)

// The buckets. Numbers in keys are big-endian.
var (
	jobsBucket   = []byte("jobs")   // jobKey to storedRecord
	endedBucket  = []byte("ended")  // the day, then jobKey, to nothing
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

	Cursors map[int]Cursor // how far each other root's feed has been copied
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
}

// Names are stored as given, so the decoder takes any bytes as text.
var decoder, _ = cbor.DecOptions{MaxArrayElements: math.MaxInt32, MaxMapPairs: math.MaxInt32, UTF8: cbor.UTF8DecodeInvalid}.DecMode()

func encode(v any) []byte {
	data, _ := cbor.Marshal(v) // this package's types always encode
	return data
}

// decode leaves v as it is if there are no data.
func decode(data []byte, v any) error {
	if data == nil {
		return nil
	}
	if err := decoder.Unmarshal(data, v); err != nil {
		return fmt.Errorf("%w: %w", errDamaged, err)
	}
	return nil
}

func openArchive(path string) (*archive, error) {
	db, err := bbolt.Open(path, 0o600, &bbolt.Options{Timeout: time.Second, FreelistType: bbolt.FreelistMapType})
	if err != nil {
		return nil, err
	}
	a := &archive{db, maxBytes}
	if err := a.update(func(*change) error { return nil }); err != nil {
		return nil, errors.Join(err, db.Close())
	}
	return a, nil
}

// change is one transaction that writes.
type change struct {
	head
	jobs, ended, totals, feed, meta *bbolt.Bucket

	maxBytes int
	edited   map[totalsKey]*storedTotals // are written at the end
	refused  int                         // records that there was no room for
}

func (a *archive) update(edit func(*change) error) error {
	return a.db.Update(func(tx *bbolt.Tx) error {
		c := &change{maxBytes: a.maxBytes, edited: map[totalsKey]*storedTotals{}}
		if err := c.begin(tx); err != nil {
			return err
		}
		if err := edit(c); err != nil {
			return err
		}
		if err := errors.Join(c.writeTotals(), c.prune(), c.writeTotals()); err != nil {
			return err
		}
		return c.meta.Put(headKey, encode(c.head))
	})
}

func (c *change) begin(tx *bbolt.Tx) error {
	var errs []error
	open := func(name []byte) *bbolt.Bucket {
		bucket, err := tx.CreateBucketIfNotExists(name)
		errs = append(errs, err)
		return bucket
	}
	c.jobs, c.ended, c.totals, c.feed, c.meta = open(jobsBucket), open(endedBucket), open(totalsBucket), open(feedBucket), open(metaBucket)
	if err := errors.Join(errs...); err != nil {
		return err
	}
	c.feed.FillPercent = 1 // it only grows at its end
	c.head = head{Format: format, ID: rand.Uint64(), Cursors: map[int]Cursor{}}
	if err := decode(c.meta.Get(headKey), &c.head); err != nil {
		return err
	}
	if c.Format != format {
		return fmt.Errorf("the file has format %d, and this version reads format %d", c.Format, format)
	}
	return nil
}

func idPrefix(id string) []byte { return append(binary.AppendUvarint(nil, uint64(len(id))), id...) }

func jobKey(k Key) []byte { return binary.BigEndian.AppendUint64(idPrefix(k.ID), uint64(k.Started)) }

func endedKey(r *Record) []byte {
	return append(binary.BigEndian.AppendUint32(nil, uint32(r.day())), jobKey(r.Key)...)
}

func placeKey(place uint64) []byte { return binary.BigEndian.AppendUint64(nil, place) }

// put keeps a record, unless it has one as good. The totals of a sealed day may have it already.
func (c *change) put(r Record) error {
	key := jobKey(r.Key)
	var old *storedRecord
	if err := decode(c.jobs.Get(key), &old); err != nil {
		return err
	}
	if r.day() <= c.Sealed || old != nil && !r.better(&old.Record) {
		return nil
	}
	if old == nil && c.Bytes > c.maxBytes && r.day() == c.oldestDay() {
		c.refused++
		return nil
	}
	if old != nil {
		if err := errors.Join(c.count(&old.Record, -1), c.remove(old)); err != nil {
			return err
		}
	}
	place, err := c.publish('j', key)
	value := encode(storedRecord{Place: place, Record: r})
	c.Bytes += len(value)
	return errors.Join(err, c.jobs.Put(key, value), c.ended.Put(endedKey(&r), []byte{}), c.count(&r, 1))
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
		if err := errors.Join(decode(c.jobs.Get(key), &stored), c.remove(&stored)); err != nil {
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
			if err := decode(value, &stored); err != nil {
				return err
			}
			records = append(records, stored.Record)
		}
		return nil
	})
	return records, err
}

// save takes nil for no book, and returns how many records there was no room for.
func (a *archive) save(records []Record, book [][]byte) (refused int, _ error) {
	err := a.update(func(c *change) error {
		for _, r := range records {
			if err := c.put(r); err != nil {
				return err
			}
		}
		refused = c.refused
		if book == nil {
			return nil
		}
		return putBook(c.meta.Tx(), book)
	})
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
		if err := bucket.Put(placeKey(uint64(i)), piece); err != nil {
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
				return decode(piece, book)
			}
			r := new(run)
			book.Runs = append(book.Runs, r)
			return decode(piece, r)
		})
	})
	return book.index(), err
}
