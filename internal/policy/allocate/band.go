package allocate

import (
	"wattlease/internal/base/power"
	"wattlease/internal/protocol/water"
)

// Band keeps a node at the share that it has, until a move is worth what it costs. The zero value follows every change.
//
// The band is part of the node's curve, so the root never offers watts that only a refused move could free.
type Band struct {
	Has        power.Watts
	Fall, Rise power.Watts // the least that it moves by
	Fixed      bool        // it does not move at all, unless a limit has no room for that
}

// band is a Band packed for loops over many.
type band struct {
	has, fall, rise int32
	fixed           bool
}

func (b Band) packed(most power.Watts) band {
	if b.Has > most || b.Fall == 0 && b.Rise == 0 && !b.Fixed {
		return band{}
	}
	return band{int32(max(b.Has, 0)), int32(b.Fall), int32(b.Rise), b.Fixed}
}

// holds returns what the node gets in place of a share. A fixed node's watts count as a job's minimum does.
func (w *waterline) holds(b *band, share int32) int32 {
	switch {
	case b.fixed && share < b.has+b.rise:
		return int32(int64(b.has) * w.minimums >> 16)
	case b.has-b.fall < share && share < b.has+b.rise && w.minimums == whole:
		return b.has
	}
	return share
}

// knots are the lines of a curve's levels, with no steps.
var knots = func() (lines [len(water.Curve{})]waterline) {
	p := Pool{stepless: true}
	for k := range lines {
		lines[k] = p.lineAt(water.Level(k+1) / water.KnotsPerTier)
		lines[k].aligned = lines[k].steps
	}
	return lines
}()

// count adds a node to the pool's curve, or with a sign of -1 takes it out again.
func (p *Pool) count(n *need, sign int64) {
	if n.band == (band{}) {
		p.histogram.count(n, sign)
		return
	}
	if p.banded == nil {
		p.banded = new(water.Curve)
	}
	for k := range knots {
		p.banded[k] += sign * int64(knots[k].share(n))
	}
}
