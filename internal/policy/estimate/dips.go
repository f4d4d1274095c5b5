package estimate

import (
	"time"

	"wattlease/internal/base/datasheet"
)

// dips learns how long a job's dips last on one node.
type dips struct {
	length  time.Duration // the mean
	scatter time.Duration // the mean difference from it
	count   int
}

func newDips() dips { return dips{length: usualDip, scatter: usualDip / 4} }

func (d *dips) learn(length time.Duration) {
	if d.count++; d.count == 1 {
		d.length, d.scatter = length, length/dipsAveraged
		return
	}
	weight := time.Duration(min(d.count, dipsAveraged))
	d.scatter += ((length - d.length).Abs() - d.scatter) / weight
	d.length += (length - d.length) / weight
}

// ending reports whether a dip of that age is so near its end that the node should ask for
// its watts back now, to have them in time. For a dip that is shorter than the device's
// delays that is so from the start, and the watts are never given up.
func (d *dips) ending(age time.Duration, t datasheet.Timing) bool {
	// The fall was seen about half a sample late, and the next chance to ask is a sample away.
	lead := t.Sample + t.Window/4 + handOver(t)
	if d.length > lead && (d.count < 2 || d.scatter > lead*2/3) {
		return false // a guess would miss by more than waiting for the sensor does
	}
	return age >= d.length-lead && age <= d.length+2*d.scatter+t.Sample/2
}

// early reports whether a dip of that age is much younger than any has been at its end.
func (d *dips) early(age time.Duration, t datasheet.Timing) bool {
	return d.count > 0 && age < d.length*2/3-d.scatter-3*t.Sample
}

// handOver returns how long watts take to pass from one node to another like it.
func handOver(t datasheet.Timing) time.Duration { return 2*t.Write + t.Settle }
