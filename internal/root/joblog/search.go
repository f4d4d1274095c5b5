package joblog

import (
	"bytes"
	"encoding/binary"
	"errors"
	"slices"
	"sync"

	"wattlease/internal/root/billing"
)

// sievesAtOnce is how many cores one search may use.
const sievesAtOnce = 4

// Extent says which records of jobs an archive has.
type Extent struct {
	Days   []Day // that have any, in order
	Sealed Day   // the days up to this one have only totals
	Lost   []Period
}

// Extent describes the archive. Call AwaitWhole first.
func (k *Keeper) Extent() (extent Extent, _ error) {
	err := k.view(func(c *contents) error {
		extent = Extent{slices.DeleteFunc(c.days(), func(day Day) bool { return day <= c.Sealed }), c.Sealed, c.Lacks.Periods}
		return c.Lacks.check()
	})
	return extent, err
}

// Sift returns those of one day's records that keep accepts. Decoding takes most of the time, so mayKeep first sees
// each record's start and its CBOR. Both are called from several goroutines at once. Call AwaitWhole first.
func (k *Keeper) Sift(day Day, mayKeep func(started int64, encoded []byte) bool, keep func(*billing.Record) bool) ([]billing.Record, error) {
	var kept [sievesAtOnce][]billing.Record
	var failures [sievesAtOnce]error
	err := k.view(func(c *contents) error {
		var keys [][]byte
		cursor, prefix := c.ended.Bucket.Cursor(), binary.BigEndian.AppendUint32(nil, uint32(day))
		for key, _ := cursor.Seek(prefix); bytes.HasPrefix(key, prefix); key, _ = cursor.Next() {
			keys = append(keys, key[len(prefix):])
		}
		var sieves sync.WaitGroup
		for i := range sievesAtOnce {
			share, jobs := keys[i*len(keys)/sievesAtOnce:(i+1)*len(keys)/sievesAtOnce], c.jobs.Bucket.Cursor() // a cursor only reads, once it is made
			sift := func() error {
				for _, key := range share {
					_, value := jobs.Seek(key)
					data, err := c.jobs.Unwrap(key, value)
					if _, encoded := splitStored(data); err == nil && !mayKeep(int64(binary.BigEndian.Uint64(key[len(key)-8:])), encoded) {
						continue
					}
					var stored storedRecord
					if _, err := c.jobs.read(key, value, &stored); err != nil {
						return err
					}
					if keep(&stored.Record) {
						kept[i] = append(kept[i], stored.Record)
					}
				}
				return nil
			}
			sieves.Go(func() { failures[i] = guard(sift) })
		}
		sieves.Wait()
		return errors.Join(append(failures[:], c.Lacks.check())...)
	})
	return slices.Concat(kept[:]...), err
}
