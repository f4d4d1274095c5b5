package allocate

import (
	"wattlease/internal/base/clock"
	"wattlease/internal/base/datasheet"
	"wattlease/internal/base/power"
)

// FollowSwing lets the first of a job's nodes to be sampled speak for the rest, and
// reports whether they did.
//
// A job's nodes swing together, but their sensors are refreshed at different times.
// If more of them have just moved one way than their noise explains, the others are
// expected to follow. A wrong guess lasts until their own samples.
func FollowSwing(now clock.Time, job []*Estimate, r Range) bool {
	var rises, falls witnesses
	for _, e := range job {
		falls.hear(now, e, Fell)
		if e.Limit >= e.Want || e.moved == Rose { // one that is throttled anyway cannot show a rise
			rises.hear(now, e, Rose)
		}
	}
	switch {
	case falls.convince(fallWitnesses, fallNoises):
		for _, e := range job {
			if e.expected() > falls.peak+e.swing(r) && e.sampled < falls.first {
				e.Want, e.seen, e.drew = falls.peak+e.probe(r), falls.peak, falls.peak
			}
			e.moved = Steady
		}
	case rises.convince(riseWitnesses, riseNoises):
		want := r.Max
		if rises.peak > 0 {
			want = min(rises.peak+r.scale(usualProbe), r.Max)
		}
		for _, e := range job {
			if !e.exact || e.moved != Rose {
				e.Want = max(e.Want, want)
				e.drew = e.Want
			}
			e.moved = Steady
		}
	default:
		return false
	}
	return true
}

// witnesses are the nodes of a job that moved one way in the last sensor period.
type witnesses struct {
	count    float64
	expected float64     // reports in a period, of all that could have been witnesses
	first    clock.Time  // the earliest one's sample
	peak     power.Watts // the highest true draw among them
}

func (w *witnesses) hear(now clock.Time, e *Estimate, d Direction) {
	w.expected += float64(datasheet.Ideal.Sample) / float64(max(e.gap, datasheet.Ideal.Sample))
	if e.moved != d || now.Sub(e.sampled) > datasheet.Ideal.Sample {
		return
	}
	if w.count++; w.count == 1 || e.sampled < w.first {
		w.first = e.sampled
	}
	if e.exact {
		w.peak = max(w.peak, e.Want)
	}
}

func (w *witnesses) convince(least, noises float64) bool { return w.count >= least+noises*w.expected }
