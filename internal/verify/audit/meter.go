package audit

import (
	"slices"
	"time"

	"wattlease/internal/base/power"
	"wattlease/internal/verify/record"
	"wattlease/internal/verify/scenario"
)

// With a meter the cap applies to the feed. The nodes are then held to the ledger's ceiling as they are to a cap, and are
// scored against the cap less the true other loads.

// fullShare is how much of the nodes' room the ideal takes when it fills the cap. The ideal is summed in floating point.
const fullShare = 0.9999

// MeterScores say what a meter's margin costs.
type MeterScores struct {
	MarginPct  float64 `json:"margin_pct"`   // the cap less the true other loads and the ceiling, in healthy time
	FeedUsePct float64 `json:"feed_use_pct"` // the feed over the cap, in healthy seconds in which the ideal fills the cap
	PeakPct    float64 `json:"feed_peak_pct"`
}

func ceilingOf(line *record.Ledger) power.Watts { return orElse(line.Ceiling, line.Cap) }

// ceiling returns the ledger's ceiling as a limit. One that a set_cap brought is done when that is.
func (a *auditor) ceiling() *limit {
	caps := a.theCap().changes
	l := &limit{"the machine", "ceiling", a.theCap().nodes, caps[:1:1]}
	for i := range a.revisions {
		line := &a.revisions[i]
		c := change{do: scenario.SetCap, outcome: scenario.OK, revision: line.Revision, sent: line.TimeUS, applied: line.TimeUS, done: never}
		k := slices.IndexFunc(caps[1:], func(c *change) bool { return c.revision == line.Revision })
		if k >= 0 {
			c = *caps[1+k]
		}
		if c.watts = ceilingOf(line); k >= 0 || c.watts != l.changes[len(l.changes)-1].watts {
			l.changes = append(l.changes, &c)
		}
	}
	return l
}

// checkCeiling checks the settings and the bounds against the ceiling. No client waits for a reading to be done,
// so the ledger has no time by which to fit one; but it may not rise while it is over the ceiling.
func (a *auditor) checkCeiling() {
	a.checkFits(a.ceiling(), a.machine.Slowest().Settle)
	before := power.Max
	for i := range a.revisions {
		line := &a.revisions[i]
		if over := promisedBy(line) - ceilingOf(line); over > 0 && promisedBy(line) > before && a.judged().holds(line.TimeUS) && line.TimeUS >= a.zero {
			a.violatedAt(Cap, line.TimeUS, "the ledger", "revision %d raises floors_w and held_w to %v over its ceiling", line.Revision, over)
		}
		before = promisedBy(line)
	}
}

// room returns the cap as last saved, less the true other loads.
func (a *auditor) room() (changes []*change) {
	var times []int64
	for _, c := range a.theCap().changes {
		times = append(times, c.applied)
	}
	for _, step := range a.machine.Meter.Other {
		times = append(times, a.instant(step.At))
	}
	slices.Sort(times)
	for _, at := range slices.Compact(times) {
		other := a.machine.Meter.OtherAt(duration(max(at-a.zero, 0)))
		changes = append(changes, &change{do: scenario.SetCap, watts: a.theCap().asSavedAt(at) - other, applied: at})
	}
	return changes
}

func (l *limit) asSavedAt(at int64) (watts power.Watts) {
	for _, c := range l.changes {
		if c.applied <= at {
			watts = c.watts
		}
	}
	return watts
}

// under returns a sampler whose ideal has these changes in place of the cap's.
func (w *sampler) under(changes []*change) *sampler {
	other := *w
	other.changes = slices.Concat(changes, slices.DeleteFunc(slices.Clone(w.changes), func(c *change) bool { return c.circuit == scenario.WholeMachine }))
	slices.SortStableFunc(other.changes, byApplied)
	return &other
}

// scoreFeed checks the promise `feed`, and completes an analysis against the cap less the true other loads.
// The scores of reuse come from the samples against the ceiling.
func (w *sampler) scoreFeed(out, byCeiling *Analysis) {
	out.Scores.OwedPct, out.Scores.OwedJobPct = byCeiling.Scores.OwedPct, byCeiling.Scores.OwedJobPct
	l, slowest := w.theCap(), w.machine.Slowest()
	claims := claimsOf(l.changes, w.deadlineOf(l, LoweringTime(slowest)+slowest.Settle))
	var margin, use mean
	var peak float64
	for first := 0; first+samplesPerSecond <= len(out.Series); first += samplesPerSecond {
		during := interval{w.sampleTime(first, SamplePeriod), w.sampleTime(first+samplesPerSecond, SamplePeriod)}
		healthy := !slices.ContainsFunc(w.unhealthyTimes(), func(i interval) bool { return !i.within(during).empty() })
		var feed, share mean
		full := true
		for k := first; k < first+samplesPerSecond; k++ {
			s := out.Series[k]
			other := w.machine.Meter.OtherAt(time.Duration(k) * SamplePeriod)
			feed.add(float64(s.Draw + other))
			share.add(float64(s.Draw+other) / float64(s.Cap+other))
			if full = full && float64(s.Ideal) >= fullShare*float64(s.Cap); healthy {
				margin.add(float64(s.Cap-byCeiling.Series[k].Cap) / float64(s.Cap+other))
			}
		}
		if healthy && full {
			use.add(share.value())
		}
		var inForce power.Watts
		for _, c := range claims {
			if !c.within(during).empty() {
				inForce = max(inForce, c.watts)
			}
		}
		if peak = max(peak, feed.value()/float64(inForce)); feed.value() > float64(inForce) {
			w.violatedDuring(Feed, excess{interval: during, certain: true}, "the feed", "its mean is %v over the cap in force", power.Watts(feed.value())-inForce)
		}
	}
	out.Scores.MeterScores = &MeterScores{100 * margin.value(), 100 * use.value(), 100 * peak}
}

type mean struct{ sum, count float64 }

func (m *mean) add(x float64) { m.sum, m.count = m.sum+x, m.count+1 }

func (m *mean) value() float64 { return m.sum / max(m.count, 1) }

// otherMostUnder returns what the floors must leave of the cap, or of a circuit's limit, for other loads.
func (a *auditor) otherMostUnder(circuit int) power.Watts {
	if circuit != scenario.WholeMachine {
		return 0
	}
	return a.machine.OtherMost()
}
