package meter

import (
	"fmt"
	"math"
	"slices"
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/power"
	"wattlease/internal/operator/api"
)

// A meter that includes the nodes is wrong if it leaves the other loads less than nothing, even with all the errors of its file. Such a
// meter has usually lost an input. It reads above its nodes again when those draw less, as after the cut to the fallback, and is no less wrong then.

// mendedAfter is for how long a meter that was caught must read more than it would have.
const mendedAfter = 10 * time.Second

// showing is what the meter and the nodes' sensors gave for one time.
type showing struct {
	meter, nodes float64
	unmeasured   float64 // the most that the silent nodes drew
}

func (b *bound) showing() showing { return showing{b.watts, b.watts - b.likely, b.unmeasured} }

type suspicions struct {
	suspect *showing   // the last reading, if it was under the nodes by more than their swing explains
	caught  *showing   // the worse of two such in a row, until the meter is mended
	at      clock.Time // when that was
	other   float64    // the most that the other loads drew at any such time

	history []showing // the last readings since it was caught
	above   int       // how many of those in a row were above the nodes

	told   api.Catch  // as the roots have it; zero if they have none
	heard  uint64     // the revision of the last word that was taken in
	mended clock.Time // by the last word of a repair
}

// Catch is what a later reader must know of a meter that was caught.
type Catch struct{ MeterW, NodesW, OtherW float64 }

// Caught reports whether the meter has read under its nodes, and is not known to be mended.
func (m *Meter) Caught() (Catch, bool) {
	if m.caught == nil {
		return Catch{}, false
	}
	return Catch{m.caught.meter, m.caught.nodes, m.other}, true
}

// CaughtAt returns when the meter gave the figures of its Catch.
func (m *Meter) CaughtAt() clock.Time { return m.at }

// Resume takes over what an earlier reader caught at some time.
func (m *Meter) Resume(c Catch, at clock.Time) {
	m.caught, m.at, m.other = &showing{meter: c.MeterW, nodes: c.NodesW}, at, c.OtherW
	m.above, m.windows = 0, nil
	m.disbelieve(m.explainCatch())
}

// Pardon takes the meter for mended.
func (m *Meter) Pardon() { m.caught, m.history, m.distrust = nil, nil, 0 }

// isUnderNodes reports whether a reading is under the nodes, or comes from a meter that was and is not mended. It then has the cause.
func (m *Meter) isUnderNodes(b bound) bool {
	if !m.IncludesNodes {
		return false
	}
	shown, most := b.showing(), b.watts/(1-m.Error)
	low, high := m.cluster.measuredRange(m.possible(b.reading).widened(max(misdated, m.misdating())))
	if m.caught != nil {
		m.history = append(m.history[max(len(m.history)+1-2*m.readingsToMend(), 0):], shown)
	}
	before, blurred := m.suspect, (high-low)*min(2*m.cluster.blur()/m.Sample.Seconds(), 1) // a dip is deeper than the sensors show
	switch m.suspect = nil; {
	case most >= m.atLeast(low-blurred) && !m.isUnderMean(b, high-low+blurred):
		return m.caught != nil && !m.isMended(b.ended.to)
	case b.scraped && most >= m.atLeast(m.lowestDraw(b.reading)): // it may be sound, and in a brief dip
	default:
		if m.suspect = &shown; before != nil {
			m.catch(lower(*before, shown), b.ended.to)
		}
	}
	m.above = 0
	m.disbelieve(m.explain(shown))
	return true
}

// isUnderMean reports whether a reading is under the nodes' mean wherever it is dated. A long one can show that while they swing
// to far below it, since a swing can only move energy across its ends: by the blur, and by the time between the datings that were tried.
func (m *Meter) isUnderMean(b bound, swing float64) bool {
	moved := 2*m.cluster.blur() + b.ended.widened(m.misdating()).length().Seconds()/4
	return slices.Max(b.most[:])+swing*(1+m.Overhead)*moved/m.Sample.Seconds()+2*math.Sqrt(b.high*float64(m.cluster.UnseenW)) < 0
}

// lower returns the one in which the meter has the smaller share of the nodes' draw.
func lower(a, b showing) showing {
	if a.meter*b.nodes < b.meter*a.nodes {
		return a
	}
	return b
}

// catch drops all that the meter has said, since nobody knows when its fault began.
func (m *Meter) catch(shown showing, at clock.Time) {
	other := float64(m.OtherMost)
	if count := len(m.bounds); count >= newest {
		usual := max(spreadOfMeans(m.bounds, min(count, provenFor)).high, 0) + m.Error*shown.meter
		other = min(other, usual+m.riseIn(at.Sub(m.bounds[count-1].ended.from)+RiseWithin)) // the means are older than the last bound
	}
	m.caught, m.at, m.other, m.above, m.windows = &shown, at, max(m.other, other), 0, nil
	m.disbelieve(m.explain(shown))
}

func (m *Meter) explain(shown showing) error {
	const advice = "check that no input is missing, and that error, node_error and overhead are true"
	return fmt.Errorf("it reads %v, while the nodes behind it draw %v; %s", power.Watts(shown.meter).Round(), power.Watts(shown.nodes).Round(), advice)
}

func (m *Meter) readingsToMend() int { return max(newest, int(mendedAfter/m.Sample)) }

// isMended follows a reading that is above the nodes. The meter must have gained more than the other loads can have risen, since it was caught or in a jump.
func (m *Meter) isMended(at clock.Time) bool {
	needed := m.readingsToMend()
	earlier, lately := m.history[:max(len(m.history)-needed, 0)], m.history[max(len(m.history)-needed, 0):]
	if m.above++; m.above >= needed && (m.gain(*m.caught, m.other, lately) > m.riseIn(at.Sub(m.at)) || m.hasJumped(earlier, lately)) {
		m.Pardon()
		return true
	}
	m.complaint = m.explainCatch()
	return false
}

func (m *Meter) explainCatch() error {
	return fmt.Errorf("it has read %v while the nodes behind it drew %v, and has not gained since; if it is mended, remove the file that a running reader's log names",
		power.Watts(m.caught.meter).Round(), power.Watts(m.caught.nodes).Round())
}

func (m *Meter) hasJumped(earlier, lately []showing) bool {
	if len(earlier) < len(lately) {
		return false
	}
	var mean showing
	for _, shown := range earlier {
		mean = showing{meter: mean.meter + shown.meter/float64(len(earlier)), nodes: mean.nodes + shown.nodes/float64(len(earlier))}
	}
	blurred := spreadOf(m.excesses(mean, float64(m.OtherMost), earlier)).width() / float64(len(earlier))
	return m.gain(mean, float64(m.OtherMost), lately)-blurred > m.riseIn(time.Duration(2*len(lately))*m.Sample)
}

// riseIn returns the most by which the other loads can rise in some time.
func (m *Meter) riseIn(length time.Duration) float64 {
	return min(math.Ceil(length.Seconds()/RiseWithin.Seconds())*float64(m.OtherRise), float64(m.OtherMost))
}

// gain returns by how much some readings are surely above those of a meter that is as wrong as it was at an earlier one.
func (m *Meter) gain(since showing, other float64, readings []showing) float64 {
	excesses, sum := m.excesses(since, other, readings), 0.0
	for _, watts := range excesses {
		sum += watts
	}
	return (sum-spreadOf(excesses).width())/float64(len(readings)) - 2*m.Error*since.meter // a swing can add that width to the sum
}

// excesses takes the most that the other loads drew at the earlier reading. The wrong meter would follow the nodes at a gain between the least that fits that, and a true one.
func (m *Meter) excesses(since showing, other float64, readings []showing) (all []float64) {
	seen := 1 + m.Overhead
	least := since.meter / (seen*since.nodes + other)
	for _, shown := range readings {
		change := seen * (shown.nodes + shown.unmeasured - since.nodes) // or the meter would seem to gain on nodes that fall silent
		all = append(all, shown.meter-since.meter-max(least*change, change))
	}
	return all
}

func spreadOf(watts []float64) spread { return spread{slices.Min(watts), slices.Max(watts)} }
