package wire

import (
	"wattlease/internal/base/power"
	"wattlease/internal/protocol/water"
)

// curves is a Decoder's storage for the curves in a message.
type curves struct {
	all  []*water.Curve
	used int
}

func (s *curves) next() *water.Curve {
	if s.used == len(s.all) {
		s.all = append(s.all, new(water.Curve))
	}
	s.used++
	return s.all[s.used-1]
}

// curve codes a curve, or nil, as its rises from knot to knot. Most of a curve is flat, so
// each rise of 0 is followed by how many more there are.
func (c *codec) curve(curve **water.Curve) {
	present := *curve != nil
	c.flags(&present)
	if !present {
		*curve = nil
		return
	}
	if c.decoding {
		*curve = c.curves.next()
	}
	var last int64
	for knots := (*curve)[:]; len(knots) > 0; {
		rise, more := power.Watts(knots[0]-last), 0
		c.watts(&rise)
		if rise == 0 {
			for !c.decoding && more+1 < len(knots) && knots[more+1] == last {
				more++
			}
			number(c, &more)
		}
		if more < 0 || more >= len(knots) {
			c.fail()
			return
		}
		last += int64(rise)
		for i := 0; c.decoding && i <= more; i++ { // others may be reading a curve that is sent
			knots[i] = last
		}
		knots = knots[more+1:]
	}
}
