package meter

import (
	"fmt"
	"slices"
	"time"

	"wattlease/internal/base/power"
)

// A meter that includes the nodes is wrong if it leaves the other loads less than nothing, even with all the errors of its file. Such a
// meter has usually lost an input. It reads above its nodes again when those draw less, as after the cut to the fallback, and is no less wrong then.

// mendedAfter is for how long a meter that was caught must read more than it would have.
const mendedAfter = 10 * time.Second

// showing is what the meter and the nodes' sensors gave for one time.
type showing struct{ meter, nodes float64 }

type suspicions struct {
	suspect *showing  // the last reading, if it was under the nodes by more than their swing explains
	caught  *showing  // the worse of two such in a row, until the meter is mended
	excess  []float64 // by how much its last readings were above what it would read with that fault
}

// isUnderNodes reports whether a reading is under the nodes, or comes from a meter that was and is not mended. It then has the cause.
func (m *Meter) isUnderNodes(b bound) bool {
	if !m.IncludesNodes {
		return false
	}
	shown, most := showing{b.watts, b.watts - b.likely}, b.watts/(1-m.Error)
	low, high := m.cluster.measuredRange(m.possible(b.reading).widened(max(misdated, m.misdating())))
	before, blurred := m.suspect, (high-low)*min(2*m.cluster.blur()/m.Sample.Seconds(), 1) // a dip is deeper than the sensors show
	switch m.suspect = nil; {
	case most >= m.atLeast(low-blurred):
		return m.caught != nil && !m.isMended(shown)
	case b.scraped && most >= m.atLeast(m.lowestDraw(b.reading)): // it may be sound, and in a brief dip
	default:
		if m.suspect = &shown; before != nil {
			m.catch(lower(*before, shown))
		}
	}
	m.excess = nil
	m.disbelieve(m.explain(shown))
	return true
}

// lower returns the one in which the meter has the smaller share of the nodes' draw.
func lower(a, b showing) showing {
	if a.meter*b.nodes < b.meter*a.nodes {
		return a
	}
	return b
}

// catch drops all that the meter has said, since nobody knows when its fault began.
func (m *Meter) catch(shown showing) {
	m.caught, m.excess, m.windows = &shown, nil, nil
	m.disbelieve(m.explain(shown))
}

func (m *Meter) explain(shown showing) error {
	const advice = "check that no input is missing, and that error, node_error and overhead are true"
	return fmt.Errorf("it reads %v, while the nodes behind it draw %v; %s", power.Watts(shown.meter).Round(), power.Watts(shown.nodes).Round(), advice)
}

// isMended takes a reading that is above the nodes. With its fault, the meter would follow them at a gain between the least that fits the file, and a true one.
func (m *Meter) isMended(shown showing) bool {
	seen := 1 + m.Overhead
	least, change := m.caught.meter/(seen*m.caught.nodes+float64(m.OtherMost)), seen*(shown.nodes-m.caught.nodes)
	needed := max(newest, int(mendedAfter/m.Sample))
	m.excess = append(m.excess[max(len(m.excess)+1-needed, 0):], shown.meter-m.caught.meter-max(least*change, change))
	var sum float64
	for _, watts := range m.excess {
		sum += watts
	}
	blurred := slices.Max(m.excess) - slices.Min(m.excess) // what a swing can add to the sum
	if len(m.excess) < needed || (sum-blurred)/float64(needed) <= 2*m.Error*m.caught.meter {
		m.complaint = fmt.Errorf("it has read %v while the nodes behind it drew %v, and has not gained since", power.Watts(m.caught.meter).Round(), power.Watts(m.caught.nodes).Round())
		return false
	}
	m.caught, m.excess, m.distrust = nil, nil, 0
	return true
}
