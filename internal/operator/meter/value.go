package meter

import (
	"slices"
	"time"

	"wattlease/internal/base/clock"
)

// Value is one of the figures that add up to a reading, such as that of one transformer or one phase.
type Value struct {
	Watts  float64
	Scrape Scrape // zero if it comes straight from the meter
}

// Scrape says when a server such as Prometheus copied a value from its meter. The value is not known to be a mean
// over the time between two scrapes: a meter of one second that is scraped every 15 leaves out the other 14.
type Scrape struct {
	Stamp    int64         // in milliseconds by the server's clock, which may be stepped
	From, To clock.Time    // when that was, by the reader's clock, unless the server's has been stepped since
	Every    time.Duration // since the scrape before; 0 if that is not known
	Ahead    bool          // it is dated after the server's present, so it may have any age, unless an earlier poll had another
}

func (v *Value) isScraped() bool { return v.Scrape != Scrape{} }

// Sum adds up a reading.
func Sum(values []Value) (watts float64) {
	for _, v := range values {
		watts += v.Watts
	}
	return watts
}

// oldest returns the earliest time at which one of a poll's values may have been read from its meter.
func oldest(began clock.Time, values []Value) clock.Time {
	for _, v := range values {
		if v.isScraped() {
			began = min(began, v.Scrape.From)
		}
	}
	return began
}

// IsAhead reports whether one of a poll's values says nothing of its age.
func IsAhead(values []Value) bool {
	return slices.ContainsFunc(values, func(v Value) bool { return v.Scrape.Ahead })
}

// HasMoved reports whether each value that was dated ahead has a newer sample in a later poll.
func HasMoved(first, later []Value) bool {
	return slices.EqualFunc(first, later, func(a, b Value) bool { return !a.Scrape.Ahead || b.Scrape.Stamp > a.Scrape.Stamp })
}
