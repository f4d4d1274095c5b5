package joblog

import (
	"encoding/binary"
	"slices"

	"golang.org/x/sync/errgroup"

	"wattlease/internal/root/billing"
	"wattlease/internal/root/boltfile"
)

// sievesAtOnce is how many cores one search may use.
const sievesAtOnce = 4

// Extent says which records of jobs an archive has.
type Extent struct {
	Days   []Day // that have any, in order
	Sealed Day   // the days up to this one have only totals
	Lost   []Period
	Moved  []billing.Record // those whose ends have been corrected into another day
}

// Extent describes the archive. Call AwaitWhole first.
func (k *Keeper) Extent() (extent Extent, _ error) {
	err := k.view(func(c *contents) {
		extent = Extent{slices.DeleteFunc(c.days(), func(day Day) bool { return day <= c.Sealed }), c.Sealed, c.Lacks.Periods, c.moved()}
		c.fail(c.Lacks.check())
	})
	return extent, err
}

// Sift returns those of one day's records that keep accepts. Decoding takes most of the time, so mayKeep first sees
// each record's start and its CBOR. Both are called from several goroutines at once. Call AwaitWhole first.
func (k *Keeper) Sift(day Day, mayKeep func(started int64, encoded []byte) bool, keep func(*billing.Record) bool) ([]billing.Record, error) {
	var kept [sievesAtOnce][]billing.Record
	err := k.view(func(c *contents) {
		var sieves errgroup.Group
		keys := c.endedOn(day)
		for i := range sievesAtOnce {
			jobs, cursor := table{c.jobs.Table, new(failure)}, c.jobs.Bucket.Cursor() // a cursor only reads, once it is made
			sift := func() error {
				for _, key := range keys[i*len(keys)/sievesAtOnce : (i+1)*len(keys)/sievesAtOnce] {
					_, value := cursor.Seek(key)
					if _, encoded := splitStored(jobs.data(key, value)); mayKeep(int64(binary.BigEndian.Uint64(key[len(key)-8:])), encoded) {
						var stored storedRecord
						if jobs.read(key, value, &stored); keep(&stored.Record) {
							kept[i] = append(kept[i], stored.asSaved())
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
	return slices.Concat(kept[:]...), err
}
