package meter

import (
	"cmp"
	"math"
	"slices"
	"time"

	"wattlease/internal/base/clock"
)

// The nodes' sensors and the roots' seconds blur a swing, and the meter blurs it in another way. So one reading less the nodes' draw
// can be off by the whole swing. But no energy is lost: what one reading lacks, its neighbours have. A mean of neighbours
// whose weights fall towards both ends is off by far less, and by an amount that the size of the swing limits.
//
// Each such window, with that amount added, is a true bound of the other loads. A short one is fresh, and a long one
// is hardly hurt by a swing. The lowest counts.

const (
	// A swing puts a window's mean off by its size, times this, times the squares of the blur and of the sample over that of half the window.
	// That is 1 for a swing of which the whole size shows, and the sensors and the meter can each miss a part.
	curved = 2

	// A swing that is nearly in step with the meter or the sensors shows as a slow beat, which a window only thins out in proportion to its length.
	beating = 1.5

	// hidden is the share of the feed that is kept for swings which show no more than the meter's noise does.
	hidden = 0.001

	// A swing that the sensors miss is taken to be perJump times the mean of at least fewestJumps jumps. The meter's samples blur it too.
	perJump, fewestJumps = 3, 6
)

// window is a bound of the other loads' weighted mean over some readings that follow each other.
type window struct {
	watts float64
	end   clock.Time // of the last reading, at the earliest. No other ended more than one Sample earlier for each that follows it
	count int
}

// weight returns that of the reading which is so many before the last. The weights form a triangle, and add up to 1.
func (w *window) weight(back int) float64 {
	return float64(min(back+1, w.count-back)) / float64((w.count+1)/2*((w.count+2)/2))
}

// longestWindow is long enough to leave little of any swing.
func (m *Meter) longestWindow() time.Duration {
	return max(RiseWithin*3/2, 5*m.Sample, time.Duration(20*m.cluster.blur()*float64(time.Second)))
}

// addBound adds the windows that end with it.
func (m *Meter) addBound(b bound) {
	if last := len(m.bounds) - 1; last < 0 || b.ended.middle().Sub(m.bounds[last].ended.middle()) > m.Sample*3/2 {
		m.unbroken = 0
	}
	m.bounds, m.unbroken = append(m.bounds, b), min(m.unbroken, len(m.bounds))+1
	for _, w := range m.latest {
		m.windows = append(slices.DeleteFunc(m.windows, func(older window) bool { return older.count >= w.count && older.watts >= w.watts && older.end <= w.end }), w)
	}
	m.latest, m.before = m.latest[:0], math.Inf(1)
	for _, w := range m.windows {
		if b.ended.from.Sub(w.end)-b.stood < RiseWithin/2+2*m.Sample {
			m.before = min(m.before, w.watts-m.Error*b.watts)
		}
	}
	for count := 1; count <= m.unbroken; count += 1 + count/3 {
		w := window{end: clock.Never, count: count}
		var means [len(b.most)]float64
		var read float64
		for back := range count {
			b := &m.bounds[len(m.bounds)-1-back]
			for i, watts := range b.most {
				means[i] += w.weight(back) * watts
			}
			w.end = min(w.end, b.ended.from.Add(time.Duration(back)*m.Sample-b.stood-m.LateError))
			read += w.weight(back) * b.watts
		}
		if w.watts = slices.Max(means[:]) + m.misplaced(&w); w.watts < 0 {
			m.catch(m.beside(w.watts, read), b.ended.to)
			return
		}
		if !slices.ContainsFunc(m.latest, func(shorter window) bool { return shorter.watts <= w.watts }) {
			m.latest = append(m.latest, w)
		}
	}
}

// misplaced returns how much too high the nodes' mean can be in a window that ends with the last bound. It is infinite if that cannot be said yet.
// TestTheLoadCoversTheOtherLoadsInAnySwing holds its constants to that.
func (m *Meter) misplaced(w *window) float64 {
	if !m.IncludesNodes {
		return 0
	}
	blur, sample := m.cluster.blur(), m.Sample.Seconds()
	half, looked := sample/w.weight(w.count/2), max(w.count+2, int(math.Ceil(6*blur/sample)))
	if len(m.bounds) < looked || half < 3.5*blur {
		return math.Inf(1)
	}
	nodes, feed := noSpread, noSpread
	for _, b := range m.bounds[len(m.bounds)-looked:] {
		nodes, feed = nodes.with(b.low).with(b.high), feed.with(b.watts)
	}
	rest := spreadOfMeans(m.bounds[max(len(m.bounds)-2*looked, 0):], max(w.count/5, 1))
	noise := m.Error * feed.high
	if w.count == 1 || half <= 2*m.cluster.sensor() { // a swing that the sensors miss passes for noise, and so short a window leaves it whole
		noise = 0
	}
	swing, beat := max(nodes.width(), feed.width()-noise), max(rest.width()-2*noise, 0)
	lately := m.bounds[max(len(m.bounds)-max(w.count, fewestJumps+1), 0):]
	return curved*swing*(blur*blur+sample*min(sample, 2*blur))/(half*half) + beating*beat*max(blur, sample)/half + hidden*feed.high + m.unseenIn(lately)
}

// unseenIn returns how much too high the nodes' mean can be because their sensors leave out a part of each sample. A swing in step with
// those errs each node for good, so no window thins it out. The nodes' phases are apart, so their errors add up as the root of how
// many swing: a hall's sum is hardly off, and a rack's can be.
func (m *Meter) unseenIn(bounds []bound) float64 {
	swing := m.missedSwing(bounds)
	return min(swing, 2*math.Sqrt(swing*float64(m.cluster.UnseenW)))
}

// missedSwing returns the size of a swing that the sensors do not show. It makes the differences jump from one reading to the next.
// A slow meter may not show it either, so there it can be all that the nodes draw.
func (m *Meter) missedSwing(bounds []bound) (watts float64) {
	if m.Sample > time.Second {
		return slices.MaxFunc(bounds, func(a, b bound) int { return cmp.Compare(a.high, b.high) }).high
	}
	for i, b := range bounds[1:] {
		watts += perJump * math.Abs(b.likely-bounds[i].likely) / float64(len(bounds)-1)
	}
	return watts
}

// spreadOfMeans returns that of the other loads' likely means, over so many readings each.
func spreadOfMeans(bounds []bound, count int) spread {
	all, sum := noSpread, 0.0
	for i := range bounds {
		if sum += bounds[i].likely; i >= count-1 {
			all, sum = all.with(sum/float64(count)), sum-bounds[i+1-count].likely
		}
	}
	return all
}

var noSpread = spread{math.Inf(1), math.Inf(-1)}

type spread struct{ low, high float64 }

func (s spread) with(watts float64) spread { return spread{min(s.low, watts), max(s.high, watts)} }

func (s spread) width() float64 { return s.high - s.low }

// reach returns the most that the other loads can reach by some time. The last reading lowers no
// bound yet: a meter that fails within a sample reads too low, and only the next reading shows that.
func (m *Meter) reach(until clock.Time) float64 {
	lowest, rise := math.Inf(1), float64(m.OtherRise)
	try := func(w window) {
		if w.watts+rise >= lowest {
			return
		}
		for back := range w.count {
			w.watts += w.weight(back) * rise * m.risesSince(until.Sub(w.end)+time.Duration(back)*m.Sample)
		}
		lowest = min(lowest, w.watts)
	}
	for _, w := range m.latest {
		if !math.IsInf(m.before, 1) {
			w.watts = max(w.watts, m.before)
		}
		try(w)
	}
	for _, w := range slices.Backward(m.windows) {
		try(w)
	}
	return lowest
}

// risesSince returns how many times the other loads can have risen above their mean in a reading that ended so long ago.
func (m *Meter) risesSince(ago time.Duration) float64 {
	integral := func(d time.Duration) float64 { // of the rises that fit into each time up to d
		whole := float64(d / RiseWithin)
		return (whole + 1) * (d.Seconds() - whole*RiseWithin.Seconds()/2)
	}
	return (integral(ago+m.Sample) - integral(ago)) / m.Sample.Seconds()
}
