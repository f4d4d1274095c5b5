package meter

import (
	"cmp"
	"math"
	"sort"
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/operator/api"
)

// remembered is how long the draw is kept. No reading may be older.
const remembered = 3 * time.Minute

// Cluster is what a reader has heard from the roots. Its zero value has heard nothing.
type Cluster struct {
	api.Draw
	drawn []second      // the oldest first
	kept  time.Duration // for how long, if not for as long as is remembered
}

// span is a time on the reader's clock.
type span struct{ from, to clock.Time }

func (s span) length() time.Duration { return s.to.Sub(s.from) }

func (s span) overlap(o span) time.Duration {
	return span{max(s.from, o.from), min(s.to, o.to)}.length()
}

func (s span) widened(by time.Duration) span { return span{s.from.Add(-by), s.to.Add(by)} }

// second is the nodes' mean draw in a span. The two figures differ by what silent nodes may have drawn.
type second struct {
	span
	least, most float64
}

// Hear takes the roots' answer, which came at that time.
func (c *Cluster) Hear(now clock.Time, d api.Draw) {
	c.Draw = d
	for _, s := range d.Seconds {
		c.add(now, s)
	}
}

// hearCircuit takes the circuit at some place in an answer for the whole cluster.
func (c *Cluster) hearCircuit(now clock.Time, d *api.CircuitDraws, i int) {
	c.GrossW = d.LimitW[i]
	for _, s := range d.Seconds {
		if s.MeasuredW[i] >= 0 {
			c.add(now, api.DrawnSecond{AgeMS: s.AgeMS, MeasuredW: s.MeasuredW[i], UnmeasuredW: s.UnmeasuredW[i]})
		}
	}
}

// add leaves out a second that it has already.
func (c *Cluster) add(now clock.Time, s api.DrawnSecond) {
	from := now.Add(-time.Duration(s.AgeMS) * time.Millisecond)
	if last := len(c.drawn) - 1; last < 0 || from.Sub(c.drawn[last].from) > time.Second/2 {
		c.drawn = append(c.drawn, second{span{from, from.Add(time.Second)}, float64(s.MeasuredW), float64(s.MeasuredW + s.UnmeasuredW)})
	}
	for len(c.drawn) > 0 && now.Sub(c.drawn[0].from) > cmp.Or(c.kept, remembered) {
		c.drawn = c.drawn[1:]
	}
}

// ttlFor returns the TTL under which a load counts for at most some time.
func (c *Cluster) ttlFor(lasts time.Duration) int64 {
	return c.ShortestTTLS + int64((lasts-shortestLasts)/time.Second)
}

func (c *Cluster) lowering() time.Duration { return time.Duration(c.LoweringMS) * time.Millisecond }

// misdated returns by how much the roots' seconds may be dated too early or too late.
func (c *Cluster) misdated() time.Duration { return time.Duration(c.MisdatedMS) * time.Millisecond }

// blur returns how far in time the roots' seconds misplace the nodes' energy, as a standard deviation in seconds. It is spread
// evenly four times: over a sensor's window, over its sample, over one of the roots' seconds, and over that again by a reader.
func (c *Cluster) blur() float64 {
	return math.Sqrt((2*c.sensor()*c.sensor() + 2) / 12)
}

func (c *Cluster) sensor() (seconds float64) { return float64(c.SensorMS) / 1000 }

// knownUntil returns the end of the newest second that the roots have told of.
func (c *Cluster) knownUntil() clock.Time {
	if len(c.drawn) == 0 {
		return math.MinInt64
	}
	return c.drawn[len(c.drawn)-1].to
}

// touching returns the seconds that overlap a span.
func (c *Cluster) touching(s span) []second {
	rest := c.drawn[sort.Search(len(c.drawn), func(i int) bool { return c.drawn[i].to > s.from }):]
	return rest[:sort.Search(len(rest), func(i int) bool { return rest[i].from >= s.to })]
}

// during returns the nodes' mean draw in a span, and false if the roots have told of too little of it.
func (c *Cluster) during(s span) (mean second, known bool) {
	var covered float64
	for _, d := range c.touching(s) {
		weight := d.overlap(s).Seconds()
		mean.least, mean.most, covered = mean.least+weight*d.least, mean.most+weight*d.most, covered+weight
	}
	return second{s, mean.least / covered, mean.most / covered}, covered > 0.8*s.length().Seconds()
}

// extremes returns the lowest and the highest draw of any second that touches a span.
func (c *Cluster) extremes(s span) second {
	all := second{s, math.Inf(1), 0}
	for _, d := range c.touching(s) {
		all.least, all.most = min(all.least, d.least), max(all.most, d.most)
	}
	return all
}

// measuredRange is like extremes, but leaves out what silent nodes may have drawn.
func (c *Cluster) measuredRange(s span) (low, high float64) {
	low = math.Inf(1)
	for _, d := range c.touching(s) {
		low, high = min(low, d.least), max(high, d.least)
	}
	return low, high
}

// SecondsToAsk returns how many of the last seconds a reader needs, if it last heard the roots so long ago.
func SecondsToAsk(since time.Duration) int {
	return int(min(since+5*time.Second, remembered) / time.Second)
}
