package joblog

import (
	"bytes"
	"encoding/binary"
	"errors"
	"math"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"wattlease/internal/root/billing"
	"wattlease/internal/root/boltfile"
)

const (
	// sievesAtOnce is how many cores one search may use.
	sievesAtOnce = 4
	// firstRound is about how many records are read before a search is asked again which it needs.
	firstRound, roundGrowth = 512, 16
)

// Extent says which records of jobs an archive has.
type Extent struct {
	Days     []Day // that have any, in order
	Sealed   Day   // the days up to this one have only totals
	Lost     []Period
	Unlisted []Period         // in which there was no room for records
	Moved    []billing.Record // those whose ends have been corrected into another day
}

// HasAllFrom reports whether every job that has ended on that day or later has its record.
func (e Extent) HasAllFrom(first Day) bool {
	reaches := func(p Period) bool { return p.Until > first.Time().UnixMilli() }
	return e.Sealed < first && !slices.ContainsFunc(slices.Concat(e.Lost, e.Unlisted), reaches)
}

// Extent describes the archive. Call AwaitWhole first.
func (k *Keeper) Extent() (extent Extent, _ error) {
	err := k.view(func(c *contents) {
		extent = Extent{slices.DeleteFunc(c.days(), func(day Day) bool { return day <= c.Sealed }), c.Sealed, c.Lacks.Periods, c.unlisted(), c.moved()}
		c.fail(c.Lacks.check())
	})
	return extent, err
}

// Sift shows take those of one day's records that pass a sieve, one at a time and roughly the newest first. A day's would take gigabytes together.
type Sift func(day Day, sieve Sieve, take func(*billing.Record)) error

// Sieve spares a search the records that it does not need. Either test may be nil.
type Sieve struct {
	// MayPlace sees a record's entry in the day's index, which lacks its start. It is never called beside
	// take, and its answer may turn to false as records are taken. So a page reads little more than its own records.
	MayPlace func(billing.Listing) bool

	// MayFit sees a record's start and its CBOR, since decoding takes most of the time. It is called from several goroutines at once.
	MayFit func(started int64, encoded []byte) bool
}

// indexed is a record's entry in the index of its day.
type indexed struct {
	key    []byte // a jobKey; it lasts as long as the transaction
	ended  int64  // as in its billing.Listing, or unindexed
	number uint64 // likewise
}

// unindexed stands for the end of a record that 0.6.0 has saved. Every page reads those.
const unindexed = math.MaxInt64

func indexValue(r *billing.Record) []byte {
	listed := r.Listing()
	return binary.AppendUvarint(binary.AppendUvarint(nil, uint64(listed.Ended)), listed.Number)
}

func (s Sieve) places(e indexed) bool {
	return s.MayPlace == nil || e.ended == unindexed || s.MayPlace(billing.Listing{Ended: e.ended, Number: e.number})
}

// indexOf returns the entries of a day that pass a sieve.
func (c *contents) indexOf(day Day, sieve Sieve) (entries []indexed) {
	prefix := binary.BigEndian.AppendUint32(nil, uint32(day))
	for key, value := range c.ended.from(prefix) {
		if !bytes.HasPrefix(key, prefix) {
			break
		}
		e := indexed{key: key[len(prefix):], ended: unindexed}
		if data := c.ended.data(key, value); len(data) > 0 {
			ended, size := binary.Uvarint(data)
			e.ended = int64(ended)
			e.number, _ = binary.Uvarint(data[max(size, 0):]) // the checksum has vouched for both
		}
		if sieve.places(e) {
			entries = append(entries, e)
		}
	}
	return entries
}

// takeNewest parts about so many entries from the rest, by a sample. Both keep the file's order, in which reading is three times as fast.
func takeNewest(entries []indexed, about int) (newest, rest []indexed) {
	if len(entries) <= about {
		return entries, nil
	}
	const samplesTaken = 32
	var sample []int64
	for i := 0; i < len(entries); i += about / samplesTaken {
		sample = append(sample, entries[i].ended)
	}
	slices.Sort(sample)
	oldest, rest := sample[len(sample)-samplesTaken], entries[:0]
	for _, e := range entries {
		if e.ended >= oldest {
			newest = append(newest, e)
		} else {
			rest = append(rest, e)
		}
	}
	return newest, rest
}

var errMoved = errors.New("a record has been corrected into another day")

// Search lets read sift any days, and returns its error. Records are saved meanwhile, and one that goes to
// another day could be found in both or in neither. So read then starts again. Call AwaitWhole first.
func (k *Keeper) Search(read func(Extent, Sift) error) error {
	for {
		extent, err := k.Extent()
		if err == nil {
			err = read(extent, func(day Day, sieve Sieve, take func(*billing.Record)) error {
				return k.sift(extent.Moved, day, sieve, take)
			})
		}
		if !errors.Is(err, errMoved) {
			return err
		}
	}
}

func (k *Keeper) sift(moved []billing.Record, day Day, sieve Sieve, take func(*billing.Record)) error {
	var taking sync.Mutex
	takeInTurn := func(r billing.Record) {
		taking.Lock()
		defer taking.Unlock()
		take(&r)
	}
	var outdated bool
	err := k.view(func(c *contents) {
		if outdated = !slices.EqualFunc(moved, c.moved(), func(a, b billing.Record) bool { return a.Number == b.Number }); outdated {
			return
		}
		for round, left := firstRound, c.indexOf(day, sieve); len(left) > 0 && c.err == nil; round *= roundGrowth {
			newest, rest := takeNewest(left, round)
			c.readAll(newest, sieve, takeInTurn)
			left = slices.DeleteFunc(rest, func(e indexed) bool { return !sieve.places(e) })
		}
		c.fail(c.Lacks.check())
	})
	if err == nil && outdated {
		return errMoved
	}
	return err
}

// readAll calls take from several goroutines.
func (c *contents) readAll(entries []indexed, sieve Sieve, take func(billing.Record)) {
	var sieves errgroup.Group
	for i := range sievesAtOnce {
		jobs, cursor := table{c.jobs.Table, new(failure)}, c.jobs.Bucket.Cursor() // a cursor only reads, once it is made
		sift := func() error {
			for _, e := range entries[i*len(entries)/sievesAtOnce : (i+1)*len(entries)/sievesAtOnce] {
				_, value := cursor.Seek(e.key)
				if _, encoded := splitStored(jobs.data(e.key, value)); sieve.MayFit == nil || sieve.MayFit(int64(binary.BigEndian.Uint64(e.key[len(e.key)-8:])), encoded) {
					var stored storedRecord
					if jobs.read(e.key, value, &stored); jobs.err == nil {
						take(stored.asSaved())
					}
				}
			}
			return jobs.err
		}
		sieves.Go(func() error { return boltfile.Guard(sift) })
	}
	c.fail(sieves.Wait())
}
