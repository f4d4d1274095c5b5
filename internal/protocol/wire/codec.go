package wire

import (
	"encoding/binary"
	"errors"
	"iter"
	"math"
	"net/netip"
	"slices"
	"sync"

	"wattlease/internal/base/datasheet"
	"wattlease/internal/base/power"
	"wattlease/internal/protocol/lease"
	"wattlease/internal/protocol/water"
)

const (
	// MaxMessage is the longest encoding. With its seal it stays within 1,200 bytes.
	MaxMessage = 1150

	// MaxName is the longest name of a node or an enclave, in bytes.
	MaxName = 63

	// maxWatts keeps sums of decoded powers far from overflow.
	maxWatts = 1 << 40

	// maxRunningSum is reached after 36 years by a sum that gains a gigawatt each second.
	maxRunningSum = 1 << 60

	// pageBytes is what a list's items may take beside the rest of the longest message.
	pageBytes = MaxMessage - 317
)

// The reasons for which a Decoder refuses bytes.
var (
	ErrMalformed   = errors.New("malformed message")       // no Encoder writes them
	ErrUnknownKind = errors.New("unknown kind of message") // a later version's Encoder may
)

// Encoder encodes messages without allocating.
type Encoder struct{ c codec }

// Append appends m's encoding to buf.
func (e *Encoder) Append(buf []byte, m Message) []byte {
	e.c = codec{buf: append(buf, byte(m.Route().Kind)), start: len(buf)}
	m.fields(&e.c)
	return e.c.buf
}

// Decoder decodes messages into storage that it reuses.
//
// A message, and an item of a list, may gain fields at its end, and a set of flags
// may gain flags. An older Decoder skips them, and a newer one reads those that are
// missing as zero. So a new field's zero must mean what its absence did. Parts that
// messages share, such as Tenure, have no end of their own and cannot grow.
type Decoder struct {
	c        codec
	messages []Message // by kind

	// Known is a name that the next message is likely to have, and that then needs no copy.
	Known string
}

// Decode returns the message in data, which is valid until the next call.
// Its strings may be kept.
func (d *Decoder) Decode(data []byte) (Message, error) {
	if len(data) == 0 || len(data) > MaxMessage {
		return nil, ErrMalformed
	}
	kind := KindOf(data[0])
	if !kind.known() {
		return nil, ErrUnknownKind
	}
	if d.messages == nil {
		d.messages = blanks()
	}
	m := d.messages[kind]
	d.c = codec{buf: data[1:], decoding: true, known: d.Known, curves: curves{all: d.c.curves.all}}
	if kind == Kind(data[0]) {
		m.fields(&d.c)
	} else {
		m.(packable).packed(&d.c)
	}
	if d.c.bad {
		return nil, ErrMalformed
	}
	return m, nil
}

// Peek reads only what every message starts with: its kind, and its manager or else its node
// and serial. The node's name is returned as part of data, and the Route has none.
func Peek(data []byte) (route Route, node []byte, err error) {
	if len(data) == 0 {
		return Route{}, nil, ErrMalformed
	}
	kind := KindOf(data[0])
	if !kind.known() {
		return Route{}, nil, ErrUnknownKind
	}
	route, c := blank[kind].Route(), codec{buf: data[1:], decoding: true}
	if route.HasNode() {
		node = c.take(c.length(0, MaxName))
		number(&c, &route.Serial)
	} else {
		number(&c, &route.Manager)
	}
	if c.bad {
		return Route{}, nil, ErrMalformed
	}
	return route, node, nil
}

type item[T any] interface {
	*T
	fields(c *codec)
}

// Pages splits items into runs that each fit one message, and yields each with
// its position. An empty list has one empty page.
func Pages[T any, P item[T]](items []T) iter.Seq2[uint32, []T] {
	return func(yield func(uint32, []T) bool) {
		if len(items) <= 1 { // as in most offers and summaries, which should allocate nothing
			yield(0, items)
			return
		}
		c := measurers.Get().(*codec)
		defer measurers.Put(c)
		*c = codec{buf: c.buf[:0]}
		first := 0
		for i := range items {
			framed(c, P(&items[i]))
			if len(c.buf) > pageBytes {
				if !yield(uint32(first), items[first:i]) {
					return
				}
				first, *c = i, codec{buf: c.buf[:0]}
				framed(c, P(&items[i])) // again, since it may be longer with no item before it
			}
		}
		yield(uint32(first), items[first:])
	}
}

// measurers spares Pages 2 kB of garbage for each offer and summary that has parts.
var measurers = sync.Pool{New: func() any { return new(codec) }}

// codec appends fields to buf or, when decoding, takes them off its front.
type codec struct {
	buf      []byte
	start    int // of the message in buf, when encoding
	decoding bool
	bad      bool
	known    string // Decoder.Known
	previous common // of the last Member in this message
	termsAge age    // of the last HallTerms in this message
	curves   curves
	block    [128]byte
}

func number[T ~uint8 | ~uint32 | ~uint64 | ~int64 | ~int](c *codec, v *T) {
	if !c.decoding {
		c.buf = binary.AppendUvarint(c.buf, uint64(*v))
		return
	}
	x, n := binary.Uvarint(c.buf)
	*v = T(x)
	absent := len(c.buf) == 0 // the sender does not know this field, and x and n are 0
	if n <= 0 && !absent || uint64(*v) != x {
		c.fail()
		return
	}
	c.buf = c.buf[n:]
}

func (c *codec) fail() { c.bad, c.buf = true, nil }

// length codes a count of at most limit, each of which takes a byte or more.
func (c *codec) length(n, limit int) int {
	number(c, &n)
	if c.decoding && (n < 0 || n > min(limit, len(c.buf))) {
		c.fail()
		return 0
	}
	return n
}

func (c *codec) take(n int) []byte {
	head := c.buf[:n]
	c.buf = c.buf[n:]
	return head
}

func (c *codec) padding(bytes *Padding) {
	n := c.length(int(*bytes), MaxMessage)
	if c.decoding {
		*bytes = Padding(len(c.take(n)))
	} else {
		c.buf = append(c.buf, make([]byte, n)...)
	}
}

// fill codes padding that makes the message about as long as any can be, or none. It leaves some more bytes for rare fields.
func (c *codec) fill(long bool, rare int) {
	const spare = 36 // for the count, the fields that follow it, and those that a later version adds
	var bytes Padding
	if long && !c.decoding {
		bytes = Padding(c.start + MaxMessage - spare - rare - len(c.buf))
	}
	c.padding(&bytes)
}

func (c *codec) watts(w *power.Watts) {
	number(c, w)
	if *w < 0 || *w > maxWatts {
		c.bad = true
	}
}

// runningSum codes watts that are added up over time. A receiver uses only their differences.
func (c *codec) runningSum(w *power.Watts) {
	number(c, w)
	c.bad = c.bad || *w < 0 || *w > maxRunningSum
}

func (c *codec) name(s *string) { c.text(s, MaxName) }

func (c *codec) text(s *string, limit int) {
	n := c.length(len(*s), limit)
	if !c.decoding {
		c.buf = append(c.buf, *s...)
		return
	}
	switch b := c.take(n); string(b) {
	case *s:
	case c.known:
		*s = c.known
	default:
		*s = string(b)
	}
}

func (c *codec) flags(flags ...*bool) {
	var bits uint64
	for i, f := range flags {
		var bit uint64 // set so, it takes no branch
		if *f {
			bit = 1
		}
		bits |= bit << (i % 64)
	}
	number(c, &bits)
	if c.decoding {
		for i, f := range flags {
			*f = bits>>(i%64)&1 != 0
		}
	}
}

func (c *codec) addr(a *netip.AddrPort) {
	var scratch [18]byte
	b, _ := netip.AddrPortFrom(a.Addr().WithZone(""), a.Port()).AppendBinary(scratch[:0]) // never fails
	n := c.length(len(b), len(scratch))
	if !c.decoding {
		c.buf = append(c.buf, b...)
		return
	}
	if n == 0 {
		*a = netip.AddrPort{}
	} else if err := a.UnmarshalBinary(c.take(n)); err != nil {
		c.fail()
	}
}

func (c *codec) level(l *water.Level) {
	bits := math.Float32bits(float32(*l))
	number(c, &bits)
	if c.decoding {
		*l = water.Level(math.Float32frombits(bits))
		c.bad = c.bad || !(*l >= 0 && *l <= maxWatts)
	}
}

func (c *codec) float(f *float64) {
	bits := math.Float64bits(*f)
	number(c, &bits)
	*f = math.Float64frombits(bits)
}

func list[T any, P item[T]](c *codec, items *[]T) {
	if n := c.length(len(*items), MaxMessage); c.decoding {
		*items = slices.Grow((*items)[:0], n)[:n]
	}
	for i := range *items {
		framed(c, P(&(*items)[i]))
	}
}

// framed codes a list's item after its length, so that a reader can skip fields that it does not know.
func framed[T any, P item[T]](c *codec, item P) {
	if c.decoding {
		frame := c.take(c.length(0, MaxMessage))
		rest := c.buf
		c.buf = frame
		item.fields(c)
		c.buf = rest
		return
	}
	start := len(c.buf)
	c.buf = append(c.buf, 0) // nearly every length takes one byte
	item.fields(c)
	n := len(c.buf) - start - 1
	if n < 0x80 {
		c.buf[start] = byte(n)
		return
	}
	var length [binary.MaxVarintLen16]byte
	c.buf = slices.Replace(c.buf, start, start+1, binary.AppendUvarint(length[:0], uint64(n))...)
}

// node codes what every message to or from a node starts with.
func (c *codec) node(name *string, serial *uint64) {
	c.name(name)
	number(c, serial)
}

func (c *codec) fence(f *lease.Fence) {
	number(c, &f.Epoch)
	number(c, &f.Revision)
}

func (c *codec) settings(r *datasheet.Range) {
	c.watts(&r.Min)
	c.watts(&r.Max)
}

func (c *codec) timing(t *datasheet.Timing) {
	number(c, &t.Write)
	number(c, &t.Settle)
	number(c, &t.Sample)
	number(c, &t.Window)
}
