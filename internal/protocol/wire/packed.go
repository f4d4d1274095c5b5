package wire

import (
	"encoding/binary"
	"time"
)

// Nearly all messages are reports and grants, and their varints took a twelfth of a manager. So those two also have a packed
// layout, for peers that know it: the kind with packedMark added, the node and its serial, a block of numbers with fixed
// widths, and then the fields that few messages have, coded as usual. A message with a number that is too wide is not packed.

const packedMark = 0x80

// packable is a Report or a Grant.
type packable interface {
	packed(c *codec)
}

// AppendPacked is Append for a reader that knows the packed layout.
func (e *Encoder) AppendPacked(buf []byte, m Message) []byte {
	if p, ok := m.(packable); ok {
		e.c = codec{buf: append(buf, byte(m.Route().Kind)+packedMark)}
		if p.packed(&e.c); !e.c.bad {
			return e.c.buf
		}
	}
	return e.Append(buf, m)
}

// KindOf returns the kind of a message with that first byte.
func KindOf(first byte) Kind {
	if kind := Kind(first - packedMark); kind == KindReport || kind == KindGrant {
		return kind
	}
	return Kind(first)
}

// block is where numbers of fixed widths are coded. Its functions are inlined, so each number takes a few instructions.
type block struct {
	bytes    *[128]byte
	decoding bool
}

// beginBlock returns a block, which is to be coded in the order of its offsets.
func (c *codec) beginBlock(size int) block {
	if !c.decoding {
		return block{&c.block, false}
	}
	if len(c.buf) < size {
		c.fail()
	} else {
		copy(c.block[:], c.take(size))
	}
	return block{&c.block, true}
}

// endBlock takes all that fixed and millis have returned.
func (c *codec) endBlock(size int, excess uint64) {
	if !c.decoding {
		c.buf, c.bad = append(c.buf, c.block[:size]...), c.bad || excess != 0
	}
}

// fixed codes a number in so many bytes at an offset. It returns the bits that did not fit.
func fixed[T ~uint8 | ~uint32 | ~uint64 | ~int64](b block, offset, width int, v *T) (excess uint64) {
	if b.decoding {
		*v = T(binary.LittleEndian.Uint64(b.bytes[offset:]) & (1<<(8*width) - 1))
		return 0
	}
	binary.LittleEndian.PutUint64(b.bytes[offset:], uint64(*v))
	return uint64(*v) >> (8 * width)
}

// millis is fixed for a whole number of milliseconds, in two bytes.
func millis(b block, offset int, d *time.Duration) (excess uint64) {
	whole := d.Milliseconds()
	if excess = fixed(b, offset, 2, &whole); b.decoding {
		*d = time.Duration(whole) * time.Millisecond
	}
	return excess | uint64(*d%time.Millisecond)
}
