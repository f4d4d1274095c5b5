package meter

import (
	"fmt"
	"math"
	"slices"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/power"
	"wattlease/internal/operator/api"
)

// A meter that includes the nodes is wrong if it leaves the other loads less than nothing, even with all the errors of its file. Such a
// meter has usually lost an input. It reads above its nodes again when those draw less, as after the cut to the fallback, and is no less wrong then.

// showing is what the meter read at one time, and the least that the nodes' sensors gave for that.
type showing struct{ meter, nodes float64 }

type suspicions struct {
	suspect *showing   // the last reading, if it was under the nodes by more than their swing explains
	caught  *showing   // the highest of those that caught it, until the meter is mended
	at      clock.Time // when that was
	again   clock.Time // when it was last caught
	other   float64    // what it had shown of the other loads until the first time

	history []sighting // the last readings since the first that caught it
	above   int        // how many of those in a row were above the nodes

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
	m.caught, m.at, m.again, m.other = &showing{c.MeterW, c.NodesW}, at, at, c.OtherW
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
	before, most, shown := m.suspect, b.watts/(1-m.Error), showing{b.watts, m.surelyDrawn(b)}
	isAbove := most >= m.atLeast(shown.nodes)
	if m.caught == nil && before == nil {
		m.history = nil
	}
	if m.caught != nil || !isAbove {
		m.sight(b)
	}
	if m.suspect = nil; isAbove {
		return m.caught != nil && !m.isMended()
	}
	if lowest := m.lowestDraw(b.reading); !b.scraped || most < m.atLeast(lowest) { // or it may be sound, and in a brief dip
		if b.scraped {
			shown.nodes = lowest
		}
		if m.suspect = &shown; before != nil {
			m.catch(higher(*before, shown), b.ended.to)
		}
	}
	m.above = 0
	m.disbelieve(m.explain(shown))
	return true
}

// surelyDrawn returns the least that the nodes drew in a reading. That is their lowest second, or their mean wherever it is dated. A long
// reading can show the latter while they swing to far below it, since a swing can only move energy across its ends: by the blur, and by
// the time between the datings that were tried.
func (m *Meter) surelyDrawn(b bound) float64 {
	low, high := m.cluster.measuredRange(m.possible(b.reading).widened(max(misdated, m.misdating())))
	blurred := (high - low) * min(2*m.cluster.blur()/m.Sample.Seconds(), 1) // a dip is deeper than the sensors show
	moved := 2*m.cluster.blur() + b.ended.widened(m.misdating()).length().Seconds()/4
	other := slices.Max(b.most[:]) + (high-low+blurred)*(1+m.Overhead)*moved/m.Sample.Seconds() + 2*math.Sqrt(b.high*float64(m.cluster.UnseenW))
	return max(low-blurred, m.beside(other, b.watts).nodes)
}

// beside returns what a reading shows if it leaves the other loads at most some watts.
func (m *Meter) beside(other, reading float64) showing {
	return showing{reading, (reading/(1-m.Error) - other) / m.atLeast(1)}
}

// higher returns the one with the higher reading. A low one may be a stray, or from a dip that the sensors hide, and the next would pass for a repair.
func higher(a, b showing) showing {
	if a.meter > b.meter {
		return a
	}
	return b
}

// catch drops all that the meter has said, since nobody knows when its fault began. Only if its reading has just dropped to under
// the nodes do the earlier ones last, as after any other fault. A brief fault then ends before the cut, which would hide its repair.
func (m *Meter) catch(shown showing, at clock.Time) {
	if m.caught == nil {
		m.other = m.usualOther()
	}
	if m.caught == nil || shown.meter > m.caught.meter {
		m.caught, m.at = &shown, at
	}
	if last := len(m.bounds) - 1; last < 0 || m.bounds[last].ended.to >= at || m.bounds[last].watts < shown.nodes*(1+m.Overhead) {
		m.windows = nil
	}
	m.again, m.above = at, 0
	m.disbelieve(m.explain(shown))
}

// usualOther returns the median of what the last readings left for the other loads, with silent nodes at their most.
func (m *Meter) usualOther() float64 {
	left := []float64{0}
	for _, b := range m.bounds[max(len(m.bounds)-provenFor, 0):] {
		left = append(left, max(b.likely-b.unmeasured-m.Overhead*(b.watts-b.likely+b.unmeasured), 0))
	}
	slices.Sort(left)
	return min(left[len(left)/2], float64(m.OtherMost))
}

func (m *Meter) explain(shown showing) error {
	const advice = "check that no input is missing, and that error, node_error and overhead are true"
	return fmt.Errorf("it reads %v, while the nodes behind it draw %v; %s", power.Watts(shown.meter).Round(), power.Watts(shown.nodes).Round(), advice)
}

func (m *Meter) explainCatch() error {
	return fmt.Errorf("it has read %v while the nodes behind it drew %v, and has not gained since; if it is mended, remove the file that a running reader's log names",
		power.Watts(m.caught.meter).Round(), power.Watts(m.caught.nodes).Round())
}
