package wire

import (
	"bytes"
	"errors"
	"math"
	"math/rand/v2"
	"net/netip"
	"reflect"
	"slices"
	"strings"
	"testing"

	"wattlease/internal/base/power"
	"wattlease/internal/protocol/water"
)

// filler sets every field of a value, so that one which fields forgets is noticed.
type filler struct {
	random *rand.Rand // nil for the longest encoding
}

func (f filler) upTo(limit uint64) uint64 {
	if f.random == nil {
		return limit
	}
	return f.random.Uint64() >> f.random.IntN(64) & limit
}

func (f filler) fill(v reflect.Value) {
	switch p := v.Addr().Interface().(type) {
	case *power.Watts:
		*p = power.Watts(f.upTo(maxWatts - 1))
	case *water.Level:
		*p = water.Level(f.upTo(1<<20-1)) / 4
	case *water.Curve: // as steep as an enclave of 512 nodes at 1 MW each allows
		for i := range p {
			p[i] = p[max(0, i-1)] + int64(f.upTo(1<<29-1))
		}
	case *netip.AddrPort:
		*p = []netip.AddrPort{{}, netip.MustParseAddrPort("10.0.0.1:1"), {}, netip.MustParseAddrPort("[2001:db8::1]:65535")}[f.upTo(3)]
	case *float64:
		*p = float64(f.upTo(1<<20-1)) / 3
	case *string:
		*p = strings.Repeat("x", int(f.upTo(MaxName)))
	case *bool:
		*p = f.upTo(1) == 1
	default:
		f.fillKind(v)
	}
}

func (f filler) fillKind(v reflect.Value) {
	switch {
	case v.Kind() == reflect.Struct:
		for _, field := range v.Fields() {
			f.fill(field)
		}
	case v.Kind() == reflect.Slice:
		v.Set(reflect.MakeSlice(v.Type(), 2, 2))
		f.fill(v.Index(0))
		f.fill(v.Index(1))
	case v.CanInt():
		v.SetInt(int64(f.upTo(math.MaxUint64)))
	default:
		v.SetUint(f.upTo(math.MaxUint64))
	}
}

func filled[T any](f filler) *T {
	v := new(T)
	f.fill(reflect.ValueOf(v).Elem())
	return v
}

func (f filler) messages() []Message {
	return []Message{
		filled[Announce](f), filled[Call](f), filled[Report](f), filled[Grant](f), filled[Hello](f), filled[Welcome](f),
		filled[Summary](f), filled[Offer](f), filled[Revoke](f), filled[Roster](f), filled[Progress](f), filled[Readings](f),
	}
}

func encode(m Message) []byte { return new(Encoder).Append(nil, m) }

func TestEveryFieldSurvivesARoundTrip(t *testing.T) {
	f := filler{rand.New(rand.NewPCG(1, 2))}
	var d Decoder // reused, so that nothing of one message may show in the next
	if len(f.messages()) != len(d.messages)-1 {
		t.Fatal("a kind of message is not tested")
	}
	for range 300 {
		for _, m := range f.messages() {
			if got, err := d.Decode(encode(m)); err != nil || !reflect.DeepEqual(got, m) {
				t.Fatalf("%+v came back as %+v, %v", m, got, err)
			}
		}
	}
}

func TestLongestMessagesFit(t *testing.T) {
	for _, m := range (filler{}).messages() {
		if n := len(encode(m)); n > MaxMessage {
			t.Errorf("%T takes %d bytes", m, n)
		}
	}
}

func checkPages[T any, P item[T]](t *testing.T, f filler, message func([]T) Message) {
	t.Helper()
	items := make([]T, 512)
	for i := range items {
		items[i] = *filled[T](f)
	}
	var joined []T
	for first, page := range Pages[T, P](items) {
		if n := len(encode(message(page))); n > MaxMessage || int(first) != len(joined) || len(page) == 0 {
			t.Fatalf("the page of %T at %d, after %d items, has %d items in %d bytes", items, first, len(joined), len(page), n)
		}
		joined = append(joined, page...)
	}
	if !reflect.DeepEqual(joined, items) {
		t.Errorf("the pages of %T do not add up to the list", items)
	}
}

func TestPagesFitBesideTheLongestHeader(t *testing.T) {
	tenure, page := *filled[Tenure](filler{}), *filled[Page](filler{})
	for seed := range uint64(30) {
		f := filler{rand.New(rand.NewPCG(seed, 0))}
		if seed == 0 {
			f = filler{}
		}
		checkPages(t, f, func(p []Member) Message { return &Roster{Tenure: tenure, Page: page, Members: p} })
		checkPages(t, f, func(p []Step) Message { return &Progress{Tenure: tenure, Steps: p} })
		checkPages(t, f, func(p []Reading) Message { return &Readings{Tenure: tenure, Page: page, Nodes: p} })
	}
}

func TestMalformedMessagesAreRefused(t *testing.T) {
	bad := [][]byte{
		{0}, {255},
		encode(&Report{Want: -1}), encode(&Report{Draw: maxWatts + 1}),
		encode(&Offer{Level: water.Level(math.NaN())}),
		encode(&Summary{Wants: water.Curve{5, 4}}),
		encode(&Call{Node: strings.Repeat("x", MaxName+1)}),
	}
	for _, m := range (filler{}).messages() {
		whole := encode(m)
		for n := range whole {
			bad = append(bad, whole[:n])
		}
		bad = append(bad, append(slices.Clone(whole), 0))
	}
	var d Decoder
	for _, data := range bad {
		if m, err := d.Decode(data); !errors.Is(err, ErrMalformed) {
			t.Errorf("%x was taken for %+v", data, m)
		}
	}
}

func FuzzDecoder(f *testing.F) {
	for _, m := range (filler{rand.New(rand.NewPCG(1, 2))}).messages() {
		f.Add(encode(m))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		m, err := new(Decoder).Decode(data)
		if err != nil {
			return
		}
		canonical := encode(m)
		again, err := new(Decoder).Decode(canonical)
		if err != nil || !bytes.Equal(encode(again), canonical) {
			t.Fatalf("%+v does not survive a round trip: %v", m, err)
		}
	})
}
