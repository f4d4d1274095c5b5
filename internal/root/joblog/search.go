package joblog

import (
	"encoding/binary"
	"errors"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"wattlease/internal/root/billing"
	"wattlease/internal/root/boltfile"
)

// sievesAtOnce is how many cores one search may use.
const sievesAtOnce = 4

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

// Sift shows take one day's records, one at a time and in no order. A day's would take gigabytes together. Decoding takes most
// of the time, so mayFit first sees each record's start and its CBOR. That is called from several goroutines at once.
type Sift func(day Day, mayFit func(started int64, encoded []byte) bool, take func(*billing.Record)) error

var errMoved = errors.New("a record has been corrected into another day")

// Search lets read sift any days, and returns its error. Records are saved meanwhile, and one that goes to
// another day could be found in both or in neither. So read then starts again. Call AwaitWhole first.
func (k *Keeper) Search(read func(Extent, Sift) error) error {
	for {
		extent, err := k.Extent()
		if err == nil {
			err = read(extent, func(day Day, mayFit func(int64, []byte) bool, take func(*billing.Record)) error {
				return k.sift(extent.Moved, day, mayFit, take)
			})
		}
		if !errors.Is(err, errMoved) {
			return err
		}
	}
}

func (k *Keeper) sift(moved []billing.Record, day Day, mayFit func(int64, []byte) bool, take func(*billing.Record)) error {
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
		var sieves errgroup.Group
		keys := c.endedOn(day)
		for i := range sievesAtOnce {
			jobs, cursor := table{c.jobs.Table, new(failure)}, c.jobs.Bucket.Cursor() // a cursor only reads, once it is made
			sift := func() error {
				for _, key := range keys[i*len(keys)/sievesAtOnce : (i+1)*len(keys)/sievesAtOnce] {
					_, value := cursor.Seek(key)
					if _, encoded := splitStored(jobs.data(key, value)); mayFit(int64(binary.BigEndian.Uint64(key[len(key)-8:])), encoded) {
						var stored storedRecord
						if jobs.read(key, value, &stored); jobs.err == nil {
							takeInTurn(stored.asSaved())
						}
					}
				}
				return jobs.err
			}
			sieves.Go(func() error { return boltfile.Guard(sift) })
		}
		c.fail(sieves.Wait())
		c.fail(c.Lacks.check())
	})
	if err == nil && outdated {
		return errMoved
	}
	return err
}
