package skew

import (
	"cmp"
	"slices"
	"sort"
	"time"

	"wattlease/internal/base/clock"
)

const (
	// window is the stretch from which the fastest probe is taken.
	window = 3 * time.Second

	// Quartz clocks differ in rate by up to rateError, and that difference changes
	// by up to wander within a run.
	rateError = 200e-6
	wander    = 5e-6
)

// Map turns one machine's readings into the reference's. The empty one changes nothing.
type Map []Sample

// Best returns the sample with the shortest round trip. There must be one.
func Best(samples []Sample) Sample {
	return slices.MinFunc(samples, func(a, b Sample) int { return cmp.Compare(a.doubt(), b.doubt()) })
}

// Fit joins the fastest probes with straight lines, and bounds the map's error
// for readings from first to last. There must be a sample.
func Fit(samples []Sample, first, last clock.Time) (m Map, bound time.Duration) {
	samples = slices.SortedFunc(slices.Values(samples), func(a, b Sample) int { return cmp.Compare(a.middle(), b.middle()) })
	var doubts []time.Duration
	for rest := samples; len(rest) > 0; {
		n := sort.Search(len(rest), func(i int) bool { return rest[i].middle().Sub(rest[0].middle()) >= window })
		best := Best(rest[:n])
		m, doubts, rest = append(m, best), append(doubts, best.doubt()), rest[n:]
	}
	// A window in which all probes were slow is better bridged than believed.
	slices.Sort(doubts)
	m = slices.DeleteFunc(m, func(s Sample) bool { return s.doubt() > 2*doubts[(len(doubts)-1)/2] })

	outside := max(0, m[0].middle().Sub(first), last.Sub(m[len(m)-1].middle()))
	bound = time.Duration(rateError * float64(outside))
	var doubt time.Duration
	for i, s := range m {
		doubt = max(doubt, s.doubt())
		bound = max(bound, time.Duration(wander*float64(s.middle()-m[max(i-1, 0)].middle())))
	}
	bound += doubt

	// Every probe is a check on those assumptions, which a clock that jumps fails.
	for _, s := range samples {
		if miss := m.Reference(s.middle()).Sub(s.Reference).Abs(); miss-s.doubt() > bound {
			bound = miss + s.doubt()
		}
	}
	return m, bound
}

// Reference returns what the reference's clock read when this one read t.
func (m Map) Reference(t clock.Time) clock.Time {
	next := sort.Search(len(m), func(i int) bool { return m[i].middle() > t })
	switch {
	case len(m) == 0:
		return t
	case next == 0:
		return t.Add(m[0].offset())
	case next == len(m):
		return t.Add(m[next-1].offset())
	}
	a, b := m[next-1], m[next]
	share := float64(t-a.middle()) / float64(b.middle()-a.middle())
	return t.Add(a.offset() + time.Duration(share*float64(b.offset()-a.offset())))
}
