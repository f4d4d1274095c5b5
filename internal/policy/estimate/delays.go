package estimate

import (
	"time"

	"wattlease/internal/base/datasheet"
)

// handOver returns how long watts take to pass from one node to another like it.
func handOver(t datasheet.Timing) time.Duration { return 2*t.Write + t.Settle }

// roundTrip returns how long it takes from a new want until a reading shows what became of it.
func roundTrip(t datasheet.Timing) time.Duration { return handOver(t) + t.Window + 2*t.Sample }

// shortestChase returns how long a dip must last for its watts to be worth moving. The fall is seen about half a
// sample late, and so is the rise. On the way out and back, a write may wait for one that is under way.
func shortestChase(t datasheet.Timing) time.Duration {
	return t.Sample + t.Window/4 + handOver(t) + t.Write*3/2 + 2*controlDelay
}

// lead returns how long before a job's turn is reported its watts should set out.
func lead(t datasheet.Timing) time.Duration {
	return handOver(t) + (t.Sample+t.Window)/5 + controlDelay
}

// trial returns how long it takes from a small raise until a reading shows whether it is drawn.
func trial(t datasheet.Timing) time.Duration { return roundTrip(t) * 7 / 10 }

// trust returns for how long the first nodes to turn speak for the rest, whose own readings are due by then.
func trust(t datasheet.Timing) time.Duration { return roundTrip(t) * 3 / 5 }
