package meter

import (
	"math"
	"time"
)

// A meter that was caught reads some share of its feed, which is its gain. Nothing that it has said of the other loads can be trusted,
// not even before the catch, since nobody knows when its fault began. So there is one rule for a pardon: from one stretch of readings to a later
// one, they must have grown by a larger factor than the feed can have. The gain has then risen. See hasGained for the bound.
//
// A meter that misses whole nodes also gains when their watts go to others. So it must leave the other loads as much as it used to as well.

// mendedAfter is the least time for which a meter that has gained must be above its nodes.
const mendedAfter = 10 * time.Second

// sighting is a reading of a meter that was caught.
type sighting struct {
	bound
	near  spread // the nodes' seconds that it may cover
	nodes spread // their draw in its time, but for what a swing moves across its ends
}

// stretch is the mean of some readings, and the least and the most that a true meter would have seen of the nodes in their time.
type stretch struct {
	span
	meter float64
	nodes spread
}

// stretchLengths returns how many readings a stretch has. A short one fits between a catch and its cut, yet has a whole
// period of any swing that the sensors hide. A long one is less hurt by a swing.
func (m *Meter) stretchLengths() (short, long int) {
	short = max(newest, int(math.Ceil(6*m.cluster.blur()/m.Sample.Seconds())))
	return short, max(short, int(mendedAfter/m.Sample))
}

func (m *Meter) sight(b bound) {
	near, mean := m.possible(b.reading).widened(m.misdating()), b.watts-b.likely
	s := sighting{bound: b, nodes: spread{mean, mean + b.unmeasured}}
	if s.near.low, s.near.high = m.cluster.measuredRange(near); !m.isMean(b.reading) { // a peak hides no better than a dip
		lowest := m.lowestDraw(b.reading)
		s.nodes = spread{lowest, m.cluster.extremes(near).most + s.near.low - lowest}
	}
	_, long := m.stretchLengths()
	m.history = append(m.history[max(len(m.history)+1-4*long, 0):], s)
}

// stretchOf takes so many readings from a place in the history. It allows for a swing at both ends of each run of neighbours, and for
// one stray reading. A swing that beats with the sensors can seem still for a while, so its size is taken from some earlier readings too.
func (m *Meter) stretchOf(first, length, earlier int) stretch {
	readings, count := m.history[first:first+length], float64(length)
	s := stretch{span: span{m.possible(readings[0].reading).from, readings[len(readings)-1].ended.to}.widened(m.LateError)}
	near, rest, bounds := noSpread, noSpread, make([]bound, len(readings))
	for _, r := range m.history[max(first-earlier, 0) : first+length] {
		near, rest = near.with(r.near.low).with(r.near.high), rest.with(r.likely)
	}
	var runs, moved float64
	for i, r := range readings {
		s.meter, s.nodes = s.meter+r.watts/count, spread{s.nodes.low + r.nodes.low/count, s.nodes.high + r.nodes.high/count}
		bounds[i], moved = r.bound, max(moved, 2*m.cluster.blur()+r.ended.widened(m.misdating()).length().Seconds()/2)
		if i == 0 || r.ended.middle().Sub(readings[i-1].ended.middle()) > m.Sample*3/2 {
			runs++
		}
	}
	slack := ((near.width()+rest.width())*runs*moved/m.Sample.Seconds()+rest.width())/count + m.unseenIn(bounds)
	s.nodes = spread{m.atLeast(max(s.nodes.low-slack, 0)), (s.nodes.high + slack) * (1 + m.Overhead) * (1 + m.NodeError)}
	return s
}

// hasGained reports whether no one gain explains two stretches. From the first to the second the feed has changed by at most all that
// the nodes can have, and all the rises that fit into that time. As a factor, a rise is largest on the smallest feed that the
// first allows, and a fall is smallest on the largest. Silent nodes count at nothing in the first and at their most in the second.
func (m *Meter) hasGained(since, later stretch) bool {
	change := later.nodes.high - since.nodes.low + m.riseIn(later.to.Sub(since.from))
	smallest, largest := max(since.nodes.low, since.meter/(1+m.Error)), since.nodes.low+float64(m.OtherMost)
	return later.meter/(1+m.Error) > since.meter/(1-m.Error)*(1+max(change/smallest, change/largest))
}

// riseIn returns the most by which the other loads can rise in some time.
func (m *Meter) riseIn(length time.Duration) float64 {
	return min(math.Ceil(length.Seconds()/RiseWithin.Seconds())*float64(m.OtherRise), float64(m.OtherMost))
}

// isMended follows a reading that is above the nodes.
func (m *Meter) isMended() bool {
	short, long := m.stretchLengths()
	if m.above++; m.showsGain(long) || 2*short <= long && m.showsGain(short) {
		m.Pardon()
		return true
	}
	m.complaint = m.explainCatch()
	return false
}

// showsGain reports whether a stretch of some length has gained on the catch or on an earlier one. A few more readings must have followed it.
func (m *Meter) showsGain(length int) bool {
	short, long := m.stretchLengths()
	begins := len(m.history) - length - (long - short)
	if begins < max(len(m.history)-m.above, 0) || length < long && m.history[begins].scraped { // a few scrapes may all fall into a job's dips
		return false
	}
	later, last := m.stretchOf(begins, length, 0), m.stretchOf(len(m.history)-short, short, 0)
	left := last.meter/(1-m.Error) - last.nodes.low
	if left < m.other {
		return false
	}
	if left < later.meter/(1+m.Error)-later.nodes.high {
		later = last // the gain may not have lasted, as with a loose contact
	}
	least := m.atLeast(m.caught.nodes)
	gained := m.hasGained(stretch{span{m.at.Add(-m.longestWindow() - m.Sample), m.at}, m.caught.meter, spread{least, math.Inf(1)}}, later)
	for first := begins - length; first >= 0 && !gained; first-- {
		gained = m.hasGained(m.stretchOf(first, length, long-length), later)
	}
	return gained
}
