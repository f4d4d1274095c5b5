package fault

import (
	"slices"
	"sync"

	"wattlease/internal/base/clock"
	"wattlease/internal/verify/lab/layout"
	"wattlease/internal/verify/scenario"
)

// True is the clock of the record, which no drift touches.
var True clock.Clock = clock.Uptime{}

// Drift changes the rate of Target's clocks between two true times. Where drifts
// overlap, a stop wins, and otherwise the one that began last: rates never add
// up to more than the protocol assumes.
type Drift struct {
	Target   layout.Set
	From, To clock.Time
	Rate     float64 // 0.05 is 5% fast, and -1 stopped
}

func (d Drift) overrules(other Drift) bool {
	if other.Rate == scenario.StoppedClock {
		return false
	}
	return d.Rate == scenario.StoppedClock || d.From >= other.From
}

// dial maps true time to one clock's readings. The empty one is exact.
type dial []leg

// leg is a stretch of constant rate, up to the next leg.
type leg struct {
	from, reading clock.Time
	rate          float64
}

func (l leg) at(t clock.Time) clock.Time {
	return l.reading + t - l.from + clock.Time(l.rate*float64(t-l.from))
}

func dialOf(drifts []Drift, e layout.Endpoint) dial {
	var own []Drift
	var changes []clock.Time
	for _, d := range drifts {
		if d.Target.Has(e) {
			own, changes = append(own, d), append(changes, d.From, d.To)
		}
	}
	slices.Sort(changes)
	var legs dial
	for _, t := range slices.Compact(changes) {
		if t == clock.Never {
			break
		}
		var ruling Drift
		for _, d := range own {
			if d.From <= t && t < d.To && d.overrules(ruling) {
				ruling = d
			}
		}
		legs = append(legs, leg{t, legs.reading(t), ruling.Rate})
	}
	return legs
}

func (d dial) reading(t clock.Time) clock.Time {
	for _, l := range slices.Backward(d) {
		if l.from <= t && t != clock.Never {
			return l.at(t)
		}
	}
	return t
}

func (d dial) when(reading clock.Time) clock.Time {
	for _, l := range slices.Backward(d) {
		if l.reading <= reading && reading != clock.Never {
			return l.from + clock.Time(float64(reading-l.reading)/(1+l.rate))
		}
	}
	return reading
}

// Clock is one endpoint's clock.
type Clock struct {
	board *Board
	self  layout.Endpoint

	mu     sync.Mutex
	drifts int // how many dial was made from
	dial   dial
	latest clock.Time
}

// Clock returns e's clock.
func (b *Board) Clock(e layout.Endpoint) *Clock { return &Clock{board: b, self: e} }

// Reading returns what the clock shows at true time t.
func (c *Clock) Reading(t clock.Time) clock.Time { return c.course().reading(t) }

// When is the inverse of Reading, for a clock that never stops.
func (c *Clock) When(reading clock.Time) clock.Time { return c.course().when(reading) }

// course returns the dial, as far as the lab has published it.
func (c *Clock) course() dial {
	c.mu.Lock()
	defer c.mu.Unlock()
	if drifts := c.board.rules().Drifts; len(drifts) != c.drifts {
		c.drifts, c.dial = len(drifts), dialOf(drifts, c.self)
	}
	return c.dial
}

// Now implements clock.Clock. A drift is published just after it begins, and
// a reading taken in between must not be followed by a lower one.
func (c *Clock) Now() clock.Time {
	now := c.Reading(True.Now())
	c.mu.Lock()
	defer c.mu.Unlock()
	c.latest = max(c.latest, now)
	return c.latest
}
