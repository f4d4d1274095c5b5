package meter

import (
	"cmp"
	"errors"
	"fmt"
	"math"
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

	// The roots' seconds are not the meter's, so a mean of them is off by up to a quarter of a step in the draw.
	// If the draw moves by more than so many times OtherRise, only its lowest second is taken off a reading.
	largeSwing = 2

	// A reading that was taken while the nodes swung is off by much of the swing, and the next often by as much the other way.
	// So the lowest of the newest few sets the need, and the reserve stays at the highest need of two more than those.
	newest = 3
	held   = newest + 2
)

var errNoDraw = errors.New("the roots have not told what the nodes drew at the time of its readings")

// bound is what one reading says of the other loads' mean in its time.
type bound struct {
	reading
	least, likely, most float64
}

type estimates struct {
	bounds []bound // the oldest first
	needs  []need  // likewise, and each is less than the one before
}

type need struct {
	at    clock.Time
	watts float64
}

// lineUp turns the readings whose time the roots have told of into bounds.
func (m *Meter) lineUp(now clock.Time) {
	for len(m.waiting) > 0 && (!m.IncludesNodes || m.waiting[0].ended.middle() <= m.cluster.knownUntil()) {
		switch b, err := m.boundOf(m.waiting[0]); {
		case errors.Is(err, errNoDraw):
			m.complaint = err
		case err != nil:
			m.disbelieve(err)
		case m.distrust > 0:
			m.distrust--
		default:
			m.bounds, m.complaint = append(m.bounds, b), nil
		}
		m.waiting = m.waiting[1:]
	}
	for len(m.bounds) > 1 && now.Sub(m.bounds[0].ended.to) > m.Late+m.Sample+RiseWithin {
		m.bounds = m.bounds[1:]
	}
}

func (s span) middle() clock.Time { return s.from.Add(s.length() / 2) }

func (m *Meter) boundOf(r reading) (bound, error) {
	b := bound{r, r.watts / (1 + m.Error), r.watts, r.watts / (1 - m.Error)}
	if !m.IncludesNodes {
		return b, nil
	}
	mean, known := m.cluster.during(span{r.ended.middle().Add(-m.Sample), r.ended.middle()})
	if !known {
		return b, errNoDraw
	}
	possible := span{r.ended.from.Add(-m.Sample), r.ended.to}
	near, around := m.cluster.extremes(possible), m.cluster.extremes(possible.widened(misdated))
	if r.watts < underNodes*around.least {
		return b, fmt.Errorf("it reads %v, while the nodes behind it draw %v", power.Watts(r.watts).Round(), power.Watts(mean.least).Round())
	}
	seen := 1 + m.Overhead
	b.least -= around.most * seen * (1 + m.NodeError)
	b.likely -= mean.least
	if near.most-near.least > largeSwing*float64(m.OtherRise) {
		mean.least = near.least
	}
	b.most -= mean.least * seen * (1 - m.NodeError)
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
		m.needs = nil
		return 0, false
	}
	watts = m.needed(now.Add(lasts + m.cluster.lowering()))
	holdFor := held * time.Second
	if m.IncludesNodes {
		holdFor = max(holdFor, held*m.Sample)
	}
	m.needs = slices.DeleteFunc(m.needs, func(n need) bool { return n.watts <= watts || now.Sub(n.at) > holdFor })
	m.needs = append(m.needs, need{now, watts})
	return m.needs[0].watts, true
}

// needed returns the most that the other loads can reach by some time.
func (m *Meter) needed(until clock.Time) float64 {
	most, rise := float64(m.OtherMost), float64(m.OtherRise)
	reach := make([]float64, len(m.bounds))
	for i, b := range m.bounds {
		reach[i] = max(b.most, 0) + rise*math.Ceil(until.Sub(b.ended.from).Seconds()/RiseWithin.Seconds())
	}
	first := max(len(reach)-newest, 0)
	watts := min(most, slices.Min(reach[first:]))
	// The older ones bridge a time in which nodes are silent. Their very lowest would be a reading that was misdated.
	if older := reach[:first]; len(older) >= newest {
		slices.Sort(older)
		watts = min(watts, older[len(older)/4])
	}
	// The terms may be wrong, so what the newest readings prove counts whatever those say.
	proven := slices.MinFunc(m.bounds[first:], func(a, b bound) int { return cmp.Compare(a.least, b.least) }).least
	if proven > most {
		return m.bounds[len(m.bounds)-1].most + rise
	}
	return max(watts, min(proven+rise, most))
}
