package meter

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/power"
)

const (
	// underNodes is the share of the nodes' lowest draw under which a meter that includes them must be wrong.
	underNodes = 0.9

	// misdated is by how much Terms.Late may be wrong before a swing of the nodes is taken for one of the other loads.
	misdated = time.Second

	// newest is how many readings must agree to outrank the terms, or to be shown as the other loads.
	newest = 3

	// provenFor is for how many readings those count. The cut that they bring is a swing, in which readings prove less.
	provenFor = 8
)

var errNoDraw = errors.New("the roots have not told what the nodes drew at the time of its readings")

// bound is what one reading says of the other loads' mean in its time. While the nodes swing it can be far off, either way; see windows.go.
type bound struct {
	reading
	least, likely float64
	most          [3]float64 // if the reading is dated too early, right or too late
	low, high     float64    // the nodes' draw in the seconds that touch it
}

type estimates struct {
	bounds   []bound  // the oldest first
	unbroken int      // how many of the last bounds follow each other with no reading missed
	windows  []window // in the order of their ends
}

// lineUp turns the readings whose time the roots have told of into bounds.
func (m *Meter) lineUp(now clock.Time) {
	for len(m.waiting) > 0 && (!m.IncludesNodes || m.waiting[0].ended.to.Add(m.misdating()) <= m.cluster.knownUntil()) {
		switch b, err := m.boundOf(m.waiting[0]); {
		case errors.Is(err, errNoDraw):
			m.complaint = err
		case err != nil:
			m.disbelieve(err)
		case m.distrust > 0:
			m.distrust--
		default:
			m.complaint = nil
			m.addBound(b)
		}
		m.waiting = m.waiting[1:]
	}
	for len(m.bounds) > newest && now.Sub(m.bounds[0].ended.to) > m.Late+m.longestWindow()+m.Sample {
		m.bounds = m.bounds[1:]
	}
	for len(m.windows) > 0 && now.Sub(m.windows[0].end) > m.Late+m.staleAfter()+RiseWithin {
		m.windows = m.windows[1:]
	}
}

// misdating returns by how much a reading's time may be off from the roots' seconds.
func (m *Meter) misdating() time.Duration { return m.cluster.misdated() + m.LateError }

func (s span) middle() clock.Time { return s.from.Add(s.length() / 2) }

func (m *Meter) boundOf(r reading) (bound, error) {
	most := r.watts / (1 - m.Error)
	b := bound{reading: r, least: r.watts / (1 + m.Error), likely: r.watts, most: [3]float64{most, most, most}}
	if !m.IncludesNodes {
		return b, nil
	}
	until := func(end clock.Time) (second, bool) { return m.cluster.during(span{end.Add(-m.Sample), end}) }
	mean, known := until(r.ended.middle())
	if !known {
		return b, errNoDraw
	}
	possible := span{r.ended.from.Add(-m.Sample), r.ended.to}
	around := m.cluster.extremes(possible.widened(misdated))
	if r.watts < underNodes*around.least {
		return b, fmt.Errorf("it reads %v, while the nodes behind it draw %v", power.Watts(r.watts).Round(), power.Watts(mean.least).Round())
	}
	seen := 1 + m.Overhead
	b.least -= around.most * seen * (1 + m.NodeError)
	b.likely -= mean.least
	b.low, b.high = m.cluster.measuredRange(possible)
	ends := r.ended.widened(m.misdating())
	for i, end := range [...]clock.Time{ends.from, ends.middle(), ends.to} {
		nodes, known := until(end)
		if !known {
			nodes.least = b.low
		}
		b.most[i] -= nodes.least * seen * (1 - m.NodeError)
	}
	return b, nil
}

// Believed reports whether a reading has lately been believed.
func (m *Meter) Believed(now clock.Time) bool {
	return len(m.bounds) > 0 && now.Sub(m.bounds[len(m.bounds)-1].ended.to) <= m.Late+m.staleAfter()
}

// likely returns the other loads with no margin. It is the median of so many readings, since one in a swing is far off.
func (m *Meter) likely(readings int) float64 {
	last := slices.SortedFunc(slices.Values(m.bounds[max(len(m.bounds)-readings, 0):]), func(a, b bound) int { return cmp.Compare(a.likely, b.likely) })
	return max(last[len(last)/2].likely, 0)
}

// reserve returns the watts that are kept for the other loads, and false if the meter is not believed. They must
// do until a later cut has settled. That may be the roots' cut to the fallback, since this reader can die at any moment.
func (m *Meter) reserve(now clock.Time, lasts time.Duration) (watts float64, believed bool) {
	if !m.Believed(now) {
		return 0, false
	}
	most, rise := float64(m.OtherMost), float64(m.OtherRise)
	watts = min(most, m.reach(now.Add(lasts+m.cluster.lowering())))
	// The terms may be wrong, so what readings have lately proved counts whatever those say.
	proven := m.proven()
	if proven.least > most {
		return proven.most[1] + rise, true
	}
	return max(watts, min(proven.least+rise, most)), true
}

// proven returns the highest of the last bounds whose lower end its neighbours bear out.
func (m *Meter) proven() (highest bound) {
	for back := range provenFor {
		until := len(m.bounds) - back
		if until < newest && back > 0 {
			break
		}
		lowest := slices.MinFunc(m.bounds[max(until-newest, 0):until], func(a, b bound) int { return cmp.Compare(a.least, b.least) })
		if lowest.least > highest.least {
			highest = lowest
		}
	}
	return highest
}
