package wire

import (
	"encoding/binary"
	"math/bits"
	"slices"
)

// Numbers are the varints of encoding/binary. That package takes them a byte at a time, and a report has some forty,
// so the processor guesses wrongly where many of them end. Here up to eight bytes are taken as one word, with no branch.

// goesOn has the bit of each byte that says that another follows.
const goesOn = 0x8080808080808080

func (c *codec) putVarint(x uint64) {
	if x >= 1<<56 {
		c.buf = binary.LittleEndian.AppendUint64(c.buf, spread(x)|goesOn)
		x >>= 56
	}
	used, more := len(c.buf), uint(bits.Len64(x|1)-1)/7
	if cap(c.buf)-used < 8 {
		c.buf = slices.Grow(c.buf, 8)
	}
	binary.LittleEndian.PutUint64(c.buf[used:used+8], spread(x)|goesOn&(1<<(8*more%64)-1))
	c.buf = c.buf[:used+1+int(more)]
}

// takeVarint returns 0 at the end of the bytes, which is where a sender that does not know the field leaves them.
func (c *codec) takeVarint() uint64 {
	if len(c.buf) >= 8 {
		word := binary.LittleEndian.Uint64(c.buf)
		if ends := ^word & goesOn; ends != 0 {
			c.buf = c.buf[bits.TrailingZeros64(ends)/8+1:]
			return gather(word & (ends ^ (ends - 1)))
		}
	}
	x, n := binary.Uvarint(c.buf)
	if n <= 0 && len(c.buf) > 0 {
		c.fail()
		return 0
	}
	c.buf = c.buf[n:]
	return x
}

// spread puts each of the low eight groups of seven bits into a byte of its own.
func spread(x uint64) uint64 {
	x = x&0x000000000fffffff | x<<4&0x0fffffff00000000
	x = x&0x00003fff00003fff | x<<2&0x3fff00003fff0000
	return x&0x007f007f007f007f | x<<1&0x7f007f007f007f00
}

// gather is the inverse of spread.
func gather(x uint64) uint64 {
	x = x&0x007f007f007f007f | x&0x7f007f007f007f00>>1
	x = x&0x00003fff00003fff | x&0x3fff00003fff0000>>2
	return x&0x000000000fffffff | x&0x0fffffff00000000>>4
}
