package joblog

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"math"
	"slices"

	"github.com/fxamacker/cbor/v2"
	"go.etcd.io/bbolt"

	"wattlease/internal/root/boltfile"
)

// Names are stored as given, so the decoder takes any bytes as text.
var decoder, _ = cbor.DecOptions{MaxArrayElements: math.MaxInt32, MaxMapPairs: math.MaxInt32, UTF8: cbor.UTF8DecodeInvalid}.DecMode()

func encode(v any) []byte {
	data, _ := cbor.Marshal(v) // this package's types always encode
	return data
}

func decode(data []byte, v any) error {
	if err := decoder.Unmarshal(data, v); err != nil {
		return damaged("%w", err)
	}
	return nil
}

func damaged(format string, args ...any) error {
	return fmt.Errorf("%w: %w", boltfile.ErrDamaged, fmt.Errorf(format, args...))
}

// table is a bucket in which damage shows. Bbolt checks no contents, so a changed bit would be billed, and then
// copied to the other roots. Each value therefore ends with a checksum of its key and itself. The bucket's
// sequence number holds the sum of those checksums, which shows an entry that has vanished.
type table struct {
	bucket *bbolt.Bucket
	plain  bool // it is in a file of format 1, which has no checksums and is only read
}

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

func checksum(key, data []byte) uint32 {
	return crc32.Update(crc32.Checksum(key, castagnoli), castagnoli, data)
}

// unwrap checks a stored value, and returns its data and its checksum.
func (t table) unwrap(key, value []byte) (data []byte, sum uint32, _ error) {
	if t.plain || value == nil {
		return value, 0, nil
	}
	end := len(value) - crc32.Size
	if end < 0 || binary.BigEndian.Uint32(value[end:]) != checksum(key, value[:end]) {
		return nil, 0, damaged("the checksum under the key %.40q is wrong", key)
	}
	return value[:end], binary.BigEndian.Uint32(value[end:]), nil
}

// read decodes a value that a cursor has found, and returns its length. It leaves v as it is if there is no value.
func (t table) read(key, value []byte, v any) (size int, _ error) {
	data, _, err := t.unwrap(key, value)
	if data == nil {
		return 0, err
	}
	return len(data), decode(data, v)
}

// get is read for the value under a key.
func (t table) get(key []byte, v any) (size int, _ error) { return t.read(key, t.bucket.Get(key), v) }

func (t table) put(key, data []byte) error {
	sum := checksum(key, data)
	return errors.Join(t.replaceSum(key, sum), t.bucket.Put(key, binary.BigEndian.AppendUint32(slices.Clip(data), sum)))
}

func (t table) delete(key []byte) error {
	return errors.Join(t.replaceSum(key, 0), t.bucket.Delete(key))
}

func (t table) replaceSum(key []byte, sum uint32) error {
	_, old, err := t.unwrap(key, t.bucket.Get(key))
	return errors.Join(err, t.bucket.SetSequence(t.bucket.Sequence()-uint64(old)+uint64(sum)))
}

// verify checks every entry, that none is missing, and that a search finds each.
func (t table) verify() error {
	var total uint64
	search := t.bucket.Cursor()
	err := t.bucket.ForEach(func(key, value []byte) error {
		if found, _ := search.Seek(key); !slices.Equal(found, key) {
			return damaged("the key %.40q is out of place", key)
		}
		_, sum, err := t.unwrap(key, value)
		total += uint64(sum)
		return err
	})
	if err == nil && !t.plain && total != t.bucket.Sequence() {
		return damaged("entries are missing")
	}
	return err
}
