package agent

import (
	"math"
	"slices"
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/protocol/wire"
)

// Times in this file are milliseconds on the root leader's clock for bills, unless their type says otherwise.

const (
	// clockDrift is a little more than a node's clock may gain or lose.
	clockDrift = 0.06

	// sensorDrift is how fast the bounds on the leader's time are taken to loosen. It is twice what a poor crystal loses.
	sensorDrift = 0.0002

	// leadersApart is by how much two leaders' clocks can differ while each is within 100 ms of the roots' agreed time.
	leadersApart = 250

	// A new agent answers no question until its bounds are within closeEnough, or have not become so in longestSearch.
	closeEnough, longestSearch = 30, 3000
)

// dating keeps the dates of a node's past in step with the leader's clock. Each grant bounds that
// clock by a round trip. A delay only widens the bounds, and the narrowest ones are kept, so it moves no date.
type dating struct {
	read    clock.Time // the last reading's time on the node's clock
	elapsed float64    // the time that all readings so far have stood for
	pace    float64    // true milliseconds in one of the node's

	reports [8]sentReport // the last that asked for a grant

	// The leader's time less the elapsed time lies between low and high. The past is dated by their middle.
	low, high float64
	first     float64 // the elapsed time at the first bounds, or 0
	checked   float64 // and at the last
	found     bool    // the dates are as good as they are likely to get
}

type sentReport struct {
	clock   clock.Time
	elapsed float64
}

func millis(d time.Duration) float64 { return float64(d) / float64(time.Millisecond) }

// advance returns how long it truly is since the reading before. A sensor keeps its own time, so its readings say how much
// has passed even while the node's clock drifts and no grant comes. Where some are missing, that clock is taken to have kept its pace.
func (d *dating) advance(read clock.Time, sample time.Duration) float64 {
	span, period := millis(read.Sub(d.read)), millis(sample)
	if math.Abs(span-period) <= clockDrift*period {
		d.pace += (period/span - d.pace) / 4
		span = period
	} else {
		span *= d.pace
	}
	d.read, d.elapsed = read, d.elapsed+span
	return span
}

func (d *dating) elapsedAt(now clock.Time) float64 { return d.elapsed + d.pace*millis(now.Sub(d.read)) }

func (d *dating) offset() float64 { return (d.low + d.high) / 2 }

func (d *dating) noteReport(now clock.Time) {
	copy(d.reports[1:], d.reports[:])
	d.reports[0] = sentReport{now, d.elapsedAt(now)}
}

// check takes in what a grant says of the leader's clock, and dates the past anew.
// It returns the time that the clock has skipped. What came before that keeps its dates.
func (d *dating) check(now clock.Time, said wire.Dating, p *past) (skipped float64) {
	report := slices.IndexFunc(d.reports[:], func(r sentReport) bool { return r.clock == said.Report })
	if said.Earliest == 0 || report < 0 || d.elapsed == 0 {
		return 0
	}
	low, high := float64(said.Earliest)-d.elapsedAt(now), float64(said.Latest)-d.reports[report].elapsed
	if low > high+closeEnough { // the leader's clock has jumped between the two, so the next grant will tell more
		return 0
	}
	before, unchecked := d.offset(), d.elapsed-d.checked
	keptLow, keptHigh := max(low, d.low-sensorDrift*unchecked), min(high, d.high+sensorDrift*unchecked)
	agrees := d.first != 0 && keptLow <= keptHigh
	switch width := math.Abs(min(d.high-d.low, high-low)); {
	case agrees:
		d.low, d.high = keptLow, keptHigh
	case d.first == 0:
		d.low, d.high, d.first = low, high, d.elapsed
	case before < low: // the old bounds move no further than the new ones force them
		d.low, d.high = low, low+width
	default:
		d.low, d.high = high-width, high
	}
	switch by := d.offset() - before; {
	case d.found && math.Abs(by) <= clockDrift*unchecked:
		p.spread(p.end()-unchecked, by)
	case !d.found || agrees: // the dates have been this wrong all along
		p.shift(by)
	case by > leadersApart: // the node may have stood still, clock and all, so the time in between was not measured
		p.add(by, &usage{})
		skipped = by
	case by > 0 && p.endsInGap():
		p.add(by, &usage{})
	case by > 0: // a new leader's clock is ahead of the last one's, and nothing was drawn in the time that it skips
		p.add(by, &usage{measured: 1})
	default: // the leader's clock goes through some time again, which must not be charged twice
		p.forgetAfter(p.end() + by)
	}
	d.checked = d.elapsed
	d.found = d.found || d.high-d.low <= closeEnough || d.elapsed-d.first >= longestSearch
	return skipped
}
