package wire

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"reflect"
	"testing"
	"time"

	"wattlease/internal/base/datasheet"
	"wattlease/internal/protocol/lease"
)

func pack(m Message) []byte { return new(Encoder).AppendPacked(nil, m) }

// leaves returns the numbers, flags, names and lists in a value.
func leaves(v reflect.Value) (all []reflect.Value) {
	switch {
	case v.Type() == reflect.TypeFor[Dating](): // its parts count only together
		return []reflect.Value{v}
	case v.Kind() == reflect.Struct:
		for _, field := range v.Fields() {
			all = append(all, leaves(field)...)
		}
	case v.Kind() == reflect.Array:
		for i := range v.Len() {
			all = append(all, leaves(v.Index(i))...)
		}
	default:
		all = append(all, v)
	}
	return all
}

// A few fields are set at a time, to numbers of all widths, so that each is packed beside its neighbours and also overflows.
func TestAPackedMessageSaysWhatThePlainOneDoes(t *testing.T) {
	f := filler{rand.New(rand.NewPCG(1, 2))}
	var d Decoder // reused, so that nothing of one message may show in the next
	const tries = 20_000
	packed := 0
	for range tries {
		var timing datasheet.Timing
		for _, part := range leaves(reflect.ValueOf(&timing).Elem()) {
			part.SetInt(int64(f.upTo(1<<17-1)) * int64(time.Millisecond) * int64(f.random.IntN(2)))
		}
		for _, m := range []Message{&Report{}, &Grant{Timing: timing}} {
			for _, leaf := range leaves(reflect.ValueOf(m).Elem()) {
				if f.random.IntN(12) == 0 {
					f.fill(leaf)
				}
			}
			data := pack(m)
			packed += int(data[0] / packedMark)
			if got, err := d.Decode(data); err != nil || !bytes.Equal(encode(got), encode(m)) {
				t.Fatalf("%+v came back as %+v, %v", m, got, err)
			}
		}
	}
	if packed < tries/2 || packed > tries*3/2 {
		t.Errorf("%d of %d messages were packed", packed, 2*tries)
	}
}

func TestAPackedMessageIsPeekedAtLikeAnyAndNeedsItsWholeBlock(t *testing.T) {
	for m, afterBlock := range map[Message]int{&Report{Node: "n1", Serial: 3}: 3, &Grant{Node: "n1", Serial: 3}: 1} {
		data := pack(m)
		if route, node, err := Peek(data); data[0] < packedMark || err != nil || route.Kind != m.Route().Kind || route.Serial != 3 || string(node) != "n1" {
			t.Errorf("%x is taken for %+v of %s, %v", data, route, node, err)
		}
		if _, err := new(Decoder).Decode(data[:len(data)-afterBlock-1]); !errors.Is(err, ErrMalformed) {
			t.Errorf("a %T that is cut short: %v", m, err)
		}
	}
	if _, err := new(Decoder).Decode([]byte{byte(KindCall) + packedMark, 0}); !errors.Is(err, ErrUnknownKind) {
		t.Errorf("a packed call: %v", err)
	}
}

// A recovery takes its revision from the date, at 100,000 a second, and so do all fences and floors after it.
func TestMessagesAreStillPackedAfterARecovery(t *testing.T) {
	epoch := uint64(time.Date(2100, time.January, 1, 0, 0, 0, 0, time.UTC).Unix())
	fence := lease.Fence{Epoch: epoch, Revision: epoch * 100_000}
	for _, m := range []Message{&Report{Fence: fence, FloorVersion: fence.Revision}, &Grant{Fence: fence, FloorVersion: fence.Revision}} {
		if pack(m)[0] < packedMark {
			t.Errorf("%+v was not packed", m)
		}
	}
}
