package clock

import (
	"math/rand/v2"
	"slices"
	"testing"
)

func TestAlarmsAgreeWithAPlainList(t *testing.T) {
	const count = 2*blockSize + 3
	rng, alarms, times := rand.New(rand.NewPCG(1, 2)), NewAlarms(count), slices.Repeat([]Time{Never}, count)
	for now := range Time(10_000) {
		switch i, at := rng.IntN(count), now+Time(rng.IntN(200)); rng.IntN(8) {
		case 0:
			alarms.Ring(i)
			times[i] = rung
		case 1:
			var want []int
			for i := range times {
				if times[i] <= now {
					want, times[i] = append(want, i), Never
				}
			}
			if got := slices.Sorted(slices.Values(alarms.Take(now))); !slices.Equal(got, want) {
				t.Fatalf("at %d it took %v, not %v", now, got, want)
			}
		case 2:
			if got, want := alarms.First(), slices.Min(times); got != want {
				t.Fatalf("at %d the first is %d, not %d", now, got, want)
			}
		default:
			if alarms.Set(i, at); times[i] != rung {
				times[i] = at
			}
		}
	}
}
