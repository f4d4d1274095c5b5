package joblog

import (
	"cmp"
	"iter"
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

// failure is the first error of a transaction, which is then rolled back. What follows it may work on zeros.
type failure struct{ err error }

func (f *failure) fail(err error) { f.err = cmp.Or(f.err, err) }

// table holds values in CBOR. It is Plain in a file of format 1.
type table struct {
	boltfile.Table
	*failure
}

func (t table) put(key, data []byte) { t.fail(t.Put(key, data)) }

func (t table) delete(key []byte) { t.fail(t.Delete(key)) }

// data checks a value that a cursor has found.
func (t table) data(key, value []byte) []byte {
	data, err := t.Unwrap(key, value)
	t.fail(err)
	return data
}

// read decodes such a value, and returns its length. It leaves v as it is if there is no value.
func (t table) read(key, value []byte, v any) (size int) {
	data := t.data(key, value)
	if data == nil {
		return 0
	}
	if err := decoder.Unmarshal(data, v); err != nil {
		t.fail(boltfile.Damaged("%w", err))
	}
	return len(data)
}

// get is read for the value under a key.
func (t table) get(key []byte, v any) (size int) { return t.read(key, t.Bucket.Get(key), v) }

// from yields the entries from a key on, until the transaction fails.
func (t table) from(first []byte) iter.Seq2[[]byte, []byte] {
	return func(yield func(key, value []byte) bool) {
		cursor := t.Bucket.Cursor()
		for key, value := cursor.Seek(first); key != nil && t.err == nil && yield(key, value); {
			key, value = cursor.Next()
		}
	}
}
