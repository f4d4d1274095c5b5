package joblog

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"

	"go.etcd.io/bbolt"
)

// bbolt checks none of its pages' contents, so a changed byte would be billed and then copied to the other roots. Each value
// therefore begins with a checksum of its key and itself. That takes the form of a CBOR tag, which a decoder skips, so versions
// with and without checksums read each other's files.
const (
	tagOf8Bytes = 0xdb
	tagBytes    = 9
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// tagFor sets a high bit, so that the number is none of those that CBOR gives a meaning.
func tagFor(key, data []byte) uint64 {
	return 1<<32 | uint64(crc32.Update(crc32.Checksum(key, castagnoli), castagnoli, data))
}

// withChecksum returns what is stored under a key.
func withChecksum(key, data []byte) []byte {
	return append(binary.BigEndian.AppendUint64([]byte{tagOf8Bytes}, tagFor(key, data)), data...)
}

func checkValue(key, value []byte) error {
	if len(value) > tagBytes && value[0] == tagOf8Bytes && binary.BigEndian.Uint64(value[1:]) != tagFor(key, value[tagBytes:]) {
		return fmt.Errorf("%w: a checksum is wrong", errDamaged)
	}
	return nil
}

// decodeValue leaves v as it is if there is no value.
func decodeValue(key, value []byte, v any) error {
	if err := checkValue(key, value); err != nil || value == nil {
		return err
	}
	if err := decoder.Unmarshal(value, v); err != nil {
		return fmt.Errorf("%w: %w", errDamaged, err)
	}
	return nil
}

func get(bucket *bbolt.Bucket, key []byte, v any) error { return decodeValue(key, bucket.Get(key), v) }

func put(bucket *bbolt.Bucket, key []byte, v any) error {
	return bucket.Put(key, withChecksum(key, encode(v)))
}

// scrub finds damage in what nobody reads, while the other roots' copies are still whole.
func (a *archive) scrub() error {
	return a.db.View(func(tx *bbolt.Tx) error {
		if err := tx.Bucket(jobsBucket).ForEach(checkValue); err != nil {
			return err
		}
		return tx.Bucket(totalsBucket).ForEach(checkValue)
	})
}
