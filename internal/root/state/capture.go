package state

import (
	"bytes"
	"slices"

	"github.com/fxamacker/cbor/v2"

	"wattlease/internal/root/billing"
)

// Snapshot encodes the state. That takes too long for a root's loop.
func (s *State) Snapshot() []byte { return s.Capture()() }

// Capture begins a snapshot. The function that it returns finishes that, and may be called once, while later entries are applied.
// It encodes the jobs and the book, which are most of the work on a busy machine.
func (s *State) Capture() (finish func() []byte) {
	const bookSize, runSize = 64 << 10, 1000 // a guess, to save a copy
	img := image{Format: s.Format()}
	for _, section := range sections {
		section.store(s, &img)
	}
	jobs, room := img.Jobs, img.roomNeeded()
	img.Jobs, img.Bills.Head.Clock = nil, s.head.Clock // each keeps a place, but for a book that is empty
	bills := ReadBook(s, captureBook)
	data := encodeInto(room+bookSize+runSize*len(jobs), img)
	return func() []byte {
		book := bills()
		if book.flooded {
			book.Packed, book.Runs, book.room = packRuns(book.Runs), nil, book.room/4
		}
		return replaceField(replaceField(data, "Jobs", encode(jobs)), "Bills", encodeInto(book.room, book))
	}
}

// capturedBook is stored just as a billing.Image is.
type capturedBook struct {
	Head cbor.RawMessage
	Runs []billing.Run

	Packed [][]byte `cbor:",omitempty"`

	room    int
	flooded bool
}

func captureBook(book *billing.Book) capturedBook {
	img := book.Image()
	return capturedBook{Head: encode(img.Head), Runs: billing.Cloned(img.Runs), room: img.RoomNeeded(), flooded: book.Format7 && book.IsLarge()}
}

// encodeInto takes enough room at once. Growing a buffer this large would hold up the whole process, for as long
// as the other roots wait before they elect a new leader.
func encodeInto(room int, v any) []byte {
	buffer := bytes.NewBuffer(make([]byte, 0, room))
	return must(buffer, encoder.MarshalToBuffer(v, buffer)).Bytes()
}

// replaceField gives an encoded image another value for a field, if it has that.
func replaceField(data []byte, field string, value []byte) []byte {
	const longMap = 0xb8 // the count of its fields follows in a byte of its own
	rest := data[1:]
	if data[0] == longMap {
		rest = data[2:]
	}
	for len(rest) > 0 {
		var name string
		old := must(decoder.UnmarshalFirst(rest, &name))
		if rest = must(decoder.UnmarshalFirst(old, new(skipped))); name == field {
			return slices.Replace(data, len(data)-len(old), len(data)-len(rest), value...)
		}
	}
	return data
}

// skipped reads past a value.
type skipped struct{}

// UnmarshalCBOR implements cbor.Unmarshaler.
func (*skipped) UnmarshalCBOR([]byte) error { return nil }
