package meter

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/power"
)

// Judge holds a single reading, which came at that time, against the terms and the nodes' draw, which it returns too if it matters and is known.
func (m *Meter) Judge(now clock.Time, values []Value) (nodes *power.Watts, _ error) {
	age := now.Sub(oldest(now, values))
	if age > m.StaleAfter() {
		return nil, fmt.Errorf("its reading is %v old; if it is scraped that seldom, say so with sample", age.Round(time.Second))
	}
	ended := now.Add(-m.Late - age)
	b, err := m.boundOf(reading{watts: Sum(values), ended: span{ended.Add(-m.Sample), ended}})
	if errors.Is(err, errNoDraw) && m.caught != nil {
		return nil, m.explainCatch()
	} else if errors.Is(err, errNoDraw) {
		return nil, nil
	}
	if m.isUnderNodes(b) {
		return nil, m.complaint
	}
	if m.IncludesNodes && b.watts/(1-m.Error) < m.atLeast(b.watts-b.likely) && m.cluster.hadSilence(m.possible(b.reading).widened(m.misdating()+misdated)) {
		return nil, m.explain(showing{b.watts, b.watts - b.likely}) // their silence passes for a swing, and a check has no later reading
	}
	if m.IncludesNodes {
		nodes = new(power.Watts(b.watts - b.likely))
	}
	if b.least > float64(m.OtherMost) {
		err = fmt.Errorf("the other loads come to %v, which is above other_most, %v; check the scale, and includes_nodes", power.Watts(b.likely).Round(), m.OtherMost)
	}
	return nodes, err
}

// hadSilence reports whether some nodes did not tell of a second in a span.
func (c *Cluster) hadSilence(s span) bool {
	return slices.ContainsFunc(c.touching(s), func(d second) bool { return d.most > d.least })
}

// Covers reports whether the roots have told of all the time that bears on the readings which came until then.
func (c *Cluster) Covers(until clock.Time) bool { return c.knownUntil() >= until.Add(misdated) }
