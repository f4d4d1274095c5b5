package boltfile

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"slices"

	"go.etcd.io/bbolt"
)

// Damaged returns an error that wraps ErrDamaged.
func Damaged(format string, args ...any) error {
	return fmt.Errorf("%w: %w", ErrDamaged, fmt.Errorf(format, args...))
}

// Table is a bucket in which damage shows. Bbolt checks no contents, so a changed bit would be believed, and then
// copied to the other roots. Each value therefore ends with a checksum of its key and itself. The bucket's
// sequence number holds the sum of those checksums, which shows an entry that has vanished.
type Table struct {
	Bucket *bbolt.Bucket
	Plain  bool // it has no checksums, and is only read
}

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

func checksum(key, data []byte) uint32 {
	return crc32.Update(crc32.Checksum(key, castagnoli), castagnoli, data)
}

// Unwrap checks a stored value, and returns its data.
func (t Table) Unwrap(key, value []byte) ([]byte, error) {
	data, _, err := t.unwrap(key, value)
	return data, err
}

// unwrap checks a stored value, and returns its data and its checksum.
func (t Table) unwrap(key, value []byte) (data []byte, sum uint32, _ error) {
	if t.Plain || value == nil {
		return value, 0, nil
	}
	end := len(value) - crc32.Size
	if end < 0 || binary.BigEndian.Uint32(value[end:]) != checksum(key, value[:end]) {
		return nil, 0, Damaged("the checksum under the key %.40q is wrong", key)
	}
	return value[:end], binary.BigEndian.Uint32(value[end:]), nil
}

// Put stores data under a key.
func (t Table) Put(key, data []byte) error { return errors.Join(t.dropSum(key), t.Add(key, data)) }

// Add is Put for a key that the table does not have. It saves a search.
func (t Table) Add(key, data []byte) error {
	sum := checksum(key, data)
	return errors.Join(t.Bucket.SetSequence(t.Bucket.Sequence()+uint64(sum)), t.Bucket.Put(key, binary.BigEndian.AppendUint32(slices.Clip(data), sum)))
}

// Delete removes a key, if it is there.
func (t Table) Delete(key []byte) error {
	return errors.Join(t.dropSum(key), t.Bucket.Delete(key))
}

func (t Table) dropSum(key []byte) error {
	_, old, err := t.unwrap(key, t.Bucket.Get(key))
	return errors.Join(err, t.Bucket.SetSequence(t.Bucket.Sequence()-uint64(old)))
}

// Verify checks every entry, that none is missing, and that a search finds each.
func (t Table) Verify() error {
	var total uint64
	search := t.Bucket.Cursor()
	err := t.Bucket.ForEach(func(key, value []byte) error {
		if found, _ := search.Seek(key); !slices.Equal(found, key) {
			return Damaged("the key %.40q is out of place", key)
		}
		_, sum, err := t.unwrap(key, value)
		total += uint64(sum)
		return err
	})
	if err == nil && !t.Plain && total != t.Bucket.Sequence() {
		return Damaged("entries are missing")
	}
	return err
}
