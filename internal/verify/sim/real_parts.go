package sim

import (
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/datasheet"
	"wattlease/internal/base/power"
	"wattlease/internal/node/device"
	"wattlease/internal/node/guard"
	"wattlease/internal/node/hardware/model"
	"wattlease/internal/node/parts"
)

// part is a package or a GPU. Its model is only ever given a floor, so its limit never expires.
type part struct {
	datasheet.Sheet
	model.Device
}

func (p *part) limit() power.Watts { return p.Landed().Floor }

func forGoodAt(watts power.Watts) model.Write {
	return model.Write{Setting: device.Setting{Cap: watts, Floor: watts}}
}

// sheetOfParts returns the sheet that a guard gives a node whose slowest part is like the device in hand.
func sheetOfParts(sheet datasheet.Sheet) datasheet.Sheet {
	sheet.Write = min(2*sheet.Write+guardLateness, datasheet.MaxWrite)
	return sheet
}

// guardLateness is what a guard adds to two of its slowest part's writes.
const guardLateness = 20 * time.Millisecond

// installParts draws parts that add up to the node's sheet. The first is the slowest.
func (r *realNode) installParts() {
	w, left := r.w, r.sheet.Range
	r.config, r.parts = guard.Config{}, make([]part, r.partCount)
	if r.partCount > 1 {
		r.config.Rest = w.watts(0, left.Min/2)
		left = datasheet.Range{Min: left.Min - r.config.Rest, Max: left.Max - r.config.Rest}
	}
	for i := r.partCount - 1; i >= 0; i-- {
		sheet := datasheet.Sheet{Range: left, Device: r.sheet.Device}
		sheet.Write = (sheet.Write - guardLateness) / 2
		if i > 0 {
			sheet.Flag = sheet.Flag || w.chance(0.5)
			sheet.Min = w.watts(left.Min/8, left.Min/2)
			sheet.Max = sheet.Min + pick[power.Watts](w, 0, 1, 1, 1, 1)*w.watts(left.Span()/8, left.Span()/2) // some cannot be capped
			sheet.Write, sheet.Settle = pick(w, 0, sheet.Write), pick(w, 0, sheet.Settle)
		}
		left = datasheet.Range{Min: left.Min - sheet.Min, Max: left.Max - sheet.Max}
		config := model.Config{Device: sheet.Device, Dial: model.Exact{}, Demand: model.Steady(sheet.Min), Seed: w.rng.Uint64()}
		r.parts[i] = part{sheet, model.New(config, forGoodAt(sheet.Max))}
	}
	for _, p := range r.parts {
		r.config.Parts = append(r.config.Parts, p.Sheet)
	}
	if sheet, err := r.config.Sheet(); sheet != r.sheet {
		w.fail("model", "the parts of %s make up %+v, and not %+v: %v", r, sheet, r.sheet, err)
	}
}

// divide returns one part's share of what the node draws: all rise together, or else one after another from the first.
func (r *realNode) divide(watts power.Watts, part, first int) power.Watts {
	p, above := &r.parts[part], max(watts-r.sheet.Min, 0)
	if first < 0 {
		return p.Min + above*p.Span()/r.sheet.Span()
	}
	for i := first; i != part; i = (i + 1) % len(r.parts) {
		above -= r.parts[i].Span()
	}
	return p.Min + min(max(above, 0), p.Span())
}

// divideDemand gives each part its share of the node's.
func (r *realNode) divideDemand(demand model.Demand) {
	first := r.w.rng.IntN(len(r.parts)+1) - 1
	for i := range r.parts {
		r.parts[i].SetDemand(r.w.now, func(at clock.Time) (power.Watts, clock.Time) {
			watts, until := demand(at)
			return r.divide(watts, i, first), until
		})
	}
	r.firstToRise = first
	if r.held != 0 {
		r.holdParts()
	}
}

// holdParts divides a limit from outside as the demand is, so that the node draws the lower of the two.
func (r *realNode) holdParts() {
	for i := range r.parts {
		r.parts[i].Hold(r.w.now, min(r.held, r.divide(r.held, i, r.firstToRise)))
	}
}

// sum adds up something of each part, and what the node draws outside them.
func (r *realNode) sum(of func(*part) power.Watts) power.Watts {
	sum := r.config.Rest
	for i := range r.parts {
		sum += of(&r.parts[i])
	}
	return sum
}

// energy returns the nanojoules that the node has truly drawn in a recent time.
func (r *realNode) energy(from, end clock.Time) int64 {
	sum := int64(r.config.Rest) * int64(end-from)
	for i := range r.parts {
		drawn, _ := r.parts[i].Energy(from, end)
		sum += drawn
	}
	return sum
}

// sample gives the guard a reading of each part, and returns the node's latest.
func (r *realNode) sample() device.Reading {
	if r.guard == nil || r.hangs > 0 {
		return r.reading
	}
	for i := range r.parts {
		read := r.parts[i].Sample(r.w.now)
		r.guard.Sampled(r.now(), i, parts.Reading{Draw: read.Draw, Throttled: read.Throttled})
	}
	reading := r.guard.Sense()
	r.stepGuard()
	return reading
}

// SetLimit implements guard.Hardware. The node's flaws are those of its parts.
func (r *realNode) SetLimit(i int, limit power.Watts) {
	lost, delay, err := r.mishap()
	if lost || delay > 0 || err != nil {
		r.harm()
	}
	g, write := r.guard, func() {
		if !lost {
			r.setPart(i, limit)
		}
	}
	answer := func() { g.Limited(r.now(), i, r.parts[i].limit(), err) }
	takes := pick(r.w, 0, r.parts[i].Timing.Write, r.w.span(0, r.parts[i].Timing.Write)) + delay
	if r.w.chance(0.5) { // a guard that hangs now has yet to begin the write
		r.tellAfter(takes, func() { write(); answer() })
		return
	}
	r.afterDelay(takes, func() {
		if r.guard == g {
			write()
			r.tell(answer)
		}
	})
}

// ReadLimit implements guard.Hardware.
func (r *realNode) ReadLimit(i int) {
	g := r.guard
	r.afterDelay(r.w.span(0, min(r.parts[i].Timing.Write, time.Millisecond)), func() {
		if r.guard == g {
			limit := r.parts[i].limit()
			r.tell(func() { g.Limited(r.now(), i, limit, nil) })
		}
	})
}

func (r *realNode) setPart(i int, limit power.Watts) {
	if r.w.verbose {
		r.w.note("part %d of %s is limited to %d W", i, r, limit)
	}
	r.judge() // the old limit may have lasted too long
	r.parts[i].Put(r.w.now, forGoodAt(limit))
	r.judge()
}
