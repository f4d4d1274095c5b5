package estimate

import (
	"time"

	"wattlease/internal/base/datasheet"
)

// dips learns how long a job's dips last on one node.
type dips struct {
	length  time.Duration // the mean
	scatter time.Duration // the mean difference from it
	depth   float64       // the mean, in watts
	count   int
}

func newDips() dips { return dips{length: usualDip} }

// learn gives a dip the more weight the deeper it was.
func (d *dips) learn(length time.Duration, depth float64) {
	d.count++
	if d.count == 1 {
		d.length, d.scatter, d.depth = length, length/averaged, depth
		return
	}
	weight := depth / (depth + d.depth*float64(min(d.count, averaged)-1))
	d.scatter += time.Duration(weight * float64((length-d.length).Abs()-d.scatter))
	d.length += time.Duration(weight * float64(length-d.length))
	d.depth += weight * (depth - d.depth)
}

// ending reports whether a dip of that age is so near its end that the node should ask for
// its watts back now, to have them in time. For a dip that is shorter than the device's
// delays that is so from the start, and the watts are never given up.
func (d *dips) ending(age time.Duration, depth float64, t datasheet.Timing) bool {
	if d.count == 0 || depth > 2*d.depth {
		return false // nothing is known of such a dip
	}
	overdue := age > d.length+2*d.scatter+t.Sample/2
	// The fall was seen about half a sample late, and the next chance to ask is a sample away.
	if d.length <= t.Sample+t.Window/4+handOver(t) {
		return !overdue
	}
	// Unless dips are regular, a guess would miss by more than waiting for the sensor does.
	regular := d.count >= 2 && d.scatter < handOver(t)+t.Window/4
	return regular && age >= d.length-handOver(t) && !overdue
}

// early reports whether a dip of that age is much younger than any has been at its end.
func (d *dips) early(age time.Duration, t datasheet.Timing) bool {
	return d.count > 0 && age < d.length*2/3-d.scatter-3*t.Sample
}

// handOver returns how long watts take to pass from one node to another like it.
func handOver(t datasheet.Timing) time.Duration { return 2*t.Write + t.Settle }
