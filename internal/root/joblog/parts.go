package joblog

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"

	"go.etcd.io/bbolt"

	"wattlease/internal/base/jobid"
)

// Parts returns the ids of the tasks or components that a name stands for, whether they run or have ended.
func (k *Keeper) Parts(name string) ([]string, error) {
	var unstored []Record
	k.withBook(func(b *Book, _ int64) {
		for _, r := range b.Runs {
			unstored = append(unstored, Record{Key: r.Key, Number: r.Number})
		}
		unstored = append(unstored, k.unwritten...)
	})
	return answer(k, func(a *archive) (ids []string, _ error) {
		err := a.db.View(func(tx *bbolt.Tx) error {
			ids = jobid.Parts(name, func(yield func(string, uint32) bool) { yieldParts(unstored, tx.Bucket(endedBucket), yield) })
			return nil
		})
		return ids, err
	})
}

// yieldParts yields the id and the Number of some records, and of the stored ones that may be parts. It decodes none of those.
func yieldParts(records []Record, ended *bbolt.Bucket, yield func(string, uint32) bool) {
	const daySize, startSize = 4, 8 // They lie around the id and its length; see endedKey.
	more := !slices.ContainsFunc(records, func(r Record) bool { return !yield(r.ID, r.Number) })
	cursor := ended.Cursor()
	for key, value := cursor.First(); more && key != nil; key, value = cursor.Next() {
		_, lengthSize := binary.Uvarint(key[daySize:])
		id := key[daySize+lengthSize : len(key)-startSize]
		if number, _ := binary.Uvarint(value); number != 0 || bytes.ContainsAny(id, "_+") {
			more = yield(string(id), uint32(number))
		}
	}
}

// Add counts another run's time, energy and throttling in r.
func (r *Record) Add(other *Record) {
	r.Started, r.Ended, r.EndGuessed = min(r.Started, other.Started), max(r.Ended, other.Ended), r.EndGuessed || other.EndGuessed
	a, b := r.Withheld, other.Withheld
	r.Withheld = Range{Least: a.Least + b.Least, Most: a.Most + b.Most, Known: (a.Known || r.Measured == 0) && (b.Known || other.Measured == 0)}
	r.Measured += other.Measured
	r.Sums.add(other.Sums, 1)
	for _, hold := range other.Holds {
		if i := slices.IndexFunc(r.Holds, func(h Hold) bool { return h.Code == hold.Code && h.Name == hold.Name }); i >= 0 {
			r.Holds[i].NodeMillis += hold.NodeMillis
		} else {
			r.Holds = append(r.Holds, hold)
		}
	}
	slices.SortStableFunc(r.Holds, func(a, b Hold) int { return cmp.Compare(b.NodeMillis, a.NodeMillis) })
}
