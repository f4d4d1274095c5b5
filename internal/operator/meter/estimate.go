package meter

import (
	"cmp"
	"errors"
	"math"
	"slices"
	"time"

	"wattlease/internal/base/clock"
)

const (
	// briefest is the shortest time that a scraped value is taken to be a mean over. Meters measure in ten or twelve cycles of the mains.
	briefest = 200 * time.Millisecond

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
	unmeasured    float64    // the most that silent nodes drew in its time
}

type estimates struct {
	bounds   []bound  // the oldest first
	unbroken int      // how many of the last bounds follow each other with no reading missed
	windows  []window // in the order of their ends
	latest   []window // those that end with the last bound, which may yet be taken back
	before   float64  // the lowest of those that ended shortly before, less the noise of a reading
}

// lineUp turns the readings whose time the roots have told of into bounds.
func (m *Meter) lineUp(now clock.Time) {
	for len(m.waiting) > 0 && (!m.IncludesNodes || m.waiting[0].ended.to.Add(m.bearing(m.waiting[0])) <= m.cluster.knownUntil()) {
		m.weigh(m.waiting[0])
		m.waiting = m.waiting[1:]
	}
	for len(m.bounds) > newest && now.Sub(m.bounds[0].ended.to) > m.Late+m.longestWindow()+m.Sample {
		m.bounds = m.bounds[1:]
	}
	for len(m.windows) > 0 && now.Sub(m.windows[0].end) > m.Late+m.StaleAfter()+RiseWithin {
		m.windows = m.windows[1:]
	}
}

// weigh adds a reading's bound, if that can be believed.
func (m *Meter) weigh(r reading) {
	b, err := m.boundOf(r)
	switch {
	case r.fault != nil:
		m.disbelieve(r.fault)
	case err != nil:
		m.complaint = err
	case m.isUnderNodes(b):
	case m.distrust > 0:
		m.distrust--
	default:
		m.complaint = nil
		m.addBound(b)
	}
}

// misdating returns by how much a reading's time may be off from the roots' seconds.
func (m *Meter) misdating() time.Duration { return m.cluster.misdated() + m.LateError }

// bearing returns how far from a reading's end the roots' seconds bear on it. A sensor smears a brief dip over its whole window.
func (m *Meter) bearing(r reading) time.Duration {
	if r.scraped {
		return m.misdating() + time.Second + time.Duration(m.cluster.SensorMS)*time.Millisecond
	}
	return m.misdating()
}

func (s span) middle() clock.Time { return s.from.Add(s.length() / 2) }

// possible returns all the time that a reading may cover.
func (m *Meter) possible(r reading) span {
	return span{r.ended.from.Add(-r.stood - m.Sample), r.ended.to}
}

// atLeast returns the least that the meter sees of nodes whose sensors read some watts.
func (m *Meter) atLeast(nodes float64) float64 { return nodes * (1 + m.Overhead) * (1 - m.NodeError) }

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
	b.least -= m.cluster.extremes(m.possible(r).widened(misdated)).most * (1 + m.Overhead) * (1 + m.NodeError)
	b.likely, b.unmeasured = b.likely-mean.least, mean.most-mean.least
	b.low, b.high = m.cluster.measuredRange(m.possible(r))
	isMean, lowest := m.isMean(r), m.lowestDraw(r)
	ends := r.ended.widened(m.misdating())
	for i, end := range [...]clock.Time{ends.from, ends.middle(), ends.to} {
		nodes, known := until(end)
		if !known || !isMean {
			nodes.least = lowest
		}
		b.most[i] -= m.atLeast(nodes.least)
	}
	return b, nil
}

// isMean reports whether the nodes' mean counts for a reading. That must be a mean, whose time is known to less than its length.
func (m *Meter) isMean(r reading) bool {
	return !r.scraped && r.ended.length() < max(m.nearlySample(), time.Second/2)
}

// lowestDraw returns the least that the nodes can have drawn in a reading, wherever that lies in its possible time.
// A scrape may fall into a dip that is briefer than any second. All the energy that the seconds around it lack may belong to that dip.
func (m *Meter) lowestDraw(r reading) float64 {
	lowest, _ := m.cluster.measuredRange(m.possible(r).widened(m.misdating()))
	if !r.scraped {
		return lowest
	}
	near := r.ended.widened(m.bearing(r))
	if _, known := m.cluster.during(near); !known {
		return 0
	}
	low, _ := m.cluster.measuredRange(near)
	return max(min(lowest, low-lacking(m.cluster.touching(near))/briefest.Seconds()), 0)
}

// lacking returns the joules by which some seconds sag under the straight lines between them. So a steady rise or fall lacks
// nothing, such as one that this reader's own load brings. Nor does a second in which more nodes were silent.
func lacking(seconds []second) (joules float64) {
	silent := math.Inf(1)
	for _, d := range seconds {
		silent = min(silent, d.most-d.least)
	}
	for i, d := range seconds {
		var line float64
		for j, before := range seconds[:i] {
			for k, after := range seconds[i+1:] {
				line = max(line, before.least+(after.least-before.least)*float64(i-j)/float64(i+1+k-j))
			}
		}
		joules += max(line-(d.most-silent), 0) * d.length().Seconds()
	}
	return joules
}

// Believed reports whether a reading has lately been believed.
func (m *Meter) Believed(now clock.Time) bool {
	return len(m.bounds) > 0 && now.Sub(m.bounds[len(m.bounds)-1].ended.to) <= m.Late+m.StaleAfter()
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
