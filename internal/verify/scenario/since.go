package scenario

import (
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/power"
)

// DemandAt returns the demand at a reading of the clock that showed zero at time zero, and
// a later reading before which it stays the same.
func (t *Trace) DemandAt(zero, at clock.Time) (power.Watts, clock.Time) {
	since := at.Sub(zero)
	span := t.Span(since)
	return span.Demand, at.Add(min(span.Until, since+time.Hour) - since) // a span may last for ever
}
