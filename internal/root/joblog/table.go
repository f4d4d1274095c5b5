package joblog

import (
	"math"

	"github.com/fxamacker/cbor/v2"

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
		return boltfile.Damaged("%w", err)
	}
	return nil
}

// table holds values in CBOR. It is Plain in a file of format 1.
type table struct{ boltfile.Table }

// read decodes a value that a cursor has found, and returns its length. It leaves v as it is if there is no value.
func (t table) read(key, value []byte, v any) (size int, _ error) {
	data, err := t.Unwrap(key, value)
	if data == nil {
		return 0, err
	}
	return len(data), decode(data, v)
}

// get is read for the value under a key.
func (t table) get(key []byte, v any) (size int, _ error) { return t.read(key, t.Bucket.Get(key), v) }
