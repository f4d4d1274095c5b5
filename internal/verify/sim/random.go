package sim

import (
	"time"

	"wattlease/internal/base/power"
)

// Every draw comes from the world's one stream. So adding, removing or reordering a draw changes
// what every seed does from there on.

func (w *world) chance(p float64) bool { return p >= 1 || p > 0 && w.rng.Float64() < p }

func (w *world) span(low, high time.Duration) time.Duration {
	return low + time.Duration(w.rng.Int64N(int64(high-low)+1))
}

func pick[T any](w *world, choices ...T) T { return choices[w.rng.IntN(len(choices))] }

func (w *world) millis(choices ...int) time.Duration {
	return time.Duration(pick(w, choices...)) * time.Millisecond
}

func (w *world) watts(low, high power.Watts) power.Watts {
	return low + power.Watts(w.rng.Int64N(int64(max(high-low, 0))+1))
}

// some draws a subset that is not empty.
func some[T any](w *world, all []T) (kept []T) {
	for share := pick(w, 0.2, 0.4, 1); len(kept) == 0; {
		for _, item := range all {
			if w.chance(share) {
				kept = append(kept, item)
			}
		}
	}
	return kept
}
