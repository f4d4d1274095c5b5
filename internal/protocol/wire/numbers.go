package wire

import (
	"encoding/binary"
	"math"
	"math/bits"
	"slices"
	"unsafe"

	"wattlease/internal/base/power"
)

// Reports and grants have about eighty numbers between them, and are nearly all of a cluster's messages. So they code their numbers
// in runs: one loop, with no call for each number and no branch on its length. The bytes are those that number and watts give.

// slot is one number in a run.
type slot struct {
	value *uint64
	most  uint64
}

func integer[T ~uint64 | ~int64](v *T) slot { return slot{(*uint64)(unsafe.Pointer(v)), math.MaxUint64} }

func watts(w *power.Watts) slot { return slot{integer(w).value, maxWatts} }

// unused stands in the place of a number that the last release sends and this one does not use.
func (c *codec) unused() slot { return integer(&c.ignored) }

// A varint has seven bits of its number in each byte, and the eighth says that another byte follows.
const (
	wordBytes   = 8
	followMarks = 0x8080808080808080
)

func (c *codec) numbers(run ...slot) {
	if c.decoding {
		c.takeNumbers(run)
		return
	}
	buf := slices.Grow(c.buf, len(run)*binary.MaxVarintLen64)
	end, room := len(buf), buf[:cap(buf)]
	for _, s := range run {
		x := *s.value
		if x>>(7*wordBytes) != 0 {
			end += binary.PutUvarint(room[end:], x)
			continue
		}
		last := uint(bits.Len64(x|1)-1) / 7
		binary.LittleEndian.PutUint64(room[end:], spread(x)|followMarks&(1<<(8*last&63)-1))
		end += int(last) + 1
	}
	c.buf = room[:end]
}

func (c *codec) takeNumbers(run []slot) {
	next, buf := 0, c.buf
	for _, s := range run {
		word := uint64(followMarks)
		if next+wordBytes <= cap(buf) {
			word = binary.LittleEndian.Uint64(buf[next : next+wordBytes])
		}
		ends := ^word & followMarks
		length, x := bits.TrailingZeros64(ends)/8+1, gather(word&(ends^(ends-1)))
		if ends == 0 || next+length > len(buf) { // a long number, or the end of the message
			if x, length = binary.Uvarint(buf[next:]); length <= 0 && next < len(buf) {
				c.fail()
				return
			}
		}
		if x > s.most {
			c.fail()
			return
		}
		*s.value, next = x, next+length
	}
	c.buf = buf[next:]
}

// spread moves each seven of a number's 56 bits to a byte of their own, and gather moves them back.
func spread(x uint64) uint64 {
	x = x&0x000000000fffffff | x&0x00fffffff0000000<<4
	x = x&0x00003fff00003fff | x&0x0fffc0000fffc000<<2
	return x&0x007f007f007f007f | x&0x3f803f803f803f80<<1
}

func gather(x uint64) uint64 {
	x = x&0x007f007f007f007f | x&0x7f007f007f007f00>>1
	x = x&0x00003fff00003fff | x&0x3fff00003fff0000>>2
	return x&0x000000000fffffff | x&0x0fffffff00000000>>4
}
